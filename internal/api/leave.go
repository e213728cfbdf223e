package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// Leave ends this member's membership. It takes the phrase, so that the thief of a device cannot do it.
var Leave = action("/v1/leave", control.Everything, admitted((*desk).planLeaving), (*desk).leave)

// Departure is what goes with a member who leaves or is expelled.
type Departure struct {
	Member       Person   `json:"member"`
	Own          []Device `json:"own"`
	Laptops      []Device `json:"laptops"`
	LaptopsInAll int      `json:"laptops_in_all,omitempty"` // the cooperative's, if any of them go
	// Decisions counts those in force and not settled, which lose the member's vote.
	Decisions int `json:"decisions"`
	// KeptWeeks is how long the member's data is kept once this is final.
	KeptWeeks int `json:"kept_weeks"`
	// GuestWeeks is how long their guests can still read.
	GuestWeeks int `json:"guest_weeks"`
}

func (d *desk) departure(member identity.Key) Departure {
	goes := Departure{Member: d.person(member), KeptWeeks: ledger.ForfeitWeeks, GuestWeeks: ledger.GuestWeeks}
	devices := d.state.DevicesOf(member)
	for _, m := range d.handOversInForce(member) { // they lapse without this member's vote
		devices = slices.Concat(devices, d.laptopsOf(m.Transfer.Heir))
	}
	for _, e := range devices {
		switch {
		case e.Revoked:
		case e.IsHost():
			goes.Laptops = append(goes.Laptops, deviceOf(e))
		default:
			goes.Own = append(goes.Own, deviceOf(e))
		}
	}
	if len(goes.Laptops) > 0 {
		goes.LaptopsInAll = len(d.state.Hosts())
	}
	for _, o := range d.state.Open() {
		if o.Carried && slices.Contains(o.Voters, member) {
			goes.Decisions++
		}
	}
	return goes
}

// LeavePlan is this member's own departure.
type LeavePlan struct {
	Departure
}

func (LeavePlan) needs() Needs { return OwnPhrase }

func (d *desk) planLeaving(context.Context, None) (plan LeavePlan, err error) {
	me, err := d.me()
	if err != nil {
		return plan, err
	}
	switch {
	case !d.state.IsMember(me):
		return plan, errors.New("you are no longer a member")
	case len(d.laptopsOf(me)) > 0:
		return plan, errors.New("your laptops hold other members' data: " +
			"first run `keyroute home handover MEMBER` or `keyroute home close`")
	case d.state.KeepsSettledHome(me) && len(d.state.HomesOf(me)) == 0:
		return plan, errors.New("the hand-over of your home is not settled yet, and would lapse without your vote: " +
			"see `keyroute members`")
	case d.othersWhoVote(me) < d.state.Threshold():
		return plan, fmt.Errorf("every decision takes %d senior members, and without you there would be fewer: "+
			"admit another home first", d.state.Threshold())
	case d.state.SettlesWithout(identity.Key{}) && !d.state.SettlesWithout(me):
		return plan, errors.New("without you, too few would be left to settle anything, " +
			"as the homes of others who have gone still count: " +
			"first run `keyroute settle`, and have the other keepers run it")
	}
	return LeavePlan{d.departure(me)}, nil
}

func (d *desk) leave(ctx context.Context, plan LeavePlan) (None, error) {
	me := plan.Member.Key
	m := d.state.Propose(statement.Motion{Kind: statement.Leave, Subject: me})
	ballot := statement.NewBallot(d.state.Cooperative(), d.phrase.Recovery(), me, statement.Ballot{Motion: m.ID()})
	if err := d.publish(ctx, statement.Statement{Motion: m}, ballot); err != nil {
		return None{}, err
	}
	d.awaitSpread(ctx)
	return None{}, nil
}

func (d *desk) othersWhoVote(me identity.Key) int {
	return len(slices.DeleteFunc(d.state.Members(), func(m ledger.Member) bool {
		return !m.Senior || m.Expelled || m.Key == me
	}))
}
