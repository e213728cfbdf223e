package repair

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Volumes that are planned, and moved, at once. Moving is bounded by the senders' uplinks.
	planners, movers = 4, 8
	// planLife is how long a plan may wait for a mover before it is made again.
	planLife = 5 * time.Minute
	// maxPlanned bounds the blocks in all waiting plans, and so their memory.
	maxPlanned = 1 << 15
	// maxOfferers bounds the hosts outside a volume's ranking that one job remembers.
	maxOfferers = 8
)

// job is a volume of which this host may lack blocks. The fetcher's lock guards it, but for the last
// five fields, which belong to the worker that has it.
type job struct {
	volume   block.Volume
	offerers []identity.Key
	liars    []identity.Key
	asked    bool // this host's own comparison found the difference
	again    bool // something has been offered since planning began
	busy     bool
	retryAt  time.Time
	left     summary // as of the last plan, less what has arrived
	plan     *plan   // nil until planned

	pause   time.Duration
	fetched bool                  // something, since the offerers were last told
	barren  map[identity.Key]bool // sources that did not send their latest order whole
	garbage garbageSet            // not to be fetched
	excess  garbageSet            // nor is this, for its writer's quota, although it is needed
}

func newJob(v block.Volume) *job {
	return &job{volume: v, barren: map[identity.Key]bool{}, garbage: garbageSet{}, excess: garbageSet{}}
}

// fetcher brings this host the blocks that it should have. The receiver chooses who sends each block,
// so none is sent twice, and a sender with a busy or shared uplink is simply asked for fewer.
type fetcher struct {
	*Service
	plannable, movable chan struct{}
	moving             atomic.Int32 // plans being carried out

	mu   sync.Mutex
	jobs map[block.Volume]*job
	// supplied has, from each volume's latest plan, the digests of the hosts that had no live block that this one lacks.
	supplied map[block.Volume][]uint64
}

// wasSupplied reports whether this host has all that it needs of the blocks that a digest stands for.
func (f *fetcher) wasSupplied(d digest) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Contains(f.supplied[d.Volume], d.Sum)
}

// salvaging reports whether a removed laptop may have something that this host has yet to fetch.
func (f *fetcher) salvaging(o outlook) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, j := range f.jobs {
		if slices.ContainsFunc(j.offerers, o.removed) && (j.again || j.busy) {
			return true
		}
	}
	return false
}

func newFetcher(s *Service) *fetcher {
	return &fetcher{Service: s, plannable: make(chan struct{}, 1), movable: make(chan struct{}, 1), jobs: map[block.Volume]*job{},
		supplied: map[block.Volume][]uint64{}}
}

// add says that a host has blocks of a volume that this one may lack.
func (f *fetcher) add(v block.Volume, offerer identity.Key, liars []identity.Key, asked bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	j := f.jobs[v]
	if j == nil {
		j = newJob(v)
		f.jobs[v] = j
	}
	if !slices.Contains(j.offerers, offerer) {
		j.offerers = append(slices.Clone(j.offerers[max(0, len(j.offerers)-maxOfferers+1):]), offerer)
	}
	if len(liars) > 0 {
		j.liars = liars
	}
	j.asked, j.again, j.retryAt = j.asked || asked, true, time.Time{}
	wake.Signal(f.plannable)
}

// hasten ends the long pause of a job whose volume has changed here. What it waits for may have come another way.
func (f *fetcher) hasten(v block.Volume) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if j := f.jobs[v]; j != nil && time.Until(j.retryAt) > retry.First {
		j.retryAt = time.Now().Add(retry.First)
		time.AfterFunc(retry.First, func() { wake.Signal(f.plannable) })
	}
}

func (f *fetcher) run(ctx context.Context) {
	var work sync.WaitGroup
	for range planners {
		work.Go(func() { f.work(ctx, f.plannable, false, f.makePlan) })
	}
	for range movers {
		work.Go(func() { f.work(ctx, f.movable, true, f.carryOut) })
	}
	work.Wait()
}

// outcome is what a worker made of a job.
type outcome uint8

const (
	finished outcome = iota
	advanced
	stuck
)

func (f *fetcher) work(ctx context.Context, call chan struct{}, planned bool, do func(context.Context, *job) outcome) {
	for ctx.Err() == nil {
		j := f.take(planned)
		if j == nil {
			select {
			case <-ctx.Done():
			case <-call:
			}
			continue
		}
		wake.Signal(call) // there may be more
		f.release(j, do(ctx, j))
	}
}

// take claims the job whose blocks have the fewest copies, among those with a plan or those without.
func (f *fetcher) take(planned bool) (best *job) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now, waiting := time.Now(), 0
	for _, j := range f.jobs {
		if j.plan != nil {
			waiting += len(j.plan.wants)
		}
		if j.busy || (j.plan != nil) != planned || j.retryAt.After(now) {
			continue
		}
		if best == nil || planned && j.plan.wants[0].copies < best.plan.wants[0].copies {
			best = j
		}
	}
	if best == nil || !planned && waiting > maxPlanned {
		return nil
	}
	best.busy = true
	return best
}

func (f *fetcher) release(j *job, result outcome) {
	f.mu.Lock()
	defer f.mu.Unlock()
	j.busy = false
	wake.Signal(f.plannable) // there may be room for more plans
	switch {
	case result == stuck:
		j.pause = retry.Next(j.pause)
		j.retryAt = time.Now().Add(j.pause)
		time.AfterFunc(j.pause, func() { wake.Signal(f.plannable) })
	case result == finished && !j.again:
		delete(f.jobs, j.volume)
		f.spares.Changed(j.volume)
	case j.plan != nil:
		wake.Signal(f.movable)
	}
}

// tellOfferers says that this host has fetched all that it will for now. They may be waiting, with long pauses, to
// confirm that, to hand on their own copies, or to turn to the next host.
func (f *fetcher) tellOfferers(j *job, offerers []identity.Key) {
	if !j.fetched {
		return
	}
	j.fetched = false
	f.schedule.hasten(j.volume)
	for _, offerer := range offerers {
		if offerer != f.self {
			fetchedMethod.Notify(f.cfg.Endpoint, offerer, j.volume)
		}
	}
}

// forgetRemoved keeps a removed laptop that lists blocks and sends none from holding a job open.
func (f *fetcher) forgetRemoved(j *job) {
	o := f.outlook()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, offerer := range j.offerers {
		if o.removed(offerer) {
			f.askAgain(offerer)
		}
	}
	j.offerers = slices.DeleteFunc(slices.Clone(j.offerers), o.removed)
}

// left is what the plans have yet to bring.
func (f *fetcher) left() (blocks, bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, j := range f.jobs {
		blocks, bytes = blocks+int64(j.left.blocks), bytes+j.left.bytes
	}
	return blocks, bytes
}
