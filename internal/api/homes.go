package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	// AddHome votes to admit the home that a member keeps.
	AddHome = action("/v1/home/add", control.Everything, admitted((*desk).planHome), vote[Ballots])
	// HandOver proposes that another member keeps this member's home. Its laptops go on as they are.
	HandOver = action("/v1/home/handover", control.Everything, admitted((*desk).planHandOver), vote[HandOverPlan])
	// CloseHome revokes all of this member's laptops. A home with none takes no part in anything.
	CloseHome = action("/v1/home/close", control.Everything, admitted((*desk).planClosing), (*desk).closeHome)
)

// laptopsOf lists a keeper's laptops that are not revoked.
func (d *desk) laptopsOf(keeper identity.Key) []ledger.Enrolled {
	return slices.DeleteFunc(d.state.DevicesOf(keeper), func(e ledger.Enrolled) bool {
		return !e.IsHost() || e.Revoked
	})
}

func (d *desk) planHome(_ context.Context, keeper Named) (Ballots, error) {
	m, err := d.findMember(keeper.Name)
	if err != nil {
		return Ballots{}, err
	}
	if len(d.handOversInForce(m.Key)) > 0 {
		return Ballots{}, fmt.Errorf("the hand-over of the home that %s kept is not settled yet, "+
			"and they can keep another only after that: see `keyroute members`", d.memberName(m.Key))
	}
	me, _ := d.state.Owner(d.self.Key())
	motion := d.state.ProposeHome(me, m.Key)
	if len(d.state.HomesOf(m.Key)) > 0 && !d.state.InForce(motion.ID()) {
		return Ballots{}, fmt.Errorf("%s keeps a home already, and nobody keeps two: "+
			"add laptops to it with `keyroute donate`",
			d.memberName(m.Key))
	}
	return d.ballots(statement.For, motion)
}

// HandOverPlan is a hand-over, for which the heir must vote too.
type HandOverPlan struct {
	Ballots
	Heir    Person `json:"heir"`
	Laptops int    `json:"laptops"`
}

func (d *desk) planHandOver(_ context.Context, who Named) (plan HandOverPlan, err error) {
	me, err := d.me()
	if err != nil {
		return plan, err
	}
	heir, err := d.findMember(who.Name)
	if err != nil {
		return plan, err
	}
	homes := d.state.HomesOf(me)
	switch {
	case len(homes) == 0:
		return plan, errors.New("you keep no home")
	case len(d.state.HomesOf(heir.Key)) > 0:
		return plan, fmt.Errorf("%s keeps a home already, and nobody keeps two", d.memberName(heir.Key))
	case !heir.Established:
		return plan, fmt.Errorf("%s can take a home over once their own admission is settled", d.memberName(heir.Key))
	}
	return d.handOverTo(me, heir.Key, homes[0])
}

func (d *desk) handOverTo(me, heir identity.Key, home roster.HomeID) (HandOverPlan, error) {
	transfer := &statement.Transfer{Heir: heir, Home: home}
	for _, laptop := range d.laptopsOf(me) {
		if laptop.Home == transfer.Home {
			transfer.Laptops = append(transfer.Laptops, laptop.Key)
		}
	}
	motion := d.state.Propose(statement.Motion{Kind: statement.HandOver, Subject: me, Transfer: transfer})
	ballots, err := d.ballots(statement.For, motion)
	return HandOverPlan{Ballots: ballots, Heir: d.person(heir), Laptops: len(transfer.Laptops)}, err
}

// pendingHandOvers lists the hand-overs of a keeper's home that have their vote, and lack others'.
func (d *desk) pendingHandOvers(keeper identity.Key) []*statement.Motion {
	return d.handOvers(keeper, false)
}

// handOversInForce lists those that have all their votes, and are not settled.
func (d *desk) handOversInForce(keeper identity.Key) []*statement.Motion {
	return d.handOvers(keeper, true)
}

func (d *desk) handOvers(keeper identity.Key, carried bool) (motions []*statement.Motion) {
	for _, o := range d.state.Open() {
		m := o.Motion
		ofKeeper := m.Kind == statement.HandOver && m.Subject == keeper
		if ofKeeper && o.Carried == carried && slices.Contains(o.Voters, keeper) {
			motions = append(motions, m)
		}
	}
	return motions
}

// checkHandOver refuses a motion that would put out a laptop which has joined the home since it was proposed.
func (d *desk) checkHandOver(m *statement.Motion) error {
	if m.Kind != statement.HandOver || d.state.InForce(m.ID()) {
		return nil
	}
	for _, laptop := range d.laptopsOf(m.Subject) {
		if laptop.Home == m.Transfer.Home && !slices.Contains(m.Transfer.Laptops, laptop.Key) {
			return fmt.Errorf("that hand-over leaves out %s, which the home has now: "+
				"vote for a later one from `keyroute members`, "+
				"or ask %s to run `keyroute home handover` again", laptop.Name, d.memberName(m.Subject))
		}
	}
	return nil
}

// ClosePlan is the laptops to revoke for ever.
type ClosePlan struct {
	Laptops []Device `json:"laptops"`

	me identity.Key
}

func (p ClosePlan) needs() Needs {
	if len(p.Laptops) == 0 {
		return Idle
	}
	return OwnPhrase
}

func (d *desk) planClosing(context.Context, None) (plan ClosePlan, err error) {
	plan.me, err = d.me()
	if err != nil {
		return plan, err
	}
	for _, laptop := range d.laptopsOf(plan.me) {
		if !laptop.Drained && !laptop.Abandoned {
			return plan, fmt.Errorf("%s may still hold other members' data: run `keyroute retire` on it first, "+
				"until that says "+
				"that it is safe to unplug, or `keyroute device revoke %s` if it no longer works",
				laptop.Name, laptop.Key.Short())
		}
		plan.Laptops = append(plan.Laptops, deviceOf(laptop))
	}
	return plan, nil
}

func (d *desk) closeHome(ctx context.Context, plan ClosePlan) (None, error) {
	var statements []statement.Statement
	for _, laptop := range plan.Laptops {
		statements = append(statements, d.revocation(plan.me, laptop.Key))
	}
	return None{}, d.publishUpholding(ctx, statements...)
}
