package listing

// Each listing fetches the changes since the snapshot. If a crowd's listings fill the seats' lines, the next snapshot takes
// longer, each listing fetches more, and the bucket's other requests are late too. So listings give way while the changes pile up.

import (
	"time"

	"keyroute.example/keyroute/internal/index"
)

const (
	// The owner counts as at work for foldingFor after a look has found a newer snapshot than the one before it.
	foldingFor = 5 * time.Second
	// A listing waits for foldPatience at most for that work, before it scans the changes.
	foldPatience = 15 * time.Second
	// A shared look that takes over promptLook is followed by a rest of restShare times the excess, up to longestRest.
	promptLook, restShare, longestRest = 600 * time.Millisecond, 3, 5 * time.Second
)

// noteSnapshot takes what a look has found, and the one before it, which may be nil.
func (b *Bucket) noteSnapshot(before, now *index.Delta) {
	if before == nil || !now.Busy() || now.Highest <= before.Highest {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.folded = time.Now()
}

// ownerIsFolding reports whether the bucket is busy, and gets one snapshot after another.
func (b *Bucket) ownerIsFolding() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Since(b.folded) < foldingFor
}

// awaitsFold reports whether a listing that has waited for so long should wait for the next snapshot. That would end a scan
// of the changes, and the listing would begin another.
func (v *view) awaitsFold(waited time.Duration) bool {
	return v.sound && v.Standing == index.Behind && waited < foldPatience && v.bucket.ownerIsFolding()
}

// restAfterLook follows a shared look that began at a time.
func (b *Bucket) restAfterLook(began time.Time) {
	if b.last.Load().Large() && b.ownerIsFolding() {
		b.looks.Rest(min(restShare*(time.Since(began)-promptLook), longestRest))
	}
}

// tidyDelay puts a guest's look off while the owner is at work. That look would only be to ask for what is being done.
func (b *Bucket) tidyDelay(usual time.Duration) time.Duration {
	if v := b.locations.view.Load(); v != nil && !v.access.Owner && b.ownerIsFolding() {
		return foldingFor
	}
	return usual
}
