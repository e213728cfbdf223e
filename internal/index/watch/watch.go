// Package watch keeps a host's partitions seated on awake laptops. It follows presence and the roster, and starts each change
// of seats that is called for, when this host's turn comes. Package reconfig carries the change out.
package watch

import (
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index/chains"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/index/reconcile"
	"keyroute.example/keyroute/internal/index/reconfig"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// Scheduler is safe for concurrent use.
type Scheduler struct {
	host     *local.Host
	verifier *chains.Verifier
	observer *outlook.Observer
	proposer *reconfig.Proposer
	checker  *reconcile.Checker

	concerns  concerns
	lookAtAll atomic.Bool
	enrolled  atomic.Bool   // the roster's hosts have changed since the last sweep
	wake      chan struct{} // something may call for a change

	mu       sync.Mutex
	duties   map[uint16]*duty
	looks    map[uint16]time.Time // when each partition next needs a look
	idle     map[uint16]bool      // partitions that wait only for nextIdle
	queued   map[uint16]urgency   // of the empty ones that are due. Hundreds may wait for many passes, and need not be judged in each.
	rushes   map[uint16]rush
	nextIdle time.Time // see idleGap
}

// duty is how this host's attempts to change a partition stand. s.mu guards it.
type duty struct {
	epoch   uint64
	wanted  time.Time // since when a change has been called for
	retry   time.Time
	backoff time.Duration

	// These outlast the epoch.
	busy      bool      // a change is running
	awaited   time.Time // when a request last found it unready
	refreshed time.Time // when the ranking was last asked for a later epoch
}

// New makes a Scheduler, which only notes what to look at before Serve.
func New(host *local.Host, verifier *chains.Verifier, observer *outlook.Observer) *Scheduler {
	return &Scheduler{
		host: host, verifier: verifier, observer: observer, wake: make(chan struct{}, 1),
		duties: map[uint16]*duty{}, looks: map[uint16]time.Time{}, idle: map[uint16]bool{},
		queued: map[uint16]urgency{}, rushes: map[uint16]rush{},
	}
}

// Serve starts to follow presence and the roster.
func (s *Scheduler) Serve(proposer *reconfig.Proposer, checker *reconcile.Checker) {
	s.proposer, s.checker = proposer, checker
	s.host.Peers.Watch(checker.Ping, s.concerns.seated, s.lookAround)
	s.host.WatchScene(s.LookAtAll, s.enrol)
}

// duty needs s.mu.
func (s *Scheduler) duty(p uint16) *duty {
	if s.duties[p] == nil {
		s.duties[p] = &duty{}
	}
	d := s.duties[p]
	if epoch := s.observer.Facts(p).Epoch; epoch != d.epoch {
		d.epoch, d.wanted, d.retry, d.backoff = epoch, time.Time{}, time.Time{}, 0
	}
	return d
}

// lookAround has the scheduler look at the partitions that a change in a host may matter to.
func (s *Scheduler) lookAround(key identity.Key) {
	if s.concerns.touch(key) {
		wake.Signal(s.wake)
	}
}

// LookAtAll has it look at every partition.
func (s *Scheduler) LookAtAll() {
	s.lookAtAll.Store(true)
	wake.Signal(s.wake)
}

// enrol follows a change in the roster's hosts. Those come in bursts, so empty partitions wait for the next sweep.
func (s *Scheduler) enrol() {
	s.enrolled.Store(true)
	for _, p := range s.host.Store.Stocked() {
		s.LookAt(p)
	}
}

// LookAt has it look at one.
func (s *Scheduler) LookAt(p uint16) { s.lookAt(p, func(*duty) {}) }

// lookAt is LookAt, after an update of the partition's duty.
func (s *Scheduler) lookAt(p uint16, update func(*duty)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.looks[p] = time.Now()
	delete(s.queued, p)
	update(s.duty(p))
	wake.Signal(s.wake)
}

// Await makes a partition urgent.
func (s *Scheduler) Await(p uint16) {
	s.mu.Lock()
	told := time.Since(s.duty(p).awaited) < awaitGap
	s.mu.Unlock()
	if told {
		return
	}
	s.lookAt(p, func(d *duty) {
		if time.Since(d.awaited) >= urgentFor {
			d.wanted = time.Time{}
			if d.backoff > 0 {
				d.retry, d.backoff = time.Time{}, 0
			}
		}
		d.awaited = time.Now()
	})
}

// Yield implements reconfig.Scheduler.
func (s *Scheduler) Yield(p uint16) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.duty(p).retry = time.Now().Add(local.Jitter(pacing[awaited].stagger))
}

// Busy implements reconfig.Scheduler.
func (s *Scheduler) Busy(p uint16) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.duty(p).busy
}

// Retrying implements reconfig.Scheduler.
func (s *Scheduler) Retrying(p uint16) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.duty(p).backoff > 0
}

// Urgent implements reconfig.Scheduler.
func (s *Scheduler) Urgent(p uint16) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.urgency(p, time.Now()) < exposed
}
