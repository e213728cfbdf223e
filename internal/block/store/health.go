package store

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/scratch"
	"keyroute.example/keyroute/internal/wake"
)

// Waits are counted in ticks, of which a sleeping laptop misses all but one. So no sleep looks like a stall.
const (
	tick = time.Second
	// proofTicks is how often an idle disk must prove itself. A slow or failed operation asks for a proof at once.
	proofTicks = 15
	// stallTicks is how long a proof may wait while no other write ends either. An old disk can take half of
	// that to spin up, and writers go round a slow host long before.
	stallTicks = 10
	// hangTicks is how long the work on one block may take, even though the rest of the disk answers.
	hangTicks = 60
	// maxFailures is how many writes in a row may fail although the proofs pass.
	maxFailures = 3
	// A sick disk must pass firstCure proofs in a row, a tick apart. Each relapse doubles that, up to longestCure.
	// After longestCure ticks of health it starts afresh.
	firstCure, longestCure = 3, 3600
	// sickReads is how many reads may wait for a sick disk. Each that hangs holds a thread.
	sickReads = 4
)

// ErrSick is a store's refusal while its disk does not work. Other nodes hear it as block.ErrRetiring.
var ErrSick = fmt.Errorf("%w: its disk does not work", block.ErrRetiring)

var errStalled = errors.New("the disk has stopped answering")

// work is a kind of operation on the disk.
type work uint8

const (
	reading work = iota // one block. A sick disk is still tried, as it may have the last copy.
	listing             // like reading, but it may take minutes on a sound disk
	writing             // refused while the disk is sick
)

// Health is a host's own judgement of its disk. It is safe for concurrent use.
type Health struct {
	log   *slog.Logger
	doubt chan struct{} // asks for a proof

	mu       sync.Mutex
	fault    error         // nil while the disk works
	fell     chan struct{} // closed while fault is set
	pending  map[*operation]bool
	failures int // writes in a row
	wrote    bool
	follows  bool
	cure     int // proofs that the latest sickness needs
	passed   int // proofs in a row while sick, or ticks since it ended
	watchers []func(fault error)
}

type operation struct {
	kind  work
	began time.Time
	ticks int
}

func newHealth(log *slog.Logger) *Health {
	return &Health{log: log, doubt: make(chan struct{}, 1), fell: make(chan struct{}), pending: map[*operation]bool{}}
}

// Fault says why the disk counts as sick. It is nil while the disk works, even if it is full.
func (h *Health) Fault() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.fault
}

// Watch has f called, in order, each time that the disk falls sick or recovers. f must not block or use the store.
func (h *Health) Watch(f func(fault error)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.watchers = append(h.watchers, f)
	if h.fault != nil {
		f(h.fault)
	}
}

// Follow makes h take its judgement from another store's on the same disk, and make none of its own.
func (h *Health) Follow(leader *Health) {
	h.mu.Lock()
	h.follows = true
	h.mu.Unlock()
	leader.Watch(func(fault error) {
		h.mu.Lock()
		defer h.mu.Unlock()
		if fault != nil && h.fault == nil {
			close(h.fell)
		} else if fault == nil && h.fault != nil {
			h.fell = make(chan struct{})
		}
		h.fault = fault
	})
}

// Doubt asks for a proof, after a failure outside the store.
func (h *Health) Doubt() { wake.Signal(h.doubt) }

// Condemn makes the disk sick for a reason that a proof cannot find, for about an hour at least.
func (h *Health) Condemn(why error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.fail(why)
	h.cure = longestCure
}

// fail needs h.mu.
func (h *Health) fail(why error) {
	h.passed = 0
	if h.fault != nil {
		return
	}
	h.fault, h.cure = why, min(max(2*h.cure, firstCure), longestCure)
	close(h.fell)
	h.log.Error("the disk does not work, so other laptops take over this one's seats and copies", "err", why)
	for _, f := range h.watchers {
		f(why)
	}
}

// proved takes the result of a proof. It needs h.mu.
func (h *Health) proved(err error) {
	if err != nil && !DiskFull(err) {
		h.fail(err)
	} else if h.fault != nil {
		h.passed++
		if h.passed >= h.cure {
			h.fault, h.fell, h.failures, h.passed = nil, make(chan struct{}), 0, 0
			h.log.Info("the disk works again")
			for _, f := range h.watchers {
				f(nil)
			}
		}
	}
}

// run has the disk prove itself until ctx ends. A proof that hangs is left behind.
func (h *Health) run(ctx context.Context, prove func() error) {
	ticks := time.NewTicker(tick)
	defer ticks.Stop()
	var proof chan error // nil unless one is running
	for idle, waited := proofTicks, 0; ; {
		if proof == nil && idle >= proofTicks {
			result := make(chan error, 1)
			proof, idle, waited = result, 0, 0
			go func() { result <- prove() }()
		}
		select {
		case <-ctx.Done():
			return
		case err := <-proof:
			h.mu.Lock()
			h.proved(err)
			h.mu.Unlock()
			proof = nil
		case <-ticks.C:
			h.mu.Lock()
			waited++
			if h.wrote {
				waited, h.wrote = 0, false
			}
			slow := h.age()
			if proof != nil && waited > stallTicks {
				h.fail(errStalled)
			}
			select {
			case <-h.doubt:
				slow = true
			default:
			}
			idle++
			if slow || h.fault != nil {
				idle = proofTicks
			} else if h.passed++; h.passed > longestCure {
				h.cure = 0
			}
			h.mu.Unlock()
		}
	}
}

// age counts a tick against the work in progress, and reports whether any is slow. It needs h.mu.
func (h *Health) age() (slow bool) {
	for op := range h.pending {
		if op.kind != listing {
			op.ticks++
			if op.ticks > hangTicks {
				h.fail(errStalled)
			}
			slow = slow || op.ticks > 1
		}
	}
	return slow
}

// waiting is how long the oldest work of a kind has been in progress.
func (h *Health) waiting(kind work) (longest time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for op := range h.pending {
		if op.kind == kind {
			longest = max(longest, time.Since(op.began))
		}
	}
	return longest
}

func (h *Health) begin(kind work) (op *operation, fell <-chan struct{}) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.fault != nil {
		stuck := 0
		for other := range h.pending {
			if other.kind == kind && time.Since(other.began) > tick {
				stuck++
			}
		}
		if kind == writing || stuck >= sickReads {
			return nil, nil
		}
	}
	op = &operation{kind: kind, began: time.Now()}
	h.pending[op] = true
	return op, h.fell
}

func (h *Health) end(op *operation, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.pending, op)
	if refusedByDisk(err) && (op.kind == writing || !errors.Is(err, os.ErrNotExist)) {
		h.Doubt()
		if op.kind == writing {
			h.failures++
			if h.failures >= maxFailures && !h.follows {
				h.fail(err)
			}
		}
	} else if op.kind == writing && err == nil {
		h.failures, h.wrote = 0, true
	}
}

// refusedByDisk reports whether err is the disk's, and concerns more than its space or one block's bytes.
func refusedByDisk(err error) bool {
	_, onFile := errors.AsType[*os.PathError](err)
	_, onRename := errors.AsType[*os.LinkError](err)
	return (onFile || onRename) && !DiskFull(err) && !errors.Is(err, block.ErrDamaged)
}

// attempt runs f on a goroutine of its own, because nothing can interrupt a call to a stalled disk. Once the
// disk is sick the caller gets ErrSick, and f may still take effect later.
func attempt[T any](h *Health, kind work, f func() (T, error)) (value T, err error) {
	op, fell := h.begin(kind)
	if op == nil {
		return value, ErrSick
	}
	type result struct {
		value T
		err   error
	}
	done := make(chan result, 1)
	go func() {
		value, err := f()
		h.end(op, err)
		done <- result{value, err}
	}()
	select {
	case r := <-done:
		return r.value, r.err
	case <-fell:
	}
	select {
	case r := <-done:
		return r.value, r.err
	case <-time.After(tick / 2):
		return value, ErrSick
	}
}

func (h *Health) do(kind work, f func() error) error {
	_, err := attempt(h, kind, func() (struct{}, error) { return struct{}{}, f() })
	return err
}

// Health is the store's judgement of its disk.
func (s *Store) Health() *Health { return s.health }

// WatchDisk has the disk prove, again and again until ctx ends, that it works.
func (s *Store) WatchDisk(ctx context.Context) { s.health.run(ctx, s.prove) }

// failsAlone runs f, and reports whether it fails both before and after the disk has proved that it works. The fault is
// then in the one file or folder that f uses.
func (s *Store) failsAlone(f func() error) (alone bool, err error) {
	isDamage := func(err error) bool { return refusedByDisk(err) && !errors.Is(err, os.ErrNotExist) }
	if err = f(); !isDamage(err) {
		return false, err
	}
	if proof := s.prove(); proof != nil && !DiskFull(proof) {
		return false, err
	}
	err = f()
	return isDamage(err), err
}

// Recover gives a sick disk one chance to prove itself. It is for a store that nobody runs WatchDisk for.
func (s *Store) Recover() {
	if s.health.Fault() == nil {
		return
	}
	err := s.health.do(listing, s.prove)
	s.health.mu.Lock()
	defer s.health.mu.Unlock()
	s.health.cure = 1
	s.health.proved(err)
}

// prove creates, syncs, reads and deletes a file.
func (s *Store) prove() error {
	if err := s.restoreScratch(); err != nil {
		return err
	}
	f, err := scratch.Create(s.scratch())
	if err != nil {
		return err
	}
	want := []byte(rand.Text())
	_, err = f.Write(want)
	if err = s.syncAndClose(f, err); err == nil {
		var got []byte
		if got, err = os.ReadFile(f.Name()); err == nil && !bytes.Equal(got, want) {
			err = errors.New("the disk gave back other bytes than it was given")
		}
	}
	removed := safefile.Remove(f.Name())
	return cmp.Or(err, removed)
}
