package quorum

// Seats that a rescue gave up may not know it: see package fence. A device that has been served since that rescue does,
// and uses no answer of theirs, even after a restart.

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/fence"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

var errGivenUp = fmt.Errorf("%w (the seats that answer were given up by a rescue, and have not heard of it)", ErrNoQuorum)

// rescues counts those of each partition, as far as this device has been served after them.
type rescues struct {
	mu       sync.Mutex // held across a write of the file, so that no answer is used before that
	path     string     // empty if they are not stored
	counts   wire.Rescues
	hearings map[uint16]*wake.Rounds
}

// RememberRescues keeps them in a file. Without that file, or if it is damaged, a device only knows less, as a new one does.
func (d *Directory) RememberRescues(path string) {
	d.rescues.mu.Lock()
	defer d.rescues.mu.Unlock()
	var stored wire.Rescues
	if data, err := safefile.ReadChecked(path); err == nil && codec.Unmarshal(data, &stored) == nil && stored != nil {
		d.rescues.counts = stored
	}
	d.rescues.path = path
}

// set needs r.mu.
func (r *rescues) set(p uint16, count uint64) {
	if r.counts[p] = count; r.path != "" {
		_ = safefile.WriteChecked(r.path, codec.Marshal(r.counts)) // a full disk must not stop reads
	}
}

// givenUp reports whether the epoch, whose seats have answered, is from before a rescue that this device has seen.
func (d *Directory) givenUp(e *epoch) bool {
	r := &d.rescues
	r.mu.Lock()
	defer r.mu.Unlock()
	if e.Rescues() > r.counts[e.Partition] && e.Seats[0].Boot != 0 {
		r.set(e.Partition, e.Rescues())
	}
	return e.Rescues() < r.counts[e.Partition]
}

// seekRescue asks the ranking for the rescue that the epoch has missed. It forgets that rescue if so many hosts lack it that
// it must have been a lie, or have been lost with its holders.
func (d *Directory) seekRescue(ctx context.Context, e *epoch) {
	r, p := &d.rescues, e.Partition
	r.mu.Lock()
	if r.hearings[p] == nil {
		r.hearings[p] = new(wake.Rounds)
	}
	hearings, count := r.hearings[p], r.counts[p]
	r.mu.Unlock()
	_ = hearings.Join(ctx, func() error { // the round goes on until its patience ends
		h := d.jury.Open(p)
		holds := func(key identity.Key) bool { return h.Said[key].Head(h.Founding).Rescues() >= count }
		d.jury.Hear(context.WithoutCancel(ctx), h, func() bool { return false })
		for key, chain := range h.Said {
			if holds(key) {
				d.learn(p, key, chain)
			}
		}
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.counts[p] == count && fence.Disproved(h.Panel, slices.DeleteFunc(h.Answered(), holds)) {
			r.set(p, e.Rescues())
		}
		return nil
	})
}
