//go:build linux

package main

// Scenes in which laptops join and retire.

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"time"
)

// retire has two laptops retire in a storm, and destroys each the moment that it says that is safe. Then a home is
// lost.
func retire(c *Coop) {
	l := c.load(0.1)
	l.straddle()
	sleep(15)
	kept := c.lastingBlocks()
	leaving := []*Node{c.node("h0b"), c.node("h6")}
	c.claim(leaving...)
	end := c.storm(2, 2)
	calmer := time.AfterFunc(90*time.Second, end)
	parallel(leaving, 2, func(h *Node) {
		held := h.heldOf(kept)
		began := c.now()
		c.run(h, "host", "--retire")
		c.fault("retire", h.Name)
		sleep(3 * rand.Float64())
		c.stop(syscall.SIGKILL, h)
		c.up(h)
		out, _ := c.try(h, "retire")
		if !strings.Contains(out, "It is safe to unplug") {
			c.fail("P15 a laptop can retire", h.Name+": "+out)
			return
		}
		c.destroy(h)
		c.say("%s retired in %.0f s", h.Name, c.now()-began)
		c.demandHandedOn("P15 a retired laptop has handed on all it held", h, held)
		c.revoke(h)
	})
	calmer.Stop()
	end()
	c.claim(c.home(1)...)
	c.destroy(c.home(1)...)
	sleep(10)
	c.finish(l)
}

// lastingBlocks names the blocks of the objects that the load neither replaces nor deletes.
func (c *Coop) lastingBlocks() (lasting []string) {
	for _, name := range c.written() {
		if strings.HasPrefix(name[1], "old/") || strings.HasPrefix(name[1], "once/") {
			if ids, _ := c.owner().blocks(name[0], name[1]); len(ids) < 7 { // the larger ones are about to be deleted
				lasting = append(lasting, ids...)
			}
		}
	}
	return lasting
}

func (n *Node) heldOf(ids []string) []string {
	return only(ids, func(id string) bool { return n.has("blocks", id, time.Now()) })
}

// demandHandedOn wants three homes to have each block now, without the laptop that has gone.
func (c *Coop) demandHandedOn(promise string, gone *Node, held []string) {
	for _, id := range held {
		c.count("blocks of a laptop that has gone counted", 1)
		short := len(holders(c.hosts(), id, time.Now())) < 3
		if short && len(holders(c.hosts(), id, time.Now())) < 3 { // the first look may have crossed a move
			c.fail(promise, fmt.Sprintf("%s held %s, which is in %v", gone.Name, id, holders(c.hosts(), id, time.Now())))
		}
	}
}

// grow admits homes as fast as the keepers' allowances permit.
func (c *Coop) grow(most int) {
	keepers := []*Node{c.keeper("k0"), c.keeper("k1"), c.keeper("k2")}
	for began, n := c.now(), len(keepers); n < most; n = len(keepers) {
		goal := min(most, n+n/3*2)
		var newcomers sync.WaitGroup
		for i := n; i < goal; i++ {
			newcomers.Go(func() { c.admit(i, keepers[(i-n)/2*3:][:3]) })
		}
		newcomers.Wait()
		for _, k := range keepers {
			c.need(
				k.Name+" sees every home",
				120,
				func() bool { return strings.Count(c.run(k, "members"), " on 1 laptop") == goal },
			)
		}
		for _, k := range keepers[:min(n, max(3, goal/2+1))] {
			c.run(k, "settle", "--yes")
		}
		for i := n; i < goal; i++ {
			keepers = append(keepers, c.node(fmt.Sprint("k", i)))
		}
		failed, _ := c.refusals(began, c.now())
		c.say("%d homes; %d requests have failed", goal, len(failed))
	}
}

// growth has no faults, so no request may fail.
func growth(c *Coop) {
	began := c.now()
	l := c.load(0.2)
	c.grow(*homes)
	sleep(60)
	l.end()
	c.demandNoRefusal("P39 growing fails no request", began)
	c.finish(l)
}

// turnover replaces every founding laptop while one gateway is off. It then returns, knowing none of the hosts.
func turnover(c *Coop) {
	absent := c.owners[2]
	founders := c.hosts()
	absent.lost.Store(true)
	c.stop(syscall.SIGTERM, absent.Node)
	l := c.load(0.1)
	l.straddle()
	c.grow(7)
	parallel(founders, len(founders), func(h *Node) {
		out, _ := c.try(h, "retire")
		if !strings.Contains(out, "It is safe to unplug") {
			c.fail("P15 a laptop can retire", h.Name+": "+out)
			return
		}
		c.fault("retire", h.Name)
		c.destroy(h)
		c.revoke(h)
		c.say("%s has retired", h.Name)
	})
	for _, n := range c.where(func(n *Node) bool { return n.Home != "" && !n.lost.Load() || n == absent.Node }) {
		c.adopt(n) // so that it has the address of a laptop that is left
	}
	c.start(absent.Node)
	absent.lost.Store(false)
	sleep(20)
	end := c.storm(1, 2)
	sleep(30)
	end()
	c.finish(l)
}

// churn admits homes, retires the founders' laptops and plays a night, all in a storm.
func churn(c *Coop) {
	k := []*Node{c.keeper("k0"), c.keeper("k1"), c.keeper("k2")}
	l := c.wide(0.3)
	l.straddle()
	end := c.storm(1, 2)
	for i := 4; i < 6; i++ {
		c.admit(i, k)
	}
	for _, h := range []*Node{c.node("h0"), c.node("h1")} {
		c.claim(h)
		c.up(h) // the storm may have only just started it
		out, _ := c.try(h, "retire")
		if !strings.Contains(out, "It is safe to unplug") {
			c.fail("P15 a laptop can retire", h.Name+": "+out)
			h.busy.Store(false)
			continue
		}
		c.fault("retire", h.Name)
		c.destroy(h)
		c.revoke(h)
		c.say("%s has retired", h.Name)
	}
	end()
	c.oneNight(2, 4, 10)
	c.finish(l)
}
