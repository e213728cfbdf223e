package rescue

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/roster"
)

// quickCompare is the most records of a bucket that are compared without being asked for.
const quickCompare = 2000

// Situation is how the member's own buckets stand.
type Situation struct {
	// Stuck names the buckets that cannot answer, and Shared counts such buckets of other members.
	Stuck     []string `json:"stuck,omitempty"`
	Shared    int      `json:"shared,omitempty"`
	ListStuck bool     `json:"list_stuck,omitempty"` // so ListBuckets and CreateBucket fail
	// Restorable says that a successor serves some partition that is stuck for the member.
	Restorable bool `json:"restorable,omitempty"`
	Unfinished bool `json:"unfinished,omitempty"` // a restore has begun
	// Lost names the buckets of which a restore has found nothing.
	Lost []string `json:"lost,omitempty"`
	// Lacking names those that lack found objects, and Unchecked those that may, and are too large to compare now.
	Lacking   []string `json:"lacking,omitempty"`
	Unchecked []string `json:"unchecked,omitempty"`
	// Holding says that a restore has ended, and the laptops keep the old buckets until the member lets go.
	Holding bool `json:"holding,omitempty"`
	// Visits are what the member must name when they let go.
	Visits []roster.Visit `json:"visits,omitempty"`
	// Nameless counts the buckets that an old rescue has left off the list, and whose names no record has.
	Nameless int `json:"nameless,omitempty"`
	// Partial says that the buckets were not all looked at, so the lists of names may be short.
	Partial bool `json:"partial,omitempty"`
}

// Situation takes an Overview with no View if the caller has no sign that anything is stuck. It costs one call to each laptop
// while nothing is amiss. During another action it says only what the roster and the overview do.
func (s *Service) Situation(ctx context.Context, overview stuck.Overview) (now Situation, err error) {
	defer func() { now.Partial = now.Partial || err != nil }()
	view, member := s.Roster.Current(), s.member.Key()
	someStuck := false
	for p := range uint16(index.Partitions) {
		in := roster.IndexOf(view, member, p)
		_, isStuck := overview.Case(in, p)
		_, helps := overview.WayOut(in, p)
		someStuck = someStuck || isStuck
		now.Restorable = now.Restorable || helps
		now.Unfinished = now.Unfinished || !s.isWhole(view, in)
		now.Holding = now.Holding || in.Number > 0 && s.isWhole(view, in) && !slices.Contains(view.LetGo(member), in.ID)
	}
	isStuck := func(partition uint16) bool {
		_, isStuck := overview.Case(roster.IndexOf(view, member, partition), partition)
		return isStuck
	}
	now.ListStuck = isStuck(s.partitionOf(catalogName))
	if !s.acting.TryLock() {
		now.Partial = true
		return now, nil
	}
	defer s.endAction()
	if now.Nameless, err = s.nameless(ctx); err != nil {
		now.Partial = true
	}
	search, err := s.laptops.Search(ctx, overview.Silent...)
	quiet := !someStuck && len(view.Left(member)) == 0 && !slices.ContainsFunc(search.Copies, found.Copy.SetAside)
	if err != nil || quiet {
		return now, err
	}
	inv, err := s.inventoryOf(ctx, search)
	if err != nil {
		return now, err
	}
	for _, name := range inv.names() {
		partition := s.partitionOf(name)
		st, err := s.stateOf(inv, bucket.BucketIn(s.member, name, roster.IndexOf(view, member, partition).ID), true)
		switch {
		case err != nil:
			return now, err
		case isStuck(partition) && (st.made || st.listed):
			now.Stuck = append(now.Stuck, name)
		case st.restoring && !now.Unfinished:
			now.Lost = append(now.Lost, name)
		}
	}
	for _, entry := range inv.entries {
		if share := entry.Detail.Share; !entry.Deleted && share.Shared != nil {
			_, isStuck := overview.Case(roster.Successor{ID: share.Successor}, share.Shared.Partition())
			if isStuck {
				now.Shared++
			}
		}
	}
	if now.Holding {
		now.Visits = inv.visits()
	}
	now.Partial = s.Objects.HasNewestKey() != nil
	if now.Partial {
		return now, nil
	}
	return now, s.noteLacking(ctx, inv, &now)
}

func (s *Service) noteLacking(ctx context.Context, inv *inventory, now *Situation) error {
	for _, bucket := range inv.buckets() {
		name, copies := inv.nameOf(bucket), s.suspects(inv, bucket)
		if len(copies) == 0 || slices.Contains(now.Stuck, name) || slices.Contains(now.Lost, name) {
			continue
		}
		f, err := s.fileOf(bucket)
		if err != nil {
			return err
		}
		a, err := f.about()
		if err != nil {
			return err
		}
		if a.ComparedFor != s.markOf(bucket) && s.isReplaced(inv, bucket) {
			a.Compared = nil
		}
		isLarge := func(c found.Copy) bool { return c.Sum.Count > quickCompare }
		large := a.Records > quickCompare || slices.ContainsFunc(copies, isLarge)
		// A shelf of the past has no sum to show that a laptop has filed more, so it is read again where that is quick.
		compared := func(c found.Copy) bool { return slices.Contains(a.Compared, c.Sum) && (large || !c.Past) }
		copies = slices.DeleteFunc(slices.Clone(copies), compared)
		unchecked := len(copies) > 0
		if !large && (unchecked || a.Lacking > 0) {
			c, err := s.compare(ctx, inv, bucket, copies, LackRequest{})
			unchecked = err != nil || len(c.Failed) > 0
			if err == nil {
				a.Lacking = c.Objects
			}
		}
		switch {
		case a.Lacking > 0:
			now.Lacking = append(now.Lacking, name)
		case unchecked:
			now.Unchecked = append(now.Unchecked, name)
		}
	}
	now.Lacking, now.Unchecked = slices.Compact(now.Lacking), slices.Compact(now.Unchecked)
	return nil
}
