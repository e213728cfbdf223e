package reconfig

// A change that cannot prove that it has every write hears each host that may know more, and merges what all of them have.
// seat/olddisks.go has the reasons.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

var errOldDisks = errors.New("most seats have rebooted, and may lack a write that a laptop which is away has")

// isProven reports whether the seats that have reported have every write, however many disks have gone back.
func (pr *attempt) isProven() bool { return pr.Config.HasEveryWrite(pr.reports.Voters(pr.Config)) }

// unheard lists the hosts that may know more, and are not lost. A vote that names a stranger is a lie.
func (pr *attempt) unheard(reports seat.Reports) []identity.Key {
	return pr.Config.Unheard(reports, func(key identity.Key) bool {
		_, known := pr.host.Roster.Current().Owner(key)
		return pr.host.Lost(key) || !known && !pr.Config.Has(key)
	})
}

// awaited lists those of them that the change must wait for. It does without the ones that are away, and without any that have
// stalled it. Few homes have few disks to spare, so there a laptop that is slower to boot first gets some time.
func (pr *attempt) awaited(reports seat.Reports) []identity.Key {
	unheard := pr.unheard(reports)
	if len(unheard) == 0 || pr.Planner.Small() && pr.contests.doubtedFor(pr.Config.Partition) < hearingTime {
		return unheard
	}
	return slices.DeleteFunc(unheard, func(key identity.Key) bool { return pr.stalled || pr.host.BeliefOf(key).Absent() })
}

// doubtedFor is how long ago this run first found that the epoch's change has no proof. The first call starts that time.
func (cs *contests) doubtedFor(p uint16) time.Duration {
	c := cs.lock(p)
	defer cs.unlock()
	if c.doubted.IsZero() {
		c.doubted = time.Now()
	}
	return time.Since(c.doubted)
}

// waitFor fails unless there are no such hosts, and has reports name them.
func (pr *attempt) waitFor(hosts []identity.Key) error {
	if len(hosts) == 0 {
		return nil
	}
	pr.host.AwaitWitnesses(pr.Config, hosts)
	return errOldDisks
}

// askAround hears everybody who may know of a forgotten write, before anything is frozen.
func (pr *attempt) askAround(ctx context.Context) error {
	summoned := pr.summon(ctx)
	if pr.isProven() {
		return summoned
	}
	if err := pr.ask(ctx, pr.unasked(slices.Concat(pr.unheard(pr.reports), pr.StandbyHosts()))); err != nil {
		return err
	}
	return cmp.Or(pr.waitFor(pr.awaited(pr.reports)), summoned)
}

// sources lists the seats whose records the next epoch starts from. Without proof, any seat that answers may be the only one
// that has a write. That goes for one that is late with its promise too, as too few are live for it to acknowledge more.
func (pr *attempt) sources(change *seat.Change) []seat.Seat {
	old, sources := pr.Config, change.Sources()
	voters := slices.DeleteFunc(pr.reports.Voters(old), func(v seat.Voter) bool { return v.Blank })
	isLeftOut := func(v seat.Voter) bool { return !slices.Contains(sources, v.Seat) }
	if old.HasEveryWrite(slices.DeleteFunc(slices.Clone(voters), isLeftOut)) {
		return sources
	}
	var all []seat.Seat
	for _, v := range voters {
		all = append(all, v.Seat)
	}
	return all
}

// hearStandbys merges the epoch's writes that only hosts without a seat have kept. No write was acknowledged on their
// word, and none of them may hold the change up, so one whose copy fails counts as away.
func (pr *attempt) hearStandbys(ctx context.Context, sources []seat.Seat) error {
	old := pr.Config
	if pr.isProven() {
		return nil
	}
	compared := []record.Sum{{}}
	for _, source := range sources {
		compared = append(compared, pr.reports[source.Key].Sum)
	}
	for key, report := range pr.reports {
		if old.Has(key) || slices.Contains(compared, report.Sum) {
			continue
		}
		if err := pr.gather(ctx, sources); err != nil {
			return err
		}
		if pr.copier.GatherFromStandby(ctx, key, old) == nil {
			compared = append(compared, report.Sum)
		}
	}
	return ctx.Err()
}
