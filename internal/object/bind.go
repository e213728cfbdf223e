package object

// A guest's upload from below level.Fourth has no hashes, and an altered program can leave them out of a later one. Its
// signer's secret may have been kept, so nobody reads it as it is. The owner's device first binds it: it holds the bytes
// against the ETag, and adds their hashes to the record. That changes neither the version nor its date.
//
// A guest cannot tell the owner's old uploads from such a one. The owner's device binds those unread, by its word.

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
)

const (
	// bindWidth is how many objects a device binds at once.
	bindWidth = 8
	// All devices hear of the level together, so each begins within bindSpread, unless a guest is waiting.
	bindSpread = 10 * time.Minute
	// Any guest can ask for a walk. So the device rests after each for as long as that took, and at least for bindGap.
	bindGap = time.Minute
)

// bindRetry follows a walk that has failed. An object's blocks may only be asleep, or be lost for good.
var bindRetry = budget.Backoff{First: 10 * time.Minute, Max: 17 * time.Hour}

// readable returns the version as it may be read, and whether only its ETag vouches for its bytes.
func (f *found) readable(ctx context.Context) (_ *found, needsETag bool, _ error) {
	b, segments := f.in, f.Detail.Segments
	if b.g.drew(segments) { // which spares most reads their bucket's policy
		return f, false, nil
	}
	if b.isBound(segments) {
		return f.boundBy(format.BindingOf(segments)), false, nil
	}
	if f.loose {
		return f, true, nil
	}
	rule, err := b.UnhashedAt(ctx, f.Record)
	switch {
	case err != nil:
		return nil, false, err
	case rule == bucket.Refuse:
		return nil, false, errUnbound
	case rule == bucket.CheckETag:
		return f, true, nil
	case rule == bucket.TrustSigners:
		return f, f.isUnsigned(), nil
	case !b.IsOwn():
		return nil, false, b.AwaitBinding()
	}
	binding, err := f.bind(ctx)
	if err != nil {
		return nil, false, err
	}
	return f.boundBy(binding), false, nil
}

// boundBy returns the same version for reading, with the hashes of a binding in its segments.
func (f *found) boundBy(binding *format.Binding) *found {
	if binding == nil {
		return f
	}
	record, bound := *f.Record, *f
	record.Detail.Segments = format.AsBound(f.in.ID.Owner, format.WithBinding(f.Detail.Segments, binding))
	bound.Record = &record
	return &bound
}

// bind returns the binding that the version has afterwards. If another device has been quicker, it is that one's.
func (f *found) bind(ctx context.Context) (*format.Binding, error) {
	hashes, err := f.readHashes(ctx)
	if err != nil {
		return nil, err
	}
	key, _ := format.KeyOf(f.Summary.Name)
	segments, locked := f.Detail.Segments, ""
	if !f.Detail.Lock.IsZero() {
		locked = format.VersionName(key, f.ID())
	}
	binding := format.NewBinding(f.in.g.secret, segments, hashes, locked)
	b, conclude := (&objects{Bucket: f.in.ForBinding(), g: f.in.g.As(Caller{})}).begin()
	grown := f.Detail
	grown.Segments = format.WithBinding(segments, binding)
	_, hasRoom := grown.Fitted()
	staysAsItIs := !f.Live || !hasRoom // so only the catalog keeps the binding, and each read makes it again
	if hashes != nil {
		err = b.Pledge(ctx, f.Content, hashes, locked != "" || staysAsItIs)
	}
	if err != nil || staysAsItIs {
		return binding, err
	}
	_, err = b.editHead(ctx, key, nil, func(d *draft) error {
		version, err := d.find(ctx, f.ID())
		switch {
		case err != nil:
			return err
		case !version.HasContentsOf(f.Content): // it has been replaced or deleted since it was found
			return errNothingToDo
		case b.isBound(version.Detail.Segments):
			binding = format.BindingOf(version.Detail.Segments)
			return errNothingToDo
		case locked == "" && !version.Detail.Lock.IsZero():
			return errBusyKey
		}
		edited := version
		edited.Detail.Segments = format.WithBinding(segments, binding)
		detail, fits := edited.Detail.Fitted()
		if !fits {
			return ErrTooManyParts
		}
		edited.Detail, d.receipt.AddsNoLock = detail, true
		d.amend(version, edited)
		return nil
	})
	conclude(&err)
	return binding, err
}

// readHashes reads the whole object and holds it against its ETag, unless it has been bound before. It returns nil for the member's own upload.
func (f *found) readHashes(ctx context.Context) ([][]format.Digest, error) {
	g, segments := f.in.g, f.Detail.Segments
	if g.drew(segments) {
		return nil, nil
	}
	if hashes, err := f.earlierHashes(ctx); hashes != nil || err != nil {
		return hashes, err
	}
	hashers := &segmentHashers{segments: segments, read: make([]format.Hasher, len(segments))}
	err := f.writeBlocks(ctx, moving{f.checkingETag(hashers), g.Caller.Place}, 0, f.Summary.Size)
	if errors.Is(err, errForged) { // the forged chunks open, so the cache has taken them
		g.Blocks.DropCache()
	}
	if err != nil {
		return nil, err
	}
	return format.HashesOf(segments, hashers.read), nil
}

// earlierHashes finds the first binding that the version has had, if any. The history keeps a record from before that
// binding, and an undo brings it back, but both only for as long as the history has the later record too.
func (f *found) earlierHashes(ctx context.Context) (hashes [][]format.Digest, _ error) {
	b := f.in
	key, _ := format.KeyOf(f.Summary.Name)
	var first int64
	note := func(page []index.Version) error {
		for _, v := range page {
			record, err := format.Open(b.OwnKeys(), v.Record)
			if err != nil || hashes != nil && v.Record.Taken > first {
				continue
			}
			for _, version := range record.Versions() {
				binding := format.BindingOf(version.Detail.Segments)
				if binding != nil && version.HasContentsOf(f.Content) && b.isBound(version.Detail.Segments) {
					hashes, first = binding.Hashes, v.Record.Taken
				}
			}
		}
		return nil
	}
	for _, name := range []string{format.KindObject + key, format.VersionName(key, f.ID())} {
		hashed := format.Hash(b.OwnKeys().NameKey(), name)
		if err := b.Index().History(ctx, b.ID, index.HistoryQuery{First: hashed, Last: &hashed}, note); err != nil {
			return nil, bucket.Explain(err)
		}
	}
	return hashes, nil
}

// segmentHashers hashes each segment of a whole object. No write may span two.
type segmentHashers struct {
	segments []format.Segment
	read     []format.Hasher
	at       int   // the segment that is being written
	written  int64 // of that one
}

func (h *segmentHashers) Write(p []byte) (int, error) {
	for h.written == h.segments[h.at].Size {
		h.at, h.written = h.at+1, 0
	}
	h.read[h.at].Add(p)
	h.written += int64(len(p))
	return len(p), nil
}

// keepBinding binds the objects of the member's shared buckets until ctx ends, so that guests need not wait for it.
func (g *Gateway) keepBinding(ctx context.Context) {
	changed := make(chan struct{}, 1)
	g.Roster.Watch(func(roster.View) { wake.Signal(changed) })
	for !g.BindsUploads() {
		if !wake.AfterOr(ctx, time.Hour, changed) {
			return
		}
	}
	var pause time.Duration
	for next := time.After(rand.N(bindSpread)); ; {
		select {
		case <-ctx.Done():
			return
		case <-next:
		case <-g.BindingDue():
		}
		began := time.Now()
		if err := g.BindShared(ctx); err != nil {
			g.Log.Debug("could not bind every object of the shared buckets", "error", err)
			pause = bindRetry.Next(pause)
			next = time.After(pause)
		} else {
			pause, next = 0, nil
		}
		wake.After(ctx, max(bindGap, time.Since(began)))
	}
}

// BindShared goes once through the buckets that need it. An object that fails holds up no other.
func (g *Gateway) BindShared(ctx context.Context) error {
	names, err := g.Unbound(ctx)
	for _, name := range names {
		err = errors.Join(err, g.bindBucket(ctx, name))
	}
	return err
}

func (g *Gateway) bindBucket(ctx context.Context, name string) error {
	var binding errgroup.Group
	binding.SetLimit(bindWidth)
	for page := (VersionPage{Truncated: true}); page.Truncated; {
		var err error
		page, err = g.ListVersions(ctx, name, VersionQuery{Query: Query{After: page.Next, Max: 1000}, AfterVersion: page.NextVersion})
		if err != nil {
			return errors.Join(err, binding.Wait())
		}
		for _, listed := range page.Versions {
			binding.Go(func() error { return g.bindListed(ctx, name, listed.Summary) })
		}
	}
	if err := binding.Wait(); err != nil {
		return err
	}
	b, err := g.open(ctx, name)
	if err != nil {
		return err
	}
	return b.NoteBound(ctx)
}

func (g *Gateway) bindListed(ctx context.Context, name string, listed Summary) error {
	if listed.Marker || listed.Size == 0 {
		return nil
	}
	o, err := g.StatVersion(ctx, name, listed.Key, listed.VersionID)
	if errors.Is(err, ErrNoKey) || errors.Is(err, ErrNoVersion) {
		return nil
	}
	if err != nil || o.stored.in.isBound(o.stored.Detail.Segments) {
		return err
	}
	_, err = o.stored.bind(ctx)
	return err
}
