package overlay

// A device links to only a few hosts, which may all be asleep or elsewhere at its next start. So it also keeps as
// contacts the open hosts that it knows only from their locators.

import (
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// learntOpen hosts are kept that way. With two thirds asleep, all of them sleep once in 400,000 starts.
	learntOpen = 32
	// maxOpen leaves room among the contacts for neighbours behind NAT, which rejoin the halves of a mesh.
	maxOpen  = 2 * maxContacts / 3
	learnGap = 20 * time.Second
)

// learnOpenHosts takes the first open hosts from this node's own place in the list, so that nodes differ in whom they
// greet at their start.
func (ov *Overlay) learnOpenHosts() {
	c, hosts := &ov.contacts, ov.View.Hosts()
	if ov.Now < c.nextOpen {
		return
	}
	c.nextOpen = ov.Now + learnGap
	for i, learnt := 0, 0; i < len(hosts) && learnt < learntOpen; i++ {
		id := wire.IDOf(hosts[(i+int(ov.ID>>48))%len(hosts)])
		l := ov.LocatorOf(id)
		if id == ov.ID || l == nil || l.NAT != nat.Open || !nat.Dialable(l.Public) {
			continue
		}
		learnt++
		k := c.find(l.Public)
		if k == nil {
			c.makeRoomForOpen()
			k = c.add(l.Public)
			k.missing = false // so it is greeted only when the node has hardly any links
		}
		k.open = true
	}
}

// makeRoomForOpen drops the oldest open contact if there are enough. One whose host is still there is learnt again.
func (c *contacts) makeRoomForOpen() {
	droppable := func(k *contact) bool { return k.open && !k.pinned }
	open := 0
	for _, k := range c.list {
		if droppable(k) {
			open++
		}
	}
	if open >= maxOpen {
		oldest := slices.IndexFunc(c.list, droppable)
		c.list = slices.Delete(c.list, oldest, oldest+1)
	}
}
