package membership

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// retirePoll is also how long a drained host must stay so, which lets a write that had begun land.
	retirePoll = 3 * time.Second
	// retireReport spaces the lines of progress.
	retireReport = 30 * time.Second
)

var (
	errTooFewHomes = errors.New("every block needs three homes, and without this laptop there would be fewer: add a laptop or a home first")
	errCalledOff   = errors.New("the retirement has been called off, by `keyroute host --no-retire` or because fewer than three homes would be left")
)

// Retire makes this laptop hand on all that it holds, and returns once it is safe to unplug. The
// running node does the work, so it goes on if Retire is interrupted.
func (d *Desk) Retire(ctx context.Context) error {
	node, err := control.Dial(d.dir)
	if err != nil {
		return err
	}
	var r control.Retirement
	if err := node.Get(ctx, "/v1/retirement", &r); err != nil {
		return err
	}
	if err := d.Host(ctx, Change{Retiring: new(true)}); err != nil {
		return err
	}
	var reported time.Time
	for wasSafe := false; !wasSafe || !r.Safe; {
		wasSafe, r = r.Safe, control.Retirement{}
		wake.After(ctx, retirePoll)
		switch err := node.Get(ctx, "/v1/retirement", &r); {
		case ctx.Err() != nil:
			return errors.New("not safe to unplug yet. The node carries on: run `keyroute retire` again to follow it")
		case err != nil:
			return fmt.Errorf("not safe to unplug yet: %w", err)
		case !r.Retiring:
			return errCalledOff
		case r.Disk != "":
			return fmt.Errorf("this laptop cannot hand on its blocks, so keep it and its disk: %s", r.Disk)
		case r.TooFewHomes && !r.Safe: // another laptop has gone since, perhaps at the same moment
			if err := d.refresh(); err != nil {
				return err
			}
			return errors.Join(fmt.Errorf("the retirement is off: %w", errTooFewHomes), d.Host(ctx, Change{Retiring: new(false)}))
		case r.Safe || time.Since(reported) < retireReport:
			continue
		case r.Blocks > 0 && r.Blocks <= int64(r.Contested):
			say(d.out, "Blocks still to hand on: %d. A revoked device gave other laptops different bytes under their names, and this waits until three other homes "+
				"can take this laptop's. Wake or add a home, or revoke this laptop and leave it running.", r.Blocks)
		case r.Blocks > 0:
			say(d.out, "Blocks still to hand on: %d (%s). This waits for any new holder that is asleep.", r.Blocks, Size(r.Bytes))
		default:
			say(d.out, "Every block has been handed on, but %s.", r.Seats)
		}
		reported = time.Now()
	}
	if r.Damaged > 0 {
		say(d.out, "Damaged blocks that it could not hand on: %d. Their other holders replace them, if they have good copies.", r.Damaged)
	}
	if !d.announceDrained(ctx) {
		return errCalledOff
	}
	say(d.out, "It is safe to unplug this laptop. Afterwards, run `keyroute device revoke %s` on a device of your own.", d.self.Key().Short())
	return nil
}

// announceDrained lets the keeper close the home. The laptop is safe to unplug whether or not that news gets out,
// as long as it is still retiring.
func (d *Desk) announceDrained(ctx context.Context) (retiring bool) {
	err := d.refresh()
	if self, _ := d.state.Enrolled(d.self.Key()); err == nil {
		if !self.Retiring {
			return false
		}
		err = d.publish(ctx, statement.NewDrained(d.state.Cooperative(), d.self, self.Sequence))
	}
	if err != nil {
		say(d.out, "Could not tell its keeper that it has finished, so `keyroute home close` will refuse: %v", err)
		return true
	}
	d.awaitSpread(ctx)
	return true
}
