package moves

// A generation ends after so much time awake, which an epoch hands to the next. Laptops that are shut down every evening end
// their epochs only after the next start, so a host stores how long it has been awake in each.

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/index/local"
)

const awakeNote = "awake"

// spell is the time for which a host has been awake in one epoch.
type spell struct {
	_     struct{} `cbor:",toarray"`
	Epoch uint64
	Awake time.Duration
}

// spell adds up all runs, for a partition's latest epoch. It needs s.mu.
func (s *Mover) spell(p uint16) spell {
	d := s.duty(p)
	now := spell{Epoch: d.epoch, Awake: time.Since(d.began)}
	if earlier := s.spells[p]; earlier.Epoch == now.Epoch {
		now.Awake += earlier.Awake
	} else {
		delete(s.spells, p)
	}
	return now
}

// keepStoringSpells bounds the time that a crash leaves uncounted.
func (s *Mover) keepStoringSpells(ctx context.Context) {
	for s.AfterShare(ctx, settleShare, local.CheckEvery) {
		s.Paused(ctx)
		s.storeSpells()
	}
}

// Depart precedes a clean stop.
func (s *Mover) Depart() { s.storeSpells() }

func (s *Mover) storeSpells() {
	spells, held := map[uint16]spell{}, s.Held()
	s.mu.Lock()
	for _, p := range held {
		if now := s.spell(p); now.Epoch > 0 {
			spells[p] = now
		}
	}
	s.mu.Unlock()
	if len(spells) > 0 {
		_ = s.Store.Remember(awakeNote, spells) // or a generation only lasts longer
	}
}
