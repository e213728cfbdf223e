package fence

import (
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

const promisesNote = "leases"

// promises are the leases that this host has given. They run down only while it runs, so no clock that is set can end one.
type promises struct {
	db      *store.Store
	storing chan struct{} // one slot, held across a commit

	mu     sync.Mutex
	ends   map[identity.Key]time.Time
	loaded bool
}

// left lists them. It fails while those of earlier runs cannot be read.
func (ps *promises) left() (wire.Leases, error) {
	if err := ps.load(); err != nil {
		return nil, err
	}
	left, _ := ps.peek()
	return left, nil
}

// peek is left, without a look at the disk.
func (ps *promises) peek() (_ wire.Leases, loaded bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	left := wire.Leases{}
	for holder, end := range ps.ends {
		if left[holder] = time.Until(end); left[holder] <= 0 {
			delete(left, holder)
			delete(ps.ends, holder)
		}
	}
	return left, ps.loaded
}

func (ps *promises) load() error {
	ps.mu.Lock()
	loaded := ps.loaded
	ps.mu.Unlock()
	if loaded {
		return nil
	}
	var left wire.Leases
	err := ps.db.View(0, func(tx *store.Tx) error {
		if note := tx.Note(promisesNote); note != nil {
			return codec.Unmarshal(note, &left)
		}
		return nil
	})
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if err == nil && !ps.loaded {
		ps.loaded, ps.ends = true, map[identity.Key]time.Time{}
		for holder, d := range left {
			ps.ends[holder] = time.Now().Add(d)
		}
	}
	return err
}

// give returns how long the holder's lease lasts, once that is on the disk. Asking often gains nothing, and costs no commit.
func (ps *promises) give(holder identity.Key, term time.Duration) (time.Duration, error) {
	ps.storing <- struct{}{}
	defer func() { <-ps.storing }()
	left, err := ps.left()
	if err != nil || left[holder] > term-term/renewals/2 {
		return left[holder], err
	}
	left[holder] = term
	if err := ps.store(left); err != nil {
		return 0, err
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.ends[holder] = time.Now().Add(term)
	return term, nil
}

// runDown stores what is left of the promises, so that a restart does not renew them.
func (ps *promises) runDown() {
	ps.storing <- struct{}{}
	defer func() { <-ps.storing }()
	if left, err := ps.left(); err == nil {
		_ = ps.store(left) // they only last longer
	}
}

func (ps *promises) store(left wire.Leases) error {
	return ps.db.Update(0, func(tx *store.Tx) error {
		if len(left) > 0 || len(tx.Note(promisesNote)) > len(codec.Marshal(left)) {
			tx.SetNote(promisesNote, codec.Marshal(left))
		}
		return nil
	})
}

// Awaited returns those of the leases that a rescue of the partition must wait for, unless their holders hear of it.
// The seats that it gives up may have moved to any ranked host, and a removed laptop may not know that it is.
func Awaited(ranks *ranking.Ranking, p uint16, givenUp []identity.Key, leases wire.Leases) wire.Leases {
	awaited := wire.Leases{}
	for holder, left := range leases {
		if left > 0 && (ranks.Of(p).Has(holder) || slices.Contains(givenUp, holder) || !ranks.Admitted(holder)) {
			awaited[holder] = min(left, longestLease)
		}
	}
	return awaited
}
