// Package reconcile keeps hosts in step between changes of seats. A Checker compares epochs and digests with the other seats
// and the standbys, and has whichever is behind catch up. A Visitor does that for removed laptops, which may call nobody.
package reconcile

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/chains"
	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/outlook"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// Checker is safe for concurrent use.
type Checker struct {
	host     *local.Host
	copier   *copies.Copier
	verifier *chains.Verifier
	observer *outlook.Observer
	lookAt   func(p uint16)

	refreshing atomic.Int32  // see refresh
	recheck    chan struct{} // the other seats should hear from this host soon
	parked     chan struct{} // this host may have become a parked replica

	mu        sync.Mutex
	checked   map[uint16]time.Time             // when another seat last compared notes
	announce  map[uint16]bool                  // the next check is due whoever leads
	unsettled map[identity.Key]map[uint16]bool // see FollowUp
}

// NewChecker makes a Checker, which does nothing before Serve. It calls lookAt for a partition that may need a change of seats.
func NewChecker(
	host *local.Host, copier *copies.Copier, verifier *chains.Verifier, observer *outlook.Observer, lookAt func(p uint16),
) *Checker {
	return &Checker{
		host: host, copier: copier, verifier: verifier, observer: observer, lookAt: lookAt,
		recheck: make(chan struct{}, 1), parked: make(chan struct{}, 1),
		checked: map[uint16]time.Time{}, announce: map[uint16]bool{}, unsettled: map[identity.Key]map[uint16]bool{},
	}
}

// Run checks until ctx ends.
func (s *Checker) Run(ctx context.Context) {
	s.refresh()
	s.host.Tasks.Go(s.keepDelivering)
	s.host.Tasks.Go(s.keepAcquainting)
	s.keepChecking(ctx)
}

// Recheck has the other seats hear from this host soon.
func (s *Checker) Recheck() { wake.Signal(s.recheck) }

// Woke has a host that has slept find out what became of its seats. Empty partitions are checked seldom, and their
// clocks have stood still, so those are all made due.
func (s *Checker) Woke() {
	s.refresh()
	empty := slices.DeleteFunc(s.host.Held(), func(p uint16) bool { return s.host.Store.Status(p).Sum.Count > 0 })
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range empty {
		s.announce[p] = true
	}
}

// Adopted follows a new epoch. If this host has a seat in it that does not serve, the other seats may not know that.
func (s *Checker) Adopted(p uint16, idle bool) {
	if s.host.Store.Status(p).Config.Parked() {
		wake.Signal(s.parked)
	}
	if idle {
		s.mu.Lock()
		s.announce[p] = true
		s.mu.Unlock()
		s.Recheck()
	}
}

// refresh asks after every seat that is urgent. Most have long moved on, so the checks wait: they would open a session
// to each former seat. Where all homes are near, the checks are enough.
func (s *Checker) refresh() {
	if !s.host.Scene().Large() {
		return
	}
	s.refreshing.Add(1)
	s.host.Tasks.Go(func(ctx context.Context) {
		defer s.refreshing.Add(-1)
		if wake.After(ctx, local.WakeWait) {
			s.refreshAll(ctx)
		}
	})
}

func (s *Checker) refreshAll(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(epochsAtOnce)
	for _, p := range s.host.Held() {
		if s.host.Store.Status(p).Sum.Count > 0 || s.host.Scene().Laptops >= outlook.FewSeatsFrom {
			group.Go(func() error { s.verifier.Refresh(ctx, p); return nil })
		}
	}
	_ = group.Wait() // none fails
}

// TakeLeave compares notes with the partitions' other seats. They hear that this host is leaving, and it
// hears of the seats that have gone.
func (s *Checker) TakeLeave(partitions []uint16) {
	shared := map[identity.Key][]uint16{}
	for _, p := range partitions {
		for _, held := range s.host.Store.Status(p).Config.Seats {
			shared[held.Key] = append(shared[held.Key], p)
		}
	}
	delete(shared, s.host.Self.Key)
	for key, partitions := range shared {
		s.host.Tasks.Go(func(ctx context.Context) { s.check(ctx, key, partitions) })
	}
}
