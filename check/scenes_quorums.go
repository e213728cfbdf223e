//go:build linux

package main

// Scenes on the edge of the quorums.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
)

// bareMajority leaves the album with just a majority of its seats, which can read and cannot write. It then swaps the
// seats that are away for as many others. In that instant one seat, which is in both majorities, goes back to an image
// from before the last writes, and cannot see that it has.
func bareMajority(c *Coop) {
	c.stockSubjects()
	l := c.load(0.5)
	l.repeat(3, 0.3, l.contest)
	l.repeat(2, 0.3, func() { l.newSubject(lastingBucket()).play() })
	l.repeat(4, 0.05, func() {
		key := hotKey(40 + rand.IntN(8))
		c.owner().put(album, key, 24)
		c.owner().read("HEAD", album, key, 0, 0, nil)
	})
	forgetful := c.albumSeats(1)[0]
	for until := c.now() + *length; c.now() < until; sleep(pick(0.5, 3, 10)) {
		others := only(c.servingAlbum(), func(h *Node) bool { return h != forgetful })
		rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
		half := len(others) / 2
		c.count(fmt.Sprintf("swaps among %d seats", len(others)+1), 1)
		forgetful.takeImage()
		c.closeLids(others[:half]...)
		sleep(pick(0.2, 1, 3, 8))
		c.closeLids(others[half:][:half]...)
		c.changeDisk()
		c.cutPower([]*Node{forgetful}, forgetful.putImageBack)
		c.fault("disk image", forgetful.Name)
		c.start(forgetful)
		c.thaw(others[:half]...)
		sleep(pick(1., 4, 12))
		c.thaw(others...)
	}
	c.finish(l)
}

// servingAlbum gives the hosts that serve the partition with the most records.
func (c *Coop) servingAlbum() []*Node {
	var fullest seat
	for _, s := range c.albumSeats(1)[0].seats() {
		if s.Records > fullest.Records {
			fullest = s
		}
	}
	return only(c.hosts(), func(h *Node) bool {
		return len(only(h.seats(), func(s seat) bool { return s.Serving && s.Partition == fullest.Partition })) > 0
	})
}

// forks has a changing majority of the hosts serve, while the rest are off. Between such spells the same few hosts may go
// back to images from several spells ago, and devices may crash or stay off. So the partitions get branches that most
// of those who are on have forgotten.
func forks(forgetful int) func(*Coop) {
	return func(c *Coop) {
		victims := c.hosts()[:forgetful]
		for _, h := range victims {
			h.takeImage()
		}
		for until := c.now() + *length; c.now() < until; {
			l := c.emptyWrites()
			sleep(pick(3., 8, 25, 25))
			if forgetful > 1 { // a write that only they had would be lost with them, so it gets time to spread
				l.end()
				sleep(2)
			}
			hosts := c.hosts()
			rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
			on := hosts[:min(len(hosts), len(hosts)/2+pick(1, 1, 1, 2))]
			back := rand.IntN(3) > 0
			c.cutPower(only(hosts, func(h *Node) bool {
				return !slices.Contains(on, h) || back && slices.Contains(victims, h) || rand.IntN(2) == 0
			}), func() {
				for _, h := range only(victims, func(*Node) bool { return back }) {
					c.changeDisk()
					shell("cp", "--sparse=always", h.disk+".old", h.disk+".img")
					c.fault("disk image", h.Name)
				}
			})
			for _, h := range only(victims, func(*Node) bool { return rand.IntN(3) == 0 }) {
				h.takeImage()
			}
			c.stop(syscall.SIGKILL, only(c.gateways(), func(*Node) bool { return rand.IntN(3) == 0 })...)
			c.start(only(c.gateways(), func(*Node) bool { return rand.IntN(12) > 0 })...)
			c.start(on...)
			c.say("on: %v; images put back: %v", namesOf(on), back)
			l.ended.Store(true)
		}
		c.up(slices.Concat(c.hosts(), c.gateways())...)
		sleep(15)
		c.finish(&Load{Coop: c})
	}
}

// emptyWrites changes keys with objects that have no blocks, so that only the index can lose them.
func (c *Coop) emptyWrites() *Load {
	l := &Load{Coop: c}
	l.repeat(12, 0.1, func() {
		g, bucket, key := c.owner(), pick(buckets...), hotKey(rand.IntN(40))
		if bucket == album && rand.IntN(2) == 0 {
			g = c.guests[0]
		}
		switch x := rand.IntN(10); {
		case x < 2:
			g.put(bucket, key, 0)
		case x < 3:
			g.delete(bucket, key)
		case x < 4:
			g.list(bucket, "hot/", "", "", 1000, 1)
		default:
			g.read("HEAD", bucket, key, 0, 0, nil)
		}
	})
	return l
}
