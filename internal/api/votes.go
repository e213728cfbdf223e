package api

import (
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
)

var (
	// Expel votes to expel a member, with their devices and their home.
	Expel = action("/v1/expel", control.Everything, admitted((*desk).planExpulsion), vote[ExpelPlan])
	// Withdraw takes back this member's votes or objections.
	Withdraw = action("/v1/withdraw", control.Everything, admitted((*desk).planWithdrawal), vote[Ballots])
	// Object votes against motions.
	Object = action("/v1/object", control.Everything, admitted((*desk).planObjection), vote[Ballots])
	// Settle votes to make final the motions in force.
	Settle = action("/v1/settle", control.Everything, admitted((*desk).planSettlement), vote[SettlePlan])
)

// Named is a member, a device or a key, by its name or by the start of its ID.
type Named struct {
	Name string `json:"name"`
}

// Ballots is the motions on which a plan takes a stance. A motion's ID is a hash of all that it says.
type Ballots struct {
	Motions []Motion `json:"motions"`

	stance  statement.Stance
	motions []*statement.Motion
}

func (b Ballots) ballots() Ballots { return b }

func (b Ballots) needs() Needs {
	if len(b.motions) == 0 {
		return Idle
	}
	return Consent
}

// ballots refuses what this member could not cast.
func (d *desk) ballots(stance statement.Stance, motions ...*statement.Motion) (Ballots, error) {
	b := Ballots{stance: stance, motions: motions}
	for _, m := range motions {
		b.Motions = append(b.Motions, d.motion(m))
	}
	_, err := d.cast(stance, motions...)
	return b, err
}

var errVoteNotKept = errors.New("your vote was not kept, since too many motions that have not passed are open: " +
	"ask a senior member to vote first, or the keepers of most homes to run `keyroute settle --drop` on those")

// vote casts a plan's ballots, and returns how their motions then stand.
func vote[Plan interface{ ballots() Ballots }](d *desk, ctx context.Context, plan Plan) ([]Standing, error) {
	b := plan.ballots()
	statements, err := d.cast(b.stance, b.motions...)
	if err != nil {
		return nil, err
	}
	if err := d.publish(ctx, statements...); err != nil {
		return nil, err
	}
	open := d.openByID()
	oneWon := slices.ContainsFunc(b.motions, func(m *statement.Motion) bool { return d.state.InForce(m.ID()) })
	var standings []Standing
	for _, m := range b.motions {
		s := d.standing(m, open[m.ID()])
		switch {
		case s.Open || s.InForce || b.stance != statement.For:
			standings = append(standings, s)
		case m.Kind == statement.Settle && oneWon: // its rival has settled
		default:
			return standings, errVoteNotKept
		}
	}
	return standings, nil
}

// ExpelPlan is an expulsion, and what it affects.
type ExpelPlan struct {
	Ballots
	Departure
}

func (d *desk) planExpulsion(_ context.Context, who Named) (plan ExpelPlan, err error) {
	m, err := d.findMember(who.Name)
	if err != nil && !errors.Is(err, errAmbiguous) {
		// An expulsion that is in force still takes votes, until it is settled.
		former, formerErr := d.findFormerMember(who.Name)
		if formerErr == nil && !former.Lapsed && !d.state.SettledMember(former.Key).Expelled {
			m, err = former, nil
		} else if group, groupErr := pickGroup(d.state.Groups(), who.Name, "group"); groupErr == nil {
			m, err = group.Member, nil
		}
	}
	if err != nil {
		return plan, err
	}
	plan.Departure = d.departure(m.Key)
	motion := d.state.Propose(statement.Motion{Kind: statement.Expel, Subject: m.Key})
	plan.Ballots, err = d.ballots(statement.For, motion)
	return plan, err
}

// MotionNames names open motions, each by the start of its ID or by the member whom it is about.
type MotionNames struct {
	Motions []string `json:"motions"`
}

func (d *desk) planWithdrawal(_ context.Context, q MotionNames) (Ballots, error) {
	me, err := d.me()
	if err != nil {
		return Ballots{}, err
	}
	mine := slices.DeleteFunc(d.state.Open(), func(o ledger.Standing) bool {
		return !slices.Contains(o.Voters, me) && !slices.Contains(o.Objectors, me)
	})
	return d.planDissent(statement.Withdrawn, q, "unsettled motion with your vote", mine)
}

func (d *desk) planObjection(_ context.Context, q MotionNames) (Ballots, error) {
	return d.planDissent(statement.Against, q, "open motion", d.state.Open())
}

func (d *desk) planDissent(
	stance statement.Stance, q MotionNames, what string, among []ledger.Standing,
) (Ballots, error) {
	label := func(o ledger.Standing) (string, string) { return d.subjectName(o.Motion), o.ID.String() }
	var motions []*statement.Motion
	for _, typed := range q.Motions {
		o, err := pick(among, typed, what, "keyroute members", label)
		if err != nil {
			return Ballots{}, err
		}
		motions = append(motions, o.Motion)
	}
	return d.ballots(stance, motions...)
}

func (d *desk) subjectName(m *statement.Motion) string {
	if m.Request != nil {
		return m.Request.Card.Name
	}
	member, _ := d.state.Member(m.Subject)
	return member.Name
}

// SettleRequest names open motions by the start of their IDs.
type SettleRequest struct {
	Also []string `json:"also,omitempty"` // to make final, though they have not passed
	Drop []string `json:"drop,omitempty"` // to make void, even if they have
}

// SettlePlan is the proposals to sign, and what they close.
type SettlePlan struct {
	Ballots
	Closes []Closing `json:"closes"`
	// NewSeniors counts the newcomers who become senior, as their admission is settled by hand.
	NewSeniors int `json:"new_seniors"`
}

// Closing is a motion that a settlement makes final, or void.
type Closing struct {
	Motion
	Void bool `json:"void"`
}

func (d *desk) planSettlement(_ context.Context, q SettleRequest) (plan SettlePlan, err error) {
	also, err := d.findMotionIDs(q.Also)
	if err != nil {
		return plan, err
	}
	drop, err := d.findMotionIDs(q.Drop)
	if err != nil {
		return plan, err
	}
	proposals, err := d.state.Settlements(also, drop)
	if err != nil || len(proposals) == 0 {
		return plan, err
	}
	for _, open := range append(d.state.Open(), d.state.Deserted()...) {
		kept := slices.ContainsFunc(proposals, func(m *statement.Motion) bool {
			return slices.Contains(m.Keep, open.ID)
		})
		if kept || slices.Contains(drop, open.ID) {
			plan.Closes = append(plan.Closes, Closing{Motion: d.motion(open.Motion), Void: !kept})
		}
		if kept && open.Motion.Kind == statement.AdmitMember {
			plan.NewSeniors++
		}
	}
	plan.Ballots, err = d.ballots(statement.For, proposals...)
	return plan, err
}

// findMotionIDs is for a settlement, which can also close a motion that has lost all its votes.
func (d *desk) findMotionIDs(typed []string) (ids []roster.Hash, _ error) {
	motions, err := findAmong(append(d.state.Open(), d.state.Deserted()...), typed)
	for _, m := range motions {
		ids = append(ids, m.ID())
	}
	return ids, err
}

func (d *desk) findMotions(typed []string) ([]*statement.Motion, error) {
	return findAmong(d.state.Open(), typed)
}

func findAmong(open []ledger.Standing, typed []string) (motions []*statement.Motion, err error) {
	for _, one := range typed {
		o, err := pick(open, one, "open motion", "keyroute members",
			func(s ledger.Standing) (string, string) { return "", s.ID.String() })
		if err != nil {
			return nil, err
		}
		motions = append(motions, o.Motion)
	}
	return motions, nil
}

func (d *desk) openByID() map[roster.Hash]ledger.Standing {
	open := map[roster.Hash]ledger.Standing{}
	for _, o := range d.state.Open() {
		open[o.ID] = o
	}
	return open
}

func (d *desk) cast(stance statement.Stance, motions ...*statement.Motion) ([]statement.Statement, error) {
	if _, err := d.me(); err != nil {
		return nil, err
	}
	return d.state.Cast(d.self, stance, motions...)
}
