package habit

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/roster"
)

// live plays days from morning to morning, and returns what the laptop then claims.
func live(days string) (roster.Habit, bool) {
	var d Diary
	steady := false
	pass := func(awake, absent Days) {
		d.Awake(awake * hour)
		steady = d.Steady(steady)
		d.Absent(absent * hour)
		steady = d.Steady(steady)
	}
	for _, day := range days {
		switch day {
		case 'A': // awake
			pass(24, 0)
		case 'n': // with a nap
			pass(22.5, 1.5)
		case 's': // asleep at night
			pass(18, 6)
		case 'w': // asleep, but woken each hour for the system's chores
			pass(16, 0)
			for range 8 {
				pass(0.05, 0.95)
			}
		case 'H': // a holiday
			pass(1, 21*24)
		}
	}
	return d.Habit(false), steady
}

func TestWhatALaptopClaims(t *testing.T) {
	const week = "AAAAAAA"
	for _, c := range []struct {
		days   string
		habit  roster.Habit
		steady bool
	}{
		{"", roster.Sleeps, false},
		{"ssssssss", roster.Sleeps, false},
		{"wwwwwwww", roster.Sleeps, false},
		{"sA", roster.UpLastNight, false},
		{"AAA", roster.UpEveryNight, false},
		{"AAAAAAsAAAAAA", roster.UpEveryNight, false},
		{week, roster.UpEveryNight, true},
		{"nnnnnnnn", roster.UpEveryNight, true},
		{week + "s", roster.Sleeps, true},
		{week + "HA", roster.UpLastNight, true},
		{week + "wwwwww", roster.Sleeps, true},
		{week + "sssssss", roster.Sleeps, false},
		{week + "sssssss" + week, roster.UpEveryNight, true},
		{week + strings.Repeat("sAAAAAA", 52), roster.UpEveryNight, true},
		{week + strings.Repeat("sssssAA", 2), roster.UpLastNight, false},
	} {
		if habit, steady := live(c.days); habit != c.habit || steady != c.steady {
			t.Errorf("%+v: got %d, %v", c, habit, steady)
		}
	}
}

func TestAHabitOutlastsARebootButNotANightSwitchedOff(t *testing.T) {
	path := filepath.Join(t.TempDir(), "habit.json")
	synctest.Test(t, func(t *testing.T) {
		const day = 24 * time.Second
		open := func() *Tracker { return Open(path, func() time.Duration { return day }) }
		want := func(tracker *Tracker, habit roster.Habit) {
			t.Helper()
			if got, steady := tracker.Claim(false); got != habit || steady {
				t.Fatalf("got %d, %v; want %d", got, steady, habit)
			}
		}
		first := open()
		ctx, cancel := context.WithTimeout(t.Context(), day)
		defer cancel()
		first.Run(ctx)
		<-first.Changed()
		time.Sleep(day / 24)
		want(open(), roster.UpLastNight)
		time.Sleep(day / 4)
		want(open(), roster.Sleeps)
		want(first, roster.Sleeps) // it was paused for as long
		first.Tell(true)
		want(first, roster.UpEveryNight)
	})
}

func TestNightsOnWhichNobodySleptMakeNoLaptopSteady(t *testing.T) {
	path := filepath.Join(t.TempDir(), "missing", "habit.json")
	synctest.Test(t, func(t *testing.T) {
		const day = time.Minute
		tracker := Open(path, func() time.Duration { return day })
		for night := 1; night <= 10; night++ {
			tracker.SetOthersSleep(night > 3)
			ctx, cancel := context.WithTimeout(t.Context(), day)
			tracker.Run(ctx)
			cancel()
			if _, steady := tracker.Claim(false); steady != (night == 10) {
				t.Fatalf("night %d: steady is %t", night, steady)
			}
		}
	})
}
