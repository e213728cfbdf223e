package object

// A head carries a whole version beside the current one until that is filed, and two large versions do not fit in one
// record. There are two ways round that.
//
// If the edit displaces the current version, that one is filed first. The new head then need not carry it.
//
// Otherwise the edit changes an older version, or brings one back. That goes straight to the version's own record:
//
//  1. The record is replaced by compare-and-swap, if neither it nor the head has changed since the edit saw them.
//  2. The head is written again, and its changes are filed. A rival that has read the old record so either begins again,
//     or shows in the record.
//  3. If the record still has the change, it is written once more. A rival's deletion that most seats refused for the new
//     lock may lie on one seat, and must not spread.
//
// Readers see the change from the first step on, and others may build on it. So it is never made a second time.
// Until the second, a rival may have made the version current as it was before. So where a head may lag in that way,
// the version's own record counts.

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
)

var (
	errEditAgain = errors.New("the edit must be made again")
	errFollowed  = errors.New("another change has followed this one")
)

// tooLarge ends an edit whose draft does not fit in a record, although it carries no earlier change.
type tooLarge struct{ draft *draft }

func (tooLarge) Error() string { return "two versions do not fit in one record" }

// overflow is the error of an edit whose draft does not fit.
func (d *draft) overflow() error {
	for _, change := range headOf(d.record).Changes {
		if carried := d.Change(change.ID()); carried != nil && carried.Token == change.Token {
			return d.blocked()
		}
	}
	return tooLarge{d}
}

// largeEdit carries out an edit whose drafts are too large.
type largeEdit struct {
	in   *objects
	key  string
	id   *attempt.Write
	held *bucket.Record // of the version that it changes, read before the latest draft was made
}

// advance returns nil once the edit has taken effect, and errEditAgain if it needs a new draft.
func (e *largeEdit) advance(ctx context.Context, d *draft) (err error) {
	before := headOf(d.record)
	if !before.Current.Deleted && !before.Filed {
		return e.fileCurrent(ctx)
	}
	// The three steps store the change and nothing else, so it must be all that the edit does.
	if len(d.Changes) != 1 || !d.IsCurrent(before.Current.ID()) {
		return bucket.Explain(tooLarge{d})
	}
	change := d.Changes[0]
	if e.held != nil && e.held.Summary.Name == change.Summary.Name {
		err := e.fileDirectly(ctx, d, change)
		if !errors.Is(err, errEditAgain) {
			return err
		}
	}
	e.held, err = e.in.Read(ctx, change.Summary.Name)
	if err != nil {
		return err
	}
	return errEditAgain
}

// fileCurrent has the current version filed. It ends as an edit that is blocked.
func (e *largeEdit) fileCurrent(ctx context.Context) error {
	result, err := e.in.aside().tidying().swapOnce(ctx, e.key, nil, func(d *draft) error {
		if d.Current.Deleted || d.Filed {
			return errEditAgain
		}
		d.note(d.Current)
		return nil
	})
	if err != nil {
		return err
	}
	return pendingChanges{format.HeadOf(result.Content)}
}

// fileDirectly takes the three steps for a draft's only change.
func (e *largeEdit) fileDirectly(ctx context.Context, d *draft, change format.Change) error {
	b := e.in
	w := bucket.Write{Name: change.Summary.Name, ID: e.id, Exclusive: true}
	w.Edit = func(*bucket.Slot, *bucket.Record) (format.Content, uint64, error) {
		return change.Content, d.generation, nil
	}
	w.Expect = func(_ *bucket.Slot, held *bucket.Record) error {
		head, err := b.Read(ctx, format.KindObject+e.key)
		if err == nil && (head.Stamp() != d.record.Stamp() || held.Stamp() != e.held.Stamp()) {
			return errEditAgain
		}
		return err
	}
	first, err := b.Commit(ctx, w)
	if err != nil {
		return err
	}
	if err := e.rewriteHead(ctx, d, change); err != nil {
		return err
	}
	w.ID = nil
	w.Expect = func(_ *bucket.Slot, held *bucket.Record) error {
		switch {
		case isFiled(change, held):
			return nil
		case held.Lookup.Record.Recalls(first.Stamp), !held.Live && change.Detail.Lock.IsZero():
			return errFollowed
		}
		return errBusyKey // the rival may have decided on the old record
	}
	_, err = b.tidying().Commit(ctx, w)
	if errors.Is(err, errFollowed) {
		return b.secureLock(ctx, e.key, change)
	}
	return err
}

// recallDirect fails if an earlier attempt at an edit has gone straight to a version's own record. The head knows nothing of
// such an attempt, and nothing shows whether it took the other two steps.
func (b *objects) recallDirect(ctx context.Context, key, given string, id *attempt.Write) error {
	if given == "" || !id.WasSent() { // the current version is always changed in the head
		return nil
	}
	record, err := b.Read(ctx, format.KindObject+key)
	if err != nil {
		return err
	}
	version, err := parseID(given, headOf(record))
	if err != nil || !record.IsVersioned() {
		return nil // the edit refuses it, or finds no such record
	}
	absent := func(*bucket.Slot, *bucket.Record) error { return errNotMade }
	_, err = b.Commit(ctx, bucket.Write{Name: format.VersionName(key, version), ID: id, Expect: absent})
	switch {
	case errors.Is(err, errNotMade):
		return nil
	case err == nil:
		return errUnshown
	}
	return err
}

// rewriteHead is the second step.
func (e *largeEdit) rewriteHead(ctx context.Context, d *draft, change format.Change) error {
	b, before := e.in.tidying(), headOf(d.record)
	result, err := b.swapOnce(ctx, e.key, nil, func(now *draft) error {
		if d.Null != nil && now.NullID() == before.NullID() {
			now.Null = d.Null
		}
		isOlder := !now.Current.Deleted && now.Current.ID().Compare(change.ID()) > 0
		if isOlder || now.Change(change.ID()) != nil {
			return nil
		}
		// The versions above it have been deleted meanwhile, so the head itself must hold what its record says.
		held, err := b.Read(ctx, change.Summary.Name)
		if err == nil && held.Live {
			now.place(format.AsVersion(e.key, held.Content))
		}
		return err
	})
	if err != nil {
		return err
	}
	return b.settle(ctx, format.HeadOf(result.Content))
}

// mayLag reports whether the head's current version was once an older one, and is to be as its own record says.
func mayLag(head format.Head) bool {
	id := head.Current.ID()
	return head.Filed && !head.Current.Deleted && id.Serial() < head.Serial && head.Change(id) == nil
}

// caughtUp gives a version the tags, the lock and the binding of its own record, which are all that can change.
func caughtUp(version format.Content, filed *bucket.Record) format.Content {
	if filed.Live && filed.HasContentsOf(version) {
		version.Detail.Attributes, version.Detail.Lock = filed.Detail.Attributes, filed.Detail.Lock
		version.Detail.Segments = filed.Detail.Segments
	}
	return version
}

// latest is current for a reader, and asks for the version's own record if the head may lag.
func (f *found) latest(ctx context.Context, key string) (Object, error) {
	if !f.Live || !f.Detail.Filed || f.Summary.IsMarker() || !mayLag(headOf(f.Record)) {
		return f.current(key)
	}
	filed, err := f.in.Read(ctx, format.VersionName(key, f.ID()))
	if err != nil {
		return Object{}, err
	}
	f.Content = caughtUp(f.Content, filed)
	return f.current(key)
}
