package holder

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// A sleeping host cannot be asked what a member has there, so each host tells the others while it is awake.

const (
	// A host reports each partSteps-th of a member's part. Among over quota.PolledHosts a report takes many calls, so
	// it reports each quotaSteps-th of the whole quota, and data that is spread evenly never comes to the first.
	partSteps, quotaSteps = 10, 100
	// Growth is looked at within reportGap. Collection, and hosts that have missed a report, wait for reviewEvery.
	reportGap, reviewEvery = time.Second, 10 * time.Minute
	// Hosts do not hear of deletions, so they count again, in turn, the members that have over a recheckShare-th of a
	// quota. Among up to quota.PolledHosts each comes up every recheckEvery, if that leaves recheckRest times as long
	// for rest as for counting. Among more, one does each review.
	recheckShare, recheckEvery, recheckRest = 10, 30 * time.Second, 50
	// reportCalls is how many hosts are told at once.
	reportCalls = 16
)

// growth is the members that have had a block stored here since the reporter last looked.
type growth struct {
	news chan struct{}

	mu      sync.Mutex
	members map[identity.Key]bool
}

func (g *growth) note(member identity.Key) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.members[member] = true
	wake.Signal(g.news)
}

func (g *growth) take() map[identity.Key]bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	members := g.members
	g.members = map[identity.Key]bool{}
	return members
}

type reporter struct {
	*Server
	self      identity.Key
	taken     map[identity.Key]int64 // each member's bytes, deleted ones included, when they had last changed by a step
	rechecked identity.Key           // the member whose turn came last
	informed  map[identity.Key]bool  // the hosts that have missed no report
}

// Report tells the other hosts what each member has here, and saves what they tell this one, until ctx ends.
func (s *Server) Report(ctx context.Context) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { s.holdings.keep(ctx, s.cfg.Log) })
	saving.Go(func() { s.keepPeak(ctx) })
	r := reporter{Server: s, self: s.cfg.Secret.Key(), informed: map[identity.Key]bool{}}
	r.taken = map[identity.Key]int64{}
	for member, told := range s.holdings.on(r.self) {
		r.taken[member] = told.Live + told.Kept
	}
	reviewAt, recheckAt := time.Now().Add(reviewEvery), time.Now().Add(recheckEvery)
	for wake.AfterOr(ctx, min(time.Until(reviewAt), time.Until(recheckAt)), s.growth.news) &&
		wake.After(ctx, reportGap) {
		view, members, news := s.cfg.Roster.Current(), s.growth.take(), block.Report{}
		review := !time.Now().Before(reviewAt)
		if review {
			reviewAt = time.Now().Add(reviewEvery)
			for _, device := range view.Gateways() {
				members[device.Member] = true
			}
		}
		for member := range members {
			taken := s.cfg.Store.Room(member).Taken
			if ctx.Err() == nil && view.IsMember(member) && math.Abs(float64(taken-r.taken[member])) >= r.step(view) {
				r.taken[member] = taken
				r.measure(ctx, view, member, true, news)
			}
		}
		if !time.Now().Before(recheckAt) {
			rest := r.recheck(ctx, view, news)
			recheckAt = time.Now().Add(rest)
		}
		if len(news) > 0 || review {
			r.tell(ctx, view, news)
		}
	}
}

func (r *reporter) step(view roster.View) float64 {
	step := r.limits(view).Part() / partSteps
	if len(view.Hosts()) > quota.PolledHosts || step == 0 {
		step = float64(view.Quota()) / quotaSteps
	}
	return step
}

// recheck counts the next member for deletions, and says how long to rest.
func (r *reporter) recheck(ctx context.Context, view roster.View, news block.Report) time.Duration {
	here, began := r.holdings.on(r.self), time.Now()
	maps.DeleteFunc(here, func(member identity.Key, told block.Holding) bool {
		all := r.elsewhere(view, member).Plus(r.limits(view).For(member).Believed(told))
		return told == block.Holding{} || recheckShare*(all.Live+all.Kept) < layout.Copies*float64(view.QuotaOf(member))
	})
	if members := slices.SortedFunc(maps.Keys(here), identity.Key.Compare); len(members) > 0 {
		r.rechecked = members[max(slices.IndexFunc(members,
			func(member identity.Key) bool { return member.Compare(r.rechecked) > 0 }), 0)]
		r.measure(ctx, view, r.rechecked, false, news)
	}
	if len(view.Hosts()) > quota.PolledHosts {
		return reviewEvery
	}
	return min(max(recheckEvery/time.Duration(max(len(here), 1)), recheckRest*time.Since(began)), reviewEvery)
}

// measure adds a member's bytes to the news if they have changed enough.
func (r *reporter) measure(
	ctx context.Context, view roster.View, member identity.Key, changed bool, news block.Report,
) {
	count := r.counted(ctx, member, math.Inf(1), countTimeout)
	now := r.answer(view, member, r.stored(member), count).Holding()
	told := r.holdings.of(member)[r.self]
	if !changed && !count.whole { // what the index could not sort has not come alive
		now.Live = min(now.Live, told.Live)
	}
	moved := max(math.Abs(float64(now.Live-told.Live)), math.Abs(float64(now.Kept-told.Kept)))
	if moved >= r.step(view)/2 {
		news[member] = now
		r.holdings.set(member, r.self, now)
	}
}

// tell sends the news to the hosts that are awake, and everything to those of them that have missed some.
func (r *reporter) tell(ctx context.Context, view roster.View, news block.Report) {
	all, hosts := r.holdings.on(r.self), view.Hosts()
	told := make([]bool, len(hosts))
	var telling errgroup.Group
	telling.SetLimit(reportCalls)
	for i, host := range hosts {
		report := news
		if !r.informed[host.Key] {
			report = all
		}
		telling.Go(func() error {
			told[i] = len(report) == 0 || host.Key == r.self ||
				!r.contacts.Asleep(host.Key) && r.send(ctx, host.Key, report) == nil
			return nil
		})
	}
	_ = telling.Wait() // none fails
	for i, host := range hosts {
		r.informed[host.Key] = told[i]
	}
}

func (r *reporter) send(ctx context.Context, to identity.Key, report block.Report) error {
	for members := range slices.Chunk(slices.Collect(maps.Keys(report)), block.MaxReport) {
		page := block.Report{}
		for _, member := range members {
			page[member] = report[member]
		}
		ctx, cancel := context.WithTimeout(ctx, usageTimeout)
		_, err := block.ReportMethod.Call(ctx, r.cfg.Endpoint, rpc.Call{To: to, Class: pace.Index}, page)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) serveReport(_ context.Context, from identity.Key, report block.Report) (struct{}, error) {
	view := s.cfg.Roster.Current()
	for member, bytes := range report {
		if view.IsMember(member) {
			s.holdings.set(member, from, bytes)
		}
	}
	return struct{}{}, nil
}
