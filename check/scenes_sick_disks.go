//go:build linux

package main

// Scenes in which disks hang, die, fill or rot.

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
)

// sickDisk harms a busy host's disk. No request may fail.
func sickDisk(harm string) func(*Coop) {
	return func(c *Coop) {
		l := c.load(0.15)
		victim := pick(c.albumSeats(4)...)
		l.repeat(
			8,
			0.02,
			func() { c.owners[0].put(album, hotKey(20+rand.IntN(8)), 0) },
		) // the device that will ask is busy
		sleep(5)
		began := c.now()
		c.harmDisk(victim, harm)
		if harm == "hung" || harm == "dead" {
			c.demandNamed(victim)
		}
		sleep(began + 45 - c.now())
		l.end()
		c.demandNoRefusal("P33 one sick disk fails no request", began)
		c.healDisk(victim, harm)
		c.finish(l)
	}
}

// demandNamed asks for the status on a member's device, which must say that the host's disk is at fault.
func (c *Coop) demandNamed(victim *Node) {
	type laptop struct {
		Name  string
		Awake bool
		Gone  bool
		Fault string `json:"disk_fault"`
	}
	var shown laptop
	began := c.now()
	c.count("sick disks looked for in status", 1)
	if !within(60, func() bool {
		var status struct{ Homes []struct{ Laptops []laptop } }
		out, _ := c.try(c.owners[0].Node, "status", "--json")
		_ = json.Unmarshal([]byte(out), &status)
		for _, home := range status.Homes {
			for _, l := range home.Laptops {
				if l.Name == victim.Name && l != shown {
					shown = l
					c.say("status shows %+v", shown)
				}
			}
		}
		return shown.Fault != "" && c.now() > began+40 // and goes on saying so
	}) {
		text, _ := c.try(c.owners[0].Node, "status")
		stacks, _ := victim.api("GET", "/debug/pprof/goroutine?debug=1")
		must(os.WriteFile(filepath.Join(c.out, victim.Name+".stacks"), stacks, 0o600))
		metrics, _ := victim.api("GET", "/metrics")
		refused := regexp.MustCompile(`(?m)^keyroute_rpc_refused_total.*`).FindAll(metrics, -1)
		c.fail("P33 status names a sick disk", fmt.Sprintf("%+v %s\n%s", shown, refused, text))
	}
}

// hungStorm hangs disks, and then cuts their power, while other hosts are killed and cut off.
func hungStorm(c *Coop) {
	l := c.wide(0.2)
	end := c.storm(1, 2)
	for until := c.now() + *length; c.now() < until; sleep(5 * rand.Float64()) {
		h := pick(c.hosts()...)
		if !h.busy.CompareAndSwap(false, true) {
			continue
		}
		c.fault("hung disk", h.Name)
		must(h.ioctl(freezeDisk))
		sleep(pick(1., 4, 7, 20))
		must(h.ioctl(thawDisk))
		if rand.IntN(2) == 0 {
			sleep(rand.Float64())
			must(h.ioctl(shutDown))
			c.fault("dead disk", h.Name)
			sleep(pick(0., 3, 10))
			c.stop(syscall.SIGKILL, h)
			c.need("the disk is unmounted", 20, func() bool { return exec.Command("umount", h.disk).Run() == nil })
			h.mount()
			c.start(h)
		}
		h.busy.Store(false)
	}
	end()
	c.finish(l)
}
