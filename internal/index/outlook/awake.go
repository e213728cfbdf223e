package outlook

// A generation ends after so much time awake, which an epoch hands to the next. Laptops that are shut down every evening end
// their epochs only after the next start, so a host stores how long it has been awake in each.

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/wake"
)

const (
	awakeNote = "awake"
	// lockedGap is how often a host that has locks stores its spells. A lock ends late by what a power cut leaves uncounted.
	lockedGap = 4 * time.Second
	// A host carries at most mostCarried into the next epoch, and at most one part in carriedShare of a generation. So a
	// generation that was put off does not cut the next one short, which would expire the uploads under way.
	mostCarried, carriedShare = 3 * time.Second, 8
)

// spell is the time for which a host has been awake in one epoch.
type spell struct {
	_     struct{} `cbor:",toarray"`
	Epoch uint64
	Awake time.Duration
}

// spell adds up all runs, for a partition's latest epoch.
func (s *Observer) spell(p uint16) spell {
	facts := s.Facts(p)
	return spell{Epoch: facts.Epoch, Awake: facts.awake()}
}

func (f Facts) awake() time.Duration { return f.before + f.Began.Awake() }

// headStart is how far this host has counted beyond the uptime that an epoch names. last is of the epoch before, or nil.
//
// An epoch names whole seconds, as they were before the change that began it. A host counts on from its own figure, or
// each change would make every lock end a little later.
func (s *Observer) headStart(epoch seat.Config, last *Facts) time.Duration {
	if earlier := s.spells[epoch.Partition]; earlier.Epoch == epoch.Epoch {
		return earlier.Awake
	}
	if last == nil {
		return 0
	}
	counted := record.Moment{Uptime: last.uptime.Add(last.awake().Milliseconds()), Generation: s.host.Generation()}
	most := min(mostCarried, counted.Generation/carriedShare)
	millis := min(max(-counted.MillisTo(epoch.Uptime()), 0), float64(most.Milliseconds()))
	return time.Duration(millis) * time.Millisecond
}

// Run stores the spells until ctx ends, which bounds the time that a crash leaves uncounted.
func (s *Observer) Run(ctx context.Context) {
	for wake.After(ctx, lockedGap) {
		s.host.Paused(ctx)
		due := s.unstored() >= max(s.host.Generation()/SettleShare, local.CheckEvery)
		if due || s.host.Store.HasLocks(s.host.Now()) {
			s.StoreSpells()
		}
	}
}

// unstored is the time awake that a crash would leave uncounted.
func (s *Observer) unstored() time.Duration { return s.stored.Load().Awake() }

// StoreStaleSpells must precede the write of a lock. A power cut could otherwise take the uptime back to long before the
// lock was set. It does nothing once Run is storing them often.
func (s *Observer) StoreStaleSpells() {
	if s.unstored() > lockedGap+time.Second {
		s.StoreSpells()
	}
}

// StoreSpells should precede a clean stop.
func (s *Observer) StoreSpells() {
	defer s.stored.Store(new(clock.Now()))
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
