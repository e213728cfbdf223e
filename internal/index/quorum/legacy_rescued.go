package quorum

// Releases up to 0.4 could rescue a partition, and the seats that a rescue gave up may never have heard of it. A device
// listed in a file the rescues after which it had been served. It still uses no answer from before one of those.

import (
	"context"
	"fmt"

	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
)

var errGivenUp = fmt.Errorf("%w (the laptops that answer were given up by a rescue, and have not heard of it)", ErrNoQuorum)

// pastRescue is the last rescue of a partition that this device has seen.
type pastRescue struct {
	number   uint64
	hearings wake.Rounds
}

// RecallRescues reads that file, and must come before any request. Without the file, or if it is damaged, a device
// only knows less, as a new one does.
func (d *Directory) RecallRescues(path string) {
	var stored wire.Rescues
	if state, _ := statefile.Load(path, &stored); state != statefile.Present {
		return
	}
	d.rescues = map[uint16]*pastRescue{}
	for p, number := range stored {
		d.rescues[p] = &pastRescue{number: number}
	}
}

// givenUp reports whether the epoch is from before a rescue that this device has seen.
func (d *Directory) givenUp(e *epoch) bool {
	seen := d.rescues[e.Partition]
	return seen != nil && e.Rescues() < seen.number
}

// seekRescue asks the whole ranking for the branch that the epoch has missed.
func (d *Directory) seekRescue(ctx context.Context, e *epoch) {
	seen := d.rescues[e.Partition]
	_ = seen.hearings.Join(ctx, func() error { // the round goes on until its patience ends
		h := d.jury.Open(e.Partition)
		d.jury.Hear(context.WithoutCancel(ctx), h, func() bool { return false })
		for key, chain := range h.Said {
			if chain.Head(h.Founding).Rescues() >= seen.number {
				d.learn(e.Partition, key, chain)
			}
		}
		return nil
	})
}
