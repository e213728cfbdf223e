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

func TestEachCauseOfUpkeepIsBookedApart(t *testing.T) {
	calm := OneYear(1, Churn{Scale: 0.1, Steady: 1.0 / 3, Sample: 256})
	busy := OneYear(1, Churn{Scale: 0.1, Steady: 1.0 / 3, Sample: 256, Habits: 1, Joiners: 30})
	if mean(calm[Habit]) != 0 || mean(calm[Growth]) != 0 || mean(busy[Habit]) == 0 || mean(busy[Growth]) == 0 {
		t.Errorf("habits cost %.0f and %.0f GB, and growth %.0f and %.0f", mean(calm[Habit]), mean(busy[Habit]), mean(calm[Growth]), mean(busy[Growth]))
	}
	// A quarter of the laptops are lost in a year, and a home's hold 1,000 GB. So repair needs about 20 GB a month.
	if needed := mean(calm[Loss]); needed < 10 || needed > 40 {
		t.Errorf("losses cost %.0f GB a month", needed)
	}
}

func TestWithThreeCopiesAloneAPhotoFailsWhenAllThreeSleep(t *testing.T) {
	finished := WholeJobs(1, Mix{Scale: 0.1}, 200)
	photo, album := finished[0], finished[1]
	for weather, asleep := range []float64{0.3, 0.5} {
		if failed, want := 1-photo[weather], asleep*asleep*asleep; failed < 0.8*want || failed > 1.1*want || album[weather] > 0.01 {
			t.Errorf("with %v asleep, %.4f of photos fail, want %.4f; %.4f of albums finish", asleep, failed, want, album[weather])
		}
	}
}
