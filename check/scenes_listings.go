//go:build linux

package main

// Scenes about listings' snapshots.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// noSnapshots keeps spoiling the album's snapshots, so that gateways list from their own copies, while tombstones
// expire.
func noSnapshots(c *Coop) {
	l := c.wide(0.25)
	for _, g := range slices.Concat(c.owners, c.guests) {
		l.repeat(1, 0.3, func() { g.list(album, pick("", "big/", "hot/", "year0/"), "", "", 1000, 1) })
	}
	end := c.storm(1, 4)
	for until := c.now() + *length; c.now() < until; sleep(pick(1., 3, 8, 20)) {
		c.fault("lose snapshots", "")
		for _, h := range c.hosts() {
			packs, _ := filepath.Glob(filepath.Join(h.dir, "index", "listings", "*", "*", "*"))
			for _, pack := range packs {
				os.Remove(pack)
			}
		}
		g := pick(c.gateways()...)
		if g.busy.CompareAndSwap(false, true) { // so that it has no pages in memory
			c.stop(syscall.SIGKILL, g)
			c.start(g)
			g.busy.Store(false)
		}
	}
	end()
	c.finish(l)
}

// huge keeps thousands of names changing in a storm, so that snapshots fall far behind and large merges are cut off.
func huge(c *Coop) {
	const names = 9000
	key := func(i int) string {
		return fmt.Sprintf("huge/%02d/%s%04d", i%names/100, marker, i%names) + strings.Repeat("y", i%3*100)
	}
	l := &Load{Coop: c}
	l.repeat(2, 0.5, func() {
		first := rand.IntN(names)
		g := pick(c.owner(), c.owner(), c.guests[0])
		parallel(upTo(pick(100, 600, 2500)), 12, func(i int) {
			if !l.ended.Load() {
				g.put(album, key(first+i), pick(0, 0, 0, 24))
			}
		})
	})
	l.repeat(1, 6, func() {
		var keys []string
		for i, n := rand.IntN(names), pick(30, 300, 1000); len(keys) < n; i++ {
			keys = append(keys, key(i))
		}
		c.owner().deleteMany(album, keys)
	})
	for _, g := range slices.Concat(c.owners, c.guests) {
		l.repeat(1, 0.5, func() {
			g.list(
				album,
				pick("huge/", "huge/", fmt.Sprint("huge/", rand.IntN(9))),
				pick("", "", "/"),
				pick("", key(rand.IntN(names)), key(rand.IntN(names))),
				pick(50, 400),
				2,
			)
		})
	}
	end := c.storm(2, 3)
	sleep(*length)
	end()
	c.finish(l)
}
