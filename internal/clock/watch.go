package clock

import (
	"context"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/wake"
)

// BusyPause is longer than any pause of a busy machine that keeps running.
const BusyPause = 8 * time.Second

// Breaks says what a Watch takes for a break.
type Breaks struct {
	Look  time.Duration // how often it looks at the time
	Pause time.Duration // a longer time awake between two looks is a break
	Sleep time.Duration // so is a longer sleep
}

// Watch notices when this program has not been running: the machine slept, or the process was paused, as in a virtual
// machine. No clock shows a pause, so a Watch looks at the time again and again. It is safe for concurrent use.
type Watch struct {
	breaks Breaks

	mu      sync.Mutex
	looked  Instant
	resumed Instant
}

// Watch begins a watch, which the caller must Run.
func (w Wall) Watch(breaks Breaks) *Watch { return &Watch{breaks: breaks, looked: w.Now()} }

// Run keeps looking until ctx ends, and calls resumed after each break. resumed may be nil.
func (w *Watch) Run(ctx context.Context, resumed func()) {
	var told Instant
	for wake.After(ctx, w.breaks.Look) {
		last := w.Resumed()
		if resumed != nil && last.After(told) {
			told = last
			resumed()
		}
	}
}

// Resumed is when the last break ended, even if that is only now. It is zero if there has been none.
func (w *Watch) Resumed() Instant {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.looked.wall.Now()
	paused := w.looked.awakeUntil(now) > w.breaks.Pause
	slept := w.looked.asleepUntil(now) > w.breaks.Sleep
	if paused || slept {
		w.resumed = now
	}
	w.looked = now
	return w.resumed
}

// OnResume calls resumed after each sleep or pause that others will have noticed, until ctx ends.
func OnResume(ctx context.Context, resumed func()) {
	Wall(nil).Watch(Breaks{Look: time.Second, Pause: BusyPause, Sleep: BusyPause}).Run(ctx, resumed)
}
