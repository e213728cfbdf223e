package api

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/wake"
)

// startWait allows for a host that converts its index.
const startWait, startPoll = 10 * time.Minute, 50 * time.Millisecond

// publish hands statements to the running node, which alone may write its roster then. With no node running it stores
// them for the next start. A node that is starting or stopping has the roster and does not answer, so publish waits.
func (d *desk) publish(ctx context.Context, statements ...statement.Statement) error {
	waiting, cancel := context.WithTimeout(ctx, startWait)
	defer cancel()
	for tries := 1; ; tries++ {
		err := d.tryPublish(ctx, statements)
		if !errors.Is(err, config.ErrRunning) {
			return err
		}
		if tries == int(time.Second/startPoll) && d.site.Waiting != nil {
			d.site.Waiting()
		}
		if !wake.After(waiting, startPoll) {
			return errors.New("nothing was done, as this device's node runs but does not answer: restart it, " +
				"or stop it, and try again")
		}
	}
}

func (d *desk) tryPublish(ctx context.Context, statements []statement.Statement) error {
	_, err := control.Publish.At(ctx, d.site, codec.Marshal(statements))
	stopped := errors.Is(err, control.ErrNotRunning)
	if stopped {
		err = config.EditStopped(d.site.Dir, func() error { return addToFile(d.site.Dir, statements) })
	}
	if err != nil {
		return err
	}
	d.published = true
	d.stopped = stopped
	return d.refresh()
}

func addToFile(dir string, statements []statement.Statement) error {
	store, err := ledger.Open(dir)
	if err != nil {
		return err
	}
	defer store.Close()
	return store.Add(statements...)
}

// publishUpholding is publish for revocations and new keys, which must not undo a settlement.
func (d *desk) publishUpholding(ctx context.Context, change ...statement.Statement) error {
	statements, err := d.state.Upholding(d.self, change...)
	if err != nil {
		return err
	}
	return d.publish(ctx, statements...)
}

// awaitSpread is for news that must not stay on this device.
func (d *desk) awaitSpread(ctx context.Context) {
	if d.stopped {
		return // which says more
	}
	spread, err := control.HasSpread.At(ctx, d.site, None{})
	d.unheard = err != nil || !spread
}
