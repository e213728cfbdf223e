package console

import (
	"context"

	"keyroute.example/keyroute/internal/api"
)

// AddHome votes to admit the home that a member keeps.
func (d *Desk) AddHome(ctx context.Context, keeper string) error {
	return carryOut(ctx, d.terminal, api.AddHome, api.Named{Name: keeper}, voting[api.Ballots](d, nil))
}

// GiveMandate votes to let volunteers admit homes.
func (d *Desk) GiveMandate(ctx context.Context, request api.MandateRequest) error {
	how := voting(d, func(plan api.MandatePlan) {
		say(d.out, "This is a vote to %s. %s", plan.Motions[0].Text, plan.Motions[0].Caution)
	})
	how.confirm = d.Confirm
	return carryOut(ctx, d.terminal, api.GiveMandate, request, how)
}

// NameDeputy replaces this keeper's deputy. With no name they then have none.
func (d *Desk) NameDeputy(ctx context.Context, name string, ask AskPhrase) error {
	return carryOut(ctx, d.terminal, api.NameDeputy, api.Named{Name: name}, talk[api.DeputyPlan, api.None]{
		plan: func(plan api.DeputyPlan) {
			if plan.Deputy == nil {
				say(d.out, "You then have no deputy.")
			} else {
				say(d.out, "As your deputy, %s hears when a laptop of yours needs something, and may retire or revoke it.", plan.Deputy)
			}
			for _, laptop := range plan.Returning {
				say(d.out, "%s has just revoked %s, which returns with any change of deputy unless you revoke it too.",
					plan.Former, laptop.Name)
			}
		},
		phrase: ask,
		result: func(_ api.DeputyPlan, done api.Done[api.None]) {
			say(d.out, "That has been noted.")
			d.warnIfUnheard(done.Unheard)
		},
	})
}

// HandOver proposes that another member keeps this member's home.
func (d *Desk) HandOver(ctx context.Context, heir string) error {
	return carryOut(ctx, d.terminal, api.HandOver, api.Named{Name: heir}, voting(d, d.sayHandOver))
}

func (d *Desk) sayHandOver(plan api.HandOverPlan) {
	say(d.out, "%s must be among those who vote for this. They then keep the home and its %s, and no data moves.",
		plan.Heir, plural(plan.Laptops, "laptop"))
}

// CloseHome revokes all of this member's laptops.
func (d *Desk) CloseHome(ctx context.Context, ask AskPhrase) error {
	return carryOut(ctx, d.terminal, api.CloseHome, api.None{}, talk[api.ClosePlan, api.None]{
		plan: func(plan api.ClosePlan) {
			if len(plan.Laptops) == 0 {
				say(d.out, "You keep no laptop, so there is nothing to close.")
			} else {
				say(d.out, "This revokes your %s for ever.", plural(len(plan.Laptops), "laptop"))
			}
		},
		confirm: d.Confirm,
		phrase:  ask,
		result: func(api.ClosePlan, api.Done[api.None]) {
			say(d.out, "Your home is closed. You remain a member, and `keyroute device add` would open it again.")
		},
	})
}

// Leave ends this member's membership.
func (d *Desk) Leave(ctx context.Context, ask AskPhrase) error {
	return carryOut(ctx, d.terminal, api.Leave, api.None{}, talk[api.LeavePlan, api.None]{
		plan: func(plan api.LeavePlan) {
			d.sayWhatGoes("Leaving", "your", plan.Departure)
			say(d.out, "Copy out first whatever you want to keep. Only the other members can let you back in.")
		},
		confirm: d.Confirm,
		phrase:  ask,
		result: func(_ api.LeavePlan, done api.Done[api.None]) {
			say(d.out, "You have left.")
			d.warnIfUnheard(done.Unheard)
		},
	})
}
