package api

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	// Retire makes this laptop begin to hand on all that it holds. The running node does the work.
	Retire = action("/v1/retire", control.Everything, admitted((*desk).planRetirement), (*desk).changeHost)
	// FollowRetirement waits a few seconds, and says how far that has got. Call it until it is Safe, or fails. It
	// tells the keeper of a retirement that has ended, and calls off one that cannot.
	FollowRetirement = question("/v1/retire/follow", control.Everything, admitted((*desk).followRetirement))
)

// retirePoll is also how long a drained host must stay so, which lets a write that had begun land.
const retirePoll = 3 * time.Second

var (
	errTooFewHomes = errors.New("every block needs three homes, and without this laptop there would be fewer: " +
		"add a laptop or a home first")
	errCalledOff = errors.New("the retirement has been called off, " +
		"by `keyroute host --no-retire` or because fewer than three homes would be left")
)

// Retirement is how far this laptop is from being safe to unplug.
type Retirement struct {
	control.Retirement
	Laptop identity.Key `json:"laptop"`
	// CalledOff is what the laptop gives again, if too few homes are left without it.
	CalledOff *Hosting `json:"called_off,omitempty"`
	// Untold is why its keeper could not be told that it has finished. It is safe to unplug all the same.
	Untold string `json:"untold,omitempty"`
}

func (d *desk) planRetirement(ctx context.Context, _ None) (HostPlan, error) {
	if _, err := control.CheckRetirement.At(ctx, d.site, None{}); err != nil {
		return HostPlan{}, err
	}
	return d.planHosting(ctx, HostChange{Retiring: new(true)})
}

func (d *desk) followRetirement(ctx context.Context, _ None) (Done[Retirement], error) {
	r, err := d.checkRetirement(ctx)
	if err == nil && r.Safe {
		r, err = d.checkRetirement(ctx) // it must stay so
	}
	if err == nil && r.Safe {
		r.Untold, err = d.announceDrained(ctx)
	}
	return finish(d, r, err)
}

func (d *desk) checkRetirement(ctx context.Context) (r Retirement, err error) {
	wake.After(ctx, retirePoll)
	r.Laptop = d.self.Key()
	r.Retirement, err = control.CheckRetirement.At(ctx, d.site, None{})
	switch {
	case ctx.Err() != nil:
		return r, errors.New("not safe to unplug yet. The node carries on: run `keyroute retire` again to follow it")
	case err != nil:
		return r, fmt.Errorf("not safe to unplug yet: %w", err)
	case !r.Retiring:
		return r, errCalledOff
	case r.Disk != "":
		return r, fmt.Errorf("this laptop cannot hand on its blocks, so keep it and its disk: %s", r.Disk)
	case r.TooFewHomes && !r.Safe: // another laptop has gone since, perhaps at the same moment
		r.CalledOff, err = d.callOffRetirement(ctx)
		return r, errors.Join(fmt.Errorf("the retirement is off: %w", errTooFewHomes), err)
	}
	return r, nil
}

func (d *desk) callOffRetirement(ctx context.Context) (*Hosting, error) {
	if err := d.refresh(); err != nil {
		return nil, err
	}
	plan, err := d.planHosting(ctx, HostChange{Retiring: new(false)})
	if err != nil {
		return nil, err
	}
	hosting, err := d.changeHost(ctx, plan)
	return &hosting, err
}

// announceDrained lets the keeper close the home. The laptop is safe to unplug whether or not that news gets out,
// as long as it is still retiring.
func (d *desk) announceDrained(ctx context.Context) (untold string, _ error) {
	if err := d.refresh(); err != nil {
		return err.Error(), nil
	}
	self, _ := d.state.Enrolled(d.self.Key())
	if !self.Retiring {
		return "", errCalledOff
	}
	if !self.RetiredBy.IsZero() { // the node tells whoever gave that order
		return "", nil
	}
	if err := d.publish(ctx, statement.NewDrained(d.state.Cooperative(), d.self, self.Sequence)); err != nil {
		return err.Error(), nil
	}
	d.awaitSpread(ctx)
	return "", nil
}
