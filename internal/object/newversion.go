package object

// A write to a bucket with versioning takes two rounds, as any other does. The version that it displaces travels in
// the new head, and is filed once the client has its answer.

import (
	"context"
	"errors"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/index"
)

// aheadPatience is how long a reservation that was made ahead waits for the last blocks. It holds up the key's other
// writers.
const aheadPatience = time.Second

var errLapsed = errors.New("the blocks took too long for the reservation")

// Remove implements Versions.
func (g *Gateway) Remove(ctx context.Context, bucketName, key string) (_ Summary, err error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return Summary{}, err
	}
	b, conclude := b.begin()
	defer conclude(&err)
	b.HasUploads.Store(true) // the object's parts may have been left behind, and would keep its blocks
	stored, err := b.commit(ctx, change{name: format.KindObject + key, content: format.Content{Deleted: true}})
	if err != nil || !stored.Summary.IsMarker() {
		return Summary{}, err
	}
	return public(stored.Summary, key), nil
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
	if basis := d.in.g.basis; basis != nil {
		if err := basis(ctx, d); err != nil {
			return err
		}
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

// ahead is an edit of a head whose first round is taken while its blocks are still on their way.
type ahead struct {
	edit   chan func(*draft) error
	done   chan struct{}
	result bucket.Result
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
		a.result, a.err = b.editHead(ctx, strings.TrimPrefix(c.name, format.KindObject), w, await)
	}()
	select {
	case generation = <-reserved:
		return a, generation, nil
	case <-a.done:
		return a, b.Generation(), a.err
	}
}

// finish carries the edit out. It fails with errLapsed if there is no reservation, or no longer.
func (a *ahead) finish(edit func(*draft) error) (bucket.Result, error) {
	if a == nil {
		return bucket.Result{}, errLapsed
	}
	a.edit <- edit
	<-a.done
	return a.result, a.err
}
