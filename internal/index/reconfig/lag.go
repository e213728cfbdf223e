package reconfig

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/reconfig/policy"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// lagRounds is how often a host may copy what arrived during its last copy, before it is left out.
	lagRounds = 5
)

var errLagging = errors.New("the copies do not keep up with the writes")

// closeGaps moves the bulk of the records while the epoch still serves. It returns the hosts to seat,
// leaving out where it can those that are still far behind.
func (pr *attempt) closeGaps(ctx context.Context, planned []seat.Seat) ([]seat.Seat, error) {
	old := pr.Config
	if old.Parked() { // no write is waiting
		return planned, nil
	}
	for pass := range lagRounds {
		if fullest, _ := pr.fullest(); pr.lags(pr.host.Self.Key) {
			source := wire.Source{Partition: old.Partition, Epoch: old.Epoch, Boot: pr.reports[fullest].Boot}
			err := pr.copier.Pull(ctx, fullest, source, copies.Complete, pace.Live)
			if err != nil && !(errors.Is(err, context.DeadlineExceeded) && pr.doWithout(fullest)) { // its copy may be endless
				return nil, err
			}
		}
		var behind []identity.Key
		for _, next := range planned {
			// A seat that has mended its file gets no writes either, and lacks old records that take many calls to find.
			fed := slices.Contains(old.Seats, next) && !pr.reports[next.Key].Blank && !pr.reports[next.Key].Diverged
			differs := pass == 0 && !fed && pr.reports[next.Key].Sum != pr.reports[pr.host.Self.Key].Sum
			if next.Key != pr.host.Self.Key && (differs || pr.lags(next.Key)) {
				behind = append(behind, next.Key)
			}
		}
		waited, err := pr.copyAhead(ctx, behind)
		if err != nil {
			return nil, err
		}
		if !waited || !pr.lags(pr.host.Self.Key) && !slices.ContainsFunc(behind, pr.lags) {
			break
		}
	}

	// A seat is not replaced for lagging alone: the change must be called for with it kept.
	for i, c := range pr.Planner.Candidates {
		if !old.Has(c.Key) && pr.lags(c.Key) {
			pr.Planner.Candidates[i].Lacks = true
			delete(pr.reports, c.Key)
		}
	}
	if planned = pr.policy.Seats(pr.situation()); !pr.CalledFor(planned, pr.reports) {
		return nil, errLagging
	}
	return pr.withoutLaggards(planned)
}

// lagging lists the other seats that are far behind.
func (pr *attempt) lagging() []identity.Key {
	return slices.DeleteFunc(pr.Config.Keys(), func(key identity.Key) bool {
		return pr.Config.Parked() || key == pr.host.Self.Key || !pr.lags(key)
	})
}

// withoutLaggards leaves out the hosts that are far behind, if the rest can serve. Writes would wait for their whole copy.
//
// The third of three seats is then kept as a sleeper is. It still votes, and serves once a later change has given it the records.
func (pr *attempt) withoutLaggards(planned []seat.Seat) ([]seat.Seat, error) {
	rest := slices.DeleteFunc(slices.Clone(planned), func(s seat.Seat) bool { return pr.lags(s.Key) })
	if len(rest) == len(planned) || !pr.Planner.Enough(rest) {
		return planned, nil
	}
	if len(rest) >= seat.Fewest {
		return rest, nil
	}
	third, isThird := pr.Config.Third(rest)
	if !isThird || pr.reports[third.Key].Ailing { // a disk that takes no writes fails its copy at once
		return planned, nil
	}
	if !pr.CalledFor(rest, pr.reports) {
		return nil, errLagging
	}
	pr.behind = third.Key
	return rest, nil
}

// copyAhead has the hosts copy from this one, and reports whether it waited for them all. It stops waiting once a change
// is called for without them, as more lids may close meanwhile. Their copies go on.
func (pr *attempt) copyAhead(ctx context.Context, behind []identity.Key) (waited bool, err error) {
	if len(behind) == 0 {
		return true, nil
	}
	p, began := pr.Config.Partition, time.Now()
	waiting, stop := context.WithCancel(ctx)
	defer stop()
	lagging := slices.DeleteFunc(slices.Clone(behind), func(key identity.Key) bool { return !pr.lags(key) })
	observer := pr.observer
	pr.host.Tasks.Go(func(context.Context) {
		for len(lagging) > 0 && wake.After(waiting, policy.InstallPatience) {
			if observer.Assess(p).WantedWithout(lagging) {
				stop()
			}
		}
	})
	_, err = pr.run(waiting, round{
		step: wire.CopyAhead, to: behind, terms: wire.Order{Sum: new(pr.host.Store.Status(p).Sum)}, wait: policy.ForAll,
		heard: func(from identity.Key, _ wire.Answer) policy.Wait {
			pr.quick[from] = time.Since(began) < policy.InstallPatience
			return policy.ForAll
		},
	})
	if errors.Is(err, local.ErrSuperseded) || ctx.Err() != nil {
		return false, cmp.Or(ctx.Err(), err)
	}
	maps.DeleteFunc(pr.reports, func(key identity.Key, _ seat.Report) bool { return pr.host.BeliefOf(key).Silent })
	return waiting.Err() == nil, nil
}

// fullest finds the seat that is furthest ahead, of those whose records may be passed on.
func (pr *attempt) fullest() (identity.Key, record.Sum) {
	best, sum := pr.host.Self.Key, pr.host.Store.Status(pr.Config.Partition).Sum
	for _, key := range pr.Config.Keys() {
		if report := pr.reports[key]; !report.Blank && !report.Diverged && report.Sum.Ahead(sum) > 0 {
			best, sum = key, report.Sum
		}
	}
	return best, sum
}

// lags reports whether a host is far behind. A live seat gets new writes by itself, so its report is set
// against the proposer's of the same time. Any other falls further behind with every write. Digests only give an
// estimate, so a host whose last copy was quick does not lag, whatever they say.
func (pr *attempt) lags(key identity.Key) bool {
	old := pr.Config
	own := pr.host.Store.Status(old.Partition).Sum
	if key == pr.host.Self.Key {
		_, fullest := pr.fullest()
		return policy.FarBehind(old, own, fullest)
	}
	report, ok := pr.reports[key]
	if slices.Contains(old.Seats, seat.Seat{Key: key, Boot: report.Boot}) && !report.Diverged {
		own = pr.ownAt[key]
	}
	return ok && !pr.quick[key] && policy.FarBehind(old, report.Sum, own)
}
