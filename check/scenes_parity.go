//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// parity has hosts make rows in a storm. Then all copies of some blocks sleep, and at last two homes are destroyed.
func parity(c *Coop) {
	var large []*Op
	for range 60 {
		o := c.owner().put(album, freshKey(), pick(1<<20, 1<<20+1, 1_500_000, 2_300_000))
		if o.ok() {
			large = append(large, o)
		}
	}
	l := c.load(0.5)
	l.repeat(1, 0.5, func() { c.owner().get(album, pick(large...).Key) })
	end := c.storm(7, 0.7)
	sleep(*length)
	end()
	c.recover(l)
	c.readBack(3)
	sleep(60)
	rows := ""
	for _, h := range c.hosts() {
		data, _ := h.api("GET", "/v1/blocks")
		for line := range strings.Lines(string(data)) {
			if strings.Contains(line, `"stripe"`) {
				rows += line
			}
		}
	}
	c.count("rows of parity", strings.Count(rows, "\n"))
	copies := func(id string) []*Node {
		return slices.DeleteFunc(c.hosts(), func(h *Node) bool {
			files, _ := filepath.Glob(filepath.Join(h.dir, "*", "*", id))
			return len(files) == 0
		})
	}
	l = c.load(1)
	var rebuilt []*Node
	for i, tries := 0, 0; i < len(large) && tries < 6; i++ {
		ids, _ := c.owner().blocks(album, large[i].Key)
		if len(ids) == 0 || !strings.Contains(rows, ids[0]) {
			continue
		}
		tries++
		away := copies(ids[0])
		c.freeze(away...)
		sleep(8)
		whole := c.owner().get(album, large[i].Key)
		part := c.guests[1].read("RANGE", album, large[i].Key, 70_001, 200_000, nil)
		c.say(
			"%d copies asleep, %d rows: %v, cut %v; %v",
			len(away),
			strings.Count(rows, ids[0]),
			whole,
			whole.Cut,
			part,
		)
		if whole.ok() && !whole.Cut {
			c.count("objects read whole while a block had no copy awake", 1)
			rebuilt = away
		}
		c.thaw(away...)
		if !whole.ok() {
			c.explainStripe(ids[0], copies)
		}
		sleep(8)
	}
	if rebuilt == nil {
		must(fmt.Errorf("no read was rebuilt from parity"))
	}
	c.recover(l)
	c.readBack(3)
	c.destroy(rebuilt[:2]...) // promised: nothing that has three copies is lost with two homes
	c.finish(l)
	c.loseEveryCopy(large, copies)
}

// explainStripe says who has a block, and who has its rows and the other blocks of its stripe.
func (c *Coop) explainStripe(id string, copies func(string) []*Node) {
	names := func(id string) (names []string) {
		for _, h := range copies(id) {
			names = append(names, h.Name)
		}
		return names
	}
	var bearers []string
	var row struct{ Stripe []string }
	for _, h := range c.hosts() {
		data, _ := h.api("GET", "/v1/blocks")
		for line := range strings.Lines(string(data)) {
			if strings.Contains(line, `"stripe"`) && strings.Contains(line, id) &&
				json.Unmarshal([]byte(line), &row) == nil {
				bearers = append(bearers, h.Name)
			}
		}
	}
	var parts [][]string
	for _, part := range row.Stripe {
		parts = append(parts, names(part))
	}
	c.say("it is on %v, its rows on %v, and its stripe on %v", names(id), bearers, parts)
}

// loseEveryCopy destroys all holders of one block. Nothing promises that it is rebuilt, but no read may be wrong.
func (c *Coop) loseEveryCopy(large []*Op, copies func(string) []*Node) {
	victim := large[len(large)-1]
	ids, err := c.owner().blocks(album, victim.Key)
	must(err)
	lost := copies(ids[0])
	c.destroy(lost...)
	for _, h := range lost {
		c.revoke(h)
	}
	l := &Load{Coop: c}
	l.repeat(2, 0.5, func() { c.owner().get(album, pick(victim, pick(large...)).Key) })
	revived := within(120, func() bool { return len(holders(c.hosts(), ids[0], time.Now())) > 0 })
	l.end()
	c.say("a block that lost every copy is back: %v; %v", revived, c.owner().get(album, victim.Key))
}
