//go:build linux

package main

// A scene in which devices of the last release meet a roster that is full of what they cannot read.

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
)

const week = 10 // seconds

var quickWeeks = object{"timers": object{"settle": fmt.Sprint(week, "s"), "trial": "5s"}}

// leftBehind takes the last release across the rise under load. A laptop and one of the owner's gateways are off
// throughout, and a guest runs on. Members then use all that the level adds to the roster. The three must be refused,
// be told why, and get the chosen release from the others.
// With an odd seed the vote brings the rise. With an even one keepers upgrade by hand, and the vote comes last.
func leftBehind(c *Coop) {
	var keepers, managers []*Node
	for i := range c.homes {
		keepers = append(keepers, c.keeper(fmt.Sprint("k", i)))
	}
	for i := range c.bystanders {
		managers = append(managers, c.keeper(fmt.Sprint("m", i)))
	}
	for _, h := range c.hosts() {
		c.run(h, "upgrade", "follow")
	}
	laptop, absent, present, desk := c.hosts()[0], c.owners[2], c.guests[0], c.owners[0].Node
	before := c.level(desk)
	for _, n := range []*Node{laptop, absent.Node} {
		n.lost.Store(true)
		c.stop(syscall.SIGTERM, n)
	}
	for _, n := range c.nodes {
		n.program = program
	}
	program = os.Getenv("KEYROUTE")
	devices := slices.Concat(keepers, managers, []*Node{desk, c.owners[1].Node, c.guests[1].Node})
	vote := func() {
		bundle, hash := c.nextRelease()
		c.run(keepers[1], "upgrade", "propose", bundle)
		for _, k := range keepers[2:] {
			c.run(k, "upgrade", "vote", hash)
		}
		c.demandUpgraded(c.hosts()...)
	}

	l := c.load(0.3)
	if *seed%2 == 1 {
		vote()
		parallel(devices, 3, func(n *Node) { c.run(n, "upgrade", "install", "--yes") })
		c.demandUpgraded(devices...)
	} else {
		for _, n := range slices.Concat(devices, c.hosts()) {
			c.replaceProgram(n)
		}
	}
	c.need("the level rises", 180, func() bool {
		return !slices.ContainsFunc(devices, func(n *Node) bool { return c.level(n) <= before })
	})
	c.say("the level has risen")
	c.useNewRoster(keepers, managers)
	sleep(7 * week) // the laptop is abandoned
	if *seed%2 == 0 {
		vote()
	}

	c.up(laptop, absent.Node)
	absent.lost.Store(false)
	for _, g := range []*Client{absent, present} {
		c.demandAdvice(g)
		c.run(g.Node, "upgrade", "install", "--yes")
	}
	c.demandUpgraded(laptop, absent.Node, present.Node)
	laptop.lost.Store(false)
	c.need("the laptop takes part again", 120, func() bool { return strings.Contains(c.run(desk, "status"), "6 of 6 laptops") })
	c.demandAnswer("P72 a device works once it is upgraded", c.now()+60, func() *Op { return present.put(album, hotKey(0), 100) })
	sleep(span() / 2)
	c.finish(l)
}

// useNewRoster makes every kind of entry that level 4 adds.
func (c *Coop) useNewRoster(keepers, managers []*Node) {
	c.foundGroup(managers, keepers[:3])
	c.sign(managers[1], "group", "renew", groupName)
	c.sign(managers[0], "group", "managers", groupName, "--add", keepers[1].Member)
	c.sign(keepers[1], "group", "sign", groupName)
	c.sign(managers[2], "group", "sign", groupName)
	mandate := []string{"home", "mandate", "--yes", "--homes", "3", "--weeks", "26"}
	for _, k := range keepers {
		mandate = append(mandate, k.Member)
	}
	for _, k := range keepers[1:] {
		c.run(k, mandate...)
		c.run(k, "group", "quota", groupName, "5")
	}
	c.run(keepers[2], "home", "deputy", keepers[3].Member, "--phrase-file", c.phrase(keepers[2].Member))
	order := []string{"device", "retire", "h2", "--phrase-file", c.phrase(keepers[3].Member)}
	c.run(keepers[3], order...)
	c.run(keepers[3], append(order, "--off")...)
	c.run(c.node("h4"), "host", "--away", "3")
	c.run(c.node("h5"), "host", "--monthly-cap", "100")
	for _, k := range keepers[1:4] {
		c.run(k, "invite")
	}
	c.sign(keepers[4], "device", "rekey")
	c.say("the roster has all that is new")
}

// demandAdvice wants every kind of request refused, in words that lead to the upgrade.
func (c *Coop) demandAdvice(g *Client) {
	const promise = "P72 a device that the level has passed is refused, and told to upgrade"
	var out string
	if !within(60, func() bool {
		out, _ = c.try(g.Node, "doctor")
		return strings.Contains(out, "Upgrade it")
	}) {
		c.fail(promise, g.Name+": "+out)
	}
	requests := []func() *Op{
		func() *Op { return g.get(album, oldKey(0)) },
		func() *Op { return g.get(album, freshKey()) },
		func() *Op { return g.put(album, hotKey(0), 100_000) },
		func() *Op { return g.delete(album, hotKey(1)) },
		func() *Op { return g.list(album, "", "", "", 5, 1) },
		func() *Op { return g.findBucket(album) },
	}
	atOnce(len(requests), func(i int) {
		o := requests[i]()
		c.demandRefusal(promise, answerLimit, o)
		if !strings.Contains(o.Message, "keyroute doctor") && !strings.Contains(o.Message, "keyroute upgrade") {
			c.fail(promise, o.Message, o)
		}
	})
}
