//go:build linux

package main

// Faults of processes.

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// stutter stops every node for up to 150 ms, over and over. On loopback all seats would otherwise hear of a write at
// once.
func (c *Coop) stutter() {
	filter("loss", "meta l4proto udp numgen random mod 100 < 1 drop; ")
	for _, n := range slices.Concat(c.hosts(), c.gateways()) {
		go func() {
			for ; ; sleep(0.3 * rand.Float64()) {
				n.mu.Lock()
				if n.process != nil && n.freezes.Load()%2 == 0 {
					n.signal(syscall.SIGSTOP)
					sleep(0.15 * rand.Float64() * rand.Float64())
					n.signal(syscall.SIGCONT)
				}
				n.mu.Unlock()
			}
		}()
	}
}

// claim keeps a storm away from the nodes, once it has let go of them.
func (c *Coop) claim(nodes ...*Node) {
	for _, n := range nodes {
		for !n.busy.CompareAndSwap(false, true) {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// storm strikes until the returned function is called, which waits for every node to be back.
// At most so many hosts are down at once, besides one gateway and one cut.
func (c *Coop) storm(most int, gap float64) (end func()) {
	var ended, cutting atomic.Bool
	var hosts, gateways atomic.Int64
	wait := func(seconds float64) { within(seconds, ended.Load) }
	strike := func(n *Node, down *atomic.Int64, most int) {
		if down.Load() >= int64(most) || !n.busy.CompareAndSwap(false, true) {
			return
		}
		down.Add(1)
		x := c.random.IntN(10)
		away := []float64{0, 0.4, 1, 3, 6, 12, 25, 70}[c.random.IntN(8)]
		c.faulting.Go(func() {
			if x < 4 {
				c.freeze(n)
				wait(away + 0.2)
				c.thaw(n)
			} else {
				signal := syscall.SIGTERM
				if x < 8 {
					signal = syscall.SIGKILL
				}
				c.fault(signal.String(), n.Name)
				c.stop(signal, n)
				wait(min(away, 25))
				c.start(n)
			}
			down.Add(-1)
			n.busy.Store(false)
		})
	}
	c.faulting.Go(func() {
		for ; !ended.Load(); sleep(c.random.Float64() * 2 * gap) {
			all := c.hosts()
			x := c.random.IntN(10)
			switch {
			case x < 6:
				strike(all[c.random.IntN(len(all))], &hosts, most)
			case x < 9:
				strike(c.gateways()[c.random.IntN(len(c.gateways()))], &gateways, 1)
			case cutting.CompareAndSwap(false, true):
				side := []*Node{all[c.random.IntN(len(all))]}
				for _, n := range slices.Concat(all, c.gateways()) {
					if n != side[0] && c.random.IntN(3) == 0 {
						side = append(side, n)
					}
				}
				way := []string{"both ways", "both ways", "deaf", "mute"}[c.random.IntN(4)]
				length := 1 + c.random.Float64()*14
				c.faulting.Go(func() {
					mend := c.cut(side, way)
					wait(length)
					mend()
					wait(4)
					cutting.Store(false)
				})
			}
		}
	})
	return func() {
		ended.Store(true)
		c.faulting.Wait()
	}
}

// bed puts a laptop away for the night in one of the ways that people do. It returns what wakes it.
func (c *Coop) bed(h *Node) (wake func()) {
	switch rand.IntN(4) {
	case 0:
		c.fault("terminated", h.Name)
		c.stop(syscall.SIGTERM, h)
		return func() { c.start(h) }
	case 1: // its battery runs out
		c.freeze(h)
		return func() {
			c.fault("killed", h.Name)
			c.stop(syscall.SIGKILL, h)
			c.start(h)
		}
	}
	c.closeLids(h)
	return func() { c.thaw(h) }
}
