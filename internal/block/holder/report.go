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
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// A sleeping host cannot be asked what a member has there, so each host tells the others while it is awake.

const (
	// A host reports each partSteps-th of a member's part. Among over leewayHosts a report takes many calls, so it
	// reports each quotaSteps-th of the whole quota, and data that is spread evenly never comes to the first.
	partSteps, quotaSteps = 10, 100
	// Growth is looked at within reportGap. Everything else waits for reviewEvery.
	reportGap, reviewEvery = time.Second, 10 * time.Minute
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
	self     identity.Key
	counted  map[identity.Key]int64 // each member's bytes, deleted ones included, when its live ones were last counted
	reviewed identity.Key           // the member whose turn came last
	informed map[identity.Key]bool  // the hosts that have missed no report
}

// Report tells the other hosts what each member has here, and saves what they tell this one, until ctx ends.
func (s *Server) Report(ctx context.Context) {
	var saving sync.WaitGroup
	defer saving.Wait()
	saving.Go(func() { s.holdings.keep(ctx, s.cfg.Log) })
	r := reporter{Server: s, self: s.cfg.Secret.Key(), informed: map[identity.Key]bool{}}
	r.counted = s.holdings.on(r.self)
	for due := time.Now().Add(reviewEvery); wake.AfterOr(ctx, time.Until(due), s.growth.news) && wake.After(ctx, reportGap); {
		view, members := s.cfg.Roster.Current(), s.growth.take()
		review := !time.Now().Before(due)
		if review {
			due = time.Now().Add(reviewEvery)
			for _, device := range view.Gateways() {
				members[device.Member] = true
			}
			delete(r.counted, r.nextHeavy(view))
		}
		if news := r.recount(ctx, view, members); len(news) > 0 || review {
			r.tell(ctx, view, news)
		}
	}
}

// nextHeavy takes the members with over half a quota in turn. Hosts do not hear of deletions, and for these members they matter.
func (r *reporter) nextHeavy(view roster.View) identity.Key {
	here := r.holdings.on(r.self)
	maps.DeleteFunc(here, func(member identity.Key, bytes int64) bool {
		return bytes == 0 || 2*(float64(bytes)+r.elsewhere(view, member)) < layout.Copies*float64(view.Quota())
	})
	if len(here) == 0 {
		return identity.Key{}
	}
	heavy := slices.SortedFunc(maps.Keys(here), identity.Key.Compare)
	r.reviewed = heavy[max(slices.IndexFunc(heavy, func(member identity.Key) bool { return member.Compare(r.reviewed) > 0 }), 0)]
	return r.reviewed
}

// recount counts the live bytes of those members whose blocks have changed by a step, and returns the figures that are news.
func (r *reporter) recount(ctx context.Context, view roster.View, members map[identity.Key]bool) block.Report {
	step := r.limits(view).part(view) / partSteps
	if len(view.Hosts()) > leewayHosts || step == 0 {
		step = float64(view.Quota()) / quotaSteps
	}
	news := block.Report{}
	for member := range members {
		taken, told := r.cfg.Store.Room(member).Taken, r.holdings.of(member)[r.self]
		last, counted := r.counted[member]
		if ctx.Err() != nil || !view.IsMember(member) || math.Abs(float64(taken-last)) < step && (counted || told == 0) {
			continue
		}
		r.counted[member] = taken
		r.released.within(ctx, member, float64(taken), countTimeout)
		if live := r.usage(ctx, view, member, true).Taken; math.Abs(float64(live-told)) >= step/2 {
			news[member] = live
			r.holdings.set(member, r.self, live)
		}
	}
	return news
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
			told[i] = len(report) == 0 || host.Key == r.self || !r.contacts.Asleep(host.Key) && r.send(ctx, host.Key, report) == nil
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
		if cancel(); err != nil {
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
