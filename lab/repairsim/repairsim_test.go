package repairsim

import (
	"math"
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

func TestRowsFinishMoreJobsThanCopiesAlone(t *testing.T) {
	mix := Mix{Scale: 0.1, Months: 1, Losses: 0.02, Deletes: 0.01}
	copies := Protect(1, mix, 50)
	mix.Spare = 0.75
	rows := Protect(1, mix, 50)
	for job, name := range Jobs {
		if with, without := rows.Finished[job][0], copies.Finished[job][0]; 1-with > (1-without)/20 {
			t.Errorf("%s: %.4f finish with rows and spare copies, and %.4f without", name, with, without)
		}
	}
}

func TestEachCauseOfUpkeepIsBookedApart(t *testing.T) {
	mix := usualMix(0.1, 1.0/3)
	calm := OneYear(1, Churn{Mix: mix, Sample: 256})
	busy := OneYear(1, Churn{Mix: mix, Sample: 256, Habits: 1, Joiners: 30, NoWaits: true})
	of := func(u *Upkeep, cause Cause) float64 { return mean(u.Monthly(cause)) }
	if of(calm, Habit) != 0 || of(calm, Growth) != 0 || of(busy, Habit) == 0 || of(busy, Growth) == 0 {
		t.Errorf("habits cost %.0f and %.0f GB, and growth %.0f and %.0f", of(calm, Habit), of(busy, Habit), of(calm, Growth), of(busy, Growth))
	}
	// A quarter of the laptops are lost in a year, and a home's hold 1,000 GB. So repair needs about 20 GB a month.
	if needed := of(calm, Loss); needed < 10 || needed > 40 {
		t.Errorf("losses cost %.0f GB a month", needed)
	}
	if of(calm, Absence) > of(busy, Absence)/2 {
		t.Errorf("absences cost %.0f GB with waits, and %.0f without", of(calm, Absence), of(busy, Absence))
	}
}

func TestWithThreeCopiesAloneAPreviewFailsWhenAllThreeSleep(t *testing.T) {
	finished := Protect(1, Mix{Scale: 0.1}, 200).Finished
	for weather, asleep := range []float64{0.3, 0.5} {
		dark := asleep * asleep * asleep
		if failed := 1 - finished[Preview][weather]; failed < 0.8*dark || failed > 1.1*dark {
			t.Errorf("with %v asleep, %.4f of previews fail, want %.4f", asleep, failed, dark)
		}
		if album, want := finished[Album][weather], math.Pow(1-dark, 16); math.Abs(album-want) > 0.1 {
			t.Errorf("with %v asleep, %.4f of albums finish, want %.4f", asleep, album, want)
		}
	}
}
