//go:build linux

package main

// Starting, pausing and ending nodes, wherever they run.

import (
	"strings"
	"syscall"
)

// ground is where a cooperative's processes run: on loopback, or in the lab's emulated homes.
// The node is locked during each call about it.
type ground interface {
	launch(n *Node)
	// end returns once the process has ended, even if it was paused.
	end(n *Node, signal syscall.Signal)
	// pause freezes the process. With the lid closed its packets are lost, and otherwise they wait for it.
	pause(n *Node, lid bool)
	resume(n *Node)
	// sever drops the mesh's packets between a side and all others: "both ways", or so that it is "deaf" or "mute".
	sever(side []*Node, way string) (mend func())
}

func (n *Node) frozen() bool { return n.freezes.Load()%2 == 1 }

func (c *Coop) start(nodes ...*Node) {
	for _, n := range nodes {
		n.mu.Lock()
		if !n.running {
			if *reboots {
				n.reboot()
			}
			c.ground.launch(n)
			n.running = true
			if n.outages.Load()%2 == 1 {
				n.outages.Add(1)
			}
		}
		n.mu.Unlock()
	}
}

func (c *Coop) up(nodes ...*Node) {
	c.start(nodes...)
	for _, n := range only(nodes, (*Node).local) {
		c.need(n.Name+" finds the mesh", 90, func() bool {
			_, err := n.api("GET", "/v1/ready")
			return err == nil
		})
	}
}

// stop signals all the nodes at once, and waits for them to end.
func (c *Coop) stop(signal syscall.Signal, nodes ...*Node) {
	parallel(nodes, len(nodes), func(n *Node) {
		n.mu.Lock()
		defer n.mu.Unlock()
		if !n.running {
			return
		}
		n.outages.Add(1)
		c.ground.end(n, signal)
		n.running = false
		if n.frozen() {
			n.freezes.Add(1)
		}
	})
}

// freeze stops processes. Their packets wait for them, and are stale when they wake.
func (c *Coop) freeze(nodes ...*Node) { c.pause(false, nodes) }

// closeLids stops processes, and loses their packets.
func (c *Coop) closeLids(nodes ...*Node) { c.pause(true, nodes) }

func (c *Coop) pause(lid bool, nodes []*Node) {
	for _, n := range nodes {
		n.mu.Lock()
		if n.running && !n.frozen() {
			n.freezes.Add(1)
			c.ground.pause(n, lid)
			c.fault(map[bool]string{false: "freeze", true: "close a lid"}[lid], n.Name)
		}
		n.mu.Unlock()
	}
}

// thaw ends a freeze, or opens a lid.
func (c *Coop) thaw(nodes ...*Node) {
	for _, n := range nodes {
		n.mu.Lock()
		if n.running && n.frozen() {
			c.ground.resume(n)
			n.freezes.Add(1)
			c.add(&Op{Kind: "FAULT", Code: "thaw", Via: n.Name, Start: c.now(), End: c.now()})
		}
		n.mu.Unlock()
	}
}

// cut severs a side from all others until mend is called. One cut waits for another.
func (c *Coop) cut(side []*Node, way string) (mend func()) {
	c.cutting.Lock()
	heal := c.ground.sever(side, way)
	c.fault("cut "+way, strings.Join(namesOf(side), ","))
	return func() {
		heal()
		c.add(&Op{Kind: "FAULT", Code: "mend", Start: c.now(), End: c.now()})
		c.cutting.Unlock()
	}
}

func namesOf(nodes []*Node) (names []string) {
	for _, n := range nodes {
		names = append(names, n.Name)
	}
	return names
}
