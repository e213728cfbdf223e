package chains

// One seat whose mended file has lost records gets them back through a new epoch. With two, the epoch may have no
// quorum left to end it. So such a seat copies what the others have, and counts again once it can show that it lacks
// no acknowledged write.

import (
	"context"

	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// regain looks after the seats that mending has left blank, until ctx ends.
func (s *Verifier) regain(ctx context.Context) {
	searched := map[uint16]record.Sum{} // records in which the lost ones were not found
	for wake.After(ctx, acquitEvery) {
		silent := map[identity.Key]bool{}
		for p, loss := range s.host.Store.Losses() {
			st := s.host.Store.Status(p)
			if st.Config.Epoch != loss.Epoch || !st.Blank || !st.Config.Has(s.host.Self.Key) || st.Config.Parked() {
				continue
			}
			s.host.Paused(ctx)
			covered := s.copyFromSeats(ctx, st, silent)
			sum := s.host.Store.Status(p).Sum
			if (covered || searched[p] != sum) && s.countAgain(st.Config, loss, covered) == nil {
				searched[p] = sum
			}
		}
	}
}

// copyFromSeats merges the other seats' records, if one of them is blank too. It reports whether those that are whole
// share a seat with every majority, so that this host now has every write that was acknowledged.
func (s *Verifier) copyFromSeats(ctx context.Context, ours store.Status, silent map[identity.Key]bool) (covered bool) {
	config, reports, othersBlank := ours.Config, seat.Reports{}, false
	for _, key := range config.Keys() {
		if key == s.host.Self.Key || silent[key] {
			continue
		}
		report, err := s.host.ReportOf(ctx, key, config.Partition)
		silent[key] = err != nil
		if err == nil && report.Epoch == config.Epoch {
			reports[key] = report
			othersBlank = othersBlank || report.Blank
		}
	}
	if !othersBlank {
		return false
	}
	// A run that has served may have lost a write that is still on its way to the others. Only a seat that was frozen
	// before the copy can take no such write later.
	served := config.Live(seat.Voter{Seat: s.host.Self})
	stuck := config.Quorum(reports.Voters(config)) == nil
	whole := 0
	for key, report := range reports {
		switch {
		case report.Diverged: // as in caughtUp
		case report.Blank:
			_ = s.copier.Absorb(ctx, key, config) // no proof rests on it
		default:
			final := !served || stuck && s.freeze(ctx, seat.Seat{Key: key, Boot: report.Boot}, config)
			source := wire.Source{Partition: config.Partition, Epoch: config.Epoch, Boot: report.Boot}
			if s.copier.Pull(ctx, key, source, copies.Complete, pace.Copy) == nil && final {
				whole++
			}
		}
	}
	// A seat that has accepted a proposal has vouched for more than acknowledged writes.
	return whole > len(config.Seats)-config.Majority() && ours.Accepted == nil
}

// freeze reports whether another seat will take no more writes in the epoch.
func (s *Verifier) freeze(ctx context.Context, other seat.Seat, config seat.Config) bool {
	answer, err := s.host.AskToFreeze(ctx, other.Key, config)
	report := answer.Report
	return err == nil && report.Boot == other.Boot && report.Epoch == config.Epoch && report.Promised != seat.Ballot{}
}

// countAgain clears the seat's mark if its records are covered, or include all that it has lost.
func (s *Verifier) countAgain(config seat.Config, loss store.Loss, covered bool) error {
	cleared := false
	err := s.host.Store.Update(config.Partition, func(tx *store.Tx) error {
		state := tx.State()
		cleared = state.Config.Same(config) && tx.Losses()[config.Partition] == loss && (covered || tx.HasRegained(loss))
		if cleared {
			state.Blank = false
			tx.SetState(state)
		}
		return nil
	})
	if err == nil && cleared {
		s.seats.Adopted(config.Partition, true)
	}
	return err
}
