package reconfig

// A proposer first finds out who is there, and whether the change falls to it.

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/reconfig/policy"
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
		if pr.situation().Preceded() && !pr.stalls() {
			return policy.ErrDeferred
		}
	}
	if !pr.unused && !pr.retrying() || len(pr.excused) > 0 {
		return nil
	}
	if err := pr.ask(ctx, pr.unasked(old.Keys())); err != nil {
		return err
	}
	if old.Quorum(pr.reports.Voters(old)) == nil {
		return seat.ErrNoQuorum
	}
	return nil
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

// ask probes the hosts. Any of those that a founding asks may be the only one to know that it has been done already, so it
// waits for them all.
func (pr *attempt) ask(ctx context.Context, keys []identity.Key) error {
	probes := round{step: wire.Probe, to: keys, wait: policy.ForAll}
	if pr.Config.Epoch > 0 {
		probes.wait = pr.policy.ForProbes(pr.situation())
	}
	if pr.Absent() > 0 && !pr.retrying() {
		probes.terms.Sum = new(pr.host.Store.Status(pr.Config.Partition).Sum)
	}
	short, err := pr.run(ctx, probes)
	if !short.cut {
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
