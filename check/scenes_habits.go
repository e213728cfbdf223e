//go:build linux

package main

// Nights that teach habits and then change them, while blocks move and homes are lost.

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"
)

const day = 24.0 // seconds

func habits(c *Coop) {
	const nights, turn = 18, 9
	hosts := c.hosts()
	c.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	var watched []string
	for range 400 {
		b := pick(buckets...)
		key := freshKey()
		if c.owner().put(b, key, 40_000).ok() {
			ids, _ := c.owner().blocks(b, key)
			watched = append(watched, ids...)
		}
	}
	c.readBack(3)
	// A block has three homes, less those that were destroyed since it last had three. Moving may never cost it one.
	last := map[string][]string{}
	due := map[string]int{}
	census := func() (moved int) {
		for _, id := range watched {
			homes := holders(c.hosts(), id, time.Now().Add(time.Hour))
			if len(homes) < due[id] { // the look may have crossed a move
				homes = holders(c.hosts(), id, time.Now().Add(time.Hour))
			}
			c.count("counts of a block's homes while habits changed", 1)
			if len(homes) < due[id] {
				c.fail(
					"P68 a move costs no copy",
					fmt.Sprintf("at %.0f s, %s went from %v to %v", c.now(), id, last[id], homes),
				)
			}
			if last[id] != nil &&
				slices.ContainsFunc(homes, func(h string) bool { return !slices.Contains(last[id], h) }) {
				moved++
			}
			last[id] = homes
			due[id] = min(3, len(homes))
		}
		return moved
	}
	lose := func(h *Node) []*Node {
		census()
		lost := c.where(func(n *Node) bool { return n.Home == h.Home && !n.lost.Load() })
		c.destroy(lost...)
		for id, homes := range last {
			if slices.Contains(homes, h.Home) {
				due[id]--
			}
		}
		c.say("%s is lost", h.Home)
		return lost
	}
	census()
	l := c.load(1)
	for night := range nights {
		owls := hosts[:4]
		if night >= turn {
			owls = hosts[4:8]
		}
		began := c.now()
		moved := 0
		var wake []func()
		for _, h := range hosts {
			if !h.lost.Load() && !slices.Contains(owls, h) {
				wake = append(wake, c.bed(h))
				sleep(0.5)
			}
		}
		sleep(began + day*0.4 - c.now())
		atNight := census()
		for _, up := range wake {
			up()
		}
		for struck := false; c.now() < began+day; sleep(0.5) {
			moved += census()
			if struck || night != turn-2 && night != nights-2 || moved == 0 && c.now() < began+day-2 {
				continue
			}
			struck = true
			if night < turn { // a home that blocks are moving to, which is revoked
				for _, h := range lose(owls[0]) {
					c.faulting.Go(func() {
						c.revoke(h)
						c.stop(syscall.SIGTERM, c.node(h.Member))
					})
					if len(c.home(0)) == 0 {
						c.faulting.Wait()
					}
				}
			} else { // and one that they are leaving, of which nobody says a word
				lose(hosts[slices.IndexFunc(hosts, func(h *Node) bool { return !h.lost.Load() })])
			}
		}
		var streaks []string
		for _, h := range owls {
			diary, _ := os.ReadFile(filepath.Join(h.dir, "habit.json"))
			streaks = append(streaks, h.Name+string(regexp.MustCompile(`:\d+(\.\d)?`).Find(diary)))
		}
		c.count("watched blocks that gained a home", moved+atNight)
		c.say(
			"night %d: %d of %d blocks gained a home at night, and %d by day; days awake: %v",
			night+1,
			atNight,
			len(watched),
			moved,
			streaks,
		)
	}
	c.faulting.Wait()
	c.finish(l)
}
