package overlay

// A device links to only a few hosts, which may all be asleep or elsewhere at its next start. So it also keeps as
// contacts the open hosts that it knows only from their locators.

import (
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// learntOpen hosts are kept that way. With two thirds asleep, all of them sleep once in 400,000 starts.
	learntOpen = 32
	// maxOpen leaves room among the contacts for neighbours behind NAT, which rejoin the halves of a mesh.
	maxOpen  = 2 * maxContacts / 3
	learnGap = 20 * time.Second
	// An open host is looked up again after wayInLife, as it may have moved or been given a name.
	wayInLife = time.Hour
)

// learnOpenHosts takes the first open hosts from this node's own place in the list, so that nodes differ in whom they
// greet at their start.
func (ov *Overlay) learnOpenHosts() {
	c, hosts := &ov.contacts, ov.View.Hosts()
	var unproved []netip.AddrPort
	learnt := 0
	for i := 0; i < len(hosts) && learnt < learntOpen; i++ {
		id := wire.IDOf(hosts[(i+int(ov.ID>>48))%len(hosts)])
		l := ov.LocatorOf(id)
		if id == ov.ID || l == nil || !nat.Dialable(l.Public) {
			continue
		}
		if l.NAT == nat.AddressRestricted {
			unproved = append(unproved, l.Public)
		}
		if l.NAT != nat.Open {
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
	// Only a knock from a new address proves a port open. Among few homes a host has soon sent to them all, and then
	// passes for address-restricted for good. So such hosts make up the number.
	for _, addr := range unproved[:min(len(unproved), learntOpen-learnt)] {
		if c.find(addr) == nil {
			c.add(addr).missing = false
		}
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

// agedWayIn reports an old locator of a host through which this node might have to find the mesh again.
func (ov *Overlay) agedWayIn(id wire.ID, l *wire.Locator) bool {
	_, stored := ov.Directory.Get(id)
	wayIn := l.NAT == nat.Open || l.Lasting != ""
	return wayIn && ov.Now-stored > wayInLife
}

// UpdateLasting brings a list of hosts' lasting addresses up to date. A host whose locator is not known keeps its
// entry, as it may only be asleep.
func (ov *Overlay) UpdateLasting(addresses map[identity.Key]string) {
	if len(ov.View.Hosts()) == 0 { // a newcomer has no roster, and takes the word of the peers that it was invited to
		for _, p := range ov.Links {
			k := ov.contacts.find(p.Addr)
			if k != nil && k.pinned && p.Locator != nil && p.Locator.Lasting != "" && len(addresses) < learntOpen {
				addresses[p.Key] = p.Locator.Lasting
			}
		}
		return
	}
	for key := range addresses {
		if !ov.View.Standing(key).Host {
			delete(addresses, key)
		}
	}
	for _, key := range ov.View.Hosts() {
		switch l := ov.LocatorOf(wire.IDOf(key)); {
		case l == nil:
		case l.Lasting == "":
			delete(addresses, key)
		default:
			addresses[key] = l.Lasting
		}
	}
}
