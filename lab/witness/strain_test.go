package witness

import (
	"testing"
	"time"

	"github.com/prometheus/procfs/blockdevice"
)

func TestStrainIsThatOfTheBusiestDisk(t *testing.T) {
	type disks = map[string]blockdevice.IOStats
	before := meter{time.Unix(0, 0), 10, 10, disks{"a": {IOsTotalTicks: 9000}, "b": {IOsTotalTicks: 100, WriteIOs: 10, WriteTicks: 10}}}
	after := meter{time.Unix(10, 0), 40, 20, disks{"a": {IOsTotalTicks: 9500}, "b": {IOsTotalTicks: 4100, WriteIOs: 110, WriteTicks: 260}}}
	if got, want := after.since(before), (Strain{Processors: 75, Disk: 40, Write: 2.5}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
