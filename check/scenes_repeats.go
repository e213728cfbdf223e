//go:build linux

package main

// Scenes in which writes are repeated.

import (
	"slices"
	"syscall"
)

func (c *Coop) anyOwner() (*Client, string) { return c.owner(), lastingBucket() }

// repeats has no fault but lost answers, so that every key's record is exact.
func repeats(c *Coop) {
	c.stockSubjects()
	l := &Load{Coop: c}
	l.repeats(0.02)
	sleep(*length / 2)
	c.finish(l)
}

// stormyRepeats is the same in a storm, and on tangled paths.
func stormyRepeats(c *Coop) {
	c.stockSubjects()
	l := &Load{Coop: c}
	l.repeats(0.1)
	l.repeat(2, 0.3, l.repeatLate)
	c.weather(max(1, c.homes/3))
	c.finish(l)
}

// lateRepeats changes the whole cooperative between writes and their repeats. The last change fills the quota.
func lateRepeats(c *Coop) {
	c.stockSubjects()
	l := &Load{Coop: c}
	restart := func(nodes []*Node) func() {
		return func() {
			c.cutPower(nodes, func() {})
			c.up(nodes...)
		}
	}
	l.repeatAround(restart(c.gateways()), 20_000, c.anyOwner)
	l.repeatAround(restart(slices.Concat(c.hosts(), c.gateways())), 20_000, c.anyOwner)
	l.repeatAround(func() { c.rekey(c.owners[0]) }, 20_000, c.anyOwner)
	l.repeatAround(func() {
		seat := c.albumSeats(1)[0]
		c.stop(syscall.SIGKILL, seat)
		c.restore(seat, "empty disk")
		c.up(seat)
	}, 20_000, c.anyOwner)

	guest := c.guests[0]
	l.repeatAround(func() {
		guest.setUnsure(true)
		c.run(c.owners[0].Node, "bucket", "unshare", vaults[0], guest.Member)
		c.fault("end a grant", guest.Name)
	}, 20_000, func() (*Client, string) { return guest, vaults[0] })

	l.repeatAround(func() { c.fill() }, 1_000_000, c.anyOwner)
	c.readBack(3)
}
