//go:build linux

package main

// The checks with which scenes end.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// finish is how nearly every scene ends.
func (c *Coop) finish(l *Load) {
	c.recover(l)
	c.outlastHistory()
	c.readBack(3)
	c.checkStatus()
	c.count(
		"MB collected as garbage, by the hosts' last runs",
		int(c.metric("repair_collected_bytes_total", c.hosts()...)/1e6),
	)
	c.count("MB sent by repair, by the hosts' last runs", int(c.metric("repair_bytes_total", c.hosts()...)/1e6))
}

// recover demands that service returns and the seats agree, counted from now. It ends the load.
func (c *Coop) recover(l *Load) {
	healed := c.now()
	l.ended.Store(true)
	c.demandService(healed, 45)
	c.demandAgreement(healed)
	l.end()
}

// recoverUnaided asks the seats first, and starts no request until they agree, as requests would do their work.
func (c *Coop) recoverUnaided(l *Load) {
	healed := c.now()
	var drained atomic.Bool
	go func() {
		l.end()
		drained.Store(true)
	}()
	within(45, drained.Load) // a request that drags on does not put off their deadline
	c.demandAgreement(healed)
	l.end()
	c.demandService(healed, 120)
}

// demandService has each of the owner's gateways write to each bucket.
func (c *Coop) demandService(healed, seconds float64) {
	parallel(buckets, len(buckets), func(b string) {
		for _, g := range c.owners {
			var o *Op
			if !g.lost.Load() && !within(healed+seconds-c.now(), func() bool {
				o = g.put(b, hotKey(3), 100)
				return o.ok() || o.Status == 507
			}) {
				c.fail(fmt.Sprintf("P35 service returns unaided within %.0f s", seconds), "", o)
			}
		}
	})
	c.say("service is back after %.1f s", c.now()-healed)
}

func (c *Coop) demandAgreement(healed float64) {
	var trouble string
	if !within(healed+60-c.now(), func() bool {
		trouble = c.discord()
		return trouble == ""
	}) {
		c.fail("P35 seats agree within 60 s", trouble+c.longestDiscord(healed))
	} else if c.strict && c.now() > healed+60 {
		c.fail("P35 seats agree within 60 s", fmt.Sprintf("they were first seen to after %.1f s", c.now()-healed))
	}
	c.say("seats: waited %.1f s; %s", c.now()-healed, cmp.Or(trouble, "they agree"))
	c.count("recoveries timed", 1)
}

// refusals lists the requests that failed although they began and ended in a span of time.
// A first attempt's 409 counts as neither failed nor served: judgeConflicts weighs it once all its rivals have ended.
func (c *Coop) refusals(from, to float64) (failed []*Op, total int) {
	ops := c.all()
	for _, o := range ops {
		if o.Kind != "FAULT" && o.Kind != "DAMAGED-PUT" && !o.conflicted() && !o.Repeated && o.Start >= from && o.End <= to {
			total++
			if (!o.ok() && o.Status/100 != 4 && o.Status != 304 || o.Cut) && !meetsDeletion(o, ops) {
				failed = append(failed, o)
			}
		}
	}
	return failed, total
}

// meetsDeletion says whether another request was deleting o's bucket. That can give a 503 with no fault at all.
func meetsDeletion(o *Op, ops []*Op) bool {
	return slices.ContainsFunc(ops, func(d *Op) bool {
		return d != o && d.Kind == "DELETE-BUCKET" && d.Bucket == o.Bucket && d.Start < o.End && d.End > o.Start
	})
}

func (c *Coop) demandNoRefusal(promise string, from float64) {
	failed, total := c.refusals(from, c.now())
	c.count("requests that "+promise[:3]+" forbids to fail", total)
	for _, o := range failed {
		if c.lab == "" || o.Code != "SlowDown" { // the load can fill the lab's lines
			c.fail(promise, "", o)
		}
	}
}

// demandRefusal wants a 503 within so many seconds.
func (c *Coop) demandRefusal(promise string, seconds float64, o *Op) {
	c.count("requests that "+strings.Fields(promise)[0]+" wants refused", 1)
	if o.Status != 503 || o.End-o.Start > seconds {
		c.fail(promise, "", o)
	}
}

// written lists every key that anyone tried to write, as bucket and key.
func (c *Coop) written() (names [][2]string) {
	seen := map[[2]string]bool{}
	for _, o := range c.all() {
		name := [2]string{o.Bucket, o.Key}
		if isWrite(o) && !mortal(o.Bucket) && !seen[name] && !c.ownerOf(o.Bucket).lost.Load() {
			seen[name] = true
			names = append(names, name)
		}
	}
	return names
}

// readBack reads every key, lists every bucket, and counts each live block's homes on the disks.
func (c *Coop) readBack(homes int) { c.readBackBy(homes, never) }

// demandThirdCopies is readBack for a repair that has two minutes from now, however long the reading takes.
func (c *Coop) demandThirdCopies() { c.readBackBy(3, c.now()+120) }

func (c *Coop) readBackBy(homes int, copiesDue float64) {
	c.dropCaches()
	for _, g := range c.keptBy.Range {
		_, _ = g.(*Client).api("POST", "/v1/cache/drop")
	}
	c.readVersionsBack()
	var live sync.Map
	deadline := c.now() + 90
	parallel(c.written(), 12, func(name [2]string) {
		var o *Op
		if !within(deadline-c.now(), func() bool {
			o = c.ownerOf(name[0]).get(name[0], name[1])
			return o.ok() && !o.Cut || o.Status == 404
		}) {
			c.fail("P2 P12 every saved object can be read at the end", "", o)
		} else if o.ok() {
			ids, _ := c.ownerOf(name[0]).blocks(name[0], name[1])
			for _, id := range ids {
				live.Store(id, o)
			}
		}
		c.count("keys read back", 1)
	})
	for _, g := range c.owners {
		for _, b := range buckets {
			if !g.lost.Load() && !within(30, func() bool { return g.list(b, "", "", "", 100, 1000).ok() }) {
				c.fail("P35 service returns unaided within 45 s", "no listing of "+b)
			}
		}
	}
	began := c.now()
	short := map[string]*Op{}
	patience := 150.0
	if c.strict {
		patience = 120
	}
	within(min(patience, copiesDue-began), func() bool {
		clear(short)
		for id, o := range live.Range {
			in := holders(c.hosts(), id.(string), time.Now())
			if len(in) < homes {
				short[fmt.Sprintf("block %s is only in %v", id, in)] = o.(*Op)
			}
		}
		return len(short) == 0
	})
	for range live.Range {
		c.count("live blocks counted on the disks", 1)
	}
	for block, o := range short {
		c.fail("P3 P4 every block gets three homes", block+c.explain(strings.Fields(block)[1]), o)
	}
	c.say("read back; %d blocks lack a home after %.0f s more", len(short), c.now()-began)
}

// checkStatus runs once every live block has been counted in three homes. Status must then call nothing lost or
// unreadable.
func (c *Coop) checkStatus() {
	if len(c.broken["P3 P4 every block gets three homes"]) > 0 {
		return
	}
	var out string
	c.count("reports of status compared with the disks", 1)
	if !within(30, func() bool {
		out, _ = c.try(c.owner().Node, "status", "--all")
		return strings.Contains(out, "three homes") && !strings.Contains(out, "no holder has") &&
			!strings.Contains(out, "nreadable") &&
			!strings.Contains(out, "short of")
	}) {
		c.fail("P54 status says truly whether data is safe", out)
	}
}
