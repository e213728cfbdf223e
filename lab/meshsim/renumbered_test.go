package meshsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/trust"
	"keyroute.example/keyroute/mesh/wire"
)

// cutOff lists the nodes whose datagrams do not reach one.
func (w *World) cutOff(nodes []*Node, from *Node) (lost []string) {
	heard := map[identity.Key]bool{from.Key: true}
	from.OnDatagram = func(d router.Datagram) { heard[d.From] = true }
	for range 5 {
		for _, n := range nodes {
			if !heard[n.Key] {
				n.Router.Suspect(w.Now(), from.Key)
				n.Send(from, router.SendOptions{}, []byte("hello"))
			}
		}
		w.Run(time.Second)
	}
	for i, n := range nodes {
		if !heard[n.Key] {
			lost = append(lost, fmt.Sprint(i, " ", n.Home.NAT))
		}
	}
	return lost
}

// group starts five homes with a laptop each and two with a device each, which know of nobody else. The first of each
// sort has an open port.
func (w *World) group(number byte) (hosts, devices []*Node) {
	for i, kind := range []nat.Kind{nat.Open, nat.PortRestricted, nat.PortRestricted, nat.PortRestricted, nat.Symmetric} {
		hosts = append(hosts, w.NewNode(w.AddHome(kind)))
		w.Roster.Admit(hosts[i].Key, trust.Standing{Admitted: true, Host: true, Home: [16]byte{number, byte(i)}})
	}
	for i, kind := range []nat.Kind{nat.Open, nat.PortRestricted} {
		devices = append(devices, w.NewNode(w.AddHome(kind)))
		w.Roster.Admit(devices[i].Key, trust.Standing{Admitted: true})
	}
	for _, n := range slices.Concat(hosts, devices) {
		n.Start(hosts[0].Public())
	}
	return hosts, devices
}

func TestOneContactBetweenAnyTwoNodesJoinsTheirGroups(t *testing.T) {
	for name, dial := range map[string][2]int{
		"laptop to laptop": {1, 0}, "device to laptop": {6, 0}, "laptop to device": {4, 5}, "device to device": {6, 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(5) {
				w := NewWorld(Options{Seed: seed, Punch: true})
				ours, theirs := slices.Concat(w.group(1)), slices.Concat(w.group(2))
				w.Run(time.Minute)
				if lost := w.cutOff(ours, theirs[2]); len(lost) != len(ours) {
					t.Fatal("the groups have met by themselves")
				}
				ours[dial[0]].Router.Dial(w.Now(), theirs[dial[1]].Public())
				w.Run(time.Minute)
				if lost := w.cutOff(slices.Concat(ours, theirs), theirs[2]); len(lost) > 0 {
					t.Errorf("seed %d: %v are still cut off", seed, lost)
				}
			}
		})
	}
}

func TestAnyOpenPortThatKeepsItsAddressBringsBackAllWhoKnowIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		w := NewWorld(Options{Seed: seed, Punch: true})
		hosts, devices := w.group(1)
		all, stays := slices.Concat(hosts, devices), devices[0]
		w.Run(2 * time.Minute)
		for _, n := range all {
			if n != stays {
				w.Renumber(n.Home)
			}
			if powerCut := seed%2 == 1; powerCut {
				n.Start()
			}
		}
		w.Run(90 * time.Second)
		if lost := w.cutOff(all, hosts[2]); len(lost) > 0 {
			t.Errorf("seed %d: %v are still cut off", seed, lost)
		}
		for i, n := range hosts[1:] {
			if !slices.ContainsFunc(n.Router.Neighbours(), func(l router.Neighbour) bool { return l.Key == hosts[0].Key }) {
				t.Errorf("seed %d: laptop %d has no link to the open one", seed, i+1)
			}
		}
	}
}

func TestAfterEveryAddressHasChangedOneTicketHealsAWholeHome(t *testing.T) {
	t.Parallel()
	w := NewWorld(Options{Seed: 1, Nodes: 20, NAT: true, Punch: true})
	open := w.Hosts[slices.IndexFunc(w.Hosts, func(n *Node) bool { return n.Home.NAT == nat.Open })]
	for _, home := range w.hostHomes() {
		resident := w.NewNode(home)
		w.Roster.Admit(resident.Key, trust.Standing{Admitted: true})
		w.Gateways = append(w.Gateways, resident)
		resident.Start(open.Public(), home.Devices[0].Local)
	}
	w.Run(time.Minute)
	for _, home := range w.hostHomes() {
		w.Renumber(home)
	}
	w.Run(time.Minute)
	for _, resident := range w.Gateways {
		resident.Router.Dial(w.Now(), open.Public())
	}
	w.Run(time.Minute)
	if lost := w.cutOff(w.Nodes(), open); len(lost) > 0 {
		t.Errorf("%v are still cut off", lost)
	}
}

func TestADeviceRemembersOpenHostsToWhichItHasNoLink(t *testing.T) {
	w := NewWorld(Options{Seed: 1, Nodes: 30, Gateways: 1, Punch: true})
	w.Run(2 * time.Minute)
	saved, _ := w.Gateways[0].Router.Contacts()
	open := 0
	for _, host := range w.Hosts {
		l := host.Router.Status().Locator
		if l.NAT != nat.Open {
			continue
		}
		open++
		if !slices.Contains(saved, l.Public) {
			t.Errorf("the device would not try %v at its next start", l.Public)
		}
	}
	if links := len(w.Gateways[0].Router.Neighbours()); open <= links {
		t.Fatalf("the device has %d links, and only %d hosts are open", links, open)
	}
}

func TestADeviceThatStopsSavesTheOpenHostsThatItHasJustHeardOf(t *testing.T) {
	w := NewWorld(Options{Seed: 1, Nodes: 30, Gateways: 1, Punch: true})
	w.Run(18 * time.Second)
	device := w.Gateways[0].Router
	saved, _ := device.Contacts()
	open := 0
	for _, host := range w.Hosts {
		l := device.Resolve(w.Now(), wire.IDOf(host.Router.Status().Locator.Key))
		if l == nil || l.NAT != nat.Open {
			continue
		}
		open++
		if !slices.Contains(saved, l.Public) {
			t.Errorf("the device would not try %v at its next start", l.Public)
		}
	}
	if open == 0 {
		t.Fatal("the device has heard of no open host")
	}
}

// Among few homes, a port that is forwarded by hand often passes for address-restricted.
func TestADeviceSavesHostsThatMayBeOpen(t *testing.T) {
	w := NewWorld(Options{Seed: 1, Nodes: 40, Gateways: 1, Punch: true, NAT: true, Quiet: true})
	w.Run(70 * time.Second)
	_, saved := w.Gateways[0].Router.Contacts()
	unproved := 0
	for _, host := range w.Hosts {
		l := host.Router.Status().Locator
		if l.NAT != nat.AddressRestricted {
			continue
		}
		unproved++
		if !slices.Contains(saved, l.Public) {
			t.Errorf("the device would not try %v at its next start", l.Public)
		}
	}
	if unproved == 0 {
		t.Fatal("no host is address-restricted")
	}
}
