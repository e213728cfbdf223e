package object

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// sweepsPerExpiry makes the default week an hourly sweep, which a device that is rarely on still reaches.
	sweepsPerExpiry = 7 * 24
	// sweepGap spaces the sweeps that writes with no room call early.
	sweepGap = 15 * time.Second
	// partGenerations of a record's age may have taken no time. It may have been committed at the end of the generation
	// after its own, and this one may have just begun.
	partGenerations = 2
)

// Run aborts abandoned multipart uploads until ctx ends. It looks only in buckets where this gateway has
// started or listed one, or deleted an object, and in the member's own that it has listed.
// A write that finds no room calls it early. It also binds the objects for which guests would wait.
func (g *Gateway) Run(ctx context.Context) error {
	var binding sync.WaitGroup
	defer binding.Wait()
	if g.Roster != nil {
		binding.Go(func() { g.keepBinding(ctx) })
	}
	period := max(g.UploadExpiry/sweepsPerExpiry, time.Second)
	var idle map[index.Bucket]idleUploads
	// The waits are random, so that devices which started together, as after a power cut, do not sweep together.
	for wake.AfterOr(ctx, period/2+rand.N(period), g.crowded) {
		idle = g.sweep(ctx, idle)
		wake.After(ctx, min(sweepGap, period/2))
	}
	return nil
}

// sweep is given what the last one has seen of each bucket, and returns that for the next.
func (g *Gateway) sweep(ctx context.Context, earlier map[index.Bucket]idleUploads) map[index.Bucket]idleUploads {
	seen := map[index.Bucket]idleUploads{}
	for _, open := range g.InMemory() {
		b := &objects{Bucket: open, g: g}
		seen[b.ID] = earlier[b.ID]
		if !b.HasUploads.Swap(false) {
			continue
		}
		var err error
		if seen[b.ID], err = b.expireUploads(ctx, earlier[b.ID]); err != nil {
			b.HasUploads.Store(true)
			g.Log.Debug("could not expire uploads", "error", err)
		}
	}
	return seen
}

// idleUploads are one bucket's, by id.
type idleUploads = map[string]idleUpload

// idleUpload is an upload as sweeps have seen it since some time.
type idleUpload struct {
	digest [32]byte // of its records' summaries
	since  time.Time
}

// expireUploads aborts the uploads that have expired, and removes parts left without an upload.
func (b *objects) expireUploads(ctx context.Context, earlier idleUploads) (idleUploads, error) {
	parts, err := b.Under(ctx, format.KindPart)
	if err != nil {
		return earlier, err
	}
	// Uploads are listed afresh after the parts: each part's upload was acknowledged before the part began.
	uploads, err := b.Under(ctx, format.KindUpload)
	if err != nil {
		return earlier, err
	}
	records := map[string][]format.Summary{} // each upload's own first
	for _, entry := range uploads {
		id, _ := splitName(entry.Name)
		records[id] = append(records[id], entry)
	}
	var orphans []string
	for _, entry := range parts {
		if id, _ := splitName(entry.Name); records[id] != nil {
			records[id] = append(records[id], entry)
		} else {
			orphans = append(orphans, entry.Name)
		}
	}
	idle := idleUploads{}
	err = b.EraseAll(ctx, orphans...)
	for id, entries := range records {
		digest := sha256.Sum256(codec.Marshal(entries))
		idle[id] = earlier[id]
		if earlier[id].digest != digest {
			idle[id] = idleUpload{digest, time.Now()}
			continue
		}
		expired, failure := b.expired(ctx, entries, idle[id].since)
		if expired {
			failure = b.abort(ctx, entries[0].Name)
		}
		if !errors.Is(failure, ErrNoUpload) && !errors.Is(failure, errGivenUp) {
			err = errors.Join(err, failure)
		}
	}
	return idle, err
}

// expired reports whether an upload has had no part for UploadExpiry. Either this gateway has watched it for that long,
// or enough of the index's generations have passed. The writers' clocks may be wrong, so they can only put it off.
func (b *objects) expired(ctx context.Context, records []format.Summary, watched time.Time) (bool, error) {
	g := b.g
	if time.Since(watched) >= g.UploadExpiry {
		return true, nil
	}
	if slices.ContainsFunc(records, func(s format.Summary) bool { return g.Now().Sub(s.Time()) < g.UploadExpiry }) {
		return false, nil
	}
	needed := uint64((g.UploadExpiry+g.Generation-1)/g.Generation) + partGenerations
	for batch := range slices.Chunk(names(records), bucket.ParallelCalls) {
		read, err := b.readAll(ctx, batch...)
		if err != nil || slices.ContainsFunc(read, func(f *found) bool { return f.Lookup.Age < needed }) {
			return false, err
		}
	}
	return true, nil
}

// dropParts removes the parts of an upload that has ended. What it misses, a sweep finds.
func (b *objects) dropParts(ctx context.Context, id string) {
	b.HasUploads.Store(true)
	b.Linger(ctx, func(ctx context.Context, unawaited *bucket.Bucket) {
		parts, err := unawaited.Under(ctx, format.KindPart+id)
		if err == nil {
			err = unawaited.EraseAll(ctx, names(parts)...)
		}
		if err != nil {
			b.g.Log.Debug("could not remove the parts of a finished upload", "error", err)
		}
	})
}
