//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
)

// upgrade runs an earlier release, and replaces it node by node under load. Uploads and deleted buckets straddle that.
func upgrade(c *Coop) {
	l := &Load{Coop: c}
	for _, g := range c.owners {
		l.repeat(3, 0.1, func() { l.step(g, buckets[skewed(len(buckets))]) })
	}
	var uploads []*upload
	for i := range 4 {
		b := fmt.Sprint(lifePrefix, marker, i)
		g := c.owner()
		g.makeBucket(b)
		g.put(b, bigKey(0), 100)
		if i%2 == 0 {
			g.delete(b, bigKey(0))
			g.deleteBucket(b)
		}
		u := g.begin(buckets[i], freshKey())
		if u != nil && u.part(g, 1).ok() {
			uploads = append(uploads, u)
		}
	}
	sleep(20)
	nodes := slices.Concat(c.hosts(), c.gateways())
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	for _, n := range nodes {
		c.fault("upgrade", n.Name)
		c.stop(pick(syscall.SIGTERM, syscall.SIGKILL), n)
		n.program = os.Getenv("KEYROUTE")
		c.start(n)
		if rand.IntN(2) == 0 { // killed while it converts its files
			sleep(0.15 * rand.Float64())
			c.stop(syscall.SIGKILL, n)
			c.start(n)
		}
		sleep(pick(1., 4, 12))
	}
	program = os.Getenv("KEYROUTE")
	c.recover(l)
	l = c.wide(0.2)
	for _, u := range uploads {
		u.parts(c.owner())
		u.complete(c.owner(), u.latest())
	}
	end := c.storm(2, 2)
	sleep(40)
	end()
	c.finish(l)
}
