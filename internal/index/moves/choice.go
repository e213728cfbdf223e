package moves

// A proposer does not get to choose the next seats. Otherwise one lying seat could add two friends, or drop two
// honest seats, and have a majority.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// passOver is how many willing homes a choice of seats may leave out. No two hosts see quite the same ones
// awake, and colluders may look willing to the voters while they fail the proposer.
const passOver = 3

// canvassPatience is how many times its usual patience a voter waits to find seats that are bound to no value. A proposer
// waits as long, so that it finds those that the voters do.
const canvassPatience = 2

var errPassedOver = errors.New("the proposed seats pass over better-ranked hosts that are ready")

// vetChoice refuses seats that pass over hosts which are awake and willing, or that are so few
// that two make a majority though more are ready. It sends nothing if
// this host's beliefs agree with the choice, as they mostly do.
//
// An earlier ballot may have left a choice that was good then and must be proposed again. So a seat that
// relents gives in, unless it finds a quorum that is bound to no such choice.
func (s *Mover) vetChoice(ctx context.Context, st store.Status, next seat.Config, relent bool) error {
	old, panel := st.Config, s.Jury.Open(next.Partition).Panel
	willing := slices.DeleteFunc(panel.List.Firsts(), func(key identity.Key) bool {
		b := s.BeliefOf(key)
		return b.Absent() || b.Leaving
	})
	ready := willing
	fair := func(c seat.Config) bool {
		if c.Parked() {
			return s.fairParking(st, c)
		}
		if !s.Scene().Allows(len(c.Seats)) {
			return false
		}
		// A host that lags is no excuse for a worse newcomer, but writes cannot wait for it to fill a seat.
		return panel.PassedOver(c.Keys(), slices.DeleteFunc(c.Keys(), old.Has), willing) <= passOver &&
			(len(c.Seats) >= panel.List.Ideal()-1 || panel.Voices(slices.Concat(c.Keys(), ready))-len(c.Seats) <= passOver)
	}
	if fair(next) || st.Accepted != nil && st.Accepted.Link.Config.Same(next) {
		return nil
	}
	asked := slices.DeleteFunc(slices.Clone(willing), next.Has)
	asked = asked[:min(len(asked), seat.NearHomes)]
	reports := s.canvass(ctx, wire.Probe, asked, st)
	willing = slices.DeleteFunc(willing, func(key identity.Key) bool {
		report, ok := reports[key]
		return !next.Has(key) && (!ok || report.Leaving)
	})
	ready = slices.DeleteFunc(slices.Clone(willing), func(key identity.Key) bool { return st.Sum.Ahead(reports[key].Sum) > maxLag })
	if fair(next) {
		return nil
	}
	if relent {
		reports = s.canvass(ctx, wire.Freeze, old.Keys(), st) // with no ballot, so it only reports
		free := slices.DeleteFunc(reports.Voters(old), func(v seat.Voter) bool {
			bound := reports[v.Seat.Key].Accepted
			return bound != nil && !fair(bound.Link.Config)
		})
		if old.Quorum(free) == nil {
			return nil
		}
	}
	return errPassedOver
}

// inherit picks among values that earlier ballots have left. Voters refuse a stale one for as long as they see a quorum
// that is not bound to it, so it prefers one that this host would vote for afresh. They may disagree, hence the shuffle.
func (pr *proposer) inherit(ctx context.Context, values []seat.Proposal) seat.Proposal {
	rand.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	st := pr.Store.Status(pr.outlook.Config.Partition)
	st.Accepted = nil
	for _, value := range values[1:] {
		if pr.vetChoice(ctx, st, value.Link.Config, false) == nil {
			return value
		}
	}
	return values[0]
}

// canvass returns the reports of those hosts that answer promptly.
func (s *Mover) canvass(ctx context.Context, step wire.Step, hosts []identity.Key, st store.Status) seat.Reports {
	ctx, cancel := context.WithTimeout(ctx, canvassPatience*s.Peers.Patience(true))
	defer cancel()
	order := wire.Order{News: wire.News{Partition: st.Config.Partition, Epoch: st.Config.Epoch}}
	var mu sync.Mutex
	var group sync.WaitGroup
	reports := seat.Reports{}
	for _, key := range hosts {
		group.Go(func() {
			if answer, err := local.Call(ctx, s.Host, step, rpc.Call{To: key, Class: pace.Index}, order); err == nil {
				mu.Lock()
				defer mu.Unlock()
				reports[key] = answer.Report
			}
		})
	}
	group.Wait()
	return reports
}
