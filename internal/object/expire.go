package object

import (
	"context"
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/internal/wake"
)

// sweepsPerExpiry makes the default week an hourly sweep, which a device that is rarely on still reaches.
const sweepsPerExpiry = 7 * 24

// Run aborts abandoned multipart uploads until ctx ends. It looks only in buckets where this gateway has
// started or listed one, and in the member's own that it has listed.
func (g *Gateway) Run(ctx context.Context) error {
	period := max(g.UploadExpiry/sweepsPerExpiry, time.Second)
	// An upload must look expired in two sweeps running. A clock that is badly wrong can fail an
	// upload that has been idle between them, but can lose no object.
	suspects := map[string]int64{}
	// The waits are random, so that devices which started together, as after a power cut, do not sweep together.
	for wake.After(ctx, period/2+rand.N(period)) {
		earlier := suspects
		suspects = map[string]int64{}
		for _, b := range g.buckets.Values() {
			if !b.hasUploads.Swap(false) {
				continue
			}
			err := b.expireUploads(ctx, func(latest format.Summary) bool {
				if g.Now().Sub(latest.Time()) < g.UploadExpiry {
					return false
				}
				suspects[latest.Name] = latest.Modified
				return earlier[latest.Name] == latest.Modified
			})
			if err != nil {
				b.hasUploads.Store(true)
				g.Log.Debug("could not expire uploads", "error", err)
			}
		}
	}
	return nil
}

// expireUploads aborts the uploads whose latest record is expired, and removes parts left without an upload.
func (b *bucket) expireUploads(ctx context.Context, expired func(latest format.Summary) bool) error {
	parts, err := b.under(ctx, format.KindPart)
	if err != nil {
		return err
	}
	// Uploads are listed afresh after the parts: each part's upload was acknowledged before the part began.
	uploads, err := b.under(ctx, format.KindUpload)
	if err != nil {
		return err
	}
	latest := map[string]format.Summary{}
	for _, entry := range append(parts, uploads...) {
		if id, _ := splitName(entry.Name); entry.Modified >= latest[id].Modified {
			latest[id] = entry
		}
	}
	var doomed []string
	alive := map[string]bool{}
	for _, entry := range uploads {
		id, _ := splitName(entry.Name)
		if alive[id] = !expired(latest[id]); !alive[id] {
			doomed = append(doomed, entry.Name)
		}
	}
	for _, entry := range parts {
		if id, _ := splitName(entry.Name); !alive[id] {
			doomed = append(doomed, entry.Name)
		}
	}
	return b.removeAll(ctx, doomed...)
}

// dropParts removes the parts of an upload that has ended. What it misses, a sweep finds.
func (b *bucket) dropParts(ctx context.Context, id string) {
	b.hasUploads.Store(true)
	parts, err := b.under(ctx, format.KindPart+id)
	if err == nil {
		err = b.removeAll(ctx, names(parts)...)
	}
	if err != nil {
		b.g.Log.Debug("could not remove the parts of a finished upload", "error", err)
	}
}
