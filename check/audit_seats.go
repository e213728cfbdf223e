//go:build linux

package main

// Checks of the seats of the index.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

type seat struct {
	Partition       int
	Successor       int // zero in the original index
	Epoch, Records  uint64
	Generation      uint64
	Seats           []string
	Serving, Parked bool
	Digest          string

	host string
}

func (n *Node) seats() (seats []seat) {
	data, _ := n.api("GET", "/v1/seats")
	if remote(n) {
		data = []byte(strings.Join(n.lab.act("seats", n).Found[n.Name], ""))
	}
	_ = json.Unmarshal(data, &seats)
	return seats
}

// albumSeats gives hosts that serve the partition with the most records.
func (c *Coop) albumSeats(n int) []*Node {
	most := map[*Node]uint64{}
	for _, h := range c.hosts() {
		for _, s := range h.seats() {
			if s.Serving {
				most[h] = max(most[h], s.Records)
			}
		}
	}
	hosts := only(c.hosts(), (*Node).local) // scenes harm the disks of these
	slices.SortStableFunc(hosts, func(a, b *Node) int { return cmp.Compare(most[b], most[a]) })
	return hosts[:min(n, len(hosts))]
}

// successorStep numbers a successor's partitions apart from those that they succeed.
const successorStep = 100_000

// discord describes a partition whose newest epoch's seats do not all serve the same records.
func (c *Coop) discord() (trouble string) {
	newest := map[int][]seat{}
	for _, h := range c.hosts() {
		for _, s := range h.seats() {
			s.host = h.Name
			s.Partition += s.Successor * successorStep
			known := newest[s.Partition]
			if len(known) == 0 || s.Epoch > known[0].Epoch {
				newest[s.Partition] = []seat{s}
			} else if s.Epoch == known[0].Epoch {
				newest[s.Partition] = append(known, s)
			}
		}
	}
	trouble = "no host reports a record"
	for _, seats := range newest {
		if slices.ContainsFunc(seats, func(s seat) bool { return s.Records > 0 }) {
			trouble = ""
		}
	}
	for partition, seats := range newest {
		c.checkSeats(partition, seats[0])
		if c.stuckForGood && newest[partition+successorStep] != nil {
			continue
		}
		serving := slices.DeleteFunc(slices.Clone(seats), func(s seat) bool { return !s.Serving })
		used := slices.ContainsFunc(seats, func(s seat) bool { return s.Records > 0 })
		differ := slices.ContainsFunc(serving, func(s seat) bool { return s.Digest != serving[0].Digest })
		if used && (len(serving) < len(seats[0].Seats) || differ) {
			if agreed[partition] == nil {
				agreed[partition] = []float64{0}
			}
			trouble = fmt.Sprintf(
				"partition %d, epoch %d: %d of %d seats serve, or their digests differ: %s",
				partition,
				seats[0].Epoch,
				len(serving),
				len(seats[0].Seats),
				describeSeats(seats),
			)
		} else {
			agreed[partition] = append(agreed[partition], c.now())
		}
	}
	return trouble
}

func describeSeats(seats []seat) (text string) {
	for _, s := range seats {
		text += fmt.Sprintf("%s (serving %v, %d records, %.8s) ", s.host, s.Serving, s.Records, s.Digest)
	}
	return text
}

var agreed = map[int][]float64{} // when each partition's seats were seen to agree

// longestDiscord only explains a failure. It tells one partition that stays apart from many that change seats in turn.
func (c *Coop) longestDiscord(healed float64) string {
	longest := 0.0
	for partition, times := range agreed {
		i := slices.IndexFunc(times, func(t float64) bool { return t > healed })
		if i < 0 {
			return fmt.Sprintf("; partition %d never agreed", partition)
		}
		longest = max(longest, times[i]-healed)
	}
	return fmt.Sprintf("; each partition by itself had agreed after %.1f s", longest)
}

// checkSeats demands that a serving epoch has its seats in two homes at least, and no two in one.
func (c *Coop) checkSeats(partition int, s seat) {
	homes := map[string]bool{}
	for _, key := range s.Seats {
		c.mu.Lock()
		homes[cmp.Or(c.homeOf[key[:8]], key)] = true
		c.mu.Unlock()
	}
	c.count("epochs whose seats' homes were compared", 1)
	if s.Serving && (len(homes) < len(s.Seats) || len(homes) < 2) {
		c.fail("P1 seats are in distinct homes", fmt.Sprint(partition, s))
	}
}

// learnHomes asks status for the short keys of the laptops.
func (c *Coop) learnHomes() {
	var status struct {
		Homes []struct{ Laptops []struct{ Name, Key string } }
	}
	out, _ := c.try(c.owners[0].Node, "status", "--json")
	_ = json.Unmarshal([]byte(out), &status)
	c.homeOf = map[string]string{}
	for i, home := range status.Homes {
		for _, l := range home.Laptops {
			c.homeOf[l.Key[:min(8, len(l.Key))]] = fmt.Sprint(i)
		}
	}
	c.count("laptops whose home is known by their key", len(c.homeOf))
}
