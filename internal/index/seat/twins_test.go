package seat

import (
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
)

// No seat has the epoch's start, and all have restarted. The third may be from before it was given the records.
func TestAnOddDiskAmongRestartedOnesIsNotMerged(t *testing.T) {
	c := config(4, 0, 1, 2)
	c.Start = &record.Sum{Lo: 1}
	reports := Reports{}
	for i, digest := range []uint64{2, 2, 3} {
		reports[c.Seats[i].Key] = Report{Epoch: c.Epoch, Late: true, Unsure: true, Sum: record.Sum{Lo: digest}}
	}
	if sound := c.Sound(c.Seats, reports); !slices.Equal(sound, c.Seats[:2]) {
		t.Errorf("%v are merged", sound)
	}
}
