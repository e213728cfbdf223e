// Package transfer is the replicator: the one way in which a host comes by blocks that other hosts have. Package
// queue makes the choices, and this one carries them out. Its users say what to fetch and where to put it.
package transfer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// Config is what a Replicator is built from.
type Config struct {
	Endpoint rpc.Endpoint
	Roster   roster.Source
	Presence presence.View
	Day      time.Duration                        // for which moves have their budget
	Read     func(block.Ref) (block.Block, error) // returns a verified block for another host
	Sent     func(rank queue.Rank, bytes int)     // is told of each that is sent
	Capped   func() bool                          // whether this home has reached its monthly cap; may be nil
}

// Work is what a job does. Refused and Ended may be nil.
type Work struct {
	// Plan finds what to fetch next. No other function of the job runs beside it.
	Plan func(context.Context) queue.Plan
	// Store verifies and keeps a block. It returns an ErrFull or ErrRetiring to refuse it. Several may run at once.
	Store func(ctx context.Context, source identity.Key, b block.Block) error
	// Refused is told that a block was refused. It reports whether that was only for its writer's quota.
	Refused func() (excess bool)
	// Ended is told what came of each plan that was not empty. It must not block.
	Ended func(queue.Report)
}

// Replicator fetches blocks for one host, and serves other hosts' pulls. It is safe for concurrent use.
type Replicator struct {
	Disk *Disk

	cfg      Config
	news     chan struct{}
	stop     context.CancelFunc
	stopped  <-chan struct{}
	running  sync.WaitGroup
	refusals *lru.Cache[refusal, time.Time]

	mu      sync.Mutex
	queue   *queue.Queue
	gate    queue.Gate
	work    map[queue.Key]Work // of each job's latest plan
	next    map[queue.Key]Work // of its next
	batches uint64
	thirds  map[identity.Key]*atomic.Int64 // see thirdsFrom
}

// New makes a replicator. It takes jobs, but runs none before Start.
func New(cfg Config) *Replicator {
	r := &Replicator{
		Disk: newDisk(), cfg: cfg, news: make(chan struct{}, 1),
		work: map[queue.Key]Work{}, next: map[queue.Key]Work{}, thirds: map[identity.Key]*atomic.Int64{},
	}
	r.refusals, _ = lru.New[refusal, time.Time](maxRefusals) // fails only for a size below one
	r.queue = queue.New(world{cfg, r.Disk}, cfg.Day)
	cfg.Presence.Watch(func(host identity.Key, asleep bool) {
		if host == cfg.Endpoint.Self() {
			r.Disk.woke()
		}
		if !asleep {
			wake.Signal(r.news)
		}
	})
	return r
}

// Start has the replicator work, and serve pulls, until Close. All that its jobs use must be ready.
func (r *Replicator) Start() {
	ctx, stop := context.WithCancel(context.Background())
	r.stop, r.stopped = stop, ctx.Done()
	r.running.Go(func() { r.run(ctx) })
	PullMethod.Handle(r.cfg.Endpoint, r.Serve)
}

// Close ends all jobs, and waits for them.
func (r *Replicator) Close() {
	r.stop()
	r.running.Wait()
}

// Add makes a job due. The work is that of its next plan: one that is under way keeps its own.
func (r *Replicator) Add(need queue.Need, work Work) {
	r.change(func(now time.Time) {
		r.next[need.Key] = work
		r.queue.Add(now, need)
	})
}

// Fetch carries out one plan for third copies or for a stripe, which must not be empty.
func (r *Replicator) Fetch(ctx context.Context, plan queue.Plan, work Work) queue.Report {
	ended := make(chan queue.Report, 1)
	work.Ended = func(report queue.Report) { ended <- report }
	key := queue.Key{Kind: queue.Thirds}
	r.change(func(now time.Time) {
		r.batches++
		key.Number = r.batches
		r.work[key] = work
		r.queue.Submit(now, key, plan)
	})
	select {
	case report := <-ended:
		return report
	case <-ctx.Done():
	case <-r.stopped:
	}
	r.change(func(time.Time) { r.queue.Cut(key) })
	return queue.Report{}
}

// Replan is queue.Queue.Replan.
func (r *Replicator) Replan() { r.change(func(time.Time) { r.queue.Replan() }) }

// Hasten is queue.Queue.Hasten.
func (r *Replicator) Hasten(key queue.Key) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.queue.Hasten(time.Now(), key) {
		wake.Signal(r.news)
	}
}

// State is queue.Queue.State.
func (r *Replicator) State(key queue.Key) queue.State {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.queue.State(key)
}

// Jobs is queue.Queue.Jobs.
func (r *Replicator) Jobs(kind queue.Kind) (keys []queue.Key, workable int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.queue.Jobs(kind)
}

func (r *Replicator) change(f func(now time.Time)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f(time.Now())
	wake.Signal(r.news)
}

func (r *Replicator) run(ctx context.Context) {
	const idle = 24 * time.Hour
	for ctx.Err() == nil {
		wait := idle
		next := r.step(ctx)
		if !next.IsZero() {
			wait = time.Until(next)
		}
		wake.AfterOr(ctx, wait, r.news)
	}
}

// step does what the queue wants done, and says when to step again.
func (r *Replicator) step(ctx context.Context) time.Time {
	var reports, tasks []func()
	r.mu.Lock()
	actions := r.queue.Step(time.Now())
	for _, report := range actions.Reports {
		ended := r.work[report.Key].Ended
		if ended != nil {
			reports = append(reports, func() { ended(report) })
		}
	}
	for _, key := range actions.Finished {
		if !r.queue.State(key).Queued { // it may have been added again
			delete(r.work, key)
			delete(r.next, key)
		}
	}
	for _, key := range actions.Plan {
		work := r.next[key]
		r.work[key] = work
		tasks = append(tasks, func() {
			plan := work.Plan(ctx)
			r.change(func(now time.Time) { r.queue.Planned(now, key, plan) })
		})
	}
	for _, o := range actions.Orders {
		work := r.work[o.Key]
		tasks = append(tasks, func() { r.carryOut(ctx, o, work) })
	}
	r.mu.Unlock()

	// A job hears what came of one plan before it makes the next.
	for _, report := range reports {
		report()
	}
	for _, task := range tasks {
		r.running.Go(task)
	}
	return actions.Next
}

// world is the host as the queue sees it.
type world struct {
	cfg  Config
	disk *Disk
}

func (w world) Asleep(host identity.Key) bool { return w.cfg.Presence.Asleep(host) }
func (w world) Local(host identity.Key) bool  { return w.cfg.Endpoint.Path(host).Kind == mesh.LAN }
func (w world) Reads() float64                { return w.disk.Reads() }

func (w world) Daytime() bool { return placement.Daytime(w.cfg.Roster.Current(), w.Asleep) }

func (w world) Capacity() int64 {
	self, _ := w.cfg.Roster.Current().Device(w.cfg.Endpoint.Self())
	return self.Capacity
}
