//go:build linux

package main

// Faults that end no host, and the storms that are made with them.

import (
	"math/rand/v2"
	"sync"
	"syscall"
)

// borrow keeps other faults away from a node while do runs. It does nothing if one has it already.
func borrow(n *Node, do func()) {
	if n.busy.CompareAndSwap(false, true) {
		do()
		n.busy.Store(false)
	}
}

func between(least, most float64) float64 { return least + rand.Float64()*(most-least) }

// pauses closes lids and freezes hosts, and freezes or kills gateways in the middle of a large PUT. It strikes a mean of
// so many seconds apart, until the returned function is called.
func (c *Coop) pauses(gap float64) (end func()) {
	l := &Load{Coop: c}
	var strikes sync.WaitGroup
	nap := func(pause func(...*Node), seconds float64) {
		for range 1 + rand.IntN(max(2, len(c.hosts())/30)) {
			h := pick(c.hosts()...)
			strikes.Go(func() {
				borrow(h, func() {
					pause(h)
					l.rest(seconds)
					c.thaw(h)
				})
			})
		}
	}
	l.workers.Go(func() {
		for i := 0; !l.ended.Load(); i++ {
			switch i % 8 {
			case 0, 3, 5:
				nap(c.closeLids, between(1, 15))
			case 1, 4, 7:
				nap(c.freeze, between(0.3, 10))
			default:
				g := c.owner()
				strikes.Go(func() { g.put(pick(buckets...), hotKey(skewed(4)), int(between(5e5, 25e5))) })
				strikes.Go(func() { l.strike(g.Node, between(0.05, 1.5), between(0.2, 10)) })
			}
			l.rest(between(0, 2*gap))
		}
	})
	return func() {
		l.end()
		strikes.Wait()
	}
}

// strike waits, and then freezes or kills a gateway for a while.
func (l *Load) strike(n *Node, wait, seconds float64) {
	borrow(n, func() {
		sleep(wait)
		if rand.IntN(2) == 0 {
			l.freeze(n)
		} else {
			l.fault("killed", n.Name)
			l.stop(syscall.SIGKILL, n)
		}
		l.rest(seconds)
		l.thaw(n)
		l.start(n)
	})
}

// tempest is pauses in a storm, which adds kills, stops and cuts.
func (c *Coop) tempest(gap float64) (end func()) {
	endStorm := c.storm(max(2, len(c.hosts())/3), gap)
	endPauses := c.pauses(1.5 * gap)
	return func() {
		var both sync.WaitGroup
		both.Go(endStorm)
		both.Go(endPauses)
		both.Wait()
	}
}

// span is how long the faults of a short scene last.
func span() float64 { return *length / 3 }

// release lets storms have claimed nodes again.
func release(nodes ...*Node) {
	for _, n := range nodes {
		n.busy.Store(false)
	}
}

// blackout kills nodes in one instant, and starts them again after so many seconds.
func (c *Coop) blackout(nodes []*Node, seconds float64) {
	c.cutPower(nodes, func() {})
	sleep(seconds)
	c.start(nodes...)
}

// idle claims the nodes that no fault has.
func idle(nodes []*Node) []*Node {
	return only(nodes, func(n *Node) bool { return n.busy.CompareAndSwap(false, true) })
}
