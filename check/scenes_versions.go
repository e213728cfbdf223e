//go:build linux

package main

// Scenes about versions, and the tools that remove them or bring them back.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"
)

// calmVersions has no faults and right clocks, so no request may fail, and every lock must end on time.
func calmVersions(c *Coop) {
	began := c.now()
	l := c.load(0.2)
	l.repeat(2, 1, l.switchVersioning)
	l.repeat(8, 1, l.besiege)
	sleep(*length)
	l.end()
	c.demandNoRefusal("P31 without a fault no request fails", began)
	c.recover(l)
	c.readBack(3)
}

// insist repeats a request until it succeeds.
func (c *Coop) insist(request func() *Op) (o *Op) {
	c.need("a request succeeds", 120, func() bool {
		o = request()
		return o.ok()
	})
	if o.Wrong != "" {
		c.fail("P23 a reply is true in itself", o.Wrong, o)
	}
	return o
}

// versionsOf lists each key's versions, the newest first.
func (c *Coop) versionsOf(g *Client, bucket string, keys []string) map[string][]Listed {
	versions := map[string][]Listed{}
	for _, key := range keys {
		versions[key] = c.insist(func() *Op { return g.listVersions(bucket, key) }).Versions
	}
	return versions
}

// moveClocks restarts nodes with their clocks put forward.
func (c *Coop) moveClocks(by time.Duration, nodes ...*Node) {
	c.stop(syscall.SIGTERM, nodes...)
	for _, n := range nodes {
		n.skew += by
		c.configure(n)
		c.fault("a clock is put forward", n.Name)
	}
	c.up(nodes...)
}

// rules has a lifecycle rule erase old versions in a storm. It must wait for its days, whatever its device's clock
// says, and then spare just the newest versions, the locked ones, and the keys outside its prefix.
func rules(c *Coop) {
	const rule = `<LifecycleConfiguration><Rule><ID>%d</ID><Status>Enabled</Status>
		<Filter><Prefix>ruled/</Prefix></Filter><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays>
		<NewerNoncurrentVersions>2</NewerNoncurrentVersions></NoncurrentVersionExpiration></Rule></LifecycleConfiguration>`
	bucket := marker + "-ruled"
	c.makeVault(bucket)
	desk := &Client{Node: c.desk().Node, record: &Record{began: c.began}}
	setRule := func() {
		c.insist(func() *Op { return desk.configure(bucket, "lifecycle", fmt.Sprintf(rule, next())) })
	}
	var keys []string
	spared := map[string][]Listed{}
	for i := range 60 {
		key := fmt.Sprint(pick("ruled/", "ruled/", "other/"), marker, i, ".txt")
		keys = append(keys, key)
		for newer := rand.IntN(8); newer >= 0; newer-- {
			o := c.insist(func() *Op { return desk.putVersion(bucket, key, pick("", "", "", holdOn, compliance), 0) })
			if newer <= 2 || o.Lock != "" || strings.HasPrefix(key, "other/") {
				spared[key] = slices.Insert(spared[key], 0, Listed{o.Version, o.Content})
			}
		}
	}
	demand := func(promise string, seconds float64, want map[string][]Listed) {
		var wrong []string
		within(seconds, func() bool {
			wrong = nil
			for key, got := range c.versionsOf(desk, bucket, keys) {
				if !slices.Equal(got, want[key]) {
					wrong = append(wrong, fmt.Sprintf("%s has %v, and not %v", key, got, want[key]))
				}
			}
			return wrong == nil
		})
		c.count("keys compared with what a rule leaves", len(keys))
		for _, detail := range wrong {
			c.fail(promise, detail)
		}
	}
	all := c.versionsOf(desk, bucket, keys)
	c.moveClocks(96*time.Hour, desk.Node)
	setRule()
	sleep(20)
	demand("P100 no one wrong clock brings a rule forward", 0, all)
	c.moveClocks(96*time.Hour, c.hosts()...)
	l := c.load(0.3)
	end := c.storm(3, 0.7)
	for range 6 { // a rule that is set anew is carried out at once
		sleep(*length / 18)
		desk.configure(bucket, "lifecycle", fmt.Sprintf(rule, next()))
	}
	end()
	c.recover(l)
	setRule()
	demand("P100 a rule erases just what is due", 90, spared)
	c.readBack(3)
}

// undoVersions adds and deletes versions in a storm, and then undoes that, several times over.
func undoVersions(c *Coop) {
	bucket := marker + "-undone"
	c.makeVault(bucket)
	desk := &Client{Node: c.desk().Node, record: &Record{began: c.began}}
	var keys []string
	for i := range 40 {
		keys = append(keys, fmt.Sprint(marker, i, ".txt"))
	}
	change := func() {
		key := pick(keys...)
		list := desk.listVersions(bucket, key)
		switch x := rand.IntN(6); {
		case x < 2 && len(list.Versions) > 0:
			desk.deleteVersion(&Op{Bucket: bucket, Key: key, Version: pick(list.Versions...).ID}, false)
		case x == 2:
			desk.mark(bucket, key)
		default:
			desk.putVersion(bucket, key, "", 0)
		}
	}
	parallel(upTo(2*len(keys)), 4, func(int) { change() })
	l := c.load(0.3)
	for range 3 {
		then := c.versionsOf(desk, bucket, keys)
		sleep(2)
		to := time.Now().UTC().Format(undoTime)
		sleep(2)
		changes := &Load{Coop: c}
		changes.repeat(4, 0.2, change)
		end := c.storm(3, 1.5)
		sleep(*length / 6)
		end()
		changes.end()
		damaged := c.versionsOf(desk, bucket, keys)
		c.undoInAStorm(bucket, to)
		for key, now := range c.versionsOf(desk, bucket, keys) {
			c.count("keys compared with their past after an undo", 1)
			if !undone(then[key], damaged[key], now) {
				const form = "%s had %v at %s, then %v, and now has %v"
				c.fail("P66 undo brings versions back, and deletes none", fmt.Sprintf(form, key, then[key], to, damaged[key], now))
			}
		}
	}
	c.recover(l)
	c.readBack(3)
}

// undone says whether a key reads as it did then, and has all the contents that it had then or before the undo, under
// their ids.
func undone(then, before, now []Listed) bool {
	current := func(versions []Listed) int64 {
		if len(versions) == 0 {
			return 0
		}
		return versions[0].Content
	}
	missing := func(v Listed) bool { return v.Content != 0 && !slices.Contains(now, v) }
	return current(now) == current(then) && !slices.ContainsFunc(slices.Concat(then, before), missing)
}
