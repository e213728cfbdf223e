//go:build linux

package main

// Scenes in which members must act before buckets go on.

import (
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// twoOfThree has one of three laptops away while the other two lose power. All must come back once it returns.
func twoOfThree(c *Coop) {
	l := c.load(0.1)
	for round := range 3 {
		sleep(8)
		away := c.hosts()[round]
		others := slices.DeleteFunc(c.hosts(), func(h *Node) bool { return h == away })
		c.cutPower([]*Node{away}, func() {})
		sleep(pick(0., 1, 12))
		c.cutPower(others[:pick(1, 2)], func() {})
		c.up(others...)
		sleep(10)
		c.up(away)
		began := c.now()
		for _, b := range buckets {
			var o *Op
			if !within(began+60-c.now(), func() bool {
				o = c.owner().put(b, hotKey(3), 100)
				return o.ok()
			}) {
				c.fail("P18 buckets go on within a minute of the third laptop's return", "", o)
			}
		}
		c.say("writes flow %.1f s after its return", c.now()-began)
		sleep(8)
	}
	c.finish(l)
}

// quiet lets every seat catch up, so that no write is on the lost laptops alone and a rescue has no excuse.
func (c *Coop) quiet() (signers []*Node) {
	signers = []*Node{c.keeper("k0"), c.keeper("k1"), c.keeper("k2")}
	l := c.load(0.1)
	sleep(20)
	c.recover(l)
	c.readBack(3)
	c.need("the seats agree", 60, func() bool { return c.discord() == "" })
	return signers
}

// successor stands in for rescue and rescue-return. Two homes vanish in a power cut, members restore under load, and
// a storm follows. With an even seed the two laptops return in it. No write may be lost, as the seats had agreed.
func successor(c *Coop) {
	signers := c.quiet()
	lost := c.albumSeats(2)
	c.holdGuests()
	c.stop(syscall.SIGKILL, c.hosts()...)
	for _, h := range c.hosts() {
		h.reboot()
	}
	if *seed%2 == 1 {
		c.destroy(lost...)
		c.stuckForGood = true
	}
	for _, h := range lost {
		h.lost.Store(true)
	}
	c.changeDisk()
	c.up(c.hosts()...)
	l := c.load(0.1)
	c.startSuccessor(signers)
	end := c.storm(1, 3)
	calmer := time.AfterFunc(25*time.Second, end) // nothing promises that a command ends well in a storm
	_, _ = c.try(c.owners[0].Node, "rescue", "restore", "--yes")
	calmer.Stop()
	end()
	c.restoreAndShare()
	end = c.storm(1, 3)
	sleep(20)
	if *seed%2 == 0 {
		c.start(lost...)
		for _, h := range lost {
			h.lost.Store(false)
		}
		c.fault("the lost laptops return", "")
	}
	sleep(40)
	end()
	if *seed%2 == 1 {
		for _, h := range lost { // or collection would wait 30 generations for their word
			c.revoke(h)
		}
	}
	c.finish(l)
}

// holdGuests comes before a restore, as their old name means the old bucket for good.
func (c *Coop) holdGuests() {
	for _, g := range c.guests {
		g.setUnsure(true)
		g.lost.Store(true)
	}
}

// restoreAndShare has every member restore, and gives the guests the new buckets.
func (c *Coop) restoreAndShare() {
	for _, g := range []*Client{c.owners[0], c.guests[0], c.guests[1]} {
		c.restoreBuckets(g.Node)
		c.say("%s has restored", g.Member)
	}
	if c.versions {
		c.share(c.guests[0], c.owners[0].Node, vaults[0])
	}
	for _, g := range c.guests {
		c.share(g, c.owners[0].Node, album)
		g.setUnsure(false)
		g.lost.Store(false)
	}
}

func (c *Coop) startSuccessor(signers []*Node) {
	c.need("rescue advises a successor", 200, func() bool {
		out, _ := c.try(c.owners[0].Node, "rescue")
		return strings.Contains(out, "rescue successor") && strings.Contains(out, album)
	})
	c.say("stuck")
	for _, k := range signers {
		c.run(k, "rescue", "successor", "--yes")
	}
	c.fault("successor", "")
}

// lacking restores a bucket whose last writes only lost laptops have. When those return, the owner must be told of the
// writes, be unable to let go of them, and get them back.
func lacking(c *Coop) {
	const promise = "P18 the owner is told what laptops that return have"
	signers := c.quiet()
	desk := c.owners[0]
	lost := c.albumSeats(3)
	others := slices.DeleteFunc(c.hosts(), func(h *Node) bool { return slices.Contains(lost, h) })
	c.cutPower(others, func() {})
	var late []string
	for range 5 {
		key := freshKey()
		c.need("most seats take a write", 90, func() bool { return desk.put(album, key, 70_000).ok() })
		late = append(late, key)
	}
	c.cutPower(lost, func() {})
	c.up(others...)
	c.startSuccessor(signers)
	c.run(desk.Node, "rescue", "restore", "--yes", "--anyway", "--with-doubted")
	c.up(lost...)
	c.fault("the lost laptops return", "")
	var out string
	if !within(90, func() bool {
		out, _ = c.try(desk.Node, "rescue", "lacking")
		return !slices.ContainsFunc(late, func(key string) bool { return !strings.Contains(out, key) })
	}) {
		c.fail(promise, out)
	}
	if out, err := c.try(desk.Node, "rescue", "let-go", "--yes", "--phrase-file", c.phrase("owner")); err == nil {
		c.fail(promise, "let-go was not refused: "+out)
	}
	c.run(desk.Node, "rescue", "lacking", "--copy", "--yes")
	c.readBack(3) // the judge now demands every acknowledged write, the late ones too
}

// lastLaptop destroys two homes of three, and reboots the third. The seats had agreed, so the owner must find
// everything.
func lastLaptop(c *Coop) {
	c.quiet()
	hosts := c.hosts()
	c.cutPower(hosts, func() {})
	c.destroy(hosts[1:]...)
	c.up(hosts[0])
	desk := c.owners[0]
	c.owners = c.owners[:1] // what is found shows only on this device
	var out string
	for _, b := range buckets {
		found := regexp.MustCompile(b + `-found-[0-9a-f]{8}`)
		named := within(90, func() bool {
			if !found.MatchString(out) {
				out, _ = c.try(desk.Node, "rescue", "read")
			}
			return found.MatchString(out)
		})
		if !named {
			c.fail("P73 an owner can read what any laptop has", b+" is not in: "+out)
			return
		}
		desk.names.Store(b, found.FindString(out))
	}
	c.readBack(1)
}

// restoreBuckets follows the command's advice if it has set a former guest's versions apart. Nobody here forges any.
func (c *Coop) restoreBuckets(desk *Node) {
	args := []string{"rescue", "restore", "--yes"}
	c.need(desk.Name+" restores", 120, func() bool {
		out, err := c.try(desk, args...)
		if err != nil && strings.Contains(out, "Add --with-doubted") && !slices.Contains(args, "--with-doubted") {
			c.count("restores that needed --with-doubted", 1)
			args = append(args, "--with-doubted")
		}
		return err == nil
	})
}
