package rescue

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

var errListStuck = errors.New("your list of buckets is stuck, and no successor has it: `keyroute rescue` says what helps")

// RestoreRequest says how to restore.
type RestoreRequest struct {
	Names       []string `json:"names"`        // of buckets whose names no record has
	WithDoubted bool     `json:"with_doubted"` // as in a ReadRequest
	// Anyway takes silent laptops for lost, and goes on without buckets whose names are not known.
	Anyway bool `json:"anyway"`
	// LostForGood is the member's word that the silent homes' laptops will not run again with what they have. See ErrFewHomes.
	LostForGood bool `json:"lost_for_good"`
	// Steps is the plan that is being shown, or has been.
	Steps *consent.Steps `json:"-"`
}

// Plan is what a restore would do.
type Plan struct {
	// Partitions counts those of the index in which the member's names are to move to a successor, or have yet to open.
	Partitions int            `json:"partitions"`
	Buckets    []Planned      `json:"buckets"`
	NewList    bool           `json:"new_list"` // the list of buckets is made again
	Devices    []identity.Key `json:"devices"`  // the member's others, which must hear of it first
	Silent     []identity.Key `json:"silent"`   // laptops that may have later records

	DeadEnds bool `json:"dead_ends"` // some partitions will stay stuck, as no successor serves them

	// These stop a restore, unless it is told to go on anyway. So does a bucket that is Stale, or has versions Apart.
	Unnamed []string `json:"unnamed"` // buckets whose names are lost, as `rescue read` shows them
	Unheard int      `json:"unheard"` // partitions that do not answer, and may have buckets that the new list would lack
}

// Planned is one bucket that is to be restored.
type Planned struct {
	Name   string `json:"name"`
	Lost   bool   `json:"lost"`   // it is listed, but nothing of it is found
	Old    bool   `json:"old"`    // it is known that no laptop which kept it last has answered
	Stale  bool   `json:"stale"`  // and silent ones may have a later copy
	Shared bool   `json:"shared"` // it had guests, who are not carried over
	Sources
	Tally

	from  *judge // nil if it is lost
	into  roster.Hash
	stuck bool // so nobody can be writing to it
}

// Idle reports whether there is nothing to do.
func (p Plan) Idle() bool { return p.Partitions == 0 && len(p.Buckets) == 0 }

// Blocked reports whether a restore might miss what waiting would bring, or would leave out what is found. It is done
// only once, so the member must decide first.
func (p Plan) Blocked() bool {
	incomplete := func(b Planned) bool { return b.Stale || b.Apart > 0 }
	return len(p.Unnamed)+p.Unheard > 0 || slices.ContainsFunc(p.Buckets, incomplete)
}

// RestsOnOneHome reports whether versions are set apart that no second home could have confirmed. Anyway does not leave
// those out, as that would empty a bucket whose owner has once revoked a device.
func (p Plan) RestsOnOneHome() bool {
	return slices.ContainsFunc(p.Buckets, func(b Planned) bool { return b.Alone > 0 })
}

// step is the whole restore, as it is done only once. It leaves out which laptops and devices are on, and the contents
// of a bucket that still takes writes. Those change by themselves, and such a bucket is restored as it is by then.
func (p Plan) step() consent.Step {
	facts := []any{p.Partitions, p.NewList, p.Unnamed, p.Unheard > 0}
	for _, b := range p.Buckets {
		facts = append(facts, b.Name, b.into, b.Lost, b.Old, b.Stale, b.Shared, b.Apart)
		if b.stuck {
			facts = append(facts, b.Objects, b.Bytes, b.Latest.UnixMilli(), b.Unconfirmed)
		}
	}
	return consent.StepOf(facts...)
}

// route says which index each of the member's partitions will have.
type route struct {
	stuck.Overview
	targets []roster.Successor // to leave for, or to finish restoring
	member  identity.Key
}

// routeOf picks, for each partition that is stuck for the member, its latest successor that is not.
func (s *Service) routeOf(overview stuck.Overview) route {
	r := route{Overview: overview, member: s.member.Key()}
	for p := range uint16(index.Partitions) {
		in := roster.IndexOf(r.View, r.member, p)
		if next, helps := r.WayOut(in, p); helps {
			in = next
		}
		listed := slices.ContainsFunc(r.targets, func(t roster.Successor) bool { return t.ID == in.ID })
		if !listed && !s.isWhole(r.View, in) {
			r.targets = append(r.targets, in)
		}
	}
	return r
}

// of is the index that a partition will have. A device leaves for all of a successor's partitions at once.
func (r route) of(partition uint16) roster.Successor {
	in := roster.IndexOf(r.View, r.member, partition)
	for _, target := range r.targets {
		if target.Covers(partition) && target.Compare(in) > 0 {
			in = target
		}
	}
	return in
}

// PlanRestore gathers the found records, and changes nothing in the cooperative.
func (s *Service) PlanRestore(ctx context.Context, q RestoreRequest) (Plan, error) {
	s.acting.Lock()
	defer s.endAction()
	overview, err := stuck.Look(ctx, s.Endpoint, s.Roster)
	if err != nil {
		return Plan{}, err
	}
	plan, _, err := s.plan(ctx, s.routeOf(overview), q)
	q.Steps.Show(plan.step())
	return plan, err
}

func (s *Service) plan(ctx context.Context, r route, q RestoreRequest) (plan Plan, _ *inventory, _ error) {
	if err := s.Objects.HasNewestKey(); err != nil { // or what it cannot open would seem to be absent
		return plan, nil, err
	}
	search, err := s.laptops.Search(ctx, r.Silent...)
	if err != nil {
		return plan, nil, err
	}
	inv, err := s.inventoryOf(ctx, search, q.Names...)
	if err != nil {
		return plan, nil, err
	}
	plan.Silent, plan.Devices = keysOf(inv.Silent), s.awaited(r.targets)
	plan.Devices = slices.DeleteFunc(plan.Devices, func(key identity.Key) bool { return key == s.Endpoint.Self() })
	list := s.partitionOf(catalogName)
	plan.NewList = !s.isWhole(inv.view, r.of(list))
	for p := range uint16(index.Partitions) {
		_, isStuck := r.Case(r.of(p), p)
		plan.DeadEnds = plan.DeadEnds || isStuck
		switch {
		case !s.isWhole(inv.view, r.of(p)):
			plan.Partitions++
		case plan.NewList && isStuck:
			plan.Unheard++
		}
	}
	if _, isStuck := r.Case(r.of(list), list); isStuck && plan.Partitions > 0 {
		return plan, nil, errListStuck
	}
	for _, name := range inv.names() {
		planned, wanted, err := s.planBucket(ctx, inv, r, name, q.WithDoubted)
		if err != nil {
			return plan, nil, err
		}
		if wanted {
			plan.Buckets = append(plan.Buckets, planned)
		}
	}
	for _, bucket := range inv.buckets() {
		_, named := inv.meanings[bucket]
		atStake := plan.NewList || !s.isWhole(inv.view, r.of(bucket.Partition()))
		if named || !atStake {
			continue
		}
		state, err := s.stateOf(inv, bucket, true)
		if err != nil {
			return plan, nil, err
		}
		if !state.deleted {
			plan.Unnamed = append(plan.Unnamed, viewName("", newestView, tagOf(bucket)))
		}
	}
	return plan, inv, nil
}

// state is what the found policies and catalog say of a bucket's latest life.
type state struct {
	*judge              // nil if the bucket has no records
	listed    bool      // the catalog has that life
	made      bool      // its policy is found, and says that it exists
	restoring bool      // but that no restore has opened it
	deleted   bool      // by its policy
	erased    time.Time // when the catalog says that it was deleted, if it does
	life      bucket.Life
}

func (s *Service) stateOf(inv *inventory, id index.Bucket, withDoubted bool) (st state, _ error) {
	m := inv.meanings[id]
	st.life = bucket.Life{Bucket: m.name, Successor: m.in.ID}
	var policy index.Record
	if _, exists := inv.copies[id]; exists {
		f, err := s.fileOf(id)
		if err != nil {
			return st, err
		}
		if st.judge, err = s.judgeOf(f, withDoubted); err != nil {
			return st, err
		}
		policy, st.life.Floor = st.policy, st.floor
		st.restoring = bucket.OpenPolicy(f.keys, policy).Restoring
	}
	// The catalog may know of a later life than any policy that is left.
	for life := range inv.entries {
		if life.Bucket == m.name && life.Successor == m.in.ID {
			st.life.Floor = max(st.life.Floor, life.Floor)
		}
	}
	if st.judge != nil {
		st.floor = st.life.Floor
	}
	entry, known := inv.entries[st.life]
	ofThisLife := !policy.Entry.Stamp.IsZero() && policy.Floor == st.life.Floor
	// An entry is written before its life begins, and erased only once that has ended.
	st.listed = known && !entry.Deleted
	if known && entry.Deleted {
		st.erased = entry.Summary.Time()
	}
	st.deleted = policy.Entry.Deleted && !st.listed
	st.made = ofThisLife && !policy.Entry.Deleted
	st.restoring = st.restoring && st.made && m.in.Number > 0
	return st, nil
}

// planBucket finds the latest index in which the name was open. If nothing is left of that, an earlier one is the best
// that there is.
func (s *Service) planBucket(ctx context.Context, inv *inventory, r route, name string,
	withDoubted bool) (planned Planned, wanted bool, _ error) {
	partition := s.partitionOf(name)
	into := r.of(partition)
	now, err := s.stateOf(inv, bucket.BucketIn(s.member, name, into.ID), true)
	unbegun := !now.made && !now.deleted && !s.isWhole(inv.view, into)
	if err != nil || !unbegun && !now.restoring {
		return planned, false, err
	}
	sources := slices.DeleteFunc(s.chainOf(inv.view, name), func(in roster.Successor) bool { return in.Compare(into) >= 0 })
	if s.isWhole(inv.view, into) {
		sources = append(sources, into) // a stolen device can mark any bucket as unrestored
	}
	listed, failed := now.restoring, false
	for _, in := range sources {
		was, err := s.examine(ctx, inv, bucket.BucketIn(s.member, name, in.ID), withDoubted)
		if err != nil {
			return planned, false, err
		}
		// The copy may be from before the deletion. But a rescue of release 0.4 could undo one, and the bucket went on.
		erased := !was.erased.IsZero() && !was.Latest.After(was.erased)
		opened := was.made && !was.restoring
		used := s.isWhole(inv.view, in) && was.Objects+was.Apart > 0
		failed = failed || len(was.Failed) > 0
		if !erased && (opened && was.read || used) {
			c, isStuck := r.Case(in, partition)
			planned = Planned{Name: name, Sources: was.Sources, Tally: was.Tally, from: was.judge, into: into.ID}
			planned.stuck = isStuck
			planned.Old = isStuck && !c.Current
			planned.Stale = planned.Old && len(inv.Silent) > 0 || failed
			planned.Shared = len(was.policy.Grants) > 0
			return planned, true, nil
		}
		if (erased || was.deleted) && !now.restoring {
			break
		}
		listed = listed || was.listed || was.made
	}
	return Planned{Name: name, Lost: true, into: into.ID}, listed, nil
}

// examined is a bucket whose records have all been gathered.
type examined struct {
	state
	Sources
	Tally
	read bool
}

func (s *Service) examine(ctx context.Context, inv *inventory, bucket index.Bucket, withDoubted bool) (e examined, err error) {
	copies, exists := inv.copies[bucket]
	if exists {
		if _, e.Sources, err = s.gather(ctx, bucket, copies); err != nil {
			return e, err
		}
	}
	e.state, err = s.stateOf(inv, bucket, withDoubted)
	if err != nil || !exists {
		return e, err
	}
	if e.Tally, err = e.tally(ctx, nil); err != nil {
		return e, err
	}
	e.read, err = e.wasRead(ctx)
	return e, err
}

// wasRead is false if only the bucket's policy may have been fetched, as every look at the laptops does, or if it is
// the placeholder that a restore leaves. Neither shows it empty.
func (j *judge) wasRead(ctx context.Context) (bool, error) {
	if a, err := j.about(); err != nil || a.Readings.Finished > 0 && !bucket.OpenPolicy(j.keys, j.policy).Restoring {
		return err == nil, err
	}
	t, err := j.tally(ctx, nil)
	return t.Objects+t.Apart > 0, err
}

// isReplaced reports whether the member has left a bucket's index, so that its name means another.
func (s *Service) isReplaced(inv *inventory, bucket index.Bucket) bool {
	m, named := inv.meanings[bucket]
	return named && roster.IndexOf(inv.view, s.member.Key(), bucket.Partition()).ID != m.in.ID
}
