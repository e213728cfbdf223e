//go:build linux

package main

// Scenes that a cooperative goes through once, by its members' commands, while hosts are paused and killed.

import (
	"encoding/json"
	"fmt"

	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const (
	pack     = 1_000_000 // the size of the objects that fill a quota
	served   = "P35 service returns unaided within 120 s"
	keptName = marker + "-kept-"
)

// light is the usual mix of small requests, which takes little room.
func (c *Coop) light() *Load {
	l := &Load{Coop: c}
	for _, g := range c.owners {
		l.repeat(3, 0.15, func() { l.step(g, buckets[skewed(len(buckets))]) })
	}
	return l
}

// during has a step happen under a light load and in some weather, which last for a span at least.
func (c *Coop) during(weather func(gap float64) func(), step func()) *Load {
	l := c.light()
	until := c.now() + span()*0.6
	end := weather(3)
	step()
	sleep(until - c.now())
	end()
	return l
}

// memberWithBucket starts a keeper's device, and makes a bucket of that member's own.
func (c *Coop) memberWithBucket(name string) (g *Client, bucket string) {
	g, bucket = &Client{Node: c.keeper(name), record: c.Record}, keptName+name
	c.keptBy.Store(bucket, g)
	c.need("a bucket is made", 120, func() bool {
		o := g.makeBucket(bucket)
		return o.ok() || o.Status == 409
	})
	return g, bucket
}

// ownQuota has a member fill their quota in a storm. In a second, which starts with a power cut, they lock, read and
// delete. A minute later they can store again. No other request may get 507.
func ownQuota(c *Coop) {
	quota := int(c.quotaGB * 1e9)
	g, bucket := c.memberWithBucket("k0")
	var keys []string
	c.mend(c.during(c.tempest, func() { keys = c.fillBucket(bucket) }))
	if len(keys)*pack < quota/2 || len(keys)*pack >= 2*quota {
		c.fail("P42 a quota takes about its size", fmt.Sprintf("one of %d MB took %d", quota/pack, len(keys)))
	}
	keys = append(keys, c.fillBucket(bucket)...) // what hosts that were away have left
	filled := c.now()
	c.demandWarning(g, len(keys)*pack, quota)
	insist := func(request func() *Op) { c.demandAnswer(served, c.now()+span()+120, request) }
	var deleted float64
	c.blackout(c.hosts(), 0)
	c.mend(c.during(c.tempest, func() {
		lock := freshKey()
		insist(func() *Op { return g.put(bucket, lock, 200) })
		parallel(upTo(len(keys)), 4, func(i int) {
			insist(func() *Op { return g.get(bucket, keys[i]) })
			if i*pack >= quota/4 {
				insist(func() *Op { return g.delete(bucket, keys[i]) })
			}
		})
		insist(func() *Op { return g.delete(bucket, lock) })
		deleted = c.now()
	}))
	sleep(deleted + 60 - c.now())
	l := c.light()
	for range quota / 4 / pack {
		insist(func() *Op { return g.put(bucket, freshKey(), pack) })
	}
	c.mend(l)
	for _, o := range c.all() {
		if o.Status == 507 && (o.Bucket != bucket || o.Start > filled) {
			c.fail("P42 a full quota refuses only its member's uploads, and only while it is full", "", o)
		}
	}
}

// demandWarning wants a member's status to show what they store, and to warn if that is 80% of their quota.
func (c *Coop) demandWarning(g *Client, stored, quota int) {
	type answer struct{ Level, Text string }
	var status struct {
		Data struct {
			Used  int `json:"used_bytes"`
			Quota int `json:"quota_bytes"`
		}
		Answers []answer
	}
	out, _ := c.try(g.Node, "status", "--json")
	_ = json.Unmarshal([]byte(out), &status)
	warned := slices.ContainsFunc(status.Answers, func(a answer) bool {
		return a.Level != "good" && strings.Contains(a.Text, "quota")
	})
	if status.Data.Used < stored || status.Data.Quota != quota || !warned && 5*stored >= 4*quota {
		c.fail("P54 status warns of a full quota", fmt.Sprintf("with %d bytes of %d, it says %+v", stored, quota, status))
	}
}

// brim has four members fill the disks in a storm. Then a laptop dies and is revoked, and there must be room to repair it.
func brim(c *Coop) {
	c.fault(disksFull, "")
	var kept []string
	for i := range 4 {
		_, bucket := c.memberWithBucket(fmt.Sprint("k", i))
		kept = append(kept, bucket)
	}
	fillAll := func() { parallel(kept, 4, func(b string) { c.fillBucket(b) }) }
	c.during(c.tempest, fillAll).end()
	fillAll()
	c.demandThirdCopies()
	victim := c.claimSeat()
	c.recoverUnaided(c.during(c.pauses, func() {
		sleep(0.1 * span())
		c.destroy(victim)
		c.revoke(victim)
	}))
	c.demandThirdCopies()
}

// meeting has three keepers of seven expelled at once, in a storm. They are seats of the fullest partition, and their
// laptops run until every block is in three other homes and status shows no repair.
func meeting(c *Coop) {
	expelled := c.albumSeats(3)
	voters := c.where(func(n *Node) bool {
		isExpelled := slices.ContainsFunc(expelled, func(h *Node) bool { return h.Member == n.Member })
		return n.Home == "" && n.Name == n.Member && !isExpelled
	})[:9]
	c.up(voters...)
	c.claim(only(voters, func(n *Node) bool { return slices.Contains(c.gateways(), n) })...)
	c.during(c.tempest, func() {
		sleep(0.2 * span())
		for votes := range slices.Chunk(voters, 3) { // a senior may vote to expel one keeper at a time
			atOnce(3, func(i int) { c.run(votes[i], "expel", "--yes", expelled[i].Member) })
		}
		c.fault("expel three homes", fmt.Sprint(namesOf(expelled)))
	}).end()
	for _, h := range expelled {
		h.lost.Store(true) // it runs on, and counts for nothing
	}
	c.demandThirdCopies()
	var status struct {
		Repair struct {
			Left int `json:"blocks_left"`
		}
	}
	if !within(120, func() bool {
		data, err := c.owner().api("GET", "/v1/status?data=none")
		return err == nil && json.Unmarshal(data, &status) == nil && status.Repair.Left == 0
	}) {
		c.fail("P16 the repair after an expulsion ends", fmt.Sprint(status.Repair.Left, " blocks are left"))
	}
	c.destroy(expelled...)
	c.mend(&Load{Coop: c})
	c.demandUnstuck()
}

// demandUnstuck wants every partition able to serve, with records or without.
func (c *Coop) demandUnstuck() {
	var out string
	if !within(120, func() bool {
		out, _ = c.try(c.owner().Node, "rescue")
		return strings.Contains(out, "nothing to rescue")
	}) {
		c.fail("P35 no partition stays stuck", out)
	}
}

// farewell has a busy seat retire in a storm, and destroys it the moment that it says that this is safe.
// All that it held must be in three other homes at that moment, unless it is garbage.
func farewell(c *Coop) {
	victim := c.claimSeat()
	var short []string
	l := c.during(c.tempest, func() {
		sleep(0.1 * span())
		had, _ := filepath.Glob(filepath.Join(victim.dir, "blocks", "??", "*-*"))
		c.run(victim, "retire")
		c.fault("retire", victim.Name)
		c.destroy(victim)
		for _, file := range had {
			if id := filepath.Base(file); len(holders(c.hosts(), id, time.Now())) < 3 {
				short = append(short, id)
			}
		}
		c.count("blocks of a retired laptop counted", len(had))
	})
	c.recoverUnaided(l)
	for _, name := range c.written() {
		ids, _ := c.owner().blocks(name[0], name[1])
		for _, id := range only(ids, func(id string) bool { return slices.Contains(short, id) }) {
			c.fail("P15 a retired laptop has handed on all it held", id+" was in fewer than three other homes")
		}
	}
	c.demandThirdCopies()
	c.demandUnstuck()
}

// thirdHomeLost destroys one home of three in a power cut. Every acknowledged write was in two, so a restore from the
// others must lose nothing.
func thirdHomeLost(c *Coop) {
	c.mend(c.during(c.tempest, func() {}))
	c.need("every partition is founded", 120, func() bool { // until then it needs all three founders
		return len(c.partitions(c.hosts(), func(s seat) bool { return s.Epoch > 0 })) == 1024
	})
	l := c.light()
	sleep(0.2 * span())
	c.holdGuests()
	c.cutPower(c.hosts(), func() {})
	c.destroy(pick(c.hosts()...))
	c.up(c.hosts()...)
	c.stuckForGood = true
	c.startSuccessor([]*Node{c.keeper("k0"), c.keeper("k1"), c.keeper("k2")})
	c.restoreAndShare()
	c.mend(l)
	c.demandUnstuck()
}

// spreading is growth with generations so short that seats spread within it. The newcomers must then have half their
// share of the blocks, and of the seats that hold records.
func spreading(c *Coop) {
	founders := c.hosts()
	growth(c)
	shares := map[string]func(*Node) int{
		"blocks": func(h *Node) int {
			files, _ := filepath.Glob(filepath.Join(h.dir, "blocks", "??", "*-*"))
			return len(files)
		},
		"seats": func(h *Node) int {
			return len(only(h.seats(), func(s seat) bool { return s.Serving && s.Records > 0 }))
		},
	}
	for what, count := range shares {
		all, theirs := 0, 0
		for _, h := range c.hosts() {
			n := count(h)
			if all += n; !slices.Contains(founders, h) {
				theirs += n
			}
		}
		newcomers := len(c.hosts()) - len(founders)
		share := fmt.Sprintf("the %d new hosts have %d of %d %s", newcomers, theirs, all, what)
		if c.say("%s", share); 2*theirs*len(c.hosts()) <= all*newcomers {
			c.fail("P39 newcomers take their share", share)
		}
	}
}

// adoptGateways takes running gateways, all of one member who has stored nothing, with the S3 key in the environment.
func (c *Coop) adoptGateways(dirs []string) {
	accessID, accessSecret = os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	for _, dir := range dirs {
		var control struct {
			S3 string `json:"s3_endpoint"`
		}
		readJSON(filepath.Join(dir, "control.json"), &control)
		n := &Node{Name: filepath.Base(dir), dir: dir, s3: strings.TrimPrefix(control.S3, "http://")}
		n.web = freshConnections("")
		c.nodes = append(c.nodes, n)
		c.addGateway(n, true)
	}
}

// watch offers load while somebody else brings about faults, such as real power cuts. They must end before it does.
func watch(c *Coop) {
	l := c.load(0.2)
	withRaces(l)
	sleep(*length)
	l.end()
	c.demandService(c.now(), 120)
	c.surveyRaces()
	c.readBack(0)
}
