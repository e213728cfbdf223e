package witness

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// Strain says how busy one machine was for a while. It helps to explain a finding, and excuses none.
type Strain struct {
	// Processors is the share of time that the cores which the run may use were at work, or taken by a hypervisor.
	Processors int `json:"processors_percent"`
	// Disk is the share of time that the busiest disk had a request, from any program. Write is the mean wait for a write there.
	Disk  int     `json:"disk_percent"`
	Write float64 `json:"write_ms"`
}

// meter is a reading of the kernel's counters. Those that a system lacks stay zero.
type meter struct {
	at         time.Time
	work, rest float64
	disks      map[string]blockdevice.IOStats
}

func readMeter() meter {
	m := meter{at: time.Now(), disks: map[string]blockdevice.IOStats{}}
	if fs, err := procfs.NewDefaultFS(); err == nil {
		self, _ := fs.Self()
		status, _ := self.NewStatus()
		stat, _ := fs.Stat()
		for _, core := range status.CpusAllowedList {
			c := stat.CPU[int64(core)]
			m.work, m.rest = m.work+c.User+c.Nice+c.System+c.IRQ+c.SoftIRQ+c.Steal, m.rest+c.Idle+c.Iowait
		}
	}
	if fs, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := fs.ProcDiskstats()
		for _, d := range disks {
			if !strings.HasPrefix(d.DeviceName, "loop") { // the scenes make those hang
				m.disks[d.DeviceName] = d.IOStats
			}
		}
	}
	return m
}

func (m meter) since(before meter) (s Strain) {
	if work, rest := m.work-before.work, m.rest-before.rest; work+rest > 0 {
		s.Processors = int(100 * work / (work + rest))
	}
	for name, now := range m.disks {
		was := before.disks[name]
		if busy := int(100 * int64(now.IOsTotalTicks-was.IOsTotalTicks) / max(1, m.at.Sub(before.at).Milliseconds())); busy > s.Disk {
			s.Disk, s.Write = busy, float64(10*(now.WriteTicks-was.WriteTicks)/max(1, now.WriteIOs-was.WriteIOs))/10
		}
	}
	return s
}

// strain returns this machine's strain since the last call.
func (r *run) strain() Strain {
	before := r.meter
	r.meter = readMeter()
	return r.meter.since(before)
}

// busiestOf gives the highest figures that any machine had.
func busiestOf(machines []Strain) string {
	if len(machines) == 0 {
		return ""
	}
	cpu := slices.MaxFunc(machines, func(a, b Strain) int { return a.Processors - b.Processors })
	disk := slices.MaxFunc(machines, func(a, b Strain) int { return a.Disk - b.Disk })
	return fmt.Sprintf("%3d%% %3d%% %4.0fms", cpu.Processors, disk.Disk, disk.Write)
}
