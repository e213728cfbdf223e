//go:build linux

package main

// Scenes in which members, devices and guests come and go.

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// grants gives and ends the guests' access from two devices at once, and changes the owner's and the writer's keys, in
// a storm.
func grants(c *Coop) {
	l := c.load(0.1)
	for _, g := range c.guests {
		l.repeat(2, 0.05, func() { l.step(g, album) })
	}
	end := c.storm(1, 3)
	for until := c.now() + *length; c.now() < until; sleep(3) {
		parallel(upTo(2), 2, func(i int) {
			guest, desk := c.guests[i], c.owners[i].Node
			guest.setUnsure(true)
			c.need("a grant ends", 200, func() bool {
				_, _ = c.try(desk, "bucket", "unshare", album, guest.Member)
				out, err := c.try(desk, "bucket", "access", album)
				return err == nil && !strings.Contains(out, guest.Member+" (")
			})
			c.fault("end a grant", guest.Name)
			tries := []*Op{
				guest.put(album, hotKey(0), 100),
				guest.get(album, oldKey(0)),
				guest.delete(album, hotKey(1)),
				guest.list(album, "", "", "", 5, 1),
			}
			for _, o := range tries {
				c.count("requests just after a grant ended", 1)
				if o.ok() {
					c.fail("P46 a change of grants takes effect at once", "", o)
				}
			}
			c.share(guest, desk, album)
			guest.setUnsure(false)
		})
		sleep(2)
		if rand.IntN(3) == 0 {
			c.rekey(pick(c.owners[0], c.guests[0]))
		}
	}
	end()
	c.finish(l)
}

// rekey changes a member's keys.
func (c *Coop) rekey(who *Client) {
	everyone := slices.Concat(c.owners, c.guests)
	for _, g := range everyone { // a shared bucket takes no writes until it has the new keys
		g.setUnsure(true)
	}
	c.need("new keys", 200, func() bool {
		out, err := c.try(who.Node, "device", "rekey", "--yes", "--phrase-file", c.phrase(who.Member))
		return err == nil && !strings.Contains(out, "not finished")
	})
	c.fault("change keys", who.Member)
	c.need("the guest can write with the new keys", 200, func() bool {
		return c.guests[0].put(album, hotKey(0), 100).ok()
	})
	for _, g := range everyone {
		g.setUnsure(false)
	}
}

// admit follows the manual for a newcomer who brings a home and a laptop.
func (c *Coop) admit(i int, voters []*Node) {
	name := fmt.Sprint("k", i)
	desk := c.newNode(name, name, "")
	phrase := regexp.MustCompile(`(?m)(^    [a-z ]+\n){4}`)
	request := c.run(
		desk,
		"join",
		"--name",
		name,
		"--device",
		name,
		"--listen",
		desk.ip+":7475",
		"--s3",
		desk.s3,
		c.run(voters[0], "invite"),
	)
	c.mu.Lock()
	c.phrases[name] = phrase.FindString(request)
	c.mu.Unlock()
	c.adopt(desk)
	c.start(desk)
	for _, voter := range voters {
		c.run(voter, "vouch", filepath.Join(desk.dir, "code.txt"))
	}
	for _, voter := range voters {
		c.run(voter, "home", "add", name)
	}
	c.donate(fmt.Sprint("h", i), desk, fmt.Sprint("home", i))
	c.fault("admit a home", name)
}

// donate adds a laptop to the home of a keeper's device.
func (c *Coop) donate(name string, desk *Node, home string) {
	laptop := c.newNode(name, desk.Member, "")
	c.need(desk.Name+" can invite its laptop", 120, func() bool {
		_, err := c.try(
			laptop,
			"donate",
			"--disk",
			"50GB",
			"--device",
			laptop.Name,
			"--listen",
			laptop.ip+":7475",
			c.run(desk, "invite"),
		)
		return err == nil
	})
	laptop.busy.Store(true)
	c.mu.Lock()
	laptop.Home = home
	laptop.s3 = ""
	c.mu.Unlock()
	c.adopt(laptop)
	c.start(laptop)
	c.run(desk, "device", "add", filepath.Join(laptop.dir, "code.txt"), "--phrase-file", c.phrase(desk.Member))
	laptop.busy.Store(false)
}

// shutOut demands that nothing is served through a gateway from 10 s after now.
func (c *Coop) shutOut(g *Client) {
	decided := c.now()
	sleep(10)
	for range 3 {
		g.get(album, oldKey(0))
		g.put(album, hotKey(0), 100)
		g.list(album, "", "", "", 10, 1)
	}
	g.lost.Store(true)
	last := 0.0
	for _, o := range c.all() {
		if o.Via == g.Name && o.Kind != "FAULT" && o.Start > decided {
			if o.ok() || o.Code == "NoSuchKey" {
				last = max(last, o.Start-decided)
			}
			if o.Start > decided+10 {
				c.count("requests from 10 s after a revocation or expulsion", 1)
				if o.ok() || o.Code == "NoSuchKey" {
					c.fail(
						"P47 a revoked device or expelled member is refused within 10 s",
						fmt.Sprintf("decided at %.1f s", decided),
						o,
					)
				}
			}
		}
	}
	c.say("%s was last served %.1f s after the decision", g.Name, last)
}

// roster admits a home and expels two in a storm. Then it expels and readmits a guest, revokes a gateway, and recovers
// from the phrase.
func roster(c *Coop) {
	k := []*Node{c.keeper("k0"), c.keeper("k1"), c.keeper("k2"), c.keeper("k3"), c.keeper("k4")}
	l := c.load(0.1)
	l.straddle()
	end := c.storm(1, 2)
	c.admit(7, k[:3])
	expelled := slices.Concat(c.home(5), c.home(6))
	c.claim(expelled...)
	for i, voters := range [][]*Node{k[:3], {k[3], k[4], c.guests[1].Node}} {
		for _, voter := range voters {
			c.run(voter, "expel", expelled[i].Member, "--yes")
		}
		expelled[i].lost.Store(true) // it runs on, and counts for nothing
		c.fault("expel a home", expelled[i].Name)
	}
	sleep(30)
	end()
	sleep(15)

	writer := c.guests[0]
	writer.setUnsure(true)
	for _, voter := range k[:3] {
		c.run(voter, "expel", "writer", "--yes")
	}
	c.fault("expel a guest", writer.Name)
	c.shutOut(writer)

	everyone := slices.Concat(c.owners, c.guests[1:])
	for _, g := range everyone { // a shared bucket takes no writes until its guests are confirmed
		g.setUnsure(true)
	}
	stolen := c.owners[2]
	c.run(c.owners[0].Node, "device", "revoke", stolen.Name, "--yes", "--phrase-file", c.phrase("owner"))
	c.fault("revoke a gateway", stolen.Name)
	c.shutOut(stolen)
	for _, g := range everyone {
		g.setUnsure(g == stolen)
	}
	end = c.storm(2, 1.5)
	sleep(30)
	end()
	c.recover(l)

	for _, g := range c.owners {
		g.lost.Store(true)
		c.stop(syscall.SIGKILL, g.Node)
	}
	fresh := &Client{Node: c.recoverDevice("recovered", "owner", c.node("h0")), record: c.Record}
	c.owners = []*Client{fresh}
	fresh.setUnsure(true)
	c.need("the recovered device is admitted", 60, func() bool {
		o := fresh.findBucket(album)
		if strings.Contains(o.Message, "keyroute rescue proceed") { // the two expelled homes may have gone on apart
			c.count("recovered devices that needed the member's word", 1)
			c.run(fresh.Node, "rescue", "proceed", "--yes")
		}
		return o.ok()
	})
	fresh.setUnsure(false)
	for _, b := range buckets {
		fresh.findBucket(b)
	}
	c.finish(l)
}

// recoverDevice makes and starts a member's new device from the phrase, and from another node's ticket.
func (c *Coop) recoverDevice(name, member string, helper *Node) *Node {
	n := c.newNode(name, member, "")
	addresses := []string{"recover", "--device", name, "--listen", n.ip + ":7475", "--s3", n.s3}
	c.run(n, append(addresses, "--phrase-file", c.phrase(member), c.run(helper, "ticket"))...)
	c.adopt(n)
	c.up(n)
	c.fault("recover from the phrase", name)
	return n
}
