//go:build linux

package main

// Faults of the network on loopback.

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
)

// tangle keeps dropping all packets, or all large ones, on a changing set of one-way paths. So who reaches whom is not
// transitive.
func (c *Coop) tangle() (end func()) {
	var ended atomic.Bool
	done := make(chan struct{})
	go func() {
		defer close(done)
		for !ended.Load() {
			nodes := slices.Concat(c.hosts(), c.gateways())
			share := pick(0.15, 0.3, 0.6)
			rules := ""
			for _, from := range nodes {
				for _, to := range nodes {
					if from != to && rand.Float64() < share {
						rules += fmt.Sprintf(
							"meta l4proto udp ip saddr %s ip daddr %s %s drop; ",
							from.ip,
							to.ip,
							pick("", "", "meta length > 500", "numgen random mod 2 0"),
						)
					}
				}
			}
			filter("tangle", rules)
			c.fault("tangle", fmt.Sprint(share))
			within(pick(1., 3, 8), ended.Load)
			unfilter("tangle")
			within(pick(3., 8, 15), ended.Load)
		}
	}()
	return func() {
		ended.Store(true)
		<-done
	}
}

// flicker drops what one node sends to a host, on some paths, for a fraction of a second. Resends then stand in for a
// slow line.
func (c *Coop) flicker() {
	for ; ; sleep(0.1 + 0.6*rand.Float64()) {
		rules := ""
		for _, from := range slices.Concat(c.gateways(), c.gateways(), c.hosts()) {
			to := pick(c.hosts()...)
			if rand.IntN(3) == 0 {
				rules += fmt.Sprintf("meta l4proto udp ip saddr %s ip daddr %s drop; ", from.ip, to.ip)
			}
		}
		filter("flicker", rules)
	}
}

// filter replaces one table's rules for arriving packets, in one step.
func filter(name, rules string) {
	table := "table ip " + name
	chain := "chain in { type filter hook input priority 0; " + rules + "}"
	shell("nft", table+"; delete "+table+"; "+table+" { "+chain+"; }")
}

func unfilter(name string) { shell("nft", "delete table ip "+name) }
