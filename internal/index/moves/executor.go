package moves

// A will is of use only beside its executor, so it names the fellow seat that went last. The run that leaves it may have
// heard none of them, so the file says when each went.

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	absencesNote = "absences"
	// absenceGap is the least time between looks for fellows that have gone.
	absenceGap = time.Second
	// unfitHandicap puts a fellow that is up but unfit behind one that has gone for the night, and before one that is long gone.
	unfitHandicap = 24 * time.Hour
)

// absences gives the Unix time, in milliseconds, at which each fellow that is away was found to be.
type absences map[identity.Key]int64

// fellows lists the other hosts of this one's epochs of three seats, and all of its epochs that serve.
func (s *Mover) fellows() (fellows []identity.Key, epochs []seat.Config) {
	for _, p := range s.Held() {
		if c := s.Store.Status(p).Config; c.Epoch > 0 && !c.Parked() {
			if epochs = append(epochs, c); len(c.Seats) == seat.Floor {
				fellows = append(fellows, c.Keys()...)
			}
		}
	}
	slices.SortFunc(fellows, identity.Key.Compare)
	return slices.DeleteFunc(slices.Compact(fellows), func(key identity.Key) bool { return key == s.Self.Key }), epochs
}

// unfit reports whether a fellow counts as away even while it answers: it could store no claim, or may be switched off for good.
func (s *Mover) unfit(key identity.Key) bool {
	return s.BeliefOf(key).Ailing || !s.Ranking.Admitted(key)
}

// absences brings the stored ones up to date, and reports whether they differ.
func (s *Mover) absences(fellows []identity.Key) (_ absences, changed bool) {
	stored, now := absences{}, absences{}
	s.Store.Recall(absencesNote, &stored)
	for _, key := range fellows {
		if since, away := stored[key]; away && (s.unfit(key) || s.Peers.LastHeard(key).UnixMilli() <= since) {
			now[key] = since
		} else if s.unfit(key) || s.BeliefOf(key).Absent() {
			now[key] = time.Now().UnixMilli()
		}
	}
	return now, !maps.Equal(stored, now)
}

func (s *Mover) keepStoringAbsences(ctx context.Context) {
	for wake.After(ctx, absenceGap) && wake.AfterOr(ctx, local.CheckEvery, s.company) {
		s.Paused(ctx)
		fellows, _ := s.fellows()
		if now, changed := s.absences(fellows); changed {
			_ = s.Store.Remember(absencesNote, now) // the next look tries again
		}
	}
}

// executor picks the one of the fellows that is likeliest to be there at the next start.
func (s *Mover) executor(fellows []identity.Key) identity.Key {
	if expected := slices.DeleteFunc(slices.Clone(fellows), s.Lost); len(expected) > 0 {
		fellows = expected
	}
	away, _ := s.absences(fellows)
	now := time.Now().UnixMilli()
	for key := range away {
		if s.unfit(key) {
			away[key] -= unfitHandicap.Milliseconds()
		}
	}
	return slices.MaxFunc(fellows, func(a, b identity.Key) int {
		return cmp.Or(cmp.Compare(cmp.Or(away[a], now), cmp.Or(away[b], now)), s.lastSign(a).Compare(s.lastSign(b)))
	})
}

func (s *Mover) lastSign(of identity.Key) time.Time {
	heard := s.Peers.LastHeard(of)
	s.mu.Lock()
	defer s.mu.Unlock()
	return later(heard, s.farewells[of].at)
}
