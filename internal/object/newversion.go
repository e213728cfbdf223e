package object

// A write to a bucket with versioning takes two rounds, as any other does. The version that it displaces travels in
// the new head, and is filed once the client has its answer.

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/index"
)

// aheadPatience is how long a reservation that was made ahead waits for the last blocks. It holds up the key's other
// writers.
const aheadPatience = time.Second

// A retry looks for its version among the recent ones first, and then in pages of older ones.
const recentVersions, olderVersions = 32, 1000

var errLapsed = errors.New("the blocks took too long for the reservation")

// Remove implements Versions.
func (g *Gateway) Remove(ctx context.Context, bucketName, key string) (Summary, error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return Summary{}, err
	}
	b.HasUploads.Store(true) // the object's parts may have been left behind, and would keep its blocks
	stored, err := b.commit(ctx, change{name: format.KindObject + key, content: format.Content{Deleted: true}})
	if err != nil || !stored.IsMarker() {
		return Summary{}, err
	}
	return public(stored, key), nil
}

// makesVersion reports whether a write of the name does so, if the bucket's versioning is as given.
func makesVersion(name string, versioning Versioning) bool {
	return versioning.Status != Unversioned && strings.HasPrefix(name, format.KindObject)
}

// add makes a write the current version.
func (d *draft) add(ctx context.Context, c change) error {
	if !c.completes.IsZero() && c.completes.Counter < d.slot.Floor() { // the bucket has been deleted and made again
		return ErrNoUpload
	}
	if err := d.in.test(d.record); err != nil {
		return err
	}
	content, generation := c.under(d.slot)
	d.generation = min(d.generation, generation)
	if was := d.in.g.reinstated; was != nil {
		return d.addFound(ctx, content, was)
	}
	return d.addContent(content, c.lock)
}

// addContent gives content an ID and a lock, and makes it current. A deletion becomes a marker.
func (d *draft) addContent(content format.Content, asked index.Lock) (err error) {
	versioning := d.slot.Versioning()
	if !content.Deleted {
		content.Detail.Lock, err = d.lockOfNew(asked)
		if err != nil {
			return err
		}
	}
	if versioning.Status == Unversioned { // the bucket has been deleted and made again
		d.Head = format.Head{Key: d.Key, Current: content}
		return nil
	}
	content.Summary.Label = format.Label{ID: d.nextID(), Marker: content.Deleted}
	content.Deleted = false
	content.Detail.Taken = d.slot.Promised.UnixMilli()
	version := format.AsVersion(d.Key, content)
	// An undo deletes no version, and the null one may be the very one that it has just brought back.
	if versioning.Status == Suspended && !d.in.g.Caller.Undoes {
		if err := d.dropNull(); err != nil {
			return err
		}
		d.Null = new(version.ID())
	}
	if d.Null == nil && d.IsCurrent(format.VersionID{}) {
		d.Null = new(format.VersionID)
	}
	d.push(version)
	if !version.Detail.Lock.IsZero() {
		d.insist(version)
	}
	return nil
}

// dropNull deletes the version "null", if there is one, for a write that takes its place.
func (d *draft) dropNull() error {
	id := d.NullID()
	switch {
	case d.Change(id) != nil:
		return d.blocked()
	case d.IsCurrent(id) && !d.Filed:
		d.Current.Deleted = true
	case d.IsCurrent(id) || d.Null != nil:
		d.note(format.Gone(d.Key, id))
	}
	return nil
}

// storedEarlier finds the version that an earlier attempt at the same request has made.
func (b *objects) storedEarlier(ctx context.Context, key string, w *attempt.Write, c change) (format.Summary, error) {
	supposed := c.content.Summary
	supposed.Modified = cmp.Or(c.began, b.g.Now()).UnixMilli()
	stored, err := b.madeBy(ctx, key, w)
	switch {
	case err != nil:
		return supposed, bucket.Unsettled(err)
	case stored != nil:
		return *stored, nil
	case c.copies: // its source may have had other contents then, so the ETag is unknown
		return supposed, errInDoubt
	}
	return supposed, nil
}

// madeBy returns nil if what a write has made is no longer there. A version's ID ends in that of its write.
func (b *objects) madeBy(ctx context.Context, key string, w *attempt.Write) (*format.Summary, error) {
	id, err := b.WriteID(ctx, w)
	if err != nil {
		return nil, err
	}
	record, err := b.Read(ctx, format.KindObject+key)
	if err != nil {
		return nil, err
	}
	if _, err := b.FloorAt(ctx, record); err != nil { // this fetches the policy, if versioning has begun unheard
		return nil, err
	}
	if b.VersioningAtHand().Status == Unversioned {
		if record.Lookup.Record.WriteID() != id {
			return nil, nil
		}
		return &record.Summary, nil
	}
	if err := b.settle(ctx, headOf(record)); err != nil { // that attempt may have failed to file its lock
		return nil, err
	}
	page := Query{Prefix: key, Max: recentVersions}
	for at := (&position{key: key}); at != nil && at.key == key; page.Max = olderVersions {
		var rows []versionRow
		rows, at, err = b.versionRows(ctx, *at, page)
		for _, row := range rows {
			stored := row.Summary.Label.ID
			if row.Key == key && stored == format.NewVersionID(stored.Serial(), uint64(id)) {
				return &row.Summary, nil
			}
		}
	}
	return nil, err
}

// ahead is an edit of a head whose first round is taken while its blocks are still on their way.
type ahead struct {
	edit   chan func(*draft) error
	done   chan struct{}
	stored format.Content
	err    error
}

// beginAhead returns once the seats have answered, with their generation. c lacks only its segments.
func (b *objects) beginAhead(ctx context.Context, c change) (_ *ahead, generation uint64, _ error) {
	w, err := b.writeOf(c.withoutLock())
	if err != nil {
		return nil, 0, err
	}
	a := &ahead{edit: make(chan func(*draft) error, 1), done: make(chan struct{})}
	reserved := make(chan uint64, 1)
	var edit func(*draft) error
	await := func(d *draft) error {
		if edit != nil {
			return edit(d)
		}
		reserved <- d.generation
		began := clock.Wall(b.g.Now).Now()
		select {
		case edit = <-a.edit:
		case <-time.After(aheadPatience):
		case <-ctx.Done():
		}
		if edit == nil || began.Elapsed() > freshVersion { // the machine may have slept, and the client given up
			return errLapsed
		}
		return edit(d)
	}
	go func() {
		defer close(a.done)
		a.stored, a.err = b.editHead(ctx, strings.TrimPrefix(c.name, format.KindObject), w, await)
	}()
	select {
	case generation = <-reserved:
		return a, generation, nil
	case <-a.done:
		return a, b.Generation(), a.err
	}
}

// finish carries the edit out. It fails with errLapsed if there is no reservation, or no longer.
func (a *ahead) finish(edit func(*draft) error) (format.Content, error) {
	if a == nil {
		return format.Content{}, errLapsed
	}
	a.edit <- edit
	<-a.done
	return a.stored, a.err
}
