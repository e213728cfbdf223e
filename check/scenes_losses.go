//go:build linux

package main

// Scenes in which the power fails, and homes are lost.

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// powerCuts kills every node at once, and throws away whatever the hosts had not synced. The last cut also destroys a
// home.
func powerCuts(c *Coop) {
	l := c.load(0.05)
	cut := func() {
		hosts := c.hosts()
		canary := filepath.Join(hosts[0].disk, fmt.Sprint("canary", next()))
		c.stop(syscall.SIGKILL, slices.Concat(hosts, c.gateways())...)
		must(os.WriteFile(canary, []byte("never synced"), 0o600))
		for _, h := range hosts {
			must(h.ioctl(shutDown))
		}
		for _, h := range hosts {
			shell("umount", h.disk)
			h.mount()
			h.reboot()
			c.countTorn(h)
		}
		data, _ := os.ReadFile(canary)
		if len(data) > 0 {
			must(fmt.Errorf("the power cut kept what was never synced"))
		}
		c.fault("power cut", "all")
	}
	flowing := func() {
		began := c.now()
		for _, b := range buckets {
			if !within(began+45-c.now(), func() bool { return c.owner().put(b, hotKey(3), 100).ok() }) {
				c.fail("P35 service returns unaided within 45 s", "after a power cut, in "+b)
			}
		}
		c.say("writes flow after %.1f s", c.now()-began)
	}
	for end := c.now() + *length; c.now() < end; {
		sleep(2 + 6*rand.Float64())
		cut()
		c.start(slices.Concat(c.hosts(), c.gateways())...)
		if rand.IntN(2) == 0 { // or else cut again, in the middle of the recovery
			flowing()
		}
	}
	c.recover(l)
	l = c.load(0.05)
	sleep(10)
	cut()
	victim := c.albumSeats(1)[0]
	c.destroy(victim)
	c.start(slices.Concat(c.hosts(), c.gateways())...)
	c.recover(l)
	c.revoke(victim)
	c.readBack(3)
}

// darkHomes destroys a home of two laptops in a storm, waits for the repair, and does it again.
func darkHomes(c *Coop) {
	for home := range 2 {
		l := c.load(0.1)
		end := c.storm(1, 2)
		sleep(25)
		c.claim(c.home(home)...)
		c.destroy(c.home(home)...)
		sleep(20)
		end()
		c.recover(l)
		c.readBack(3)
	}
	c.finish(&Load{Coop: c})
}

// nightLoss loses one home at night, while three laptops are up. The other two are switched off until the morning.
func nightLoss(c *Coop) {
	hosts := c.hosts()
	for _, h := range hosts[3:] {
		c.fault("terminated", h.Name)
		c.stop(syscall.SIGTERM, h)
		sleep(15)
	}
	c.need("a write at night", 30, func() bool { return c.owner().put(album, freshKey(), 100).ok() })
	sleep(20)
	c.destroy(hosts[0])
	c.stop(syscall.SIGTERM, hosts[1:3]...)
	c.up(hosts[1:]...)
	c.recover(&Load{Coop: c})
	c.revoke(hosts[0])
	c.readBack(3)
}

// lostRestart loses a home in a storm, and restarts every other laptop at once. No bucket may stay stuck.
func lostRestart(c *Coop) {
	for home := range 2 {
		l := c.wide(0.2)
		end := c.storm(1, 2)
		sleep(20)
		end()
		lost := c.home(home)
		c.stop(syscall.SIGKILL, slices.Concat(c.hosts(), c.gateways())...)
		c.destroy(lost...)
		c.fault("power cut", "all")
		c.start(slices.Concat(c.hosts(), c.gateways())...)
		sleep(10)
		if !within(50, func() bool { return c.discord() == "" || c.owner().findBucket(album).ok() }) {
			c.fail("P35 service returns unaided (one-home-stops-all)", c.discord())
			l.end()
			return
		}
		if home == 0 {
			for _, h := range lost {
				c.revoke(h)
			}
		}
		c.recover(l)
		c.readBack(3)
	}
	c.finish(&Load{Coop: c})
}
