package api

import (
	"context"
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// NameDeputy lets another member hear of this keeper's laptops, and retire or revoke them. With no name it ends that.
var NameDeputy = action("/v1/home/deputy", control.Everything, admitted((*desk).planDeputy), (*desk).nameDeputy)

// DeputyPlan is a change of deputy.
type DeputyPlan struct {
	Deputy *Person `json:"deputy,omitempty"` // nil for nobody
	Former *Person `json:"former,omitempty"`
	// Returning were revoked by the former deputy so lately that they return.
	Returning []Device `json:"returning,omitempty"`

	keeper, deputy identity.Key
}

func (p DeputyPlan) needs() Needs {
	if p.Deputy == nil && p.Former == nil || p.Former != nil && p.Former.Key == p.deputy {
		return Idle
	}
	return OwnPhrase
}

func (d *desk) planDeputy(_ context.Context, who Named) (plan DeputyPlan, err error) {
	plan.keeper, err = d.me()
	if err != nil {
		return plan, err
	}
	if d.state.Level() < level.Fourth {
		return plan, fmt.Errorf("no deputy can be named: %w", rpc.ErrNotYet)
	}
	plan.Former = d.deputyOf(plan.keeper)
	for _, laptop := range d.state.RevokedByDeputy(plan.keeper) {
		plan.Returning = append(plan.Returning, deviceOf(laptop))
	}
	if who.Name == "" {
		return plan, nil
	}
	deputy, err := d.findMember(who.Name)
	switch {
	case err != nil:
		return plan, err
	case len(d.state.HomesOf(plan.keeper)) == 0:
		return plan, errors.New("you keep no home, so there is nothing for a deputy to look after")
	case deputy.Key == plan.keeper:
		return plan, errors.New("that is you: name another member")
	}
	plan.deputy, plan.Deputy = deputy.Key, new(d.person(deputy.Key))
	return plan, nil
}

// deputyOf is nil if a keeper has none.
func (d *desk) deputyOf(keeper identity.Key) *Person {
	if deputy := d.state.DeputyOf(keeper); !deputy.IsZero() {
		return new(d.person(deputy))
	}
	return nil
}

func (d *desk) nameDeputy(ctx context.Context, plan DeputyPlan) (None, error) {
	named, err := d.state.NameDeputy(d.phrase.Recovery(), plan.keeper, plan.deputy)
	if err != nil {
		return None{}, err
	}
	if err := d.publish(ctx, named); err != nil {
		return None{}, err
	}
	d.awaitSpread(ctx)
	return None{}, nil
}
