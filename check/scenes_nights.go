//go:build linux

package main

// Scenes in which laptops sleep.

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

// asleep checks that naps move nothing, that sleeping copies give a quick 503, and that one home takes no write.
func asleep(c *Coop) {
	c.readBack(3)
	sleep(40) // every new block is compared once more
	files := func() map[string]bool {
		found := map[string]bool{}
		for _, h := range c.hosts() {
			names, _ := filepath.Glob(filepath.Join(h.dir, "blocks", "*", "*-*-*-*"))
			for _, name := range names {
				found[name] = true
			}
		}
		return found
	}
	before := files()
	key := oldKey(1)
	ids, err := c.owner().blocks(album, key)
	must(err)
	sleepers := slices.DeleteFunc(
		c.hosts(),
		func(h *Node) bool { return len(holders([]*Node{h}, ids[0], time.Now())) == 0 },
	)
	for _, h := range sleepers {
		c.freeze(h)
		sleep(15)
	}
	for i := range 9 {
		o := c.owners[i%3].read(pick("GET", "RANGE"), album, key, 10, 100, nil)
		c.demandRefusal("P25 sleeping copies give 503 within 15 s", 15, o)
		if i == 0 {
			c.say("%v", o)
		}
	}
	c.stop(syscall.SIGKILL, sleepers[0])
	c.fault("killed", sleepers[0].Name)
	c.up(sleepers[0])
	c.thaw(sleepers...)
	sleep(40)
	c.count("copies that stayed where they were through naps", len(before))
	if !maps.Equal(before, files()) {
		c.fail("P37 sleep causes no repair", fmt.Sprintf("%d copies became %d, or moved", len(before), len(files())))
	}
	l := c.load(0.1)
	for _, way := range []string{"freeze", "both ways", "mute"} {
		sleep(12)
		others := slices.DeleteFunc(c.hosts(), func(h *Node) bool { return h.Home == "home0" })
		mend := func() { c.thaw(others...) }
		if way == "freeze" {
			c.freeze(others...)
		} else {
			mend = c.cut(others, way)
		}
		began := c.now() + 0.1
		sleep(25)
		for _, o := range c.all() {
			if o.Start > began && (isWrite(o) || o.Kind == "PART") {
				c.count("writes with one home in reach", 1)
				if o.ok() {
					c.fail("P5 with one home in reach, writes are refused", way, o)
				}
			}
		}
		mend()
	}
	c.finish(l)
}

// night closes every lid but one, the last ones slowly. In the morning a third of the laptops restart.
func night(c *Coop) {
	l := c.load(0.2)
	hosts := c.hosts()
	c.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	for i, h := range hosts[1:] {
		if i < len(hosts)/2 {
			sleep(4)
		} else {
			sleep(15)
		}
		c.freeze(h)
	}
	sleep(40)
	parked := slices.DeleteFunc(hosts[0].seats(), func(s seat) bool { return !s.Parked })
	c.say("midnight: the last laptop knows %d parked partitions", len(parked))
	c.random.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	for i, h := range hosts {
		sleep(2)
		if i%3 == 0 {
			c.fault("killed", h.Name)
			c.stop(syscall.SIGKILL, h)
			c.start(h)
		}
		c.thaw(h)
	}
	c.finish(l)
}

// oneNight sends all but some laptops to bed, and wakes them in another order. One of them may wake with an old or
// empty disk.
func (c *Coop) oneNight(stay int, gap, dark float64) {
	hosts := c.hosts()[c.awake:]
	rand.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
	sleepers := hosts[stay:]
	wake := map[*Node]func(){}
	victim := pick(sleepers[max(0, len(sleepers)-3):]...)
	kind := pick("old disk", "empty disk", "")
	if *goodDisks {
		kind = ""
	}
	if kind == "old disk" {
		c.backUp(victim)
	}
	for i, h := range sleepers {
		sleep(gap * (0.2 + 2*rand.Float64()*float64(i)/float64(len(sleepers))))
		wake[h] = c.bed(h)
	}
	sleep(dark)
	for _, h := range slices.Concat(c.hosts()[:c.awake], hosts[:stay]) {
		c.count(
			"parked partitions seen at midnight",
			len(slices.DeleteFunc(h.seats(), func(s seat) bool { return !s.Parked })),
		)
	}
	c.fault("night", fmt.Sprint(stay+c.awake, " awake"))
	c.say("midnight, with %d awake; %s will have: %s", stay+c.awake, victim.Name, kind)
	for _, h := range hosts[:stay] { // the last to bed sleep late
		wake[h] = c.bed(h)
	}
	if rand.IntN(2) == 0 {
		rand.Shuffle(len(sleepers), func(i, j int) { sleepers[i], sleepers[j] = sleepers[j], sleepers[i] })
	}
	for _, h := range slices.Concat(sleepers, hosts[:stay]) {
		if h == victim && kind != "" {
			c.restore(h, kind)
		}
		wake[h]()
		c.start(h)
		sleep(gap * 0.6 * rand.Float64())
	}
}

// evenings plays short nights among few homes, so that the seats shrink to three and grow again.
func evenings(c *Coop) {
	for until := c.now() + *length; c.now() < until; {
		l := c.wide(0.2)
		c.oneNight(pick(1, 2, 3), pick(2., 6), 12)
		c.recover(l)
		c.readBack(3)
	}
	c.finish(&Load{Coop: c})
}

func parked(c *Coop) {
	for until := c.now() + *length; c.now() < until; {
		l := c.wide(0.4)
		c.oneNight(pick(1, 2, 3)-min(1, c.awake), pick(5., 9), 25)
		c.recover(l)
		c.readBack(3)
	}
	c.finish(&Load{Coop: c})
}

// town is large enough for the rules of 40 homes or more. It has a storm, and then a night in which the storm goes on.
func town(c *Coop) {
	l := c.load(0.4)
	l.settle(2, 0.2)
	l.repeat(1, 2, l.uploadRace)
	l.repeat(4, 0.1, func() { c.owner().put(pick(buckets...), freshKey(), 2000) })
	end := c.storm(c.homes/3, 0.5)
	sleep(*length / 2)
	end()
	sleep(10)
	c.oneNight(pick(2, 6, 9), pick(1.5, 2.5), 20)
	c.finish(l)
}
