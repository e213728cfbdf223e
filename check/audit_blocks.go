//go:build linux

package main

// Checks that look for blocks on the disks.

import (
	"cmp"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// holders looks on the disks themselves for the homes that have held a block since a given time. Spare copies do not
// count.
func holders(hosts []*Node, id string, since time.Time) (homes []string) {
	for _, h := range hosts {
		if h.has("blocks", id, since) && !slices.Contains(homes, h.Home) {
			homes = append(homes, h.Home)
		}
	}
	return homes
}

// has looks for a block in the folder "blocks" or "spares". Another machine does not say since when a file is there.
func (n *Node) has(folder, id string, since time.Time) bool {
	volume, _ := strconv.ParseUint(id[:4], 16, 16)
	file := filepath.Join(folder, fmt.Sprintf("%02x", volume/64), id)
	if remote(n) {
		return n.lab.holds(n, file)
	}
	var stat syscall.Stat_t
	return syscall.Stat(filepath.Join(n.dir, file), &stat) == nil && !time.Unix(stat.Ctim.Unix()).After(since)
}

// checkHomes demands that two homes had each block on disk when the write was acknowledged.
func (l *Load) checkHomes(g *Client, o *Op) {
	if hosts := l.hosts(); !o.ok() || l.ownDisks || len(hosts) == 0 || slices.ContainsFunc(hosts, remote) {
		return
	}
	disks := l.diskChanges.Load()
	ids, err := g.blocks(o.Bucket, o.Key)
	if err != nil || l.now()-o.End > 1 {
		return // by now its copies may have been handed on
	}
	all := l.where(func(n *Node) bool { return n.Home != "" })
	for _, id := range ids {
		homes := holders(all, id, l.began.Add(time.Duration(o.End*1e9)))
		if len(homes) >= 2 {
			l.count("blocks found in two homes as of their acknowledgement", 1)
		} else if later := holders(all, id, time.Now()); len(later) >= 3 {
			l.count("blocks that had been handed on before their first homes were looked for", 1)
		} else if disks == l.diskChanges.Load() && o.Start > float64(l.diskChanged.Load()) {
			l.fail(
				"P1 an acknowledged write is in two homes",
				fmt.Sprintf("block %s was in %v, and is now in %v", id, homes, later),
				o,
			)
		}
	}
}

// collectionRound is in seconds. However short the timers, it takes 8 visits of 5 s, and 3 s a bucket. Erasing takes two.
func collectionRound() float64 { return 8*5 + 3*float64(len(buckets)+2) }

// outlastHistory deletes objects, and demands that their blocks stay for 30 generations and are gone after 36.
// Generations are the album's own. Collection has by then had its chance to do harm.
func (c *Coop) outlastHistory() {
	if c.generation == 0 || *hasty {
		return
	}
	fullest := slices.MaxFunc(
		c.albumSeats(1)[0].seats(),
		func(a, b seat) int { return cmp.Compare(a.Records, b.Records) },
	)
	generation := func() (latest uint64) {
		c.need("a seat of the album serves", 45, func() (serves bool) { // none does while an epoch ends
			for _, h := range c.hosts() {
				for _, s := range h.seats() {
					if s.Serving && s.Partition == fullest.Partition {
						latest, serves = max(latest, s.Generation), true
					}
				}
			}
			return serves
		})
		return latest
	}
	var ids []string
	began := c.now()
	for range 6 {
		key := freshKey()
		if c.owner().put(album, key, 100_000).ok() {
			blocks, _ := c.owner().blocks(album, key)
			if c.owner().delete(album, key).ok() {
				ids = append(ids, blocks...)
			}
		}
	}
	first := generation()
	held := func(homes int) (n int) {
		for _, id := range ids {
			if len(holders(c.hosts(), id, time.Now())) >= homes {
				n++
			}
		}
		return n
	}
	c.count("blocks of deleted objects watched", len(ids))
	sleep(began + 29.5*c.generation - c.now())
	if held(3) < len(ids) {
		c.fail(
			"P12 what is deleted stays for 30 generations",
			fmt.Sprintf("%d of %d blocks are in three homes", held(3), len(ids)),
		)
	}
	c.say("partition %d has gone from generation %d to %d", fullest.Partition, first, generation())
	c.need("35 generations pass", 20*c.generation, func() bool { return generation() >= first+35 })
	due := c.now()
	if !within(2*collectionRound(), func() bool { return held(1) == 0 }) {
		c.fail("P12 disk comes back after 35 generations", fmt.Sprintf("%d of %d blocks are left", held(1), len(ids)))
	}
	within(60, func() bool { return held(1) == 0 })
	c.say("%d deleted blocks are left %.0f s after the 35th generation", held(1), c.now()-due)
}

// explain says what the hosts know of a block that lacks a copy.
func (c *Coop) explain(id string) (text string) {
	if name, ok := wiped.Load(id); ok {
		text = fmt.Sprintf("; %s held it before its disk was replaced", name)
	}
	c.count("short blocks looked into", 1)
	if c.counts["short blocks looked into"] > 6 {
		return text
	}
	for _, h := range c.hosts() {
		data, _ := h.api("GET", "/v1/blocks?handed_on")
		for line := range strings.Lines(string(data)) {
			if strings.Contains(line, id) {
				text += "\n        " + h.Name + regexp.MustCompile(`"(id|path)":"[^"]*",?`).
					ReplaceAllString(strings.TrimSpace(line), "")
			}
		}
	}
	return text
}
