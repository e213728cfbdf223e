package api

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/paste"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	// Vouch votes for the newcomers whose requests are in the text. That may instead be the IDs of open motions, or
	// the name of a former member.
	Vouch = action("/v1/vouch", control.Everything, admitted((*desk).planVouching), vote[VouchPlan])
	// Invite makes invitations that admit their holders at once, and votes to approve them.
	Invite = action("/v1/invite", control.Everything, admitted((*desk).planInvitations), (*desk).invite)
)

// VouchPlan is the votes to cast, and what the voter should know first.
type VouchPlan struct {
	Ballots
	Newcomers []Newcomer `json:"newcomers,omitempty"`
	// Forfeited is a former member who has been gone so long that their data may have been deleted.
	Forfeited *Person `json:"forfeited,omitempty"`
}

// Newcomer is somebody whose admission is voted on.
type Newcomer struct {
	Key       identity.Key `json:"key"`
	Name      string       `json:"name"`
	Already   *Person      `json:"already,omitempty"`   // they are a member, and need no vote
	Namesakes []Person     `json:"namesakes,omitempty"` // whom they could be mistaken for
}

func (d *desk) planVouching(_ context.Context, q Pasted) (plan VouchPlan, err error) {
	codes, err := findAll(q.Text, paste.Request)
	if errors.Is(err, paste.ErrNone) {
		return d.planVouchingByName(q.Text)
	}
	if err != nil {
		return plan, err
	}
	var motions []*statement.Motion
	for _, code := range codes {
		var request statement.Request
		if err := code.Decode(&request); err != nil {
			return plan, err
		}
		newcomer, err := d.newcomer(&request)
		if err != nil {
			return plan, err
		}
		plan.Newcomers = append(plan.Newcomers, newcomer)
		if newcomer.Already == nil {
			motions = append(motions, d.admissionOf(&request))
		}
	}
	plan.Ballots, err = d.ballots(statement.For, motions...)
	return plan, err
}

func (d *desk) newcomer(request *statement.Request) (Newcomer, error) {
	n := Newcomer{Key: request.Card.Key, Name: request.Card.Name}
	if !request.Valid(d.state.Cooperative()) {
		return n, fmt.Errorf("the request of %q is for another cooperative, so no vote was cast: "+
			"send them the output of `keyroute invite`", n.Name)
	}
	m, known := d.state.Member(n.Key)
	if known && m.Expelled && m.Established {
		return n, fmt.Errorf("%s was a member before, so no vote was cast: to readmit them, run `keyroute vouch %s`",
			d.memberName(m.Key), LongID(m.Key))
	}
	if known && !m.Expelled && d.state.SettledMember(m.Key).Established {
		n.Already = new(d.person(m.Key))
		return n, nil
	}
	n.Namesakes = d.namesakesOf(n)
	return n, nil
}

func (d *desk) namesakesOf(n Newcomer) (namesakes []Person) {
	for _, other := range d.state.Members() {
		if other.Key != n.Key && !other.Expelled && sameName(other.Name, n.Name) {
			namesakes = append(namesakes, d.person(other.Key))
		}
	}
	return namesakes
}

// LongID is enough of a key that nobody can grind a twin.
func LongID(key identity.Key) string { return key.String()[:16] }

func (d *desk) admissionOf(request *statement.Request) *statement.Motion {
	return d.state.Propose(statement.Motion{Kind: statement.AdmitMember, Request: request})
}

func (d *desk) planVouchingByName(text string) (plan VouchPlan, err error) {
	former, err := d.findFormerMember(text)
	if err == nil {
		return d.planReadmission(former.Key)
	}
	if errors.Is(err, errAmbiguous) {
		return plan, err
	}
	typed := strings.Fields(text)
	isNoID := func(word string) bool { return strings.Trim(strings.ToLower(word), "0123456789abcdef") != "" }
	if len(typed) == 0 || slices.ContainsFunc(typed, isNoID) {
		return plan, fmt.Errorf("%w. It is no motion's ID and no former member's name either", paste.ErrNone)
	}
	motions, err := d.findMotions(typed)
	if err != nil {
		return plan, err
	}
	for _, m := range motions {
		if m.Kind == statement.Expel || m.Kind == statement.Settle || m.Kind == statement.Leave {
			return plan, fmt.Errorf("that motion is to %s: if you agree, use `keyroute expel` or `keyroute settle`",
				d.state.Describe(m))
		}
		if err := d.checkHandOver(m); err != nil {
			return plan, err
		}
		if m.Request != nil {
			n := Newcomer{Key: m.Request.Card.Key, Name: m.Request.Card.Name}
			n.Namesakes = d.namesakesOf(n)
			plan.Newcomers = append(plan.Newcomers, n)
		}
	}
	plan.Ballots, err = d.ballots(statement.For, motions...)
	return plan, err
}

func (d *desk) planReadmission(member identity.Key) (plan VouchPlan, err error) {
	motion, err := d.readmissionOf(member)
	if err != nil {
		return plan, err
	}
	if motion.Kind == statement.Readmit && d.state.Forfeited(member) {
		plan.Forfeited = new(d.person(member))
	}
	plan.Ballots, err = d.ballots(statement.For, motion)
	return plan, err
}

// readmissionOf is what brings a member back, which depends on how far their removal has gone.
func (d *desk) readmissionOf(member identity.Key) (*statement.Motion, error) {
	if d.state.SettledMember(member).Expelled {
		return d.state.Propose(statement.Motion{Kind: statement.Readmit, Subject: member}), nil
	}
	name := d.memberName(member)
	for _, o := range d.state.Open() {
		if !o.Carried || o.Motion.Subject != member {
			continue
		}
		switch o.Motion.Kind {
		case statement.Leave:
			return nil, fmt.Errorf("%s has left, and can be readmitted once that is settled, "+
				"by the laptops or by `keyroute settle`", name)
		case statement.Expel:
			return nil, fmt.Errorf("the expulsion of %s is not settled yet. It ends if enough of its voters run "+
				"`keyroute withdraw %s`, or if %d senior members run `keyroute object %[2]s`",
				name, o.ID.Short(), 2*d.state.Threshold())
		}
	}
	request, ok := d.state.RequestOf(member)
	if !ok {
		return nil, fmt.Errorf("ask %s for their request, which is in %s on their device", name, CodeFile)
	}
	return d.admissionOf(request), nil
}

// InviteRequest asks for approved invitations.
type InviteRequest struct {
	TicketRequest
	Count int `json:"count"`
}

// InvitePlan has no motion yet, as that names secrets which are made only once it is confirmed.
type InvitePlan struct {
	Count    int  `json:"count"`
	HomeOnly bool `json:"home_only"` // the invitations will have no public address

	invitation Invitation
}

// Invitations is the codes, which are stored nowhere, and the motion that approves them.
type Invitations struct {
	Codes []string   `json:"codes"`
	Votes []Standing `json:"votes"`
}

func (d *desk) planInvitations(ctx context.Context, q InviteRequest) (plan InvitePlan, err error) {
	if q.Count < 1 || q.Count > statement.MaxAdmissions {
		return plan, fmt.Errorf("make from 1 to %d invitations at a time", statement.MaxAdmissions)
	}
	plan.Count = q.Count
	plan.invitation, plan.HomeOnly, err = d.invitation(ctx, q.Address)
	return plan, err
}

func (d *desk) invite(ctx context.Context, plan InvitePlan) (Invitations, error) {
	m := &statement.Motion{Kind: statement.Invite, Subject: plan.invitation.Member}
	var codes []string
	for range plan.Count {
		secret := identity.Generate()
		m.Keep = append(m.Keep, roster.Hash(secret.Key()))
		codes = append(codes, plan.invitation.encode(paste.Approved, approved{plan.invitation, secret.Seed()}))
	}
	panel := d.state.NamePanel(d.self, m)
	votes, err := vote(d, ctx, Ballots{stance: statement.For, motions: []*statement.Motion{m}})
	if err != nil {
		return Invitations{}, err
	}
	if len(panel) > 0 {
		if err := d.publish(ctx, panel...); err != nil {
			return Invitations{}, err
		}
	}
	return Invitations{Codes: codes, Votes: votes}, nil
}
