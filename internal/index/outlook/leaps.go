package outlook

// What calls for a change while a leap is open. seat/leap.go has the rules.

import (
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// askFor is how long after a refused request its owner's devices are asked to confirm.
	askFor = 15 * time.Second
	// reportFor is how long a status report then says that buckets wait.
	reportFor = time.Hour
)

// NoteRefused remembers that a request has found its bucket's owner unconfirmed.
func (s *Observer) NoteRefused(p uint16, owner identity.Key) {
	if !s.host.Roster.Current().IsMember(owner) { // only members have devices to ask
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.refused[p] == nil {
		s.refused[p] = map[identity.Key]time.Time{}
	}
	s.refused[p][owner] = time.Now()
}

// NoteAsked remembers that this host has asked the devices of all the owners that it knows, in the epoch.
func (s *Observer) NoteAsked(epoch seat.Config) {
	s.note(epoch.Partition, epoch.Epoch, func(f *Facts) { f.Asked = true })
}

// Refused lists the unconfirmed owners whose buckets have just been asked for.
func (s *Observer) Refused(epoch seat.Config) []identity.Key { return s.refusedWithin(epoch, askFor) }

// Unconfirmed reports whether an open leap has lately kept a request from its answer.
func (s *Observer) Unconfirmed(epoch seat.Config) bool {
	return slices.ContainsFunc(s.refusedWithin(epoch, reportFor), func(owner identity.Key) bool { return !epoch.Leaps.Serves(owner) })
}

func (s *Observer) refusedWithin(epoch seat.Config, span time.Duration) (owners []identity.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	refused := s.refused[epoch.Partition]
	maps.DeleteFunc(refused, func(owner identity.Key, _ time.Time) bool {
		return epoch.Leaps.Serves(owner) && len(epoch.Leaps.Objections) == 0
	})
	for owner, at := range refused {
		if time.Since(at) < span {
			owners = append(owners, owner)
		}
	}
	return owners
}

// JustLeapt reports whether a leap has begun this epoch, and the owners' devices have yet to be asked. Those that are on now
// may be off when a request comes.
func (s *Observer) JustLeapt(st store.Status) bool {
	isFirst := st.Config.Leaps.AnyOpen() && st.Config.Leaps.Last == st.Config.Epoch
	return isFirst && st.Sum.Count > 0 && !s.Facts(st.Config.Partition).Asked
}

// reviewDue reports whether a change might confirm an owner, hear a host, or end an objection.
func (s *Observer) reviewDue(st store.Status) bool {
	epoch := st.Config
	if !epoch.Leaps.Pending() || epoch.Parked() {
		return false
	}
	for _, leap := range epoch.Leaps.Open {
		isSettled := func(key identity.Key) bool { return !s.host.BeliefOf(key).Absent() || s.host.GivenUp(leap, key) }
		if slices.ContainsFunc(leap.Awaited, isSettled) {
			return true
		}
	}
	return s.JustLeapt(st) || len(s.Refused(epoch)) > 0
}

// MayLeap reports whether the epoch may be ended by a leap.
func (s *Observer) MayLeap(epoch seat.Config) bool {
	return s.host.Roster.Current().Level() >= level.Fourth && !epoch.Leaps.Full()
}

// MayGoBare reports whether two seats of three may do that. Once members have started a successor, they expect it of none.
func (s *Observer) MayGoBare(epoch seat.Config) bool {
	return s.MayLeap(epoch) && !s.Succeeded(epoch.Partition)
}
