//go:build linux

package main

// Scenes in which keepers switch laptops off on the word of status, or for a holiday.

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"
)

// switchOff revokes two working laptops in a storm, and wipes each the moment that status allows it. One gets an heir to
// its place. Every home is past its monthly cap, which must hold no repair up.
func switchOff(c *Coop) {
	for _, h := range c.hosts() {
		c.run(h, "host", "--monthly-cap", "0.0001")
	}
	l := c.load(0.2)
	sleep(15)
	leaving, lasting := c.albumSeats(2), c.lastingBlocks()
	c.claim(leaving...)
	end := c.storm(2, 2)
	calmer := time.AfterFunc(time.Duration(span())*time.Second, end)
	parallel(leaving, len(leaving), func(h *Node) {
		held, began := h.heldOf(lasting), c.now()
		c.revoke(h)
		h.lost.Store(true) // it runs on, and counts for nothing
		if h == leaving[0] {
			c.donate(h.Name+"heir", c.keeper(h.Member), h.Home)
		}
		var out string
		if !within(10*60, func() bool { // hosts look through its blocks again after 1, 2, 4 and 8 minutes
			out, _ = c.try(c.owner().Node, "status")
			return strings.Contains(out, h.Name+" may be switched off.")
		}) {
			c.fail("P54 status comes to say that a revoked laptop may be switched off", out)
			return
		}
		c.destroy(h)
		c.say("%s was switched off after %.0f s", h.Name, c.now()-began)
		c.demandHandedOn("P54 a laptop that may be switched off is no longer needed", h, held)
	})
	calmer.Stop()
	end()
	c.cutPower(c.hosts(), func() {}) // after which an index that needed them would be stuck
	c.up(c.hosts()...)
	c.finish(l)
}

// A verdict takes 22 s, and an announced absence is awaited for five minutes.
var holidaySettings = object{"timers": object{"repair_wait": "20s", "reconcile": "30s", "settle": "15s"}, "cache_mb": 0, "spare": 0.75}

// holiday has copies wait for a home that has announced its absence. A home that shares blocks with it is then lost, and
// no block may be left in one home. At last the first turns out to be dead too.
func holiday(c *Coop) {
	large := c.putLarge(20)
	l := c.load(0.5)
	l.repeat(1, 0.5, func() { c.owner().get(album, pick(large...).Key) })
	var blocks []string
	for _, o := range large {
		ids, err := c.owner().blocks(album, o.Key)
		must(err)
		blocks = append(blocks, ids...)
		c.need("a large object gets its rows", 240, func() bool { return len(c.rowsOf(ids[0])) >= 7 })
	}
	blocks = append(blocks, c.lastingBlocks()...)
	in := func(homes int) []string {
		return only(blocks, func(id string) bool { return len(holders(c.hosts(), id, time.Now())) < homes })
	}
	fullest := func(ids []string) *Node {
		return slices.MaxFunc(c.hosts(), func(a, b *Node) int { return len(a.heldOf(ids)) - len(b.heldOf(ids)) })
	}
	c.need("every block has three homes", 120, func() bool { return len(in(3)) == 0 })

	absent := fullest(blocks)
	held := len(absent.heldOf(blocks))
	c.run(absent, "host", "--away", "30")
	c.stop(syscall.SIGTERM, absent)
	absent.lost.Store(true)
	c.fault("a holiday", absent.Name)
	sleep(60)
	waiting := in(3)
	c.say("%d of its %d blocks wait for %s", len(waiting), held, absent.Name)
	c.count("blocks that waited for a laptop on holiday", len(waiting))
	if out, _ := c.try(c.owner().Node, "status"); len(in(3)) > 0 && strings.Contains(out, "Nothing to repair") {
		c.fail("P54 status does not hide copies that wait", out)
	}

	c.destroy(fullest(waiting)) // and nobody says so
	began := c.now()
	c.count("blocks that were left in one home", len(in(2)))
	if !within(150, func() bool { return len(in(2)) == 0 }) {
		c.fail("P4 a block whose second holder is gone waits no longer", fmt.Sprint(in(2)))
	}
	c.say("every block is in two homes again after %.0f s", c.now()-began)

	c.destroy(absent)
	for _, h := range c.where(func(n *Node) bool { return n.Home != "" && n.lost.Load() }) {
		c.revoke(h)
	}
	c.finish(l)
}
