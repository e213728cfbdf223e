package reconfig

// A proposer has its value decided, and spreads the result.

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index/reconfig/policy"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// vote runs phase 2.
func (pr *attempt) vote(ctx context.Context) error {
	old, change, value := pr.Config, pr.course.Change, pr.course.Value
	cooperative, s := pr.host.Roster.Current().Cooperative(), pr.situation()
	value = value.SignedAsAuthor(cooperative, old, pr.host.Secret)
	voters := slices.DeleteFunc(old.Keys(), func(key identity.Key) bool {
		return old.Parked() && pr.host.BeliefOf(key).Absent()
	})
	failures, err := pr.run(ctx, round{
		step: wire.Accept, to: voters, terms: wire.Order{Proposal: &value, Promises: pr.furtherPromises(change, value)},
		wait: policy.ForAll,
		heard: func(from identity.Key, a wire.Answer) policy.Wait {
			if a.Vote != nil {
				if vote := (seat.Vote{Key: from, Signature: *a.Vote}); value.Link.Signed(cooperative, vote) {
					change.Vote(vote, a.Report)
				}
			}
			if link, decided := change.Decided(); decided {
				return pr.policy.ForVotes(s, link)
			}
			return policy.ForAll
		},
	})
	if _, decided := change.Decided(); err == nil && !decided {
		pr.noteOverruled(failures)
		return failures.err()
	}
	return err
}

// announce tells the hosts of the next epoch, and stores it.
func (pr *attempt) announce(context.Context) error {
	decided, _ := pr.course.Change.Decided()
	old, next, trust := pr.Config, decided.Config, pr.host.Ranking.Trust(pr.Config.Partition)
	chain := pr.Chain.Extend(trust.Founding, decided)
	told := map[identity.Key]seat.Chain{}
	for _, key := range pr.newsworthy(next) {
		told[key] = chain
	}
	for _, key := range slices.Concat(next.Keys(), pr.excused) {
		if next.Parked() && pr.host.BeliefOf(key).Absent() {
			continue
		}
		told[key] = chain
		if !old.Has(key) && !next.Parked() {
			pr.moved.Inc()
		}
	}
	for key := range pr.reports {
		told[key] = seat.Chain{decided} // it knows the old epoch
	}
	delete(told, pr.host.Self.Key)
	for key, news := range told {
		pr.tell(key, next.Partition, news)
	}
	reason := pr.reason(next)
	pr.epochs.WithLabelValues(reason).Inc()
	pr.host.Log.Debug("epoch begun", "partition", next.Partition, "epoch", next.Epoch, "reason", reason,
		"seats", len(next.Seats), "records", pr.Sum.Count, "phases", pr.spent[:seat.Announcing])
	err := pr.verifier.Adopt(next.Partition, chain)
	for _, key := range next.Keys() {
		pr.checker.FollowUp(key, next.Partition) // one that hears late misses the first writes
	}
	return err
}

// reason names the main cause of a change.
func (pr *attempt) reason(next seat.Config) string {
	old := pr.Config
	switch {
	case old.Epoch == 0:
		return "founding"
	case next.Parked():
		return "parking"
	case old.Parked():
		return "morning"
	}
	for _, was := range old.Seats {
		switch b := pr.host.BeliefOf(was.Key); {
		case pr.reports[was.Key].Diverged && !pr.reports[was.Key].Late:
			return "unsure"
		case slices.Contains(next.Seats, was):
		case b.Hinted:
			return "asleep"
		case b.Silent:
			return "silent"
		case b.Leaving:
			return "leaving"
		case b.Boot != was.Boot:
			return "restarted"
		}
	}
	if next.Generation > old.Generation {
		return "generation"
	}
	return "ranking"
}
