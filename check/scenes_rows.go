//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// Hosts keep eight rows of each stripe, and every read goes to them.
var rowSettings = object{"timers": object{"repair_wait": "60s", "reconcile": "30s", "settle": "15s"}, "cache_mb": 0, "spare": 0.75}

// row is one that a host keeps.
type row struct {
	bearer *Node
	Path   string
	Stripe []string
}

// rowsOf lists the rows that are worked out from a slice.
func (c *Coop) rowsOf(slice string) (rows []row) {
	for _, h := range c.hosts() {
		data, _ := h.api("GET", "/v1/blocks")
		for line := range strings.Lines(string(data)) {
			r := row{bearer: h}
			if strings.Contains(line, slice) && json.Unmarshal([]byte(line), &r) == nil && slices.Contains(r.Stripe, slice) {
				rows = append(rows, r)
			}
		}
	}
	return rows
}

func (c *Coop) copiesOf(id string) []*Node {
	return slices.DeleteFunc(c.hosts(), func(h *Node) bool {
		files, _ := filepath.Glob(filepath.Join(h.dir, "*", "*", id))
		return len(files) == 0
	})
}

func (c *Coop) putLarge(n int) (large []*Op) {
	for range n {
		if o := c.owner().put(album, freshKey(), pick(1<<20+1, 1_500_000, 2_300_000, 8<<20+40_000)); o.ok() {
			large = append(large, o)
		}
	}
	return large
}

// rows has hosts make rows in a storm, which leaves some half made. Rows are then damaged, forged and deleted while
// all copies of a slice sleep. At last a slice loses every copy.
func rows(c *Coop) {
	l := c.load(0.5)
	end := c.storm(7, 0.7)
	large := c.putLarge(20)
	l.repeat(1, 0.5, func() { c.owner().get(album, pick(large...).Key) })
	sleep(*length / 2)
	end()
	c.recover(l)
	large = append(large, c.putLarge(6)...)
	c.readBack(3)
	c.harmRows(large)
	c.finish(c.load(1))
	c.loseEveryCopy(large)
}

// risingRows stores large objects under the last release, upgrades under load, and then has both kinds read.
func risingRows(c *Coop) {
	old := c.putLarge(20)
	l := c.load(0.5)
	l.repeat(1, 0.5, func() { c.owner().get(album, pick(old...).Key) })
	desk := c.owners[0].Node
	before := c.level(desk)
	sleep(30) // so that it has made parity
	for _, n := range slices.Concat(c.hosts(), c.gateways()) {
		c.replaceProgram(n)
		sleep(1)
	}
	program = os.Getenv("KEYROUTE")
	c.need("the level rises", 180, func() bool {
		return !slices.ContainsFunc(c.gateways(), func(n *Node) bool { return c.level(n) <= before })
	})
	c.recover(l)
	c.harmRows(c.putLarge(6))
	for _, o := range old {
		if got := c.owner().get(album, o.Key); !got.ok() || got.Cut {
			c.fail("P72 what an earlier release stored can be read", got.String())
		}
	}
	c.finish(c.load(1))
}

// harmRows demands that every object has its rows. Then it harms those of the last few, and reads through them.
func (c *Coop) harmRows(large []*Op) {
	var slicesOf [][]string
	for _, o := range large {
		ids, err := c.owner().blocks(album, o.Key)
		must(err)
		slicesOf = append(slicesOf, ids)
		// Rows are made again only once two are missing.
		if !within(240, func() bool { return len(c.rowsOf(ids[0])) >= 7 }) {
			c.fail("P138 a large object gets its rows", fmt.Sprint(o.Key, " has ", len(c.rowsOf(ids[0]))))
			return
		}
	}
	harms := []struct {
		name string
		left int // rows that stay as they were
		do   func(r, other row)
	}{
		{"whole", 8, nil},
		{"damaged", 3, func(r, _ row) { flip(r.Path, 1000+rand.Int64N(10_000)) }},
		{"forged", 3, func(r, other row) { shell("cp", other.Path, r.Path) }},
		{"cut short", 3, func(r, _ row) { _ = syscall.Truncate(r.Path, 5000) }},
		{"missing", 3, func(r, _ row) { _ = os.Remove(r.Path) }},
		{"all forged", 0, func(r, other row) { shell("cp", other.Path, r.Path) }},
	}
	for i, harm := range harms[:min(len(harms), len(large))] {
		o, ids := large[len(large)-1-i], slicesOf[len(large)-1-i]
		away, dark := c.copiesOf(ids[0]), 0
		for _, id := range ids[:16] {
			if len(slices.DeleteFunc(c.copiesOf(id), func(h *Node) bool { return slices.Contains(away, h) })) == 0 {
				dark++
			}
		}
		rows := slices.DeleteFunc(c.rowsOf(ids[0]), func(r row) bool { return slices.Contains(away, r.bearer) })
		left := min(harm.left, len(rows))
		others := c.rowsOf(slicesOf[(len(large)+len(harms)-i)%len(large)][0])
		for _, r := range rows[left:] {
			harm.do(r, pick(others...))
		}
		c.freeze(away...)
		sleep(8)
		whole := c.owner().get(album, o.Key)
		part := c.guests[1].read("RANGE", album, o.Key, 70_001, 200_000, nil)
		c.say("rows %s, %d left for %d slices asleep: %v, cut %v; %v", harm.name, left, dark, whole, whole.Cut, part)
		if left >= dark && (!whole.ok() || whole.Cut) {
			c.fail("P138 a good row makes up for a slice that sleeps", whole.String())
		}
		c.thaw(away...)
		sleep(5)
	}
}

// loseEveryCopy destroys all holders of one slice. Nothing promises that it is rebuilt, but no read may be wrong.
func (c *Coop) loseEveryCopy(large []*Op) {
	victim := large[0]
	ids, err := c.owner().blocks(album, victim.Key)
	must(err)
	lost := c.copiesOf(ids[0])
	c.destroy(lost...)
	for _, h := range lost {
		c.revoke(h)
	}
	l := &Load{Coop: c}
	l.repeat(2, 0.5, func() { c.owner().get(album, pick(victim, pick(large...)).Key) })
	revived := within(120, func() bool { return len(c.copiesOf(ids[0])) > 0 })
	l.end()
	c.say("a slice that lost every copy is back: %v; %v", revived, c.owner().get(album, victim.Key))
}
