package api

import (
	"context"
	"fmt"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// RaiseLockLimit lets objects in the member's buckets be locked for longer. It takes the phrase, so that a thief
// cannot fill their quota with junk that stays for a century.
var RaiseLockLimit = action("/v1/buckets/lock-limit", control.Everything,
	admitted((*desk).planLockLimit), (*desk).raiseLockLimit)

// LockLimitRequest has no years if it only asks for the present limit.
type LockLimitRequest struct {
	Years int `json:"years"`
}

// LockLimitPlan is the longest compliance lock, in years, before and after.
type LockLimitPlan struct {
	From int `json:"from"`
	To   int `json:"to"`

	me identity.Key
}

func (p LockLimitPlan) needs() Needs {
	if p.To == p.From {
		return Idle
	}
	return OwnPhrase
}

func (d *desk) planLockLimit(_ context.Context, q LockLimitRequest) (plan LockLimitPlan, err error) {
	plan.me, err = d.me()
	if err != nil {
		return plan, err
	}
	plan.From = d.state.LockYears(plan.me)
	plan.To = max(q.Years, plan.From)
	switch {
	case q.Years > roster.MaxLockYears:
		return plan, fmt.Errorf("a lock can last %d years at most", roster.MaxLockYears)
	case q.Years != 0 && q.Years < plan.From:
		return plan, fmt.Errorf("the limit can only be raised, and it is %d already", plan.From)
	}
	return plan, nil
}

func (d *desk) raiseLockLimit(ctx context.Context, plan LockLimitPlan) (None, error) {
	years := uint8(plan.To) // the plan has checked it
	return None{}, d.publish(ctx, statement.NewLockYears(d.state.Cooperative(), d.phrase.Recovery(), plan.me, years))
}
