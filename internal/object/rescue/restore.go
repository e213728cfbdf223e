package rescue

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/index/stuck"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// newsWait is how long a restore waits for the roster's news to reach a device or a laptop that is on.
	newsWait = 30 * time.Second
	newsPoll = 250 * time.Millisecond
)

// Outcome is how far a restore has come. Running it again goes on from there.
type Outcome struct {
	Plan    Plan           `json:"plan"`
	Blocked bool           `json:"blocked"` // by what the plan says
	Changed bool           `json:"changed"` // the devices have left, and the plan is then no longer the one that was shown
	Awaited []identity.Key `json:"awaited"` // the member's devices that have not heard of it
	Buckets []Restored     `json:"buckets"`
	Done    bool           `json:"done"`
}

// Restore moves the member's names off the partitions that are stuck, and fills their new buckets from found records.
func (s *Service) Restore(ctx context.Context, q RestoreRequest) (out Outcome, _ error) {
	s.acting.Lock()
	defer s.endAction()
	overview, err := stuck.Look(ctx, s.Endpoint, s.Roster)
	if err != nil {
		return out, err
	}
	r := s.routeOf(overview)
	plan := func() (inv *inventory, err error) {
		out.Plan, inv, err = s.plan(ctx, r, q)
		out.Blocked = out.Plan.Blocked() && !q.Anyway || out.Plan.RestsOnOneHome()
		return inv, err
	}
	if _, err := plan(); err != nil || out.Blocked {
		return out, err
	}
	if !q.Steps.Allows(out.Plan.step()) {
		return out, consent.ErrChanged
	}
	if out.Awaited, err = s.leave(ctx, r.targets); err != nil || len(out.Awaited) > 0 {
		return out, err
	}
	if len(r.targets) > 0 {
		// A device that has not compared rosters may itself have missed a restore on the other side.
		if isSafe := s.tellHomes(ctx, overview, r.targets) && !s.isUncompared(); !isSafe && !q.LostForGood {
			return out, ErrFewHomes
		}
		if out.Awaited = s.awaited(r.targets); len(out.Awaited) > 0 { // a home has named one that was recovered
			return out, nil
		}
	}
	// The member's devices may have written until they left, so only records that are gathered now have it all.
	inv, err := plan()
	if err != nil || out.Blocked {
		return out, err
	}
	out.Changed = !q.Steps.Allows(out.Plan.step())
	if out.Changed {
		return out, nil
	}
	if out.Plan.NewList {
		if err := s.relist(ctx, inv, r); err != nil {
			return out, err
		}
	}
	out.Done = true
	holders := map[roster.Hash]*holders{}
	for _, planned := range out.Plan.Buckets {
		if holders[planned.into] == nil {
			holders[planned.into] = s.findHolders(ctx, inv, planned.into, q.Anyway)
		}
		restored, err := s.restoreBucket(ctx, inv, planned, holders[planned.into])
		out.Buckets = append(out.Buckets, restored)
		if err != nil {
			out.Done = false
			return out, err
		}
		out.Done = out.Done && len(restored.Awaited) == 0
	}
	if !out.Done {
		return out, nil
	}
	for _, target := range r.targets {
		if err := s.Signer.Restored(target.ID); err != nil {
			return out, err
		}
		s.noteCompared() // the buckets are now where this device has put them
	}
	return out, nil
}

// leave has this device leave for the successors, and returns the member's devices that have yet to follow.
//
// A device that has not left can still reach the lost laptops, should they return, and would read and write the old
// bucket under the name of the new. Nobody can fence those laptops, but the few devices can be asked.
func (s *Service) leave(ctx context.Context, targets []roster.Successor) ([]identity.Key, error) {
	for _, target := range targets {
		if roster.HasLeft(s.Roster.Current(), s.member.Key(), s.Endpoint.Self(), target.ID) {
			continue
		}
		if err := s.Signer.Leave(target.ID); err != nil {
			return nil, err
		}
	}
	for began := time.Now(); ; {
		awaited := s.awaited(targets)
		if len(awaited) == 0 || time.Since(began) >= newsWait || !wake.After(ctx, newsPoll) {
			return awaited, ctx.Err()
		}
	}
}

// awaited lists the member's own devices that have not left for all of the successors.
func (s *Service) awaited(targets []roster.Successor) (devices []identity.Key) {
	view, member := s.Roster.Current(), s.member.Key()
	for _, device := range view.Gateways() {
		stays := func(target roster.Successor) bool { return !roster.HasLeft(view, member, device.Key, target.ID) }
		if device.Member == member && slices.ContainsFunc(targets, stays) {
			devices = append(devices, device.Key)
		}
	}
	return devices
}

// Follow has a member's own device leave for each successor that another of their devices has left for, until ctx
// ends. Its gateway goes by the same roster, and so has stopped using the earlier index before the device signs.
func Follow(ctx context.Context, members roster.Source, self identity.Key, signer Signer, failed func(error)) {
	changed := make(chan struct{}, 1)
	members.Watch(func(roster.View) { wake.Signal(changed) })
	for ctx.Err() == nil {
		FollowOnce(members, self, signer, failed)
		wake.AfterOr(ctx, time.Minute, changed)
	}
}

// FollowOnce is one round of Follow.
func FollowOnce(members roster.Source, self identity.Key, signer Signer, failed func(error)) {
	view := members.Current()
	device, admitted := view.Device(self)
	for _, departure := range view.Left(device.Member) {
		if !admitted || device.IsHost() || roster.HasLeft(members.Current(), device.Member, self, departure.Successor) {
			continue
		}
		if err := signer.Leave(departure.Successor); err != nil {
			failed(err)
		}
	}
}

// relist fills a new catalog with all but the buckets that are restored now, which list themselves. It has the entries
// of the old one that are found, and one for each policy that is. So a bucket is left out only if both are lost.
func (s *Service) relist(ctx context.Context, inv *inventory, r route) error {
	for life, entry := range inv.entries {
		if bucket.IsShared(life.Bucket) && !entry.Deleted {
			entry.Detail = format.Detail{Share: entry.Detail.Share}
			if err := s.Objects.Relist(ctx, entry); err != nil {
				return err
			}
		}
	}
	for _, name := range inv.names() {
		st, err := s.stateOf(inv, bucket.BucketIn(s.member, name, r.of(s.partitionOf(name)).ID), true)
		if err == nil && (st.made || st.listed) {
			err = s.list(ctx, inv, st.life)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// list enters a life in the catalog, with the date of the name's latest entry that is found.
func (s *Service) list(ctx context.Context, inv *inventory, life bucket.Life) error {
	entry := format.Summary{Name: life.Entry()}
	for other, was := range inv.entries {
		if other.Bucket == life.Bucket && !was.Deleted {
			entry.Modified = max(entry.Modified, was.Summary.Modified)
		}
	}
	if entry.Modified == 0 {
		entry.Modified = s.Objects.Now().UnixMilli()
	}
	return s.Objects.Relist(ctx, format.Content{Summary: entry})
}

func (s *Service) restoreBucket(ctx context.Context, inv *inventory, planned Planned, h *holders) (Restored, error) {
	restored := Restored{Name: planned.Name}
	// As for any bucket, the entry comes first.
	if err := s.list(ctx, inv, bucket.Life{Bucket: planned.Name, Successor: planned.into}); err != nil {
		return restored, err
	}
	into, err := s.Objects.BeginRestore(ctx, planned.Name, planned.into)
	if errors.Is(err, bucket.ErrOpen) {
		restored.Open, restored.Already = true, true
		return restored, nil
	}
	if err != nil || planned.Lost {
		return restored, err
	}
	c := &copier{service: s, from: planned.from, into: into, holders: h, result: &restored, untaken: map[string]bool{}}
	if err := c.run(ctx); err != nil || len(restored.Awaited) > 0 {
		return restored, err
	}
	if err := into.Open(ctx, planned.from.versioning()); err != nil {
		return restored, err
	}
	restored.Open = true
	if err := c.markTaken(ctx); err != nil {
		return restored, err
	}
	if len(c.untaken) > 0 || planned.Apart > 0 || !s.isReplaced(inv, planned.from.bucket) {
		return restored, nil
	}
	old := planned.from.bucket
	return restored, planned.from.markCompared(planned.readOf(inv.copies[old]), 0, s.markOf(old))
}
