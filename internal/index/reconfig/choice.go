package reconfig

// A proposer does not get to choose the next seats. Otherwise one lying seat could add two friends, or drop two
// honest seats, and have a majority.

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/reconfig/policy"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

var errPassedOver = errors.New("the proposed seats pass over better-ranked hosts that are ready")

// choice judges proposed seats by one view of the roster.
type choice struct {
	*Voter
	st             store.Status
	view           roster.View
	panel          jury.Panel
	willing, ready []identity.Key // the hosts that could take a seat, in line, and those that would not lag
}

func (s *Voter) choice(st store.Status, view roster.View, list *ranking.List) *choice {
	willing := slices.DeleteFunc(list.Front(len(list.Hosts)), func(key identity.Key) bool {
		b := s.host.BeliefOf(key)
		return b.Absent() || b.Leaving
	})
	return &choice{Voter: s, st: st, view: view, panel: jury.NewPanel(list), willing: willing, ready: willing}
}

// vetChoice refuses seats that are no candidates, that pass over hosts which are awake and willing, or that are so
// few that two make a majority though more are ready. It sends nothing if this host's beliefs agree with the choice,
// as they mostly do. The roster may have changed since the proposer planned, so any recent one will do.
//
// An earlier ballot may have left a choice that was good then and must be proposed again. So a seat that relents
// gives in if it is forced to.
func (s *Voter) vetChoice(
	ctx context.Context, st store.Status, next seat.Config, relent bool,
) (forced func() bool, _ error) {
	c := s.choice(st, s.host.Roster.Current(), s.host.Ranking.Of(next.Partition))
	narrows := !st.Config.Narrow() && next.Narrow()
	if narrows {
		c.doubtHints(ctx)
	}
	forced = sync.OnceValue(func() bool { return relent && c.forced(ctx) })
	good := func(c *choice) bool { return c.eligible(next, relent) && c.fair(next) }
	if good(c) || !narrows && slices.ContainsFunc(s.rosters.Former(), func(view roster.View) bool {
		return good(s.choice(st, view, ranking.ListOf(view, next.Partition)))
	}) {
		return forced, nil
	}
	if relent && !c.fair(next) {
		c.excusePinned(ctx, next)
	}
	if !c.fair(next) {
		c.verify(ctx, next)
	}
	switch {
	case slices.ContainsFunc(next.Keys(), c.stranger), !c.eligible(next, relent) && !forced():
		return nil, errBadSeats
	case !c.fair(next) && !forced():
		return nil, errPassedOver
	}
	return forced, nil
}

// doubtHints counts the seats and standbys that answer a ping as willing, though presence says that they sleep. Any host can spread that.
func (c *choice) doubtHints(ctx context.Context) {
	hinted := slices.DeleteFunc(slices.Concat(c.st.Config.Keys(), c.panel.List.ReplicaSet()), func(key identity.Key) bool {
		b := c.host.BeliefOf(key)
		return !b.Hinted || b.Silent || b.Leaving || !c.panel.Has(key)
	})
	for _, key := range hinted {
		c.host.Peers.Ping(key)
	}
	for _, key := range hinted {
		if !c.host.Peers.Confirm(ctx, key) {
			c.willing = append(c.willing, key)
		}
	}
	c.ready = c.willing
}

// stranger reports whether the roster has never had the key.
func (c *choice) stranger(key identity.Key) bool {
	_, owned := c.view.Owner(key)
	_, laptop := roster.Laptop(c.view, key)
	return !owned && !laptop
}

// eligible reports whether each next seat is an admitted host in a home of its own, and either has a seat or
// is a candidate. A seat that relents allows for a roster that has changed since the value was first proposed.
func (c *choice) eligible(next seat.Config, relent bool) bool {
	homes, departed := map[roster.HomeID]bool{}, 0
	return !slices.ContainsFunc(next.Keys(), func(key identity.Key) bool {
		host, _ := c.view.Device(key)
		if !host.IsHost() {
			departed++
			return !relent || c.stranger(key) || departed > next.Slack()
		}
		shared := homes[host.Home]
		homes[host.Home] = true
		return shared || !relent && !c.st.Config.Has(key) && !c.panel.Has(key)
	})
}

func (c *choice) fair(next seat.Config) bool {
	if next.Parked() {
		return c.fairParking(c.st, next)
	}
	list, seats := c.panel.List, next.Keys()
	if !(seat.Scene{Homes: list.Homes}).Allows(len(seats)) {
		return false
	}
	if list.PassedOver(seats, slices.DeleteFunc(next.Keys(), c.st.Config.Has), c.willing) > seat.PassOver {
		return false
	}
	// One seat can lie in a narrow epoch, so its proposer gets none while enough homes are ready. It may seat four of five instead.
	if next.Strict && next.Narrow() && c.panel.Voices(slices.Concat(seats, c.ready)) >= seat.WideHomes {
		return false
	}
	counted := len(seats)
	if next.Strict && counted == seat.Founders-1 {
		counted++
	}
	// Writes cannot wait for a host that lags, so only those that are ready must be given the empty seats.
	leavesOut := func(hosts []identity.Key) bool {
		return c.panel.Voices(slices.Concat(seats, hosts))-counted > seat.PassOver
	}
	if len(seats) < min(list.Ideal(false)-1, seat.WideHomes) {
		return !leavesOut(c.ready)
	}
	// A narrow epoch may have been empty when the proposer planned, so only a wide one must stay wide.
	wide := c.st.Sum.Count > 0 && len(c.st.Config.Seats) > list.Ideal(false)
	replicaSet := list.ReplicaSet()
	holders := slices.DeleteFunc(slices.Clone(c.ready), func(key identity.Key) bool {
		return !slices.Contains(replicaSet, key) && !c.st.Config.Has(key)
	})
	sleeps := func(key identity.Key) bool { return c.view.Habit(key) != roster.UpEveryNight }
	if c.host.Scene().MayRestOn(len(slices.DeleteFunc(next.Keys(), sleeps))) {
		holders = slices.DeleteFunc(holders, sleeps)
	}
	return len(seats) >= list.Ideal(wide)-1 || !leavesOut(holders)
}

// verify asks the hosts that the seats leave out whether they are as willing and ready as they seem. One on the replica set
// that lags may be passed over. Beyond it lagging is no excuse, as colluders can always have the records.
func (c *choice) verify(ctx context.Context, next seat.Config) {
	seated := map[int]bool{}
	for _, key := range next.Keys() {
		seated[c.panel.Rank(key)] = true
	}
	asked := slices.DeleteFunc(slices.Clone(c.willing), func(key identity.Key) bool { return seated[c.panel.Rank(key)] })
	reports := c.canvass(ctx, wire.Probe, asked[:min(len(asked), c.panel.List.Leading())], c.st)
	own, replicaSet := c.st.Sum, c.panel.List.ReplicaSet()
	if c.st.Config.Parked() {
		own = c.st.Config.ParkedSum()
	}
	lags := func(key identity.Key) bool { return policy.FarBehind(c.st.Config, reports[key].Sum, own) }
	c.willing = slices.DeleteFunc(c.willing, func(key identity.Key) bool {
		report, ok := reports[key]
		return !next.Has(key) && (!ok || report.Leaving || lags(key) && slices.Contains(replicaSet, key))
	})
	c.ready = slices.DeleteFunc(slices.Clone(c.willing), lags)
}

// excusePinned lets the next epoch pass over seats that have voted to park other records than this one's. They must keep
// those as they are, so no proposer can give them the next epoch's.
func (c *choice) excusePinned(ctx context.Context, next seat.Config) {
	reports := c.canvass(ctx, wire.Freeze, c.st.Config.Keys(), c.st) // with no ballot, so it only reports
	c.willing = slices.DeleteFunc(slices.Clone(c.willing), func(key identity.Key) bool {
		r := reports[key]
		return !next.Has(key) && r.Sum != c.st.Sum && seat.State{Accepted: r.Accepted}.Pinned(r.Sum)
	})
	c.ready = c.willing
}

// forced reports whether every quorum has a seat that is bound to a value which would be refused today. Paxos must
// then propose such a value for ever. The way out is to finish that change, and to change again.
func (c *choice) forced(ctx context.Context) bool {
	old := c.st.Config
	reports := c.canvass(ctx, wire.Freeze, old.Keys(), c.st) // with no ballot, so it only reports
	free := slices.DeleteFunc(reports.Voters(old), func(v seat.Voter) bool {
		bound := reports[v.Seat.Key].Accepted
		if bound == nil {
			return false
		}
		value := bound.Link.Config
		return !c.eligible(value, true) || !c.fair(value) || !c.viable(value)
	})
	return old.Quorum(free) == nil
}

// viable reports whether most of the seats could still take this host's records.
func (s *Voter) viable(next seat.Config) bool {
	return next.Parked() || len(slices.DeleteFunc(next.Keys(), s.unable)) >= next.Majority()
}

// unable reports whether a host cannot be expected to copy records.
func (s *Voter) unable(key identity.Key) bool {
	b := s.host.BeliefOf(key)
	return b.Silent || b.Leaving || !s.host.Ranking.Admitted(key)
}

// inherit picks among values that earlier ballots have left. Voters refuse a stale one for as long as they see a quorum
// that is not bound to it, so it prefers one that this host would vote for afresh. They may disagree, hence the shuffle.
func (pr *attempt) inherit(ctx context.Context) error {
	values := pr.provable(pr.course.Change)
	rand.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	st := pr.host.Store.Status(pr.Config.Partition)
	pr.course.Value = values[0]
	for _, value := range values[1:] {
		_, err := pr.voter.vetChoice(ctx, st, value.Link.Config, false)
		if err == nil && pr.voter.viable(value.Link.Config) {
			pr.course.Value = value
			break
		}
	}
	return nil
}

// canvass returns the reports of those hosts that answer promptly.
func (s *Voter) canvass(ctx context.Context, step wire.Step, hosts []identity.Key, st store.Status) seat.Reports {
	ctx, cancel := context.WithTimeout(ctx, policy.CanvassPatience*s.host.Peers.Patience(true))
	defer cancel()
	order := wire.Order{News: wire.News{Partition: st.Config.Partition, Epoch: st.Config.Epoch}}
	order.Signed = step == wire.Freeze && s.proves(st.Config)
	var mu sync.Mutex
	var group sync.WaitGroup
	reports := seat.Reports{}
	for _, key := range hosts {
		group.Go(func() {
			if answer, err := local.Call(ctx, s.host, step, rpc.Call{To: key, Class: pace.Index}, order); err == nil {
				mu.Lock()
				defer mu.Unlock()
				reports[key] = answer.Report
			}
		})
	}
	group.Wait()
	return reports
}

// fairParking reports whether this seat agrees that the partition should be parked, with those restart voters and with
// exactly its own records. A disk that is blank or diverged cannot speak for the records.
func (s *Voter) fairParking(st store.Status, next seat.Config) bool {
	restartVoters := s.host.Ranking.Of(next.Partition).RestartVoters()
	known := len(slices.DeleteFunc(slices.Clone(restartVoters), func(key identity.Key) bool { return !next.Has(key) }))
	ranked := known+seat.PassOver >= max(len(restartVoters), len(next.Seats))
	if o := s.observer.Assess(next.Partition); o.Planner.StaysUp(o.Planned) {
		return false
	}
	return s.host.Scene().MayPark() && ranked && (st.Blank || st.Diverged || next.Carries(st.Sum))
}
