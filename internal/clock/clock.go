// Package clock measures time on a machine that sleeps.
//
// The system has two clocks, and neither will do alone. The wall clock counts sleep, but people set it. The monotonic
// clock cannot be set, but it stops in a sleep on Linux and macOS, and runs on under Windows. Every measurement that a
// sleep could spoil is made here, so that it means the same on all systems.
package clock

import "time"

// Wall reads a wall clock. Nil is the system's.
type Wall func() time.Time

// Instant is a moment in this run of the program.
type Instant struct {
	monotonic time.Time
	date      time.Time     // by wall
	counted   time.Duration // sleep that the monotonic clock had counted by then
	wall      Wall
}

// Now is the present moment.
func Now() Instant { return Wall(nil).Now() }

// Now is the present moment, for measurements against this wall clock.
func (w Wall) Now() Instant {
	now := time.Now()
	date := now
	if w != nil {
		date = w()
	}
	return Instant{monotonic: now, date: date.Round(0), counted: countedSleep(), wall: w}
}

// IsZero reports whether the instant was never set. Such a one is long ago.
func (i Instant) IsZero() bool { return i.monotonic.IsZero() }

// After reports whether the instant came after another.
func (i Instant) After(other Instant) bool { return i.monotonic.After(other.monotonic) }

// Elapsed is at least the time that has really passed since the instant, asleep or awake. Use it to decide that
// something is still fresh. Setting the wall clock either way makes it longer.
func (i Instant) Elapsed() time.Duration {
	now := i.wall.Now()
	return max(now.monotonic.Sub(i.monotonic), now.date.Sub(i.date).Abs())
}

// Awake is how long the machine has been awake since the instant. Use it to decide that a wait is over, as neither
// a sleep nor a wrong date shortens that.
func (i Instant) Awake() time.Duration { return i.awakeUntil(i.wall.Now()) }

// Asleep is how long the machine has slept since the instant. Setting the wall clock forward looks the same.
func (i Instant) Asleep() time.Duration { return i.asleepUntil(i.wall.Now()) }

func (i Instant) awakeUntil(now Instant) time.Duration {
	slept := now.counted - i.counted
	return max(now.monotonic.Sub(i.monotonic)-slept, 0)
}

func (i Instant) asleepUntil(now Instant) time.Duration {
	return max(now.date.Sub(i.date)-i.awakeUntil(now), 0)
}

// Between is Elapsed for two results of time.Now, where an Instant would be too large to keep.
func Between(earlier, later time.Time) time.Duration {
	return max(later.Sub(earlier), later.Round(0).Sub(earlier.Round(0)).Abs())
}
