package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	// ListGroups lists the groups, and the proposals in which this member has a part.
	ListGroups = question("/v1/groups", control.Files, admitted((*desk).listGroups))
	// FindGroup finds one by its name, or by the start of its key.
	FindGroup = question("/v1/group/find", control.Files, admitted((*desk).findManagedGroup))
	// FoundGroup proposes a group that this member and some others manage.
	FoundGroup = action("/v1/group/found", control.Everything, admitted((*desk).planGroup), (*desk).proposeTerm)
	// ChangeManagers proposes a group's next term.
	ChangeManagers = action("/v1/group/managers", control.Everything, admitted((*desk).planManagers), (*desk).proposeTerm)
	// SignForGroup agrees to either. It is named by its ID or by its group.
	SignForGroup = action("/v1/group/sign", control.Everything, admitted((*desk).planSigning), (*desk).signTerm)
	// RenewGroup begins a new era of a group's keys, which any one manager can do.
	RenewGroup = action("/v1/group/renew", control.Everything, admitted((*desk).planRenewal), (*desk).renewGroup)
	// SetGroupQuota votes to give a group so many members' quotas.
	SetGroupQuota = action("/v1/group/quota", control.Everything, admitted((*desk).planShares), vote[SharesPlan])
)

// Groups is the reply of ListGroups.
type Groups struct {
	Groups    []Group    `json:"groups"`
	Proposals []Proposal `json:"proposals"`
}

// Group owns buckets, which its managers look after.
type Group struct {
	Person
	Managers []Person `json:"managers"`
	Shares   int64    `json:"shares"` // how many members' quotas it has
	Quota    int64    `json:"quota"`
	Yours    bool     `json:"yours"` // this device's member manages it
	Expelled bool     `json:"expelled,omitempty"`
}

// Proposal is a founding or a change of managers that is not in force.
type Proposal struct {
	Motion
	Author Person `json:"author"`
	// Awaited must each sign it, and so must Managers more of the present ones. A founding then still takes votes.
	Awaited     []Person `json:"awaited,omitempty"`
	Managers    int      `json:"managers"`
	WaitsForYou bool     `json:"waits_for_you"`
}

func (d *desk) group(g ledger.Group) Group {
	me, _ := d.state.Owner(d.self.Key())
	return Group{
		Person: d.person(g.Key), Managers: d.people(g.Managers), Shares: g.Shares, Quota: d.state.QuotaOf(g.Key),
		Yours: g.Lists(me), Expelled: g.Expelled,
	}
}

func (d *desk) people(keys []identity.Key) (people []Person) {
	for _, key := range keys {
		people = append(people, d.person(key))
	}
	slices.SortFunc(people, byLabel)
	return people
}

func (d *desk) proposal(draft ledger.Draft) Proposal {
	me, _ := d.state.Owner(d.self.Key())
	return Proposal{
		Motion: d.motion(draft.Motion), Author: d.person(draft.Motion.Term.Author),
		Awaited: d.people(draft.Awaited), Managers: draft.Managers, WaitsForYou: draft.WaitsFor(me),
	}
}

func (d *desk) listGroups(context.Context, None) (Groups, error) {
	all := Groups{Groups: []Group{}, Proposals: []Proposal{}}
	for _, g := range d.state.Groups() {
		all.Groups = append(all.Groups, d.group(g))
	}
	me, _ := d.state.Owner(d.self.Key())
	for _, draft := range d.state.Drafts() {
		if draft.Concerns(me) {
			all.Proposals = append(all.Proposals, d.proposal(draft))
		}
	}
	return all, nil
}

func pickGroup(among []ledger.Group, typed, what string) (ledger.Group, error) {
	return pick(among, typed, what, "keyroute group list", func(g ledger.Group) (string, string) { return labelMember(g.Member) })
}

// managedGroup looks only among this member's groups, so that no stranger's choice of name gets in the way.
func (d *desk) managedGroup(typed string) (ledger.Group, error) {
	me, err := d.me()
	if err != nil {
		return ledger.Group{}, err
	}
	return pickGroup(d.state.ManagedBy(me), typed, "group of yours")
}

func (d *desk) findManagedGroup(_ context.Context, which Named) (Person, error) {
	g, err := d.managedGroup(which.Name)
	return d.person(g.Key), err
}

// GroupRequest names a new group, and those who are to manage it with this member.
type GroupRequest struct {
	Name     string   `json:"name"`
	Managers []string `json:"managers"`
}

// ManagersRequest is a change to a group's managers. With none, the same ones agree to new keys.
type ManagersRequest struct {
	Group  string   `json:"group"`
	Add    []string `json:"add,omitempty"`
	Remove []string `json:"remove,omitempty"`
	// Forget lets this member drop the group's past early, until the next change.
	Forget bool `json:"forget,omitempty"`
}

// TermPlan is who is to manage a group.
type TermPlan struct {
	Group    Person   `json:"group"` // a new one has no key until it is proposed
	Founding bool     `json:"founding"`
	Managers []Person `json:"managers"`
	Joining  []Person `json:"joining,omitempty"`
	Leaving  []Person `json:"leaving,omitempty"`
	// Forgetter can erase for good what would be kept for an undo.
	Forgetter *Person `json:"forgetter,omitempty"`
	// Proposal is the ID of the one to sign.
	Proposal string `json:"proposal,omitempty"`

	motion *statement.Motion
}

func (TermPlan) needs() Needs { return OwnPhrase }

// termPlan takes the present managers as nil for a founding.
func (d *desk) termPlan(group Person, present, next []identity.Key) TermPlan {
	without := func(all, some []identity.Key) []Person {
		return d.people(slices.DeleteFunc(slices.Clone(all), func(key identity.Key) bool { return slices.Contains(some, key) }))
	}
	return TermPlan{
		Group: group, Founding: present == nil, Managers: d.people(next),
		Joining: without(next, present), Leaving: without(present, next),
	}
}

func (d *desk) withManagers(managers []identity.Key, typed []string) ([]identity.Key, error) {
	for _, name := range typed {
		member, err := d.findMember(name)
		if err != nil {
			return nil, err
		}
		if !slices.Contains(managers, member.Key) {
			managers = append(slices.Clip(managers), member.Key)
		}
	}
	if len(managers) < statement.MinManagers || len(managers) > statement.MaxManagers {
		return nil, fmt.Errorf("a group has from %d to %d managers, so that most of them can act without any one. That would be %d",
			statement.MinManagers, statement.MaxManagers, len(managers))
	}
	return managers, nil
}

func (d *desk) planGroup(_ context.Context, q GroupRequest) (plan TermPlan, err error) {
	me, err := d.me()
	if err != nil {
		return plan, err
	}
	if d.state.Level() < level.Fourth {
		return plan, fmt.Errorf("no group can be founded: %w", rpc.ErrNotYet)
	}
	if err := statement.CheckName(q.Name); err != nil {
		return plan, err
	}
	if _, err := d.managedGroup(q.Name); err == nil {
		return plan, fmt.Errorf("you manage a group %q already: choose another name", q.Name)
	}
	managers, err := d.withManagers([]identity.Key{me}, q.Managers)
	return d.termPlan(Person{Name: q.Name, Label: q.Name}, nil, managers), err
}

func (d *desk) planManagers(_ context.Context, q ManagersRequest) (plan TermPlan, err error) {
	g, err := d.managedGroup(q.Group)
	if err != nil {
		return plan, err
	}
	me, _ := d.state.Owner(d.self.Key())
	managers := slices.Clone(g.Managers)
	for _, name := range q.Remove {
		leaver, err := pick(d.people(g.Managers), name, "manager", "keyroute group list",
			func(p Person) (string, string) { return p.Name, p.Key.String() })
		if err != nil {
			return plan, err
		}
		if leaver.Key == me {
			return plan, errors.New("whoever proposes a change draws the group's next keys, and so must stay: " +
				"ask another manager to propose it, and then sign it")
		}
		managers = slices.DeleteFunc(managers, func(key identity.Key) bool { return key == leaver.Key })
	}
	managers, err = d.withManagers(managers, q.Add)
	plan = d.termPlan(d.person(g.Key), g.Managers, managers)
	if q.Forget {
		plan.Forgetter = new(d.person(me))
	}
	return plan, err
}

func (d *desk) planSigning(_ context.Context, which Named) (plan TermPlan, err error) {
	me, err := d.me()
	if err != nil {
		return plan, err
	}
	mine := slices.DeleteFunc(d.state.Drafts(), func(draft ledger.Draft) bool { return !draft.WaitsFor(me) })
	draft, err := pick(mine, which.Name, "proposal that waits for your signature", "keyroute group list",
		func(draft ledger.Draft) (string, string) { return d.subjectName(draft.Motion), draft.ID.String() })
	if err != nil {
		return plan, err
	}
	m := draft.Motion
	if draft.Before == nil {
		name := m.Request.Card.Name
		plan = d.termPlan(Person{Key: m.About(), Name: name, Label: fmt.Sprintf("%s (%s)", name, m.About().Short())}, nil, m.Term.Managers)
	} else {
		plan = d.termPlan(d.person(m.Subject), draft.Before.Managers, m.Term.Managers)
	}
	if m.Term.Forgets {
		plan.Forgetter = new(d.person(m.Term.Author))
	}
	plan.Proposal, plan.motion = draft.ID.String(), m
	return plan, d.state.MaySign(me, m)
}

// GroupNews is what has become of a proposal or a renewal.
type GroupNews struct {
	Group Person `json:"group"`
	// Waiting is set while the proposal is not in force.
	Waiting *Proposal `json:"waiting,omitempty"`
	// NewKeys says that the group's keys have changed, and that this member is to confirm its guests: see FindGuests.
	NewKeys bool `json:"new_keys,omitempty"`
	// Exposed is a sentence that says where a removed manager may still be served. It is empty if nowhere.
	Exposed string `json:"exposed,omitempty"`
}

func (d *desk) proposeTerm(ctx context.Context, plan TermPlan) (news GroupNews, err error) {
	if plan.Founding {
		plan.motion, err = era.Found(d.state, d.phrase, plan.Group.Name, keysOf(plan.Managers))
	} else {
		g, _ := d.state.Group(plan.Group.Key)
		plan.motion, err = era.Propose(d.state, d.phrase, d.site.Dir, g, keysOf(plan.Managers))
	}
	if err != nil {
		return news, err
	}
	plan.motion.Term.Forgets = plan.Forgetter != nil
	return d.signTerm(ctx, plan)
}

func (d *desk) signTerm(ctx context.Context, plan TermPlan) (news GroupNews, err error) {
	m, me := plan.motion, d.phrase.Member().Key()
	statements, err := d.state.SignTerm(d.phrase.Recovery(), me, m)
	if err != nil {
		return news, err
	}
	if m.Term.Lists(me) {
		first, err := era.BeginOfGroup(d.state, d.phrase, m, true)
		if err != nil {
			return news, err
		}
		statements = append(statements, first)
	}
	if err := d.publish(ctx, statements...); err != nil {
		return news, err
	}
	d.awaitSpread(ctx)
	if err := d.refresh(); err != nil {
		return news, err
	}
	news.Group = plan.Group
	news.Group.Key = m.About()
	for _, draft := range d.state.Drafts() {
		if draft.ID == m.ID() {
			news.Waiting = new(d.proposal(draft))
			return news, nil
		}
	}
	if !d.state.InForce(m.ID()) {
		return news, errors.New("that was not kept, as another change came first or too many are open: see `keyroute group list`")
	}
	if plan.Founding || !m.Term.Lists(me) {
		return news, nil
	}
	return d.afterNewKeys(ctx, m.About())
}

// RenewalPlan is the group whose keys change.
type RenewalPlan struct {
	Group Person `json:"group"`
}

func (RenewalPlan) needs() Needs { return OwnPhrase }

func (d *desk) planRenewal(ctx context.Context, which Named) (plan RenewalPlan, err error) {
	plan.Group, err = d.findManagedGroup(ctx, which)
	if me, _ := d.state.Owner(d.self.Key()); err == nil && d.state.EraLeaked(me) {
		err = errors.New("a revoked device holds your own keys: run `keyroute device rekey`, which renews your groups' too")
	}
	return plan, err
}

func (d *desk) renewGroup(ctx context.Context, plan RenewalPlan) (GroupNews, error) {
	if err := d.beginGroupEra(ctx, plan.Group.Key); err != nil {
		return GroupNews{}, err
	}
	return d.afterNewKeys(ctx, plan.Group.Key)
}

func (d *desk) beginGroupEra(ctx context.Context, group identity.Key) error {
	g, _ := d.state.Group(group)
	next, err := era.BeginOfGroup(d.state, d.phrase, d.state.TermsUpTo(g.TermID)[0], false)
	if err == nil {
		err = d.publish(ctx, next)
	}
	if err != nil {
		return fmt.Errorf("the keys of the group %s were not renewed: %w", d.memberName(group), err)
	}
	d.awaitSpread(ctx)
	return d.refresh()
}

// afterNewKeys has the index shut out the managers whom the present term has removed.
func (d *desk) afterNewKeys(ctx context.Context, group identity.Key) (news GroupNews, err error) {
	news = GroupNews{Group: d.person(group), NewKeys: true}
	if d.state.EraLeaked(group) { // a manager has revoked a device that the roster did not know of a moment ago
		err = d.beginGroupEra(ctx, group)
	}
	g, _ := d.state.Group(group)
	if !d.shutOutOfGroup(ctx, group, d.state.EndedOffices(g)...) {
		news.Exposed = fmt.Sprintf("Too few laptops have confirmed the change, so a former manager may still read and write in "+
			"the group's buckets. Keep this node online, and run `keyroute group renew %s` when more laptops are awake", group.Short())
	}
	return news, err
}

// shutOutOfGroup reports whether no bucket of a group can serve some of its delegates or offices any more.
func (d *desk) shutOutOfGroup(ctx context.Context, group identity.Key, revoked ...identity.Key) bool {
	return !slices.ContainsFunc(revoked, func(key identity.Key) bool {
		site, err := d.site.For(group)
		if err != nil {
			return true
		}
		exposure, err := control.SpreadRevocations.At(ctx, site, control.Revoked{Device: key})
		return err != nil || len(exposure.Buckets) > 0 || exposure.Unlisted
	})
}

// renewGroups follows a change of this member's own keys, since the groups' were wrapped to those. One that fails holds up
// no other.
func (d *desk) renewGroups(ctx context.Context) (renewed []Person, failures error) {
	for _, g := range d.state.ManagedBy(d.phrase.Member().Key()) {
		err := d.beginGroupEra(ctx, g.Key)
		if failures = errors.Join(failures, err); err == nil {
			renewed = append(renewed, d.person(g.Key))
		}
	}
	return renewed, failures
}

// groupsExposedTo names this member's groups whose buckets may still serve a device that they have revoked.
func (d *desk) groupsExposedTo(ctx context.Context, device identity.Key) (names []string) {
	me, _ := d.state.Owner(device)
	for _, g := range d.state.ManagedBy(me) {
		office := d.state.Office(g.Key, me)
		delegate, err := device.Derive(office[:])
		if err != nil || !g.Expelled && !d.shutOutOfGroup(ctx, g.Key, delegate) {
			names = append(names, "the buckets of the group "+d.memberName(g.Key))
		}
	}
	return names
}

// SharesRequest says how many members' quotas a group is to have.
type SharesRequest struct {
	Group  string `json:"group"`
	Shares int64  `json:"shares"`
}

// SharesPlan is a vote on a group's quota, with the bytes that it has and would have.
type SharesPlan struct {
	Ballots
	From int64 `json:"from"`
	To   int64 `json:"to"`
}

func (d *desk) planShares(_ context.Context, q SharesRequest) (plan SharesPlan, err error) {
	g, err := pickGroup(d.state.Groups(), q.Group, "group")
	switch {
	case err != nil:
		return plan, err
	case q.Shares < 1 || q.Shares > statement.MaxShares:
		return plan, fmt.Errorf("a group can store as much as from 1 to %d members", statement.MaxShares)
	case q.Shares == g.Shares:
		return plan, errors.New("that is the group's quota already")
	}
	plan.From, plan.To = d.state.QuotaOf(g.Key), q.Shares*d.state.Quota()
	plan.Ballots, err = d.ballots(statement.For, d.state.ProposeShares(g, q.Shares))
	return plan, err
}
