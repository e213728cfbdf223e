package moves

// A proposer first finds out who is there, and whether the change falls to it.

import (
	"context"
	"errors"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// probeRounds bounds the search down the ranking for candidates that answer.
	probeRounds = 4
	// extraAsked is how many more candidates are asked before a partition is founded, in case it has been
	// already and its founders have lost their disks.
	extraAsked = 4
)

// muster ends a futile attempt after as few calls as it can. A probe may cost a new session, and at a candidate a
// hearing and a commit. When hosts are overloaded most attempts are futile, and would keep them so.
//
// So the first seat is asked whether it is at work already, and then the seats whether they are enough. A first
// attempt for a partition in use skips the second step, as its round trip may cost the epoch another lid.
func (pr *proposer) muster(ctx context.Context) error {
	old := pr.outlook.Config
	if pr.unused { // one ping serves hundreds of them
		if err := pr.confirm(ctx, slices.DeleteFunc(old.Keys(), func(key identity.Key) bool { return !pr.BeliefOf(key).Hinted })); err != nil {
			return err
		}
	}
	if ahead := pr.ahead(pr.outlook, pr.present); len(ahead) > 0 {
		if err := pr.ask(ctx, pr.unasked(ahead[:1])); err != nil {
			return err
		}
		if pr.preceded() && !pr.stalls() {
			return errDeferred
		}
	}
	if !pr.unused && !pr.retrying() || len(pr.excused) > 0 {
		return nil
	}
	if err := pr.ask(ctx, pr.unasked(old.Keys())); err != nil {
		return err
	}
	if old.Quorum(pr.reports.Voters(old)) == nil {
		return local.ErrNoQuorum
	}
	return nil
}

// preceded reports whether a seat with a better claim has said that it is changing the epoch.
func (pr *proposer) preceded() bool {
	reports := maps.Clone(pr.reports)
	if _, asked := reports[pr.Self.Key]; !asked {
		reports[pr.Self.Key] = pr.present[pr.Self.Key]
	}
	return slices.ContainsFunc(pr.ahead(pr.outlook, reports), func(k identity.Key) bool { return reports[k].Busy })
}

// leavesVoid reports whether this seat is a sure one of a void epoch, whose change falls to the others. See ahead.
func (pr *proposer) leavesVoid() bool {
	old := pr.outlook.Config
	return !pr.Unsure && old.Void(pr.reports) && slices.ContainsFunc(old.Keys(), func(key identity.Key) bool {
		return old.Uneven(key, pr.reports[key]) && !pr.reports[key].Leaving
	})
}

// confirm fails if any of the hosts is a seat, and answers after all. Taking a seat away needs a missed ping.
func (pr *proposer) confirm(ctx context.Context, absent []identity.Key) error {
	old := pr.outlook.Config
	for _, key := range absent {
		if !old.Parked() && old.Has(key) && !pr.Peers.Confirm(ctx, key) {
			return errAwake
		}
	}
	return nil
}

// probe collects reports from the seats, and from enough candidates to fill the next epoch.
func (pr *proposer) probe(ctx context.Context) error {
	old := pr.outlook.Config
	for range probeRounds {
		for key := range pr.asked {
			if _, ok := pr.reports[key]; !ok {
				delete(pr.present, key)
			}
		}
		pr.planned = pr.planner.Plan(pr.present)
		keys := slices.Concat(old.Keys(), seat.Config{Seats: pr.planned}.Keys())
		if old.Epoch == 0 {
			keys = append(keys, pr.spares(extraAsked)...)
		}
		if keys = pr.unasked(keys); len(keys) == 0 {
			break
		}
		if err := pr.ask(ctx, keys); err != nil {
			return err
		}
		if pr.outlook = pr.assess(old.Partition); pr.outlook.Config.Epoch != old.Epoch {
			return local.ErrSuperseded
		}
	}
	return nil
}

// probeAgain finds hosts to take the place of those that are now shunned.
func (pr *proposer) probeAgain(ctx context.Context) error {
	clear(pr.asked)
	return pr.probe(ctx)
}

// unasked returns those of the hosts that are yet to be probed, and counts them as asked.
func (pr *proposer) unasked(keys []identity.Key) []identity.Key {
	return slices.DeleteFunc(keys, func(key identity.Key) bool {
		again := pr.asked[key] || slices.Contains(pr.excused, key)
		pr.asked[key] = true
		if !again && pr.BeliefOf(key).Absent() {
			pr.skipped = append(pr.skipped, key)
			return true
		}
		return again
	})
}

// ask probes the hosts. While a large cooperative's lids are closing, one of them has often just gone, and waiting
// to be sure of each would let the epoch lose its majority. So a change that replaces a seat does without the late ones.
func (pr *proposer) ask(ctx context.Context, keys []identity.Key) error {
	pressed := pr.endangered() || pr.absent() > 0 && !pr.retrying()
	var terms wire.Order
	if pr.absent() > 0 && !pr.retrying() {
		terms.Sum = new(pr.Store.Status(pr.outlook.Config.Partition).Sum)
	}
	if !pr.planner.Large() || pr.unused || !pressed || pr.parks(pr.planned, pr.present) {
		return pr.step(ctx, wire.Probe, keys, &terms, nil)
	}
	limited, cancel := context.WithTimeout(ctx, pr.Peers.Patience(true))
	defer cancel()
	if err := pr.step(limited, wire.Probe, keys, &terms, nil); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	pr.hurried = true
	for _, key := range keys {
		if _, ok := pr.reports[key]; !ok {
			pr.Peers.Doubt(key)
		}
	}
	return nil
}

// spares lists the best n candidates that have no seat and seem awake.
func (o outlook) spares(n int) []identity.Key {
	var keys []identity.Key
	for _, c := range o.planner.Candidates {
		if _, awake := o.present[c.Key]; awake && len(keys) < n && !o.Config.Has(c.Key) {
			keys = append(keys, c.Key)
		}
	}
	return keys
}
