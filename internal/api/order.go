package api

import (
	"context"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// RetireLaptop has a laptop that this member keeps, or tends as a deputy, hand on all that it holds. It begins when the
// laptop hears of it, and a notice says when it is safe to unplug.
var RetireLaptop = action("/v1/device/retire", control.Everything, admitted((*desk).planOrder), (*desk).giveOrder)

// OrderRequest names the laptop.
type OrderRequest struct {
	Name string `json:"name"`
	Off  bool   `json:"off,omitempty"` // calls its retirement off
}

// OrderPlan is an order to a laptop.
type OrderPlan struct {
	Laptop  Device `json:"laptop"`
	Retire  bool   `json:"retire"`
	Already bool   `json:"already,omitempty"` // so that there is nothing to do

	me    identity.Key
	order statement.Order
}

func (p OrderPlan) needs() Needs {
	if p.Already {
		return Idle
	}
	return OwnPhrase
}

func (d *desk) planOrder(_ context.Context, q OrderRequest) (plan OrderPlan, err error) {
	me, err := d.me()
	if err != nil {
		return plan, err
	}
	laptops := slices.DeleteFunc(slices.Concat(d.state.DevicesOf(me), d.state.Tended(me)),
		func(e ledger.Enrolled) bool { return !e.IsHost() || e.Revoked })
	laptop, err := pick(laptops, q.Name, "laptop in your care", "keyroute device list",
		func(e ledger.Enrolled) (string, string) { return e.Name, e.Key.String() })
	if err != nil {
		return plan, err
	}
	plan = OrderPlan{Laptop: deviceOf(laptop), Retire: !q.Off, me: me}
	switch {
	case d.state.Level() < level.Fourth:
		return plan, fmt.Errorf("run `keyroute retire` on %s, as it cannot be retired from afar: %w", laptop.Name, rpc.ErrNotYet)
	case laptop.Retiring && laptop.RetiredBy.IsZero():
		return plan, fmt.Errorf("%s was retired on the laptop itself. There, `keyroute retire` says how far it is, and "+
			"`keyroute host --no-retire` calls it off", laptop.Name)
	case plan.Retire && laptop.Retiring, q.Off && !d.state.HasOrderToRetire(laptop.Key):
		plan.Already = true
		return plan, nil
	case plan.Retire && !laptop.Admitted:
		return plan, fmt.Errorf("%s has been given up, so it can hand nothing on: revoke it", laptop.Name)
	case plan.Retire && !roster.EnoughHomesWithout(d.state.Hosts(), laptop.Key):
		return plan, errTooFewHomes
	}
	plan.order, err = d.state.NextOrder(me, laptop, plan.Retire)
	return plan, err
}

func (d *desk) giveOrder(ctx context.Context, plan OrderPlan) (None, error) {
	if err := d.publish(ctx, statement.NewOrder(d.state.Cooperative(), d.phrase.Recovery(), plan.me, plan.order)); err != nil {
		return None{}, err
	}
	d.awaitSpread(ctx)
	if err := d.refresh(); err != nil {
		return None{}, err
	}
	if now, _ := d.state.Enrolled(plan.Laptop.Key); now.Retiring != plan.Retire {
		return None{}, fmt.Errorf("that has no effect, as something else about %s has changed meanwhile: "+
			"see `keyroute device list`, and try again", plan.Laptop.Name)
	}
	return None{}, nil
}
