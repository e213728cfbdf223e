package repairsim

import (
	"testing"
	"time"
)

func TestUnevenDisksFill(t *testing.T) {
	if f := Fill(1, 0.5); f.FirstRefusal < 0.9 || f.FirstRefusal > 1 || f.ThreeHolders > f.FirstShort {
		t.Errorf("%+v", f)
	}
}

func TestSpreadTakesAtLeastTheTimeOfAllUplinks(t *testing.T) {
	const rate = 1e6
	least := time.Second * (lostBytes / rate) / 219
	fixed, free := Spread(1, Halves, rate), Spread(1, FirstFree, rate)
	if free.Took < least || free.Took >= fixed.Took || free.Busiest < 1 || free.Busiest >= fixed.Busiest {
		t.Errorf("at least %v; by halves %+v; from the first free %+v", least, fixed, free)
	}
}

func TestLongerWaitsCopyLessAndRiskMore(t *testing.T) {
	short, long := Waits(1, 6*time.Hour, 5), Waits(1, 336*time.Hour, 5)
	if short.NeededTB != long.NeededTB || short.NeedlessTB < 100*long.NeedlessTB || short.OneCopy >= long.OneCopy {
		t.Errorf("%+v\n%+v", short, long)
	}
}

func TestBackupsRestoreAtNight(t *testing.T) {
	n := Nights(1, Design{Own: true, Spare: 0.75})
	if n.Restores[0] < 0.95 || n.PreviewFails[0] > 0.0005 || n.PreviewFails[1] > 0.01 || n.Spares > 0.75 {
		t.Errorf("%+v", n)
	}
}
