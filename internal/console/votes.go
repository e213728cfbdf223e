package console

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/roster/statement"
)

// Vouch votes for newcomers, for open motions or for a former member.
func (d *Desk) Vouch(ctx context.Context, text string) error {
	how := voting(d, d.sayWhoIsVouchedFor)
	how.confirm = d.Confirm
	how.isRoutine = func(plan api.VouchPlan) bool {
		return !slices.ContainsFunc(plan.Motions, func(m api.Motion) bool { return m.Caution != "" })
	}
	return carryOut(ctx, d.terminal, api.Vouch, api.Pasted{Text: text}, how)
}

// sayCautions comes before the vote, as an ID that somebody has passed on says nothing of its motion.
func (d *Desk) sayCautions(motions []api.Motion) {
	for _, m := range motions {
		if m.Caution != "" {
			say(d.out, "This is a vote to %s. %s", m.Text, m.Caution)
		}
	}
}

func (d *Desk) sayWhoIsVouchedFor(plan api.VouchPlan) {
	d.sayCautions(plan.Motions)
	for _, newcomer := range plan.Newcomers {
		if newcomer.Already != nil {
			say(d.out, "%s is a member already.", newcomer.Already)
		}
		for _, namesake := range newcomer.Namesakes {
			say(d.out, "This newcomer has the same name as %s, and another key. A member who only has a new device "+
				"needs no votes: they run `keyroute recover`.", namesake)
		}
	}
	if plan.Forfeited != nil {
		say(d.out, "%s has been gone for over a year, so their data may have been deleted.", plan.Forfeited)
	}
}

// voting is the talk of an action that votes for motions.
func voting[Plan any](d *Desk, plan func(Plan)) talk[Plan, []api.Standing] {
	result := func(_ Plan, done api.Done[[]api.Standing]) { d.sayVotes(done.Result) }
	return talk[Plan, []api.Standing]{plan: plan, result: result}
}

func (d *Desk) sayVotes(votes []api.Standing) {
	var waiting []api.Standing
	for _, s := range votes {
		if !s.InForce {
			say(d.out, "You voted to %s. It has %s.", s.Text, progress(s))
			waiting = append(waiting, s)
			continue
		}
		say(d.out, "Carried: %s.", s.Text)
		if s.Wanting > 0 && len(votes) == 1 {
			say(d.out, "To make it final, %s must run `%s` or `keyroute settle`.", seconders(s), command(s.Motion))
		}
	}
	switch {
	case len(waiting) == 0:
	case len(waiting) == 1 || waiting[0].Kind == statement.Settle:
		say(d.out, "Others who agree run: %s", command(waiting[0].Motion))
	default:
		say(d.out, "Others who agree run the same command, with the same requests or IDs.")
	}
}

// seconders names the fewest people who can make a motion final.
func seconders(s api.Standing) string {
	if s.Keepers <= s.Wanting {
		return plural(s.Keepers, "more keeper") + " of homes"
	}
	return plural(s.Wanting, "more senior member")
}

// command is how to vote for a motion.
func command(m api.Motion) string {
	switch m.Kind {
	case statement.Expel:
		return "keyroute expel " + api.LongID(m.Subject)
	case statement.Settle:
		return "keyroute settle, with the same --also and --drop"
	default:
		return "keyroute vouch " + m.ShortID()
	}
}

// Invite prints invitations that admit their holders once others have approved them.
func (d *Desk) Invite(ctx context.Context, count int, public string) error {
	request := api.InviteRequest{Count: count, TicketRequest: api.TicketRequest{Address: public}}
	how := talk[api.InvitePlan, api.Invitations]{result: d.sayInvitations}
	return carryOut(ctx, d.terminal, api.Invite, request, how)
}

func (d *Desk) sayInvitations(plan api.InvitePlan, done api.Done[api.Invitations]) {
	if done.Failure != "" {
		return
	}
	d.sayVotes(done.Result.Votes)
	say(d.out, "\nOnce that is carried, each code below admits the first person who runs "+
		"`keyroute join --name THEIRNAME` "+
		"with it, for about three months.\n"+
		"Send each to one person, privately. They are stored nowhere and never shown again.%s\n\n%s",
		caveat(plan.HomeOnly), strings.Join(done.Result.Codes, "\n\n"))
}

// Expel votes to expel a member. It first says what that affects.
func (d *Desk) Expel(ctx context.Context, who string) error {
	how := voting(d, func(plan api.ExpelPlan) {
		d.sayWhatGoes("Expelling "+plan.Member.Label, "their", plan.Departure)
	})
	how.confirm = d.Confirm
	return carryOut(ctx, d.terminal, api.Expel, api.Named{Name: who}, how)
}

func (d *Desk) sayWhatGoes(what, whose string, goes api.Departure) {
	var own, laptops []string
	for _, device := range goes.Own {
		own = append(own, device.Name)
	}
	for _, laptop := range goes.Laptops {
		laptops = append(laptops, fmt.Sprintf("%s (%s)", laptop.Name, Size(laptop.Capacity)))
	}
	say(d.out, "%s shuts out %s: %s.", what, plural(len(own), "own device"), cmp.Or(strings.Join(own, ", "), "none"))
	say(d.out, "Nothing can be written to %s buckets then, and guests can read them for only %d more weeks. "+
		"The data is kept for %d weeks after this is final, "+
		"and returns with a readmission. After that it is deleted.", whose, goes.GuestWeeks, goes.KeptWeeks)
	if len(laptops) > 0 {
		say(d.out, "It also removes %d of the cooperative's %d laptops: %s. They hold other members' data, "+
			"which is copied "+
			"from them while they keep running. That can take days.",
			len(laptops), goes.LaptopsInAll, strings.Join(laptops, ", "))
	}
	if goes.Decisions > 0 {
		say(d.out, "It takes %s vote from %s, which may lapse unless another member adds one.",
			whose, plural(goes.Decisions, "unsettled decision"))
	}
}

// Withdraw takes back this member's votes or objections.
func (d *Desk) Withdraw(ctx context.Context, typed []string) error {
	how := d.dissenting("You no longer vote on the motion to")
	return carryOut(ctx, d.terminal, api.Withdraw, api.MotionNames{Motions: typed}, how)
}

// Object votes against motions.
func (d *Desk) Object(ctx context.Context, typed []string) error {
	how := d.dissenting("You object to the motion to")
	return carryOut(ctx, d.terminal, api.Object, api.MotionNames{Motions: typed}, how)
}

func (d *Desk) dissenting(stance string) talk[api.Ballots, []api.Standing] {
	return talk[api.Ballots, []api.Standing]{result: func(_ api.Ballots, done api.Done[[]api.Standing]) {
		for _, s := range done.Result {
			if s.Open {
				say(d.out, "%s %s. It has %s.", stance, s.Text, progress(s))
			} else {
				say(d.out, "%s %s, which has no votes left.", stance, s.Text)
			}
		}
	}}
}

// Settle votes to make final the motions in force and those in also, and to void those in drop.
func (d *Desk) Settle(ctx context.Context, also, drop []string) error {
	how := voting(d, d.sayWhatSettles)
	how.confirm = d.Confirm
	return carryOut(ctx, d.terminal, api.Settle, api.SettleRequest{Also: also, Drop: drop}, how)
}

func (d *Desk) sayWhatSettles(plan api.SettlePlan) {
	if len(plan.Motions) == 0 {
		say(d.out, "There is nothing to settle.")
	}
	for _, closing := range plan.Closes {
		if closing.Void {
			say(d.out, "Void: %s", closing.Text)
		} else {
			say(d.out, "Final: %s", closing.Text)
		}
	}
	if plan.NewSeniors > 0 {
		say(d.out, "\nSettling by hand makes %s senior. Seniors decide about homes and expulsions, "+
			"so do this only for "+
			"people whom you know of. Otherwise leave admissions to the laptops.", plural(plan.NewSeniors, "newcomer"))
	}
}
