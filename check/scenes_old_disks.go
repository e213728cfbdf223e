//go:build linux

package main

// Scenes in which hosts return from the past.

import (
	"cmp"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
)

// forget stores objects and calls meanwhile. It then deletes them, and waits until the records of that have expired.
func (c *Coop) forget(meanwhile func()) {
	var doomed []string
	for i := range 40 {
		doomed = append(doomed, freshKey())
		c.owner().put(buckets[i%len(buckets)], doomed[i], 5000)
	}
	sleep(10)
	meanwhile()
	for i, key := range doomed {
		c.need("a delete", 60, func() bool { return c.owners[0].delete(buckets[i%len(buckets)], key).ok() })
	}
	sleep(45 * c.generation)
	c.say(
		"the album is in generation %d",
		slices.MaxFunc(
			c.albumSeats(1)[0].seats(),
			func(a, b seat) int { return cmp.Compare(a.Records, b.Records) },
		).Generation,
	)
}

// months keeps a gateway and up to two seats away for longer than the records of deletions are kept.
func months(c *Coop) {
	l := c.load(0.2)
	away := c.albumSeats(min(2, c.homes-2))
	c.forget(func() {
		c.freeze(away[0], c.owners[2].Node)
		for _, h := range away[1:] {
			c.fault("killed", h.Name)
			c.stop(syscall.SIGKILL, h)
		}
	})
	c.thaw(away[0], c.owners[2].Node)
	c.start(away...)
	end := c.storm(len(away), 2)
	sleep(40)
	end()
	c.finish(l)
}

// oldBackup restores one seat from a backup that is older than the records of deletions. With an even seed, the power
// fails too.
func oldBackup(c *Coop) {
	l := c.load(0.2)
	victim := c.albumSeats(1)[0]
	c.forget(func() { c.backUp(victim) })
	if *seed%2 == 0 {
		c.fault("killed", "every host")
		c.stop(syscall.SIGKILL, c.hosts()...)
	}
	c.restore(victim, "old disk")
	c.start(c.hosts()...)
	sleep(30)
	c.finish(l)
}

// oldDisks has one host at a time return in a storm with an old disk or an empty one.
func oldDisks(c *Coop) {
	for _, kind := range []string{"old disk", "empty disk", "old disk"} {
		l := c.load(0.1)
		victim := pick(c.albumSeats(4)...)
		sleep(3)
		c.backUp(victim)
		end := c.storm(2, 1.5)
		sleep(25)
		c.claim(victim)
		c.restore(victim, kind)
		c.start(victim)
		victim.busy.Store(false)
		sleep(20)
		end()
		c.recover(l)
		c.readBack(3)
	}
	c.finish(&Load{Coop: c})
}

// amnesia puts one host's disk back in time again and again, in a storm, and often as all the others restart.
func amnesia(c *Coop) {
	l := c.load(0.1)
	victim := c.albumSeats(1)[0]
	c.claim(victim)
	end := c.storm(1, 2)
	for until := c.now() + *length; c.now() < until; sleep(1 + 5*rand.Float64()) {
		c.backUp(victim)
		sleep(1 + 6*rand.Float64())
		others := slices.DeleteFunc(c.hosts(), func(h *Node) bool { return h.busy.Load() || rand.IntN(2) == 0 })
		c.stop(syscall.SIGKILL, append(others, victim)...)
		c.restore(victim, "old disk")
		c.start(append(others, victim)...)
	}
	end()
	c.finish(l)
}

func (n *Node) takeImage() {
	must(n.ioctl(freezeDisk))
	shell("cp", "--sparse=always", n.disk+".img", n.disk+".old")
	must(n.ioctl(thawDisk))
}

// putImageBack needs the node's power to be off.
func (n *Node) putImageBack() { must(os.Rename(n.disk+".old", n.disk+".img")) }

// twoImages has three seats of five take writes. Two of those are put back from images, and start with the two that missed
// the writes. The third stays off for a while, and is the only laptop that has them.
func twoImages(c *Coop) {
	l := c.load(0.1)
	for range 2 {
		sleep(15)
		seats := c.albumSeats(5)
		imaged, stale, knowing := seats[:2], seats[2:4], seats[4]
		for _, h := range imaged {
			h.takeImage()
		}
		c.cutPower(stale, func() {})
		sleep(pick(3., 20))
		l.end() // a write that only the two had acknowledged would be lost, by the limit several-old-disks
		c.need("the third seat has every write", 120, func() bool { return !knowing.lags(imaged) })
		c.changeDisk()
		c.cutPower([]*Node{imaged[0], imaged[1], knowing}, func() {
			for _, h := range imaged {
				h.putImageBack()
				c.fault("disk image", h.Name)
			}
		})
		l = c.load(0.1)
		c.up(slices.Concat(imaged, stale)...)
		sleep(40)
		c.up(knowing)
		sleep(30)
	}
	c.finish(l)
}

// lags says whether any of the other hosts has a partition's records, and this one has not the same.
func (n *Node) lags(others []*Node) bool {
	digests := map[int]string{}
	for _, s := range n.seats() {
		digests[s.Partition] = s.Digest
	}
	return slices.ContainsFunc(others, func(h *Node) bool {
		return slices.ContainsFunc(h.seats(), func(s seat) bool { return s.Records > 0 && s.Digest != digests[s.Partition] })
	})
}

// images is amnesia with whole disk images and reboots, so that the host cannot see that it has gone back in time.
func images(c *Coop) {
	l := c.load(0.15)
	victim := c.albumSeats(1)[0]
	c.claim(victim)
	end := c.storm(1, 2)
	for until := c.now() + *length; c.now() < until; sleep(1 + 5*rand.Float64()) {
		victim.takeImage()
		sleep(1 + 6*rand.Float64())
		others := slices.DeleteFunc(
			c.hosts(),
			func(h *Node) bool { return rand.IntN(2) == 0 || !h.busy.CompareAndSwap(false, true) },
		)
		c.changeDisk()
		c.cutPower(append(others, victim), victim.putImageBack)
		c.fault("disk image", victim.Name)
		c.start(append(others, victim)...)
		for _, h := range others {
			h.busy.Store(false)
		}
	}
	end()
	c.finish(l)
}

// patchwork has one host at a time return with a patchwork of old, lost and current files, in a storm.
func patchwork(c *Coop) {
	for until := c.now() + *length; c.now() < until; {
		l := c.wide(0.2)
		victim := pick(c.hosts()...)
		c.claim(victim)
		end := c.storm(1, 2)
		c.backUp(victim)
		for range 4 {
			sleep(3 + 10*rand.Float64())
			others := slices.DeleteFunc(
				c.hosts(),
				func(h *Node) bool { return rand.IntN(2) == 0 || !h.busy.CompareAndSwap(false, true) },
			)
			c.stop(syscall.SIGKILL, append(others, victim)...)
			c.mangle(victim)
			c.start(append(others, victim)...)
			for _, h := range others {
				h.busy.Store(false)
			}
		}
		must(os.RemoveAll(victim.dir + ".backup"))
		victim.busy.Store(false)
		end()
		c.recover(l)
		c.readBack(3)
	}
	c.finish(&Load{Coop: c})
}

// ages has generations so short that a nap, a cut or a backup outlasts the records of deletions, again and again.
// Only one host's disk ever goes back in time.
func ages(c *Coop) {
	l := c.load(0.4)
	victim := c.albumSeats(1)[0]
	l.settle(4, 0.1)
	c.claim(victim)
	end := c.storm(max(1, c.homes-3), 3)
	l.repeat(1, 5, func() { // a laptop that is away for a month or two
		h := pick(c.hosts()...)
		if h.busy.CompareAndSwap(false, true) {
			wake := c.bed(h)
			l.rest(pick(20., 35, 50) * c.generation)
			wake()
			h.busy.Store(false)
		}
	})
	for until := c.now() + *length; c.now() < until; sleep(3 * rand.Float64()) {
		c.backUp(victim)
		sleep(pick(3., 20, 40, 55) * c.generation)
		others := slices.DeleteFunc(
			c.hosts(),
			func(h *Node) bool { return rand.IntN(3) == 0 || !h.busy.CompareAndSwap(false, true) },
		)
		c.stop(syscall.SIGKILL, append(others, victim)...)
		c.restore(victim, pick("old disk", "old disk", "empty disk"))
		c.start(append(others, victim)...)
		if rand.IntN(2) == 0 { // and once more, before it has caught up
			sleep(rand.Float64())
			c.stop(syscall.SIGKILL, append(others, victim)...)
			c.start(append(others, victim)...)
		}
		for _, h := range others {
			h.busy.Store(false)
		}
	}
	end()
	l.end()
	c.finish(l)
}
