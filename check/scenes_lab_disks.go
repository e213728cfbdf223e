//go:build linux

package main

// Scenes in the lab in which disks fail.

import (
	"cmp"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// claimSeat picks a host that serves the partition with the most records, where a lost disk matters most.
func (c *Coop) claimSeat() *Node {
	victim := pick(c.albumSeats(3)...)
	c.claim(victim)
	return victim
}

// lostDisk has a busy seat return in a storm with an "old disk" or an "empty disk", after so many spans.
// With an old one, half the time all others restart as it does.
func lostDisk(kind string, spans float64) func(*Load) {
	return func(l *Load) {
		victim := l.claimSeat()
		l.backUp(victim)
		defer l.tempest(2.5)()
		seconds := spans * span()
		at := between(0.3, 0.7) * seconds
		sleep(at)
		down := []*Node{victim}
		if kind == "old disk" && rand.IntN(2) == 0 {
			down = append(down, idle(l.hosts())...)
		}
		l.cutPower(down, func() {})
		l.restore(victim, kind)
		sleep(between(0, 3))
		l.start(down...)
		release(down...)
		sleep(seconds - at)
	}
}

// fitDisks restarts hosts on file systems of their own, which can fail, and lets them take their seats again.
func (c *Coop) fitDisks(hosts ...*Node) {
	for _, h := range only(hosts, func(h *Node) bool { return h.disk == "" }) {
		c.stop(syscall.SIGKILL, h)
		c.changeDisk()
		h.disk = h.dir
		shell("mkfs.ext4", "-q", "-m", "0", "-d", h.dir, h.disk+".img", "1G")
		h.mount()
		must(os.Chmod(h.dir, 0o700))
		c.up(h)
	}
	c.demandAgreement(c.now())
}

// fullDisks fills a third of the disks. Their hosts are also killed, and must start on them.
func fullDisks(c *Coop) {
	hosts := only(c.hosts(), (*Node).local)
	full := hosts[:(len(hosts)+2)/3]
	c.fitDisks(full...)
	inLab(func(l *Load) {
		defer l.tempest(3)()
		sleep(0.1 * span())
		c.fault(disksFull, "")
		for _, h := range full {
			h.fill()
		}
		sleep(0.9 * span())
		for _, h := range full {
			must(os.Remove(h.ballast()))
		}
		c.fault(disksFree, "")
	})(c)
}

// spoiltDisk has all the blocks of a busy host rot. Then their directory vanishes, while the host keeps running.
func spoiltDisk(l *Load) {
	victim := l.claimSeat()
	defer release(victim)
	defer l.pauses(4)()
	blocks := filepath.Join(victim.dir, "blocks")
	sleep(0.05 * span())
	files, _ := filepath.Glob(filepath.Join(blocks, "??", "*-*"))
	for _, file := range files {
		rot(file)
	}
	l.fault("rotten blocks", victim.Name)
	sleep(0.3 * span())
	l.changeDisk()
	must(os.Rename(blocks, blocks+".unplugged"))
	l.fault("unplugged disk", victim.Name)
	sleep(0.65 * span())
	must(os.Rename(blocks+".unplugged", blocks))
	l.changeDisk()
}

// failingDisk harms a busy seat's disk, with no other fault. No request may fail. While the disk stays so, status must
// name it, and every live block must come to be in three other homes. With no harm, it gives the waits to compare.
func failingDisk(harm string) func(*Coop) {
	return func(c *Coop) {
		victim := pick(c.albumSeats(3)...)
		c.fitDisks(victim)
		began := c.now()
		inLab(func(l *Load) {
			sleep(0.15 * span())
			if harm != "" {
				c.harmDisk(victim, harm)
			}
			sleep(0.85 * span())
			l.end()
			c.demandNoRefusal("P33 one sick disk fails no request", began)
			c.saySlowest(began)
			if harm == "" {
				return
			}
			victim.lost.Store(true)
			c.demandThirdCopies()
			victim.lost.Store(false)
			c.demandNamed(victim)
			c.healDisk(victim, harm)
		}, withCycles)(c)
	}
}

// saySlowest names the slowest of the answered requests that could move little.
func (c *Coop) saySlowest(since float64) {
	small := only(c.all(), func(o *Op) bool { return o.Start > since && o.ok() && o.Size <= 200_000 && o.FromKey == "" })
	slowest := slices.MaxFunc(small, func(a, b *Op) int { return cmp.Compare(a.End-a.Start, b.End-b.Start) })
	c.say("the slowest small request took %.2f s: %v", slowest.End-slowest.Start, slowest)
}

// flakyDisk has a busy seat's disk hang and come back several times in a storm, and then die.
func flakyDisk(c *Coop) {
	victim := c.claimSeat()
	c.fitDisks(victim)
	inLab(func(l *Load) {
		defer release(victim)
		defer l.tempest(3)()
		for until := c.now() + 0.6*span(); c.now() < until; sleep(between(0.5, 4)) {
			c.harmDisk(victim, "hung")
			sleep(between(0.5, 12))
			c.healDisk(victim, "hung")
		}
		c.harmDisk(victim, "dead")
		sleep(0.4 * span())
		c.healDisk(victim, "dead")
	}, withAlbum, withRaces)(c)
}

// garbledDisk flips bits in a busy seat's index and roster, while it runs and again while it is stopped.
// It must start, and no request may fail.
func garbledDisk(l *Load) {
	began := l.now()
	victim := l.claimSeat()
	defer release(victim)
	sleep(0.1 * span())
	l.garble(victim)
	sleep(0.5 * span())
	l.cutPower([]*Node{victim}, func() {})
	l.garble(victim)
	l.up(victim)
	sleep(0.4 * span())
	l.end()
	l.demandNoRefusal("P33 one sick disk fails no request", began)
}
