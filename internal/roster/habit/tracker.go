package habit

import (
	"context"
	"encoding/json"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// The time is looked at every lookEvery, or every tenMinutes if that is sooner. A look that comes tenMinutes
	// late shows that the program was not running.
	lookEvery  = time.Second
	tenMinutes = hour / 6
	// A crash counts as an absence from the last save. So this is well below what is excused.
	saveEvery = hour / 2
)

// Tracker keeps the diary of the laptop that it runs on, across restarts. It is safe for concurrent use.
type Tracker struct {
	path    string
	day     func() time.Duration
	changed chan struct{}

	mu     sync.Mutex
	diary  Diary
	told   bool
	common bool // hardly any laptop sleeps
	looked clock.Instant
}

// file is what a Tracker stores.
type file struct {
	Diary
	Saved time.Time `json:"saved"`
}

// Open goes on with the diary at path, or begins one if that cannot be read. day gives the length of a day.
func Open(path string, day func() time.Duration) *Tracker {
	t := &Tracker{path: path, day: day, changed: make(chan struct{}, 1), looked: clock.Now()}
	var f file
	if state, _ := statefile.LoadJSON(path, &f); state == statefile.Present {
		t.diary = f.Diary
		// Only the date shows how long the laptop was off. One that has gone back may hide any absence.
		t.diary.Absent(t.days(time.Since(f.Saved).Abs()))
	}
	return t
}

// Day is the length of a day.
func (t *Tracker) Day() time.Duration { return t.day() }

func (t *Tracker) days(d time.Duration) Days { return Days(d) / Days(t.day()) }

func (t *Tracker) interval() time.Duration {
	return min(lookEvery, time.Duration(tenMinutes*Days(t.day())))
}

// Tell says whether the laptop is being held awake with its lid shut.
func (t *Tracker) Tell(told bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.told = told
	wake.Signal(t.changed)
}

// Promise says whether the laptop is set to stay awake. Unlike with Tell, the system may not have agreed.
func (t *Tracker) Promise(promised bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.diary.Promised = promised
	if !promised {
		t.diary.Broken = 0
	}
}

// Overslept reports whether the laptop has lately slept or been off, although it is set to stay awake.
func (t *Tracker) Overslept() bool {
	diary, _ := t.look()
	return diary.Broken > 0
}

// SetOthersSleep says whether the cooperative has laptops that sleep. Only such nights count towards being steady.
func (t *Tracker) SetOthersSleep(sleep bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.common = !sleep
}

// Changed gets a wake-up when Claim may have another answer.
func (t *Tracker) Changed() <-chan struct{} { return t.changed }

// Claim is what the laptop should announce, given whether the roster has it as steady.
func (t *Tracker) Claim(wasSteady bool) (habit roster.Habit, steady bool) {
	diary, told := t.look()
	return diary.Habit(told), diary.Steady(wasSteady)
}

// SawANight reports whether the laptop has slept, or has stayed awake for a night. Until then its claim says nothing.
func (t *Tracker) SawANight() bool {
	diary, _ := t.look()
	return diary.Lapses > 0 || diary.Streak >= oneNight
}

// look brings the diary up to date.
func (t *Tracker) look() (diary Diary, told bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	was := t.diary
	elapsed := t.days(t.looked.Elapsed())
	t.looked = clock.Now()
	if elapsed > t.days(t.interval())+tenMinutes {
		t.diary.Absent(elapsed)
	} else {
		t.diary.Awake(elapsed)
	}
	if t.common {
		t.diary.Common = t.diary.Streak
	}
	if !sameClaims(was, t.diary) {
		wake.Signal(t.changed)
	}
	return t.diary, t.told
}

func sameClaims(a, b Diary) bool {
	return a.Habit(false) == b.Habit(false) && a.Steady(false) == b.Steady(false) && a.Steady(true) == b.Steady(true)
}

// Run keeps the diary until ctx ends.
func (t *Tracker) Run(ctx context.Context) {
	// Saves have their own goroutine, so that a slow disk does not pass for a sleep.
	var saving sync.WaitGroup
	defer saving.Wait()
	due := make(chan struct{}, 1)
	defer close(due)
	saving.Go(func() {
		for range due {
			t.save()
		}
	})
	saved := clock.Now()
	for wake.After(ctx, t.interval()) {
		t.look()
		if t.days(saved.Elapsed()) >= saveEvery {
			saved = clock.Now()
			wake.Signal(due)
		}
	}
}

func (t *Tracker) save() {
	f := file{Saved: time.Now()}
	f.Diary, _ = t.look()
	data, err := json.Marshal(f)
	if err == nil {
		_ = safefile.WriteChecked(t.path, data) // the next start then counts a longer absence, which claims less
	}
}
