package quorum

// A gateway follows any chain that is signed, so that finding the seats costs no more rounds. But it uses no
// answer from an epoch until it believes in it: see package jury. Mostly the hosts that sent the chain are
// enough for that, or the chain extends one that is believed.

import (
	"context"
	"fmt"
	"maps"
	"time"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// After a chain has failed a hearing, no other is followed without a hearing for waryFor. Requests wait during the
	// failed one, so a lying seat can hold them up only once in this time.
	waryFor = time.Hour
	// rehearAfter is how long an epoch is used that was believed with little backing, or in spite of a rival.
	rehearAfter = 30 * time.Second
	// leastHomes, and a fifth of the ranking, must answer for that. No write is acknowledged by fewer.
	leastHomes = 2
)

// belief is a Directory's opinion of one partition. Directory.mu guards it.
type belief struct {
	sure    seat.Chain     // the latest that is believed
	weak    time.Time      // when it was, if that was not plain
	said    jury.Testimony // about the current epoch, until it is believed
	misled  time.Time      // when a hearing last went against the current epoch
	hearing chan struct{}  // closed when the one that is running ends
}

// Jury asks the hosts through this directory's endpoint.
func (d *Directory) Jury() jury.Jury { return d.jury }

// belief needs d.mu.
func (d *Directory) belief(p uint16) *belief {
	if d.beliefs[p] == nil {
		d.beliefs[p] = &belief{said: jury.Testimony{}}
	}
	return d.beliefs[p]
}

// believes needs d.mu.
func (d *Directory) believes(e *epoch) bool {
	sure := d.belief(e.Partition).sure
	return len(sure) > 0 && sure.Head(e.Config).Same(e.Config)
}

// learn takes the chain that a host holds. It ignores one that is old or not signed.
func (d *Directory) learn(p uint16, from identity.Key, chain seat.Chain) {
	if len(chain) == 0 {
		return
	}
	known, trust := d.epoch(p), d.ranking.Trust(p)
	d.mu.Lock()
	sure, settled := d.belief(p).sure, d.believes(known)
	d.mu.Unlock()
	if chain.Epoch() < known.Epoch || chain.Epoch() == known.Epoch && settled || chain.Verify(trust, known.chain) != nil {
		return
	}
	extends := len(sure) > 0 && chain.Extends(trust.Cooperative, sure.Head(trust.Founding)) ||
		d.jury.Open(p).Vouched(trust.Cooperative, chain)
	d.mu.Lock()
	defer d.mu.Unlock()
	b := d.belief(p)
	switch {
	case chain.Epoch() <= d.partitions[p].Epoch:
	case extends && b.sure.Epoch() == sure.Epoch():
		b.sure = chain
		d.follow(p, chain)
	case b.misled.IsZero() || time.Since(b.misled) >= waryFor:
		d.follow(p, chain)
	default:
		d.hear(p, chain)
	}
	if e := d.partitions[p]; !d.believes(e) {
		b.said[from] = chain
	}
}

// follow makes the chain's head the current epoch. It needs d.mu.
func (d *Directory) follow(p uint16, chain seat.Chain) {
	known := d.partitions[p]
	if head := chain.Head(known.Config); !head.Same(known.Config) {
		d.partitions[p] = &epoch{Config: head, chain: chain, ended: make(chan struct{})}
		close(known.ended)
	}
}

// confirm reports whether the answers of an epoch may be used. It may wait for a hearing, which may make
// another epoch the current one.
func (d *Directory) confirm(ctx context.Context, e *epoch) bool {
	d.mu.Lock()
	b := d.belief(e.Partition)
	if !d.believes(e) && e.Epoch > 0 && d.partitions[e.Partition] == e {
		h := d.jury.Open(e.Partition, b.sure, e.chain)
		if h.Said = b.said; h.Plain() != nil && h.Plain().Head(h.Founding).Same(e.Config) {
			b.sure, b.weak, b.said = e.chain, time.Time{}, jury.Testimony{}
		}
	}
	if d.believes(e) {
		d.mu.Unlock()
		d.reconsider(e)
		return true
	}
	if d.partitions[e.Partition] != e {
		d.mu.Unlock()
		return false
	}
	heard := d.hear(e.Partition, e.chain)
	d.mu.Unlock()
	select {
	case <-heard:
	case <-ctx.Done():
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.believes(e)
}

// reconsider has an epoch heard again that was believed with little backing. If liars made it up, its number hides the
// true one from a search.
func (d *Directory) reconsider(e *epoch) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if b := d.belief(e.Partition); d.believes(e) && !b.weak.IsZero() && time.Since(b.weak) >= rehearAfter {
		d.hear(e.Partition, e.chain)
	}
}

// hear starts a hearing unless one is running, and follows its finding. It needs d.mu.
func (d *Directory) hear(p uint16, claim seat.Chain) <-chan struct{} {
	b, judge := d.belief(p), d.jury
	if b.hearing != nil {
		return b.hearing
	}
	d.note("hearing")
	b.hearing = make(chan struct{})
	h, sure := judge.Open(p, claim), b.sure
	if len(sure) > 0 {
		h.Claims = append(h.Claims, sure)
	}
	// A seat that named an earlier epoch may have moved on since, so it is asked again.
	head := claim.Head(h.Founding)
	maps.DeleteFunc(b.said, func(key identity.Key, chain seat.Chain) bool { return head.Has(key) && chain.Epoch() < head.Epoch })
	maps.Copy(h.Said, b.said)
	clear(b.said)
	go func() {
		judge.Hear(context.Background(), h, func() bool { return h.Plain() != nil || h.Unrivalled(judge.Asleep) })
		h.Deserted = judge.Deserted(h)
		finding, _ := judge.Judge(context.Background(), h, sure, min(max(leastHomes, h.Homes/5), h.Homes))
		d.mu.Lock()
		defer d.mu.Unlock()
		close(b.hearing)
		b.hearing = nil
		if b.sure.Epoch() != sure.Epoch() {
			return // it has been overtaken
		}
		if len(finding) > 0 {
			if b.sure, b.weak = finding, (time.Time{}); h.Plain() == nil {
				b.weak = time.Now()
			}
		}
		lost := b.sure.Epoch() < claim.Epoch() || b.sure.Epoch() == claim.Epoch() && !b.sure.Head(h.Founding).Same(claim.Head(h.Founding))
		if lost {
			b.misled = time.Now()
		}
		if lost || b.sure.Epoch() >= d.partitions[p].Epoch {
			d.follow(p, b.sure)
		}
	}()
	return b.hearing
}

// disbelieve drops the answers of an epoch that was not confirmed, and says whether the round must end.
func (r *run[Q, A]) disbelieve(ctx context.Context) error {
	for _, c := range r.contacts {
		if r.has(c) {
			c.reply = nil
		}
		c.err = nil
	}
	if r.doubted.IsZero() {
		r.doubted = time.Now()
	}
	if max(r.idle(), time.Since(r.doubted)) >= r.patience { // the bytes of answers that are dropped are no progress
		return fmt.Errorf("%w (the other homes do not confirm the laptops that answer)", ErrNoQuorum)
	}
	if r.epoch(r.Partition) == r.current {
		wake.AfterOr(ctx, searchGap, r.current.ended)
	}
	return ctx.Err()
}
