// Package fence keeps the seats that a rescue has given up from serving beside those that replace them.
//
// Nobody can tell such seats, so they doubt by themselves. A host that has booted, slept or heard from no other home
// for a while serves a partition only once it is sure that it has missed no rescue. Either a ranked host that is sure
// holds the same rescues, or half of the near homes do and the roster has noted no later one.
//
// A rescue does the other half. Its seats serve only once most near homes hold it, so that any half includes one of
// them, and then wait for so long that a host which they could not reach meanwhile must be in doubt.
//
// Laptops that never sleep also take leases, by which they serve through a doubt. A rescue waits for those too.
//
// Seats that stay awake and in touch with each other, cut off from the rest, never doubt. To them that looks like any night.
package fence

import (
	"context"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// lapse is how long a host may be out of touch before it doubts. It outlasts the restart of a router: with two homes
	// awake, each is the other's only contact. Every rescue waits for as long.
	lapse = 90 * time.Second
	// answerLife is how long an answer counts, from when it was asked for.
	answerLife = 8 * time.Second
	// Wait is how long the seats of a rescue wait, once most homes hold it and no host is sure of the branch before.
	Wait = lapse + answerLife
	// grace is how long the other homes may take to answer, once half have. If one names a later rescue, this host has
	// learnPatience to learn of it.
	grace, learnPatience = time.Second, 30 * time.Second
	// longestWait keeps a host that goes on claiming to be sure of that branch from holding a rescue up for good.
	longestWait = 5 * time.Minute
)

// Epochs is how a Fence has two hosts agree.
type Epochs interface {
	Teach(ctx context.Context, to identity.Key, p uint16, chain seat.Chain)
}

// Fence is safe for concurrent use.
type Fence struct {
	*local.Host
	epochs   Epochs
	backed   func(p uint16)
	wake     chan struct{}
	unstored chan struct{} // signalled when known has changed
	promises promises

	mu      sync.Mutex
	touch   time.Time         // up to which this host is known to have been awake and in touch
	contact identity.Key      // the host that it last heard
	sure    wire.PartitionSet // of the rescues in known
	known   wire.Rescues      // those that it was last sure of, in any run
	doubts  bool              // some seat may not be sure
	cleared chan struct{}     // closed when more are
	fresh   map[uint16]*rescue
	agreed  map[uint16]time.Time // since when half of the homes have
	peers   map[identity.Key]*peer
	leases  map[identity.Key]*lease // by giver
	covers  map[uint16]cover
	wanted  []identity.Key // whom the last review had to ask
	rested  time.Time      // before which there is no other
}

// rescue is one that may not have been fenced yet.
type rescue struct {
	count         uint64                // of the rescues up to this one
	told          map[identity.Key]bool // hosts whose leases it need not wait for
	awaited       []identity.Key        // and those whose it must
	first         time.Time             // when most homes first held it
	givenUp       []identity.Key        // the seats before it, which need not be ranked
	backed, quiet time.Time             // since when most homes hold it, and since when no host is sure of the branch before
}

// New makes a Fence, which does nothing before Serve.
func New(h *local.Host) *Fence {
	known, stored := recall(h.Store)
	f := &Fence{
		Host: h, wake: make(chan struct{}, 1), touch: time.Now(), unstored: make(chan struct{}, 1), known: known, doubts: true, cleared: make(chan struct{}),
		fresh: map[uint16]*rescue{}, agreed: map[uint16]time.Time{}, peers: map[identity.Key]*peer{},
		promises: promises{db: h.Store, storing: make(chan struct{}, 1)}, leases: map[identity.Key]*lease{}, covers: map[uint16]cover{},
	}
	if !stored {
		wake.Signal(f.unstored)
	}
	f.resume()
	return f
}

// Admits reports whether this host may serve in the epoch.
func (f *Fence) Admits(epoch seat.Config) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.checkTouch()
	return f.admits(epoch)
}

// Await waits for up to patience, until this host may serve in the epoch.
func (f *Fence) Await(ctx context.Context, epoch seat.Config, patience time.Duration) {
	for until := time.Now().Add(patience); ; {
		f.mu.Lock()
		f.checkTouch()
		admitted, cleared := f.admits(epoch), f.cleared
		f.mu.Unlock()
		if admitted || !time.Now().Before(until) || !wake.AfterOr(ctx, time.Until(until), cleared) {
			return
		}
	}
}

// Backed reports whether most homes hold the epoch's rescues.
func (f *Fence) Backed(epoch seat.Config) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.isBacked(epoch)
}

// isBacked needs f.mu.
func (f *Fence) isBacked(epoch seat.Config) bool {
	r := f.fresh[epoch.Partition]
	return epoch.Rescues() <= f.known[epoch.Partition] || r != nil && !r.backed.IsZero()
}

// Adopted says that the host has stored an epoch.
func (f *Fence) Adopted(epoch seat.Config) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if epoch.Has(f.Self.Key) && !f.isSure(epoch) {
		f.doubt()
	}
}

// GiveUp names the seats that a rescue is about to replace.
func (f *Fence) GiveUp(next seat.Config, seats []identity.Key) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.fresh, next.Partition)
	f.rescueOf(next).givenUp = seats
}

// rescueOf needs f.mu.
func (f *Fence) rescueOf(epoch seat.Config) *rescue {
	if r := f.fresh[epoch.Partition]; r == nil || r.count != epoch.Rescues() {
		f.fresh[epoch.Partition] = &rescue{count: epoch.Rescues(), told: map[identity.Key]bool{f.Self.Key: true}}
	}
	return f.fresh[epoch.Partition]
}

// Woke spares a host that has slept the wait for its next look.
func (f *Fence) Woke() { wake.Signal(f.wake) }

// admits needs f.mu.
func (f *Fence) admits(epoch seat.Config) bool { return f.isSure(epoch) || f.isCovered(epoch) }

// isSure needs f.mu.
func (f *Fence) isSure(epoch seat.Config) bool {
	return f.sure.Has(epoch.Partition) && f.known[epoch.Partition] == epoch.Rescues()
}

// doubt needs f.mu.
func (f *Fence) doubt() {
	f.doubts = true
	wake.Signal(f.wake)
}

// checkTouch comes before every use of sure, as a request may be the first thing to run after a sleep. It needs f.mu.
func (f *Fence) checkTouch() {
	if age(f.touch) < lapse {
		return
	}
	f.touch, f.sure = time.Now(), wire.PartitionSet{}
	clear(f.agreed)
	clear(f.covers)
	for _, r := range f.fresh {
		r.backed = time.Time{}
	}
	f.doubt()
}

// age counts sleeps, in which the monotonic clock stops on some systems. A wall clock that is set only adds to it.
func age(t time.Time) time.Duration {
	now := time.Now()
	return max(now.Sub(t), now.Round(0).Sub(t.Round(0)).Abs())
}

// Run keeps this host sure of its seats until ctx ends.
func (f *Fence) Run(ctx context.Context) {
	f.Tasks.Go(f.keepStoring)
	f.Tasks.Go(func(ctx context.Context) {
		for pause := time.Duration(0); wake.After(ctx, pause); pause = max(f.term()/renewals/renewals, lapse) {
			f.Paused(ctx)
			f.promises.runDown()
		}
	})
	for pause := time.Duration(0); wake.AfterOr(ctx, pause, f.wake); {
		f.Paused(ctx)
		f.mu.Lock()
		f.checkTouch()
		f.keepInTouch()
		f.renewLeases()
		if pause = quietGap; f.doubts {
			pause = f.pursue()
		}
		f.mu.Unlock()
	}
}
