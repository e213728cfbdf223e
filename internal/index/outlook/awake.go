package outlook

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

// spell adds up all runs, for a partition's latest epoch.
func (s *Observer) spell(p uint16) spell {
	facts := s.Facts(p)
	now := spell{Epoch: facts.Epoch, Awake: facts.Began.Awake()}
	if earlier := s.spells[p]; earlier.Epoch == now.Epoch {
		now.Awake += earlier.Awake
	}
	return now
}

// Run stores the spells until ctx ends, which bounds the time that a crash leaves uncounted.
func (s *Observer) Run(ctx context.Context) {
	for s.host.AfterShare(ctx, SettleShare, local.CheckEvery) {
		s.host.Paused(ctx)
		s.StoreSpells()
	}
}

// StoreSpells should precede a clean stop.
func (s *Observer) StoreSpells() {
	spells, held := map[uint16]spell{}, s.host.Held()
	for _, p := range held {
		if now := s.spell(p); now.Epoch > 0 {
			spells[p] = now
		}
	}
	if len(spells) > 0 {
		_ = s.host.Store.Remember(awakeNote, spells) // or a generation only lasts longer
	}
}
