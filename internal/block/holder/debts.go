package holder

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// maxDebts bounds memory. Reconciling finds whatever is dropped.
	maxDebts = 1 << 14
	// paymentsAtOnce keeps the line to one host busy while earlier copies are checked and fsynced.
	// pushesAtOnce bounds the memory that blocks for all hosts take.
	paymentsAtOnce, pushesAtOnce = 3, 5
	// checkAfter is when the first holder checks on the third copy, which the second should have made.
	checkAfter = 30 * time.Second
	// standInAfter is how long the third holder of a new block may be silent before a host further down
	// the ranking takes the copy. Otherwise the block would spend the night in two homes.
	standInAfter = 15 * time.Second
	// Retries back off between these, and stop after debtLifetime.
	firstRetry, lastRetry = time.Second, 15 * time.Second
	debtLifetime          = 10 * time.Minute
)

// debt is a copy that a host should make sure of.
type debt struct {
	ref     block.Ref
	to      identity.Key
	since   time.Time
	movable bool           // it is known to be missing, so a stand-in may take it
	tried   []identity.Key // whose homes cannot stand in
}

// debts delivers third copies, with one queue for each host.
type debts struct {
	server *Server
	ctx    context.Context
	cancel context.CancelFunc
	wg     sync.WaitGroup
	pushes *semaphore.Weighted

	mu     sync.Mutex
	queues map[identity.Key][]debt // an entry has a goroutine working on it
	queued int
	later  int
	known  int // those queued that are movable
}

func newDebts(s *Server) *debts {
	ctx, cancel := context.WithCancel(context.Background())
	return &debts{server: s, ctx: ctx, cancel: cancel, pushes: semaphore.NewWeighted(pushesAtOnce), queues: map[identity.Key][]debt{}}
}

func (d *debts) close() {
	d.mu.Lock()
	d.cancel()
	d.mu.Unlock()
	d.wg.Wait()
}

// missing leaves out the first holder's checks, as a stand-in has often taken those copies.
func (d *debts) missing() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.known
}

func (d *debts) add(owed debt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.queued >= maxDebts || d.ctx.Err() != nil {
		return
	}
	owed.since = time.Now()
	queue, working := d.queues[owed.to]
	d.queues[owed.to] = append(queue, owed)
	d.queued, d.known = d.queued+1, d.known+boolInt(owed.movable)
	if !working {
		d.wg.Go(func() { d.work(owed.to) })
	}
}

func (d *debts) addLater(owed debt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.later >= maxDebts {
		return
	}
	d.later++
	time.AfterFunc(checkAfter, func() {
		d.mu.Lock()
		d.later--
		d.mu.Unlock()
		d.add(owed)
	})
}

// take empties a host's queue, and says whether its goroutine goes on.
func (d *debts) take(to identity.Key, unpaid []debt) ([]debt, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	queue := slices.Concat(unpaid, d.queues[to])
	if d.queues[to] = nil; len(queue) == 0 {
		delete(d.queues, to)
	}
	return queue, len(queue) > 0
}

func (d *debts) settled(owed debt) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queued, d.known = d.queued-1, d.known-boolInt(owed.movable)
}

func (d *debts) work(to identity.Key) {
	retry := firstRetry
	for queue, more := d.take(to, nil); more; queue, more = d.take(to, queue) {
		var failure error
		if queue, failure = d.payAll(queue); failure == nil {
			retry = firstRetry
			continue
		}
		if !wake.After(d.ctx, retry) {
			return
		}
		retry = min(2*retry, lastRetry)
	}
}

// payAll works through one host's queue until a payment fails, as the rest would too. It returns the
// debts that are left, and that failure.
func (d *debts) payAll(queue []debt) (unpaid []debt, failure error) {
	group, failed := errgroup.WithContext(d.ctx)
	group.SetLimit(paymentsAtOnce)
	paid := make([]bool, len(queue))
	for i := 0; i < len(queue) && failed.Err() == nil; i++ {
		group.Go(func() error {
			err := d.pay(queue[i])
			if paid[i] = err == nil; paid[i] {
				d.settled(queue[i])
			}
			return err
		})
	}
	failure = cmp.Or(group.Wait(), d.ctx.Err())
	for i, owed := range queue {
		switch {
		case paid[i]:
		case d.abandon(owed, failure):
			d.settled(owed)
		default:
			unpaid = append(unpaid, owed)
		}
	}
	return unpaid, failure
}

// pay returns nil once there is nothing more to do about a debt.
func (d *debts) pay(owed debt) error {
	s := d.server
	h, err := s.cfg.Store.Header(owed.ref)
	if err != nil {
		return nil //nolint:nilerr // collected or damaged since: the other holders' copies count now
	}
	ask := rpc.Call{To: owed.to, Method: block.ConfirmMethod.Method, Class: pace.Index, Punch: owed.movable}
	if _, err = s.receipt(d.ctx, ask, h, nil); !errors.Is(err, block.ErrNotHeld) {
		return err
	}
	if err := d.pushes.Acquire(d.ctx, 1); err != nil {
		return err
	}
	defer d.pushes.Release(1)
	b, err := s.cfg.Store.Get(owed.ref)
	if err != nil {
		return nil //nolint:nilerr // as above
	}
	if _, err = s.Push(d.ctx, owed.to, b, pace.Copy); errors.Is(err, block.ErrConflict) {
		s.cfg.Log.Warn("a host has other bytes under a block's name", "block", owed.ref, "host", owed.to.Short())
		return nil
	}
	if late := time.Since(owed.since); err == nil && (late > standInAfter || !owed.movable || len(owed.tried) > block.Quorum) {
		s.cfg.Log.Debug("late third copy", "block", owed.ref.String(), "queued", late, "second_holder", owed.movable, "hosts_tried", len(owed.tried))
	}
	return err
}

// abandon hands a debt that cannot be paid to a stand-in, or drops it if it is old. It reports whether
// it did either.
func (d *debts) abandon(owed debt, failure error) bool {
	age, refused := time.Since(owed.since), errors.Is(failure, block.ErrFull) || errors.Is(failure, block.ErrRetiring)
	if !owed.movable || !refused && age < standInAfter {
		return age > debtLifetime
	}
	s := d.server
	view := s.cfg.Roster.Current()
	var homes []roster.HomeID
	for _, key := range append([]identity.Key{s.cfg.Secret.Key()}, owed.tried...) {
		host, _ := view.Device(key)
		homes = append(homes, host.Home)
	}
	for _, host := range layout.Of(view).Volume(uint16(owed.ref.Volume), layout.Copies+block.StandIns) {
		if !slices.Contains(homes, host.Home) && !s.contacts.Asleep(host.Key) {
			d.add(debt{ref: owed.ref, to: host.Key, movable: true, tried: append(slices.Clip(owed.tried), host.Key)})
			return true
		}
	}
	s.cfg.Log.Debug("no stand-in for a third copy", "block", owed.ref.String(), "queued", age)
	return age > debtLifetime
}
