package undo

// With versioning, a key's state is spread over its head and its versions' own records, and the head's word comes
// first. So no name can be judged alone. This file works out the whole key as it was, and compares it with the whole
// key as it is.

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object"
)

// keyTask is what one key with versions needs.
type keyTask struct {
	run  *run
	key  string
	head *choice
	own  map[format.VersionID]*choice // of the versions that may have changed
	now  *object.Holding

	missing map[format.VersionID]bool // no laptop has all their blocks

	// The rest is what compare has found.
	writes  []wanted        // the newest first, so that a marker is back before what it hides
	top     *wanted         // what a GET is to give; nil if the key is to have no version that shows
	cover   *format.Content // goes on top at the end, as an undo deletes no later version
	changes []change
}

// wanted is a version of that time.
type wanted struct {
	object.Reinstatement
	id     format.VersionID // that it had
	exists bool
}

// readKey takes the versions whose own records have changed since that time.
func (r *run) readKey(ctx context.Context, key string, ids []format.VersionID) (_ *keyTask, err error) {
	k := &keyTask{run: r, key: key, own: map[format.VersionID]*choice{}, missing: map[format.VersionID]bool{}}
	// The writes swap on the present, and the step names the history. The present is read first, so a write between
	// the two changes the step.
	var unread error
	k.now, unread = r.past.Holding(ctx, key)
	if k.head, err = r.choose(ctx, r.past.NameOf(key)); err != nil {
		return nil, err
	}
	if k.head.isSpoilt() {
		k.now = r.past.EmptyHolding(key)
	} else if unread != nil {
		return nil, unread
	}
	newest := k.then().Current.ID()
	for id := range k.head.mentioned {
		if id.Compare(newest) < 0 { // a higher one was made later
			ids = append(ids, id)
		}
	}
	if err := k.readVersions(ctx, ids...); err != nil {
		return nil, err
	}
	return k, k.compare(ctx)
}

func (k *keyTask) readVersions(ctx context.Context, ids ...format.VersionID) (err error) {
	for _, id := range ids {
		if k.own[id] != nil {
			continue
		}
		if k.own[id], err = k.run.choose(ctx, k.run.past.NameOfVersion(k.key, id)); err != nil {
			return err
		}
	}
	return nil
}

// then is the head of that time.
func (k *keyTask) then() format.Head {
	switch {
	case len(k.head.wanted) > 0:
		return k.head.wanted[0].Head()
	case k.head.tombstone != nil:
		return k.head.tombstone.Head()
	}
	return format.Head{Key: k.key, Current: format.Content{Deleted: true}}
}

// versionThen is what a client would have read under an ID. It is Deleted if that is nothing, or if it is lost.
func (k *keyTask) versionThen(head format.Head, id format.VersionID) (_ format.Content, lost Action) {
	own, gone := k.own[id], format.Gone(k.key, id)
	filed, filedLater := gone, false
	if len(own.wanted) > 0 {
		filed, filedLater = own.wanted[0].Content(), !own.wanted[0].Taken().Before(own.before)
	}
	// A record that was filed later does not show that its version existed yet. A newer version in the head does.
	covered := !head.Current.Deleted && id.Compare(head.Current.ID()) < 0
	word, said := head.Word(id)
	switch {
	case !filed.Detail.Lock.IsZero() && !filedLater: // any writer can forge a head, and none a locked record
		return filed, Nothing
	case said:
		return word, Nothing
	case filedLater && !covered && k.head.loss(k.run.dropped) == Nothing:
		return gone, Nothing
	}
	return filed, own.loss(k.run.dropped)
}

// compare works out the writes, and how the plan shows them.
func (k *keyTask) compare(ctx context.Context) error {
	k.writes, k.top, k.cover, k.changes = nil, nil, nil, nil
	head := k.then()
	for _, version := range head.Versions() {
		if err := k.readVersions(ctx, version.ID()); err != nil {
			return err
		}
	}
	versions, err := k.locate(ctx, head)
	if err != nil {
		return err
	}
	shown := k.chooseTop(head, versions)

	slices.SortFunc(versions, func(a, b wanted) int { return b.Version.ID().Compare(a.Version.ID()) })
	current := k.now.Current
	for _, v := range versions {
		above := current.Deleted || v.Version.ID().Compare(current.ID()) > 0
		if v.exists && v.Version.Repeats(v.Over) && !above {
			continue
		}
		k.writes = append(k.writes, v)
		if above || v.Version.ID() == current.ID() {
			current = v.Version
		}
	}
	if shown.action == Nothing {
		goal := format.Content{Deleted: true}
		if k.top != nil {
			goal = visible(k.top.Version)
		}
		if !visible(current).Repeats(goal) {
			k.cover = &goal
		}
		shown.action, shown.size = k.difference(visible(k.now.Current), goal)
	}

	k.changes = append(k.changes, shown)
	for _, v := range k.writes {
		if shown.action.writes() && k.top != nil && v.id == k.top.id {
			continue // it counts as the object
		}
		action := Undelete
		if v.exists {
			action = Revert
		}
		k.changes = append(k.changes, change{action: action, key: k.key, version: true, size: v.Version.Summary.Size})
	}
	return nil
}

// locate finds the versions of that time among the present ones, and returns them from the newest. It notes those that
// are lost.
func (k *keyTask) locate(ctx context.Context, head format.Head) (versions []wanted, _ error) {
	claimed := map[format.VersionID]bool{}
	for _, id := range slices.Backward(slices.SortedFunc(maps.Keys(k.own), format.VersionID.Compare)) {
		was, lost := k.versionThen(head, id)
		if k.missing[id] && !head.IsCurrent(id) { // the current one counts as the object
			lost = Missing
		}
		if lost != Nothing {
			k.changes = append(k.changes, change{action: lost, key: k.key, version: true})
		}
		if was.Deleted || k.missing[id] {
			continue
		}
		isIt := func(present format.Content) bool { return object.IsOneVersion(present, was) }
		present, exists, err := k.now.Locate(ctx, id, claimed, isIt)
		if err != nil {
			return nil, err
		}
		claimed[present.ID()] = true
		v := wanted{id: id, exists: exists}
		v.Reinstatement = object.Reinstatement{Version: was, Over: present, Null: head.NullID()}
		if exists { // it keeps the lock that it has now
			v.Version = present
			v.Version.Detail.Attributes = was.Detail.Attributes
		}
		v.Version.Summary.Label.ID = present.ID()
		versions = append(versions, v)
	}
	return versions, nil
}

// chooseTop sets the version that is to show. The change that it returns has an action only if that one is lost, and
// the object is to be left alone.
func (k *keyTask) chooseTop(head format.Head, versions []wanted) change {
	shown := change{key: k.key, action: k.head.loss(k.run.dropped)}
	if len(versions) > 0 {
		k.top = new(versions[max(0, slices.IndexFunc(versions, func(v wanted) bool { return head.IsCurrent(v.id) }))])
	}
	damaged := !head.Current.Deleted && k.missing[head.Current.ID()]
	if damaged && (k.top == nil || k.top.Version.Summary.IsMarker()) {
		shown.action = Missing
	}
	shown.earlier = shown.action == Nothing && (damaged || k.head.skipped)
	return shown
}

// visible is what a GET gives if the version is current.
func visible(version format.Content) format.Content {
	if version.Deleted || version.Summary.IsMarker() {
		return format.Content{Deleted: true}
	}
	return version
}

// difference is between what a GET gives, and what it is to give.
func (k *keyTask) difference(now, goal format.Content) (_ Action, size int64) {
	switch {
	case now.Repeats(goal) && !k.head.isSpoilt():
		return Nothing, goal.Summary.Size
	case goal.Deleted:
		return Remove, now.Summary.Size
	case now.Deleted && !k.head.isSpoilt():
		return Undelete, goal.Summary.Size
	}
	return Revert, goal.Summary.Size
}

func (k *keyTask) of() *choice { return k.head }

func (k *keyTask) effects() []change { return k.changes }

// needed lists the versions whose blocks the writes name anew.
func (k *keyTask) needed() []wanted {
	needed := slices.DeleteFunc(slices.Clone(k.writes), func(v wanted) bool { return v.exists })
	if k.cover != nil && k.top != nil && k.top.exists {
		needed = append(needed, *k.top)
	}
	return needed
}

func (k *keyTask) sought() (objects []object.Object) {
	for _, v := range k.needed() {
		objects = append(objects, k.run.past.Object(k.key, v.Version))
	}
	return objects
}

func (k *keyTask) giveUp(ctx context.Context, found []object.Presence) error {
	if len(k.head.wanted) > 0 && k.head.wanted[0].VersionID == "" { // earlier writes had the same ID
		k.head.skip()
		return k.compare(ctx)
	}
	for i, v := range k.needed() {
		if found[i] == object.Missing {
			k.missing[v.id] = true
		}
	}
	for _, earlier := range k.head.wanted {
		if err := k.readVersions(ctx, earlier.Content().ID()); err != nil {
			return err
		}
	}
	return k.compare(ctx)
}

// needs is what must be switched on in the bucket, as that was when the run began.
func (k *keyTask) needs() (versioning, locking bool) {
	isLocked := func(v wanted) bool { return !v.Version.Detail.Lock.IsZero() }
	has := k.run.versioning
	return has.Status == object.Unversioned, !has.Locking && slices.ContainsFunc(k.writes, isLocked)
}

func (k *keyTask) step() consent.Step {
	var ids []format.VersionID
	for _, v := range k.writes {
		ids = append(ids, v.id)
	}
	if k.top != nil {
		ids = append(ids, k.top.id)
	}
	versioning, locking := k.needs()
	return consent.StepOf(k.key, k.head.stamps(), ids, versioning, locking)
}

func (k *keyTask) write(ctx context.Context) (began time.Time, err error) {
	note := func(at time.Time, failure error) { began, err = earliest(began, at), failure }
	if k.head.isSpoilt() {
		note(k.run.past.Remove(ctx, *k.head.current, *k.head.current))
	}
	generation := uint64(math.MaxUint64)
	for _, c := range append(slices.Collect(maps.Values(k.own)), k.head) {
		if c.latest != nil {
			generation = min(generation, c.latest.Generation)
		}
	}
	for _, v := range k.writes {
		if err == nil {
			note(k.now.Reinstate(ctx, v.Reinstatement, generation))
		}
	}
	if err == nil && k.cover != nil {
		note(k.now.Cover(ctx, *k.cover, generation))
	}
	return began, err
}
