package api

import (
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// LetGo gives up what the member had before their restores. It takes the phrase, so that a thief cannot do it.
var LetGo = action("/v1/rescue/let-go", control.Everything, admitted((*desk).planLettingGo), (*desk).letGo)

// LetGoPlan is the successors in which the member has restored, and whose predecessors they still hold on to.
type LetGoPlan struct {
	Successors []roster.Hash `json:"successors"`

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
		return plan, errors.New("the old buckets may have objects that the new ones lack. First run `keyroute rescue lacking`")
	case !now.Holding:
		return plan, nil
	}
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
		statements = append(statements, statement.NewLetGo(d.state.Cooperative(), d.phrase.Recovery(), plan.me, id))
	}
	return None{}, d.publish(ctx, statements...)
}
