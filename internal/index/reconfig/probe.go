package reconfig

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

// preVote ends a futile attempt after as few calls as it can. A probe may cost a new session, and at a candidate a
// hearing and a commit. When hosts are overloaded most attempts are futile, and would keep them so.
//
// So the first seat is asked whether it is at work already, and then the seats whether they are enough. A first
// attempt for a partition in use skips the second step, as its round trip may cost the epoch another lid.
func (pr *attempt) preVote(ctx context.Context) error {
	old := pr.Config
	if pr.unused { // one ping serves hundreds of them
		hinted := slices.DeleteFunc(old.Keys(), func(key identity.Key) bool { return !pr.host.BeliefOf(key).Hinted })
		if err := pr.confirm(ctx, hinted); err != nil {
			return err
		}
	}
	if ahead := pr.observer.Ahead(pr.Outlook, pr.Present); len(ahead) > 0 {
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

// preceded reports whether a seat with a better claim has said that it is changing the epoch. The best claim is that of
// the seat that has frozen it. Writes wait for its change, and would wait for a whole new one if it were outbid.
func (pr *attempt) preceded() bool {
	if pr.hasWaitedEnough() {
		return false
	}
	if bidder, ok := pr.reports.Bidder(pr.Config); ok && pr.reports[bidder].Busy {
		return bidder != pr.host.Self.Key
	}
	reports := maps.Clone(pr.reports)
	if _, asked := reports[pr.host.Self.Key]; !asked {
		reports[pr.host.Self.Key] = pr.Present[pr.host.Self.Key]
	}
	return slices.ContainsFunc(pr.observer.Ahead(pr.Outlook, reports), func(k identity.Key) bool {
		return reports[k].Busy && !pr.awaitsCopy(reports[k])
	})
}

// awaitsCopy reports whether a seat's change may be waiting for a long copy, although the epoch has stopped serving. That is
// so if the seat is far behind, or has not heard that this one is frozen.
func (pr *attempt) awaitsCopy(other seat.Report) bool {
	unaware := pr.Frozen() && other.Promised == seat.Ballot{}
	return !pr.Config.Parked() && !pr.Serves() && (unaware || farBehind(pr.Config, other.Sum, pr.Sum))
}

// leavesVoid reports whether this seat is a sure one of a void epoch, whose change falls to the others. See ahead.
func (pr *attempt) leavesVoid() bool {
	old := pr.Config
	return !pr.Unsure && old.Void(pr.reports) && slices.ContainsFunc(old.Keys(), func(key identity.Key) bool {
		return old.Uneven(key, pr.reports[key]) && !pr.reports[key].Leaving
	})
}

// confirm fails if any of the hosts is a seat, and answers after all. Taking a seat away needs a missed ping.
func (pr *attempt) confirm(ctx context.Context, absent []identity.Key) error {
	old := pr.Config
	for _, key := range absent {
		if !old.Parked() && old.Has(key) && !pr.host.Peers.Confirm(ctx, key) {
			return ErrAwake
		}
	}
	return nil
}

// probe collects reports from the seats, and from enough candidates to fill the next epoch.
func (pr *attempt) probe(ctx context.Context) error {
	old := pr.Config
	for range probeRounds {
		for key := range pr.asked {
			if _, ok := pr.reports[key]; !ok {
				delete(pr.Present, key)
			}
		}
		pr.Planned = pr.Planner.Plan(pr.Present)
		keys := slices.Concat(old.Keys(), seat.Config{Seats: pr.Planned}.Keys())
		if old.Epoch == 0 {
			keys = append(keys, pr.Spares(extraAsked)...)
		}
		if pr.Planner.Bulky() && len(pr.Planned) < pr.Planner.Size() { // some may have caught up
			keys = append(keys, pr.StandbyHosts()...)
		}
		if keys = pr.unasked(keys); len(keys) == 0 {
			break
		}
		if err := pr.ask(ctx, keys); err != nil {
			return err
		}
		if pr.Outlook = pr.observer.Assess(old.Partition); pr.Config.Epoch != old.Epoch {
			return local.ErrSuperseded
		}
		pr.Planner.Pressed = pr.Planner.Pressed || pr.hurried
	}
	return nil
}

// probeAgain finds hosts to take the place of those that are now excluded.
func (pr *attempt) probeAgain(ctx context.Context) error {
	clear(pr.asked)
	return pr.probe(ctx)
}

// unasked returns those of the hosts that are yet to be probed, and counts them as asked.
func (pr *attempt) unasked(keys []identity.Key) []identity.Key {
	return slices.DeleteFunc(keys, func(key identity.Key) bool {
		again := pr.asked[key] || slices.Contains(pr.excused, key)
		pr.asked[key] = true
		if !again && pr.host.BeliefOf(key).Absent() {
			pr.skipped = append(pr.skipped, key)
			return true
		}
		return again
	})
}

// ask probes the hosts. While many lids are closing, one of them has often just gone, and waiting
// to be sure of each would let the epoch lose its majority. So a change that replaces a seat does without the late ones.
func (pr *attempt) ask(ctx context.Context, keys []identity.Key) error {
	pressed := pr.Endangered() || pr.Absent() > 0 && !pr.retrying()
	var terms wire.Order
	if pr.Absent() > 0 && !pr.retrying() {
		terms.Sum = new(pr.host.Store.Status(pr.Config.Partition).Sum)
	}
	if !pr.Hasty() || pr.unused || !pressed || pr.Parks(pr.Planned) {
		return pr.step(ctx, wire.Probe, keys, &terms, nil)
	}
	limited, cancel := context.WithTimeout(ctx, pr.host.Peers.Patience(true))
	defer cancel()
	if err := pr.step(limited, wire.Probe, keys, &terms, nil); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	pr.hurried = true
	for _, key := range keys {
		if _, ok := pr.reports[key]; !ok {
			pr.host.Peers.Ping(key)
		}
	}
	return nil
}

// excuse leaves departing seats out of the first attempt to change an empty partition, if the other seats are
// enough. A laptop whose lid is closing has hundreds of empty seats and only seconds. Every change would wait for
// it.
func (pr *attempt) excuse() {
	old := pr.Config
	if pr.retrying() || pr.Sum.Count > 0 || old.Parked() {
		return
	}
	staying := slices.DeleteFunc(pr.Present.Voters(old), func(v seat.Voter) bool {
		return !slices.Contains(pr.Planned, v.Seat)
	})
	if len(staying) >= seat.Fewest && old.Quorum(staying) != nil {
		pr.excused = slices.DeleteFunc(pr.host.Peers.Leavers(), func(key identity.Key) bool {
			return !old.Has(key) || seat.Config{Seats: pr.Planned}.Has(key)
		})
		pr.excluded = slices.Clone(pr.excused)
	}
}
