//go:build linux

package main

// Scenes in which requests race.

import (
	"fmt"
	"math/rand/v2"
	"syscall"
)

func races(c *Coop) {
	l := &Load{Coop: c}
	l.repeat(12, 0.05, l.race)
	sleep(20)
	end := c.storm(2, 1.5)
	sleep(*length)
	end()
	c.finish(l)
}

func swaps(c *Coop) {
	l := &Load{Coop: c}
	l.repeat(10, 0.3, l.contest)
	l.repeat(3, 0.3, l.repeatLate)
	sleep(15)
	c.weather(max(1, c.homes/3))
	c.finish(l)
}

func crowds(c *Coop) {
	l := &Load{Coop: c}
	l.crowd()
	l.crowd()
	sleep(20)
	c.weather(max(1, c.homes/3))
	c.finish(l)
}

// halfWritten has a writer on a bad line, whose records reach the seats one by one, while others read without pause.
func halfWritten(c *Coop) {
	l := &Load{Coop: c}
	writer := c.owners[2]
	if !*lag {
		c.stutter()
	}
	filter("line", "meta l4proto udp ip saddr "+writer.ip+" numgen random mod 100 < 50 drop; ")
	for _, b := range buckets[1:5] {
		l.repeat(1, 0.01, func() {
			writer.put(b, hotKey(0), 0)
			writer.delete(b, hotKey(0))
		})
		l.repeat(2, 0.005, func() {
			g := pick(c.owners[:2]...)
			if rand.IntN(4) == 0 {
				g.list(b, "hot/", "", "", 5, 1)
			} else {
				g.read("HEAD", b, hotKey(0), 0, 0, nil)
			}
		})
	}
	for end := c.now() + *length/3; c.now() < end; {
		sleep(3 + 4*rand.Float64())
		c.fault("killed", writer.Name)
		c.stop(syscall.SIGKILL, writer.Node)
		c.start(writer.Node)
	}
	unfilter("line")
	c.finish(l)
}

// impatient has clients that hang up and then write again elsewhere, while gateways and hosts stall.
// What they gave up on is a failed write, which must not replace the later one.
func impatient(c *Coop) {
	l := &Load{Coop: c}
	for i := range 18 {
		b := buckets[i%len(buckets)]
		key := hotKey(10 + i)
		hasty := &Client{
			Node:     c.owners[2].Node,
			record:   c.Record,
			patience: func() float64 { return pick(0.005, 0.02, 0.1, 0.3, 0.3) },
		}
		l.repeat(1, 0.02, func() {
			var o *Op
			switch rand.IntN(4) {
			case 0:
				o = hasty.delete(b, key)
			case 1:
				o = hasty.copy(b, oldKey(0), b, key)
			default:
				o = hasty.put(b, key, pick(0, 500, 40_000))
			}
			g := c.owners[i%2]
			if !o.ok() && g.put(b, key, 100).ok() {
				c.count("writes that followed one that its client gave up", 1)
				within(10, func() bool { return hasty.freezes.Load()%2 == 0 })
				sleep(0.4)
				g.get(b, key)
			}
		})
	}
	for end := c.now() + *length; c.now() < end; sleep(1 + rand.Float64()) {
		stalled := []*Node{c.owners[2].Node, pick(c.hosts()...)}[:pick(1, 1, 2)]
		c.freeze(stalled...)
		sleep(pick(0.8, 1.5, 2.5, 4))
		c.thaw(stalled...)
	}
	c.recover(l)
	c.readBack(3)
}

// duels has many short races of a few requests each, so that with -slow every order of their rounds comes up.
func duels(c *Coop) {
	l := &Load{Coop: c}
	l.repeat(30, 0.05, func() {
		bucket := fmt.Sprint(lifePrefix, marker, next())
		for range 4 {
			o := l.owner().makeBucket(bucket)
			if !o.ok() && o.Status != 409 || l.ended.Load() {
				return
			}
			parallel(l.owners, 3, func(g *Client) { g.cors(bucket, "GET") })
			moves := []func(*Client){
				func(g *Client) { g.deleteBucket(bucket) },
				func(g *Client) { g.put(bucket, raceKey(0), pick(0, 50)) },
				func(g *Client) {
					g.get(bucket, raceKey(0))
					g.list(bucket, "", "", "", 5, 1)
				},
				pick(
					func(g *Client) { g.deleteBucket(bucket) },
					func(g *Client) { g.makeBucket(bucket) },
					func(g *Client) { g.cors(bucket, "PUT") },
					func(g *Client) { g.delete(bucket, raceKey(0)) },
				),
			}
			parallel(moves, 4, func(move func(*Client)) {
				sleep(0.4 * rand.Float64() * rand.Float64())
				move(l.owner())
			})
			l.owner().get(bucket, raceKey(0))
			l.owner().delete(bucket, raceKey(0))
		}
	})
	for _, b := range buckets[:4] {
		l.repeat(2, 0.05, func() {
			pick(
				func() { l.owner().put(b, hotKey(0), 0) },
				func() { l.owner().put(b, hotKey(0), 30) },
				func() { l.owner().delete(b, hotKey(0)) },
			)()
		})
		l.repeat(2, 0.03, func() {
			pick(func() { l.owner().look(b, hotKey(0)) }, func() { l.owner().list(b, "hot/", "", "", 5, 1) })()
		})
	}
	l.repeat(3, 0.1, l.uploadRace)
	l.repeat(1, 0.1, func() { l.guests[0].put(album, albumKey(skewed(albumKeys)), 30) })
	l.repeat(1, 0.2, func() { l.guests[1].list(album, "year0/", "", "", 100, 1) })
	sleep(*length / 2)
	end := c.storm(1, 4)
	sleep(*length / 2)
	end()
	c.finish(l)
}
