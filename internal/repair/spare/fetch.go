package spare

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// workers is how many volumes are brought up to date at once.
	workers = 3
	// A turn at one volume ends after turnTime, so that others get theirs and a changed ration is noticed.
	turnTime = 20 * time.Second
	// newSponsorWait gives a host that has just become a sponsor time to learn that it lacks the volume's blocks.
	newSponsorWait = 20 * time.Second
	// Each turn begins with a list. So that this is worth its cost, a turn fetches entryWorth for each entry before it rests.
	entryWorth = 1 << 10
	// pullPatience ends a pull that has all but stopped behind other traffic.
	pullPatience = 2 * time.Minute
)

// fetcher makes this host's spare copies agree with what their sponsors say.
type fetcher struct {
	Config
	room                *room
	bustle              *bustle
	wake                chan struct{}
	received, collected prometheus.Counter
	checkAll            atomic.Bool // every volume that has spare copies here is due

	mu        sync.Mutex
	jobs      map[block.Volume]*job
	restUntil time.Time // for all but popular uploads
}

// job is a volume whose spare copies may be out of date.
type job struct {
	sponsor     identity.Key // zero if there is none to wait for
	busy, again bool
	popular     bool
	retryAt     time.Time
	pause       time.Duration
}

func newFetcher(cfg Config, b *bustle) *fetcher {
	metrics := promauto.With(cfg.Metrics)
	f := &fetcher{
		Config: cfg, bustle: b, wake: make(chan struct{}, 1), jobs: map[block.Volume]*job{},
		received:  metrics.NewCounter(prometheus.CounterOpts{Name: "keyroute_spare_received_bytes_total", Help: "Bytes of spare copies fetched."}),
		collected: metrics.NewCounter(prometheus.CounterOpts{Name: "keyroute_spare_dropped_bytes_total", Help: "Bytes of spare copies that their sponsors no longer list."}),
	}
	f.room = newRoom(cfg, f.add)
	f.checkAll.Store(true)
	offerMethod.Handle(cfg.Endpoint, func(_ context.Context, from identity.Key, o offer) (struct{}, error) {
		for _, v := range o.Volumes {
			if v >= layout.Volumes {
				return struct{}{}, errNotNow
			}
			if hosts := f.hosts(v); slices.Index(hosts, from) != 0 || slices.Index(hosts, cfg.Endpoint.Self()) < placement.Copies {
				return struct{}{}, errNotNow
			}
			f.addAfter(v, 0, slices.Contains(o.Popular, v))
		}
		return struct{}{}, nil
	})
	return f
}

func (f *fetcher) add(v block.Volume) { f.addAfter(v, 0, false) }

// addAfter makes a volume due, after a wait if its sponsor must be asked.
func (f *fetcher) addAfter(v block.Volume, wait time.Duration, popular bool) {
	var sponsor identity.Key
	if hosts := f.hosts(v); slices.Index(hosts, f.Endpoint.Self()) >= placement.Copies && f.Share > 0 {
		sponsor = hosts[0]
	} else {
		wait = 0
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	j := cmp.Or(f.jobs[v], &job{})
	j.sponsor, j.again, j.retryAt, j.pause = sponsor, true, time.Now().Add(wait), 0
	f.jobs[v], j.popular = j, j.popular || popular
	wake.Signal(f.wake)
}

func (f *fetcher) replan() {
	f.checkAll.Store(true)
	wake.Signal(f.wake)
}

func (f *fetcher) pending() (n int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, j := range f.jobs {
		if !f.Presence.Asleep(j.sponsor) {
			n++
		}
	}
	return n
}

func (f *fetcher) run(ctx context.Context) {
	var work errgroup.Group
	work.SetLimit(workers)
	defer func() { _ = work.Wait() }()
	for routineAt := time.Now().Add(f.Routine); ctx.Err() == nil; {
		if f.checkAll.Swap(false) || !time.Now().Before(routineAt) {
			routineAt = time.Now().Add(f.Routine)
			f.addAll()
		}
		v, next, ok := f.take(routineAt)
		if !ok {
			wake.AfterOr(ctx, time.Until(next), f.wake)
			continue
		}
		work.Go(func() error {
			f.release(v, f.update(ctx, v))
			return nil
		})
	}
}

func (f *fetcher) addAll() {
	f.mu.Lock()
	volumes := slices.Collect(maps.Keys(f.jobs))
	f.mu.Unlock()
	for info, err := range f.Shelf.Spares.All() {
		if err == nil && (len(volumes) == 0 || volumes[len(volumes)-1] != info.Volume) {
			volumes = append(volumes, info.Volume)
		}
	}
	for _, v := range volumes {
		f.addAfter(v, newSponsorWait, false)
	}
}

// take claims a job that can be worked on. If there is none it says when to look again, at the latest at limit.
func (f *fetcher) take(limit time.Time) (v block.Volume, next time.Time, ok bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for v, j := range f.jobs {
		switch {
		case j.busy || f.Presence.Asleep(j.sponsor):
		case !j.popular && f.resting():
			limit = time.Now().Add(min(time.Until(limit), time.Until(f.restUntil), gather)) // readers may leave sooner
		case !j.retryAt.After(time.Now()):
			j.busy, j.again = true, false
			f.earnRest(callBytes)
			return v, limit, true
		case j.retryAt.Before(limit):
			limit = j.retryAt
		}
	}
	return 0, limit, false
}

// resting and earnRest need f.mu.
func (f *fetcher) resting() bool { return time.Now().Before(f.restUntil) && f.bustle.rate() > 0 }

func (f *fetcher) earnRest(bytes int) {
	if !f.resting() {
		f.restUntil = time.Now()
	}
	f.restUntil = f.restUntil.Add(time.Duration(f.bustle.rate() * float64(restTime) * float64(bytes) / block.MaxSize))
}

// mayPull reports whether a turn at a volume may go on to so many bytes that are not of a popular upload.
func (f *fetcher) mayPull(bytes int, anyway bool) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !anyway && f.resting() {
		return false
	}
	f.earnRest(bytes)
	return true
}

// errMore ends a turn that got somewhere but did not finish.
var errMore = errors.New("there is more to fetch")

// errRest ends a turn when what is left can wait for readers.
var errRest = errors.New("the rest can wait")

func (f *fetcher) release(v block.Volume, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	j := f.jobs[v]
	switch j.busy = false; {
	case j.again:
	case err == nil:
		delete(f.jobs, v)
	case errors.Is(err, errRest):
		j.popular, j.pause = false, 0
	case errors.Is(err, errMore):
		j.retryAt, j.pause = time.Now().Add(retry.First), 0
	default:
		f.Log.Debug("cannot update spare copies", "volume", v, "err", err)
		j.pause = retry.Next(j.pause)
		j.retryAt = time.Now().Add(j.pause)
	}
	wake.Signal(f.wake)
}

// update drops and fetches spare copies of one volume. It returns nil once they are as they should be.
func (f *fetcher) update(ctx context.Context, v block.Volume) error {
	hosts := f.hosts(v)
	place := slices.Index(hosts, f.Endpoint.Self())
	if place >= 0 && place < placement.Copies {
		f.promote(ctx, v)
		return nil
	}
	held, err := f.Shelf.Spares.List(v)
	if err != nil {
		return err
	}
	reply := listReply{Differ: ^transfer.RangeSet(0)} // with no role here, it should have nothing
	if place >= 0 && f.Share > 0 {
		request := listRequest{Volume: v, Sums: transfer.SumsOf(held)}
		if reply, err = listMethod.Call(ctx, f.Endpoint, rpc.Call{To: hosts[0], Class: pace.Copy}, request); err != nil {
			return err
		}
	}
	wanted := make(map[block.ID]entry, len(reply.Entries))
	for _, e := range reply.Entries {
		wanted[e.ID] = e
	}
	for _, info := range held {
		switch e, listed := wanted[info.ID]; {
		case listed && e.Generation <= info.Generation:
			delete(wanted, info.ID)
		case !listed && reply.Differ.Has(info.ID):
			if err := f.Shelf.Spares.Delete(info.Ref); err != nil {
				return err
			}
			f.collected.Add(float64(info.Size))
		}
	}
	if len(wanted) == 0 {
		return nil
	}
	return f.fetch(ctx, v, hosts[:placement.Copies], place-placement.Copies, slices.Collect(maps.Values(wanted)))
}

// fetch pulls blocks from those of a volume's holders that are awake: popular uploads first, and then the smallest.
func (f *fetcher) fetch(ctx context.Context, v block.Volume, holders []identity.Key, level int, wants []entry) error {
	slices.SortFunc(wants, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.order(), b.order()), slices.Compare(a.ID.Upload[:], b.ID.Upload[:]), cmp.Compare(a.ID.Seq, b.ID.Seq))
	})
	var (
		mu      sync.Mutex
		missing = len(wants)
		rested  bool
		pulled  int
		group   errgroup.Group
	)
	all, until := missing, time.Now().Add(turnTime)
	next := func() (request transfer.Request) {
		mu.Lock()
		defer mu.Unlock()
		if len(wants) > 0 && !f.room.admits(wants[0].Kind.Cost(level)) {
			missing, wants = missing-len(wants), nil // the sponsor's routine offers them again
		}
		if f.Repair.Moving() || time.Now().After(until) {
			return request
		}
		request = transfer.Request{Volume: v, Spare: true, Wanted: len(wants) > 0 && wants[0].order() < 0}
		size, rest := 0, wants
		for ; len(rest) > 0 && len(request.IDs) < transfer.MaxBlocks && size < transfer.MaxBytes; rest = rest[1:] {
			request.IDs, size = append(request.IDs, rest[0].ID), size+int(rest[0].Size)
		}
		if !request.Wanted && !f.mayPull(size, pulled < all*entryWorth) {
			rested = true
			return transfer.Request{}
		}
		wants, pulled = rest, pulled+size
		return request
	}
	for _, holder := range slices.DeleteFunc(slices.Clone(holders), f.Presence.Asleep) {
		request := next() // before the others start, so that a small job takes one call, to the sponsor
		group.Go(func() error {
			for ; len(request.IDs) > 0; request = next() {
				stored, err := f.pull(ctx, holder, request)
				mu.Lock()
				missing -= stored
				mu.Unlock()
				if stored < len(request.IDs) {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	switch {
	case missing == 0:
		return nil
	case rested && missing < all:
		return errRest
	case missing < all || errors.Is(err, rpc.ErrBusy) || f.Repair.Moving():
		return errMore
	}
	return cmp.Or(err, block.ErrNotHeld)
}

func (f *fetcher) pull(ctx context.Context, holder identity.Key, request transfer.Request) (stored int, _ error) {
	ctx, cancel := context.WithTimeout(ctx, pullPatience)
	defer cancel()
	blocks, err := transfer.Pull(ctx, f.Endpoint, holder, request)
	for _, b := range blocks {
		member, known := f.Roster.Current().Owner(b.Writer)
		if !known || !b.OwnsName() {
			return stored, block.ErrDamaged
		}
		if err := f.Shelf.Spares.Put(b, member); err != nil {
			return stored, err
		}
		stored++
		f.received.Add(float64(b.Size))
		wake.Signal(f.room.wake)
	}
	return stored, err
}

// promote moves a volume's spare copies to the required store. Any that it refuses stay, as they may be the last.
func (f *fetcher) promote(ctx context.Context, v block.Volume) {
	held, _ := f.Shelf.Spares.List(v) // repair fetches whatever is missed here
	for _, info := range held {
		b, err := f.Shelf.Spares.Get(info.Ref)
		if err == nil && f.Repair.Adopt(ctx, b) == nil || errors.Is(err, block.ErrDamaged) {
			_ = f.Shelf.Spares.Delete(info.Ref) // the routine tries again
		}
	}
}
