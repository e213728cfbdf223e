package clock

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// settable is a wall clock that can jump, as it does in a sleep or when it is set.
type settable struct{ ahead atomic.Int64 }

func (s *settable) read() time.Time      { return time.Now().Add(time.Duration(s.ahead.Load())) }
func (s *settable) jump(d time.Duration) { s.ahead.Add(int64(d)) }

func TestASleepCountsAsElapsedButNotAsAwake(t *testing.T) {
	for _, test := range []struct{ jump, elapsed, asleep time.Duration }{
		{0, time.Minute, 0},
		{time.Hour, time.Hour + time.Minute, time.Hour},
		{-time.Second, time.Minute, 0},
		{-time.Hour, time.Hour - time.Minute, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var wall settable
			began := Wall(wall.read).Now()
			time.Sleep(time.Minute)
			wall.jump(test.jump)
			if began.Awake() != time.Minute || began.Elapsed() != test.elapsed || began.Asleep() != test.asleep {
				t.Errorf("%+v: awake %v, elapsed %v, asleep %v", test, began.Awake(), began.Elapsed(), began.Asleep())
			}
		})
	}
}

func TestASleepThatTheMonotonicClockCountsIsNotTimeAwake(t *testing.T) {
	began := Now()
	const passed = 9 * time.Hour
	now := Instant{monotonic: began.monotonic.Add(passed), date: began.date.Add(passed), counted: began.counted + 8*time.Hour}
	if awake, asleep := began.awakeUntil(now), began.asleepUntil(now); awake != time.Hour || asleep != 8*time.Hour {
		t.Errorf("awake %v, asleep %v", awake, asleep)
	}
}

func TestAZeroInstantIsLongAgo(t *testing.T) {
	if elapsed := (Instant{}).Elapsed(); elapsed < 1000*time.Hour {
		t.Error(elapsed)
	}
}

func TestAWatchReportsEachSleepOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wall settable
		var reported atomic.Int32
		watch := Wall(wall.read).Watch(Breaks{Look: time.Second, Pause: BusyPause, Sleep: 2 * time.Second})
		go watch.Run(t.Context(), func() { reported.Add(1) })
		for _, step := range []struct {
			jump time.Duration
			want int32
		}{{0, 0}, {time.Second, 0}, {-time.Hour, 0}, {time.Minute, 1}, {0, 1}, {time.Hour, 2}} {
			wall.jump(step.jump)
			watch.Resumed() // another caller's look must not hide the sleep from Run
			time.Sleep(time.Minute + time.Second/2)
			if reported.Load() != step.want {
				t.Fatalf("%+v: %d sleeps", step, reported.Load())
			}
		}
	})
}

func TestAWatchNoticesAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		watch := Wall(nil).Watch(Breaks{Look: time.Second, Pause: BusyPause, Sleep: time.Second})
		time.Sleep(BusyPause / 2)
		if !watch.Resumed().IsZero() {
			t.Error("a short pause is a break")
		}
		time.Sleep(2 * BusyPause)
		if resumed := watch.Resumed(); resumed.IsZero() || resumed.Awake() != 0 {
			t.Error("a long pause did not end just now")
		}
	})
}
