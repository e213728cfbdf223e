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
	short, long := Waits(1, Patience{12, 12, 12}, 5), Waits(1, Patience{336, 336, 336}, 5)
	if short.NeededGB != long.NeededGB || short.NeedlessGB < 100*long.NeedlessGB || short.LossChance >= long.LossChance {
		t.Errorf("%+v\n%+v", short, long)
	}
}

func TestBackupsRestoreAtNight(t *testing.T) {
	n := Nights(1, Design{Own: true, Spare: 0.75})
	if n.Restores[0] < 0.95 || n.PreviewFails[0] > 0.0005 || n.PreviewFails[1] > 0.01 || n.Spares > 0.75 {
		t.Errorf("%+v", n)
	}
}

func TestParityFinishesMoreRestoresThanSpareCopies(t *testing.T) {
	if testing.Short() {
		t.Skip("it fills two towns")
	}
	mix := Mix{Scale: 0.1, Spare: 0.75, Months: 1, Losses: 0.02, Deletes: 0.01}
	copies := Protect(1, mix, 50)
	mix.Parity = true
	parity := Protect(1, mix, 50)
	if 1-parity.Restores[0] > (1-copies.Restores[0])/3 || parity.Exposed > copies.Exposed/3 {
		t.Errorf("%+v\n%+v", copies, parity)
	}
}
