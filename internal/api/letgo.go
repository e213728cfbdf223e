package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/object/rescue"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// LetGo gives up what the member had before their restores. It takes the phrase, so that a thief cannot do it.
var LetGo = action("/v1/rescue/let-go", control.Everything, admitted((*desk).planLettingGo), (*desk).letGo)

// LetGoPlan is the successors in which the member has restored, and whose predecessors they still hold on to.
type LetGoPlan struct {
	Successors []roster.Hash `json:"successors"`
	// Visits are others' buckets that the member may have written to. What they uploaded there waits for those owners.
	Visits []roster.Visit `json:"visits"`

	me identity.Key
}

func (p LetGoPlan) needs() Needs {
	if len(p.Successors) == 0 {
		return Idle
	}
	return OwnPhrase
}

func (d *desk) planLettingGo(ctx context.Context, _ None) (plan LetGoPlan, err error) {
	plan.me, err = d.me()
	if err != nil {
		return plan, err
	}
	// The advice alone goes by earlier comparisons of large buckets, and laptops may have filed more since.
	_, compareErr := control.TreatLacking.Plan.At(ctx, d.site, rescue.LackRequest{})
	advice, err := control.AdviseRescue.At(ctx, d.site, None{})
	if err != nil {
		return plan, err
	}
	now := advice.Situation
	switch {
	case now.Unfinished:
		return plan, errors.New("first finish `keyroute rescue restore`")
	case now.Partial:
		return plan, errors.New("your buckets could not all be looked at just now. " +
			"Run `keyroute rescue lacking`, and then this again")
	case len(now.Lost) > 0:
		return plan, errors.New("nothing has been found of some buckets, which `keyroute rescue` names. " +
			"Delete them first, to give them up")
	case len(now.Lacking)+len(now.Unchecked) > 0:
		return plan, errors.New("the old buckets may have objects that the new ones lack. " +
			"First run `keyroute rescue lacking`")
	case !now.Holding:
		return plan, nil
	case compareErr != nil:
		return plan, fmt.Errorf("the old buckets could not be compared with the new ones: %w", compareErr)
	case len(now.Visits) > statement.MaxVisits:
		return plan, fmt.Errorf("you were a guest of over %d of the stuck buckets, and letting go could "+
			"harm their owners",
			statement.MaxVisits)
	}
	plan.Visits = now.Visits
	for _, s := range d.state.Successors() {
		if roster.HasRestored(d.state, plan.me, s.ID) && !slices.Contains(d.state.LetGo(plan.me), s.ID) {
			plan.Successors = append(plan.Successors, s.ID)
		}
	}
	return plan, nil
}

func (d *desk) letGo(ctx context.Context, plan LetGoPlan) (None, error) {
	var statements []statement.Statement
	for _, id := range plan.Successors {
		signed := statement.NewLetGo(d.state.Cooperative(), d.phrase.Recovery(), plan.me, id, plan.Visits...)
		statements = append(statements, signed)
	}
	return None{}, d.publish(ctx, statements...)
}
