//go:build linux

package main

// The load on buckets with versions and locks.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
)

var vaults = []string{marker + "-vault-a", marker + "-vault-b", marker + "-vault-c"}

const switchedPrefix = "switched-"

// stockVaults makes the buckets with locks, and shares the first with the guest who writes.
func (c *Coop) stockVaults() {
	for _, b := range vaults {
		c.makeVault(b)
	}
	c.share(c.guests[0], c.owners[0].Node, vaults[0])
}

func (c *Coop) makeVault(bucket string) {
	owner := c.owners[0]
	c.need("a bucket with locks is made", 90, func() bool {
		o := &Op{Kind: "MAKE-BUCKET", Bucket: bucket}
		owner.send(o, request{method: "PUT", header: map[string]string{"X-Amz-Bucket-Object-Lock-Enabled": "true"}})
		return owner.done(o).ok() || o.Status == 409
	})
}

// switchVersioning races in a new bucket, whose versioning is meanwhile started, suspended and started again.
func (l *Load) switchVersioning() {
	bucket := fmt.Sprint(switchedPrefix, marker, next())
	if !l.owner().makeBucket(bucket).ok() {
		return
	}
	for _, status := range []string{"Enabled", "Suspended", "Enabled", "Suspended"} {
		var change sync.WaitGroup
		change.Go(func() {
			sleep(0.3 * rand.Float64())
			l.owner().setVersioning(bucket, status)
		})
		l.raceIn(bucket)
		change.Wait()
	}
}

func (l *Load) versionRace() { l.raceIn(pick(vaults...)) }

// raceIn has all gateways work on one new key, for few enough requests that every order can be tried.
func (l *Load) raceIn(bucket string) {
	key := fmt.Sprint(marker, next(), ".txt")
	rivals := l.rivals()
	if bucket == vaults[0] {
		rivals = append(rivals, l.guests[0])
	}
	first := l.owner().putVersion(bucket, key, "", 0)
	if !first.ok() {
		return
	}
	made := &Record{ops: []*Op{first}}
	parallel(rivals, len(rivals), func(g *Client) {
		for failures, i := 0, 0; i < 10 && failures < 2 && !l.ended.Load() && !g.lost.Load(); i++ {
			known := made.all()
			o := g.versionStep(known[len(known)-1-skewed(len(known))])
			if o.ok() && addsVersion(o) {
				made.add(o)
			}
			if unanswered(o) {
				failures++
			}
		}
	})
	l.owner().listVersions(bucket, key)
	l.owner().getCurrent(bucket, key)
}

// versionStep makes one request about a version or its key.
func (c *Client) versionStep(made *Op) *Op {
	x := rand.IntN(23)
	switch {
	case x < 4 && switched(made.Bucket):
		return c.putVersion(made.Bucket, made.Key, "", 0)
	case x < 4:
		return c.putVersion(made.Bucket, made.Key, pick("", "", "", governance, compliance, holdOn), 0)
	case x < 6:
		return c.mark(made.Bucket, made.Key)
	case x < 9:
		return c.getCurrent(made.Bucket, made.Key)
	case x < 10:
		return c.listVersions(made.Bucket, made.Key)
	case x < 14 || made.Kind == "V-MARK":
		return c.deleteVersion(made, rand.IntN(2) == 0)
	case x < 17 && !switched(made.Bucket):
		return c.setLock(made, pick(governance, compliance, holdOn, holdOff))
	case x < 18:
		return c.setTag(made)
	case x < 20:
		return c.getTag(made)
	}
	return c.getVersion(made)
}

// besiege locks a version for some seconds. Gateways whose clocks are days apart then keep trying to delete it.
func (l *Load) besiege() {
	made := l.owner().putVersion(pick(vaults...), fmt.Sprint(marker, next(), ".txt"), compliance, pick(8., 15, 30))
	for made.ok() && !l.ended.Load() && l.now() < made.Until+20 {
		if l.owner().deleteVersion(made, true).ok() {
			l.count("short locks that were seen to end", 1)
			return
		}
		l.rest(0.7)
	}
}

// readVersionsBack lists each key that has versions, and reads each version that was acknowledged.
func (c *Coop) readVersionsBack() {
	writes := slices.DeleteFunc(c.all(), func(o *Op) bool { return o.Kind != "V-PUT" || !o.ok() || o.Version == "" })
	deadline := c.now() + 90
	insist := func(read func(*Client) *Op) {
		var o *Op
		answered := within(deadline-c.now(), func() bool {
			o = read(c.owner())
			isMarker := o.Status == 405 && o.Version == nullVersion
			return o.ok() && !o.Cut || o.Status == 404 || isMarker
		})
		if !answered {
			c.fail("P2 P12 every saved object can be read at the end", "", o)
		}
	}
	var listed sync.Map
	parallel(writes, 12, func(made *Op) {
		c.count("versions read back", 1)
		insist(func(g *Client) *Op { return g.getVersion(made) })
		_, done := listed.LoadOrStore(made.Key, true)
		if !done {
			insist(func(g *Client) *Op { return g.listVersions(made.Bucket, made.Key) })
			insist(func(g *Client) *Op { return g.getCurrent(made.Bucket, made.Key) })
		}
	})
}
