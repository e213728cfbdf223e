//go:build linux

package main

// Scenes in which quotas and disks are full.

import (
	"fmt"
	"slices"
	"strings"
)

func (c *Coop) fill() (keys []string) { return c.fillBucket(buckets[1]) }

// fillBucket stores objects until ten in a row get 507.
func (c *Coop) fillBucket(bucket string) (keys []string) {
	for refused, end := 0, c.now()+200; refused < 10; {
		key := freshKey()
		o := c.ownerOf(bucket).put(bucket, key, pack)
		if o.ok() {
			keys = append(keys, key)
			refused = 0
		} else if o.Status == 507 {
			refused++
		}
		if len(keys) > 900 || c.now() > end {
			c.fail("P41 P42 writes stop when there is no room", fmt.Sprint(len(keys), " MB were taken"))
			break
		}
	}
	c.say("507 after %d MB more", len(keys))
	return keys
}

// quota plays a storm with a full quota, and then makes room.
func quota(c *Coop) {
	l := c.load(0.1)
	keys := c.fill()
	l.repeat(1, 0.5, func() { c.owner().put(buckets[2], hotKey(0), 1_000_000) })
	end := c.storm(2, 1.5)
	sleep(*length / 2)
	end()
	c.recover(l)
	keys = append(keys, c.fill()...)
	for _, o := range c.all() {
		if o.Status == 507 && strings.Contains(o.Kind, "DELETE") {
			c.fail("P42 a full quota can be emptied", "", o)
		}
	}
	for part := range slices.Chunk(keys, 50) {
		c.owner().deleteMany(buckets[1], part)
	}
	c.fault("delete to make room", "")
	sleep(60)
	for i := range 25 {
		o := c.owner().put(buckets[1], freshKey(), 1_000_000)
		if !o.ok() && (i == 0 || !c.keptAtBound(o)) {
			c.fail("P42 deleting frees quota within a minute", fmt.Sprint(len(keys), " MB were deleted"), o)
		}
		c.count("writes a minute after making room", 1)
	}
	c.forgetHistory()
	c.finish(l)
}

// keptAtBound says whether a refusal names the kept objects, and the owner has indeed sent nearly two quotas.
// A tenth is allowed for what the record does not size: copies between buckets, seals and failed uploads.
func (c *Coop) keptAtBound(refusal *Op) bool {
	sent := 0
	for _, o := range c.all() {
		if (o.Kind == "PUT" || o.Kind == "PART") && o.ok() && o.Via != "writer" {
			sent += o.Size
		}
	}
	c.say("a 507 after %d MB", sent/1e6)
	return refusal.Status == 507 && strings.Contains(refusal.Message, "history forget") &&
		float64(sent) > 0.9*2*c.quotaGB*1e9
}

// forgetHistory follows that refusal's advice. The room must be back after four generations and two rounds of
// collection.
func (c *Coop) forgetHistory() {
	parallel(buckets, 4, func(b string) {
		c.run(c.owners[0].Node, "history", "forget", b, "--yes", "--phrase-file", c.phrase("owner"))
	})
	began := c.now()
	for range 50 {
		var o *Op
		if !within(began+4*c.generation+140-c.now(), func() bool {
			o = c.owner().put(buckets[1], freshKey(), 1_000_000)
			return o.ok()
		}) {
			c.fail("P42 forgetting the history frees its room", "", o)
		}
	}
	c.say("50 MB were taken within %.0f s of forgetting", c.now()-began)
}

// full fills the disks under load, and then loses the largest home.
func full(c *Coop) {
	l := c.load(0.2)
	c.fill()
	end := c.storm(1, 2)
	sleep(30)
	end()
	c.fill()
	c.readBack(3)
	lost := c.home(0)
	c.destroy(lost...)
	for _, h := range lost {
		c.revoke(h)
	}
	sleep(30)
	c.finish(l)
}
