package seat

import (
	"encoding/hex"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
)

// No seat has the epoch's start, all have restarted, and no two are alike. One sat before, and one has been installed.
func TestADiskFromBeforeItsInstallIsNotMerged(t *testing.T) {
	old, c := config(3, 0, 3, 4), config(4, 0, 1, 2)
	c.Start = &record.Sum{Lo: 1}
	reports := Reports{}
	for i, before := range []State{{Config: old}, {Config: old, Matched: true}, {Config: old}} {
		named, sum := c.Seats[i], record.Sum{Lo: uint64(2 + i)}
		st, _ := before.Learn([]Seat{named, {Key: named.Key, Boot: 99}}, sum, trust.Founding, Chain{signed(c)})
		reports[named.Key] = Report{Epoch: c.Epoch, Late: st.Late, Diverged: st.Diverged, Foreign: st.Foreign, Sum: sum}
	}
	if sound := c.Sound(c.Seats, reports); !slices.Equal(sound, c.Seats[:2]) {
		t.Errorf("%v are merged", sound)
	}
}

func TestAStateOfAnEarlierReleaseOpens(t *testing.T) {
	data, _ := hex.DecodeString("88f6860102f603048105f4f5f4820607f6f5")
	var st State
	err := codec.Unmarshal(data, &st)
	if err != nil || st.Config.Epoch != 2 || !st.Late || st.Promised.Round != 6 || !st.Merged || st.Matched {
		t.Errorf("it reads as %+v, %v", st, err)
	}
}
