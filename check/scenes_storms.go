//go:build linux

package main

// Scenes in which processes and the network fail.

import (
	"math/rand/v2"
	"slices"
)

// calm has no faults, so no request may fail.
func calm(c *Coop) {
	began := c.now()
	l := c.load(0.05)
	l.more(0.05)
	sleep(*length / 3)
	l.end()
	c.demandNoRefusal("P31 without a fault no request fails", began)
	c.finish(l)
}

// logNames puts some buckets out of reach, but not all. The logs that are searched afterwards must name none.
func logNames(c *Coop) {
	for i := range 4 {
		lids := c.hosts()[i:][:3]
		c.freeze(lids...)
		c.owners[0].findBucket(album)
		c.thaw(lids...)
		sleep(5)
	}
}

func storm(c *Coop) {
	l := c.load(0.1)
	l.straddle()
	end := c.storm(3, 1.5)
	sleep(*length)
	end()
	c.finish(l)
}

func wideStorm(c *Coop) {
	l := c.wide(0.15)
	c.weather(max(1, c.homes/2))
	c.finish(l)
}

// straddle closes gateways' lids in the middle of their requests, for up to seven generations.
func straddle(c *Coop) {
	l := c.load(0.1)
	l.straddle()
	for end := c.now() + *length; c.now() < end; sleep(4) {
		lids := []*Node{c.owner().Node, c.guests[0].Node}
		c.freeze(lids...)
		sleep(pick(12., 25, 45, 70))
		c.thaw(lids...)
	}
	c.finish(l)
}

// stalls stops many nodes at once, with their packets kept for later, and lets them go one by one.
func stalls(c *Coop) {
	l := c.wide(0.15)
	l.straddle()
	for until := c.now() + *length; c.now() < until; sleep(2 + 6*rand.Float64()) {
		share := pick(0.3, 0.5, 0.9)
		stalled := slices.DeleteFunc(
			slices.Concat(c.hosts(), c.gateways()),
			func(*Node) bool { return rand.Float64() > share },
		)
		rand.Shuffle(len(stalled), func(i, j int) { stalled[i], stalled[j] = stalled[j], stalled[i] })
		for _, n := range stalled {
			c.freeze(n)
			sleep(0.3 * rand.Float64())
		}
		sleep(pick(1., 3, 11, 30))
		for _, n := range stalled {
			c.thaw(n)
			sleep(pick(0, 0.1, 1))
		}
	}
	c.finish(l)
}

// overload asks for several times what the uplinks carry.
func overload(c *Coop) {
	l := c.load(0.3)
	for _, g := range c.owners {
		l.repeat(40, 0.5, func() {
			b := pick(buckets...)
			if rand.IntN(2) == 0 {
				g.get(b, oldKey(2))
			} else if key := pick(hotKey(0), freshKey()); !g.put(b, key, pick(100_000, 600_000, 2_300_000)).ok() {
				c.owner().read("HEAD", b, key, 0, 0, nil)
			}
		})
	}
	sleep(*length / 2)
	c.recover(l)
	for _, o := range c.all() {
		if o.Code == "SlowDown" &&
			slices.Contains([]string{"HEAD", "LIST", "DELETE", "BATCH-DELETE", "PART"}, o.Kind) {
			c.fail("P29 a part, HEAD, LIST or DELETE is never refused for overload", "", o)
		}
	}
	c.readBack(3)
}

// tangledStorm has the usual load, with whatever the scene's shape adds, in a storm and on tangled paths.
func tangledStorm(c *Coop) {
	l := c.load(0.4)
	if c.versions {
		l.repeat(6, 0.3, l.versionRace)
		l.repeat(4, 1, l.besiege)
	}
	if c.large {
		l.repeat(1, 3, l.copyLarge)
	}
	sleep(20)
	c.weather(max(1, c.homes/3))
	c.finish(l)
}

// weather plays a storm on tangled paths, with at most so many hosts down.
func (c *Coop) weather(most int) {
	endStorm := c.storm(most, 2)
	endTangle := c.tangle()
	sleep(*length)
	endStorm()
	endTangle()
}
