//go:build linux

package main

// A scene on the edge of a wide epoch's quorums.

import (
	"fmt"
	"math/rand/v2"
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
