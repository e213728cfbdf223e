package lid

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/wake"
)

// holdPoll is how soon a change of power source or of settings is followed.
const holdPoll = 30 * time.Second

// Hold is how firmly a laptop is kept awake.
type Hold int

// The holds.
const (
	None   Hold = iota
	Idle        // it does not sleep for being left alone, but does when its lid closes or its user says so
	Always      // nor when its lid closes
)

// system is what a platform provides.
type system struct {
	onMains func(context.Context) bool
	// take returns the firmest hold that it got, up to the wanted one, with the reason if that is less.
	take func(ctx context.Context, wanted Hold) (got Hold, release func(), err error)
}

// KeepAwake holds the laptop awake as wanted says, while it is on mains and until ctx ends. Nobody types on a
// donated laptop, so its idle timer would otherwise put it to sleep for most of the day. On battery it may sleep.
// changed hears of each new hold.
func KeepAwake(ctx context.Context, wanted func() Hold, changed func(Hold, error)) {
	system{onMains, take}.keepAwake(ctx, wanted, changed)
}

func (s system) keepAwake(ctx context.Context, wanted func() Hold, changed func(Hold, error)) {
	var asked, got Hold
	release := func() {}
	defer func() { release() }()
	for running := true; running; running = wake.After(ctx, holdPoll) {
		want := wanted()
		if want != None && !s.onMains(ctx) {
			want = None
		}
		// A hold is taken anew each time, before the last is let go, as a desktop may have started since.
		now, next := None, func() {}
		var err error
		if want != None {
			now, next, err = s.take(ctx, want)
		}
		// After its user has logged out, a laptop keeps the hold that it has but is given no new one.
		if now < got && got <= want {
			next()
			continue
		}
		release()
		release = next
		if now != got || want != asked {
			asked, got = want, now
			changed(now, err)
		}
	}
}

// OnMains is false only while the machine is known to run on its battery.
func OnMains(ctx context.Context) bool { return onMains(ctx) }
