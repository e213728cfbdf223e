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
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// maxLag is how many writes a host may lack when the epoch is frozen. Writes wait while it copies them.
	maxLag = copies.FewWrites
	// lagRounds is how often a host may copy what arrived during its last copy, before it is left out.
	lagRounds = 5
	// installPatience is how long writes wait for a host that the next epoch can do without.
	installPatience = 2 * time.Second
)

var errLagging = errors.New("the copies do not keep up with the writes")

// closeGaps moves the bulk of the records while the epoch still serves. It returns the hosts to seat and
// the seats to freeze, leaving out where it can those that are still far behind.
func (pr *attempt) closeGaps(ctx context.Context, planned []seat.Seat) ([]seat.Seat, []identity.Key, error) {
	old := pr.Config
	if old.Parked() { // no write is waiting
		return planned, old.Keys(), nil
	}
	for round := range lagRounds {
		if fullest, _ := pr.fullest(); pr.lags(pr.host.Self.Key) {
			source := wire.Source{Partition: old.Partition, Epoch: old.Epoch, Boot: pr.reports[fullest].Boot}
			err := pr.copier.Pull(ctx, fullest, source, copies.Complete, pace.Live)
			if err != nil && !(errors.Is(err, context.DeadlineExceeded) && pr.doWithout(fullest)) { // its copy may be endless
				return nil, nil, err
			}
		}
		var behind []identity.Key
		for _, next := range planned {
			// A seat that has mended its file gets no writes either, and lacks old records that take many calls to find.
			fed := slices.Contains(old.Seats, next) && !pr.reports[next.Key].Blank && !pr.reports[next.Key].Unsure
			differs := round == 0 && !fed && pr.reports[next.Key].Sum != pr.reports[pr.host.Self.Key].Sum
			if next.Key != pr.host.Self.Key && (differs || pr.lags(next.Key)) {
				behind = append(behind, next.Key)
			}
		}
		waited, err := pr.copyAhead(ctx, behind)
		if err != nil {
			return nil, nil, err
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
	if planned = pr.Planner.Plan(pr.reports); !pr.CalledFor(planned, pr.reports) {
		return nil, nil, errLagging
	}
	planned, err := pr.withoutLaggards(planned)
	if err != nil {
		return nil, nil, err
	}
	lagging := func(key identity.Key) bool { return key != pr.host.Self.Key && pr.lags(key) }
	if old.Quorum(slices.DeleteFunc(pr.reports.Voters(old), func(v seat.Voter) bool { return lagging(v.Seat.Key) })) == nil {
		return planned, old.Keys(), nil
	}
	return planned, slices.DeleteFunc(old.Keys(), lagging), nil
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
		for len(lagging) > 0 && wake.After(waiting, installPatience) {
			if observer.Assess(p).WantedWithout(lagging) {
				stop()
			}
		}
	})
	terms := &wire.Order{Sum: new(pr.host.Store.Status(p).Sum)}
	err = pr.step(waiting, wire.CopyAhead, behind, terms, func(from identity.Key, _ wire.Answer) bool {
		pr.quick[from] = time.Since(began) < installPatience
		return false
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
		if report := pr.reports[key]; !report.Blank && !report.Unsure && report.Sum.Ahead(sum) > 0 {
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
		return farBehind(old, own, fullest)
	}
	report, ok := pr.reports[key]
	if slices.Contains(old.Seats, seat.Seat{Key: key, Boot: report.Boot}) && !report.Unsure {
		own = pr.ownAt[key]
	}
	return ok && !pr.quick[key] && farBehind(old, report.Sum, own)
}

// farBehind reports whether a copy seems to lack over maxLag of another's writes.
func farBehind(c seat.Config, one, other record.Sum) bool { return c.Behind(one, other) > maxLag }
