package mesh

// If every home gets a new address at once, no node knows where any other is. Only a fixed address or a name leads
// back, and only for those who had it beforehand. So a host that has one states it in its locator, and every node
// keeps those of all hosts with its peer cache.

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// LastingTries addresses are looked up at a time, at random, and as many endpoints of each are greeted. That bounds
	// what false ones can cost. A ticket has as many.
	LastingTries = 4
	// A node that misses nobody does that only every lastingGap. It may be in a group that has lost the rest.
	lastingGap = 10 * time.Minute
	// An endpoint is silent if it answers none of checkTries greetings, checkWait apart.
	checkTries, checkWait = 3, 500 * time.Millisecond
)

// LastingState is what a node found when it last tried a host's lasting address.
type LastingState uint8

// The states.
const (
	LastingUntried LastingState = iota // also once a link to that host has been lost
	LastingAnswers
	LastingSilent
	// LastingAtHome leads to this node's own public address. Many routers pass nothing back in, so silence says nothing.
	LastingAtHome
)

// WayBack is a host's lasting address.
type WayBack struct {
	Host    identity.Key
	Address string
}

// followLasting greets the hosts that have lasting addresses, and checks this node's own.
func (n *Node) followLasting(ctx context.Context) {
	for round := 0; ; round++ {
		if n.cfg.Lasting != "" {
			own := n.resolve(ctx, []string{n.cfg.Lasting})
			n.do(func(time.Duration) { n.lastingLeadsTo = own })
		}
		var trying sync.WaitGroup
		for _, way := range n.dueWaysBack(round%int(lastingGap/touchInterval) == 0 || n.cutOff()) {
			trying.Go(func() { n.tryWayBack(ctx, way) })
		}
		trying.Wait()
		if !pause(ctx, touchInterval) {
			return
		}
	}
}

// dueWaysBack picks the addresses to try now. A host goes on trying those that are silent: the host there may have a new
// address and no other way back, and its name may follow at any moment.
func (n *Node) dueWaysBack(all bool) (due []WayBack) {
	for way, state := range n.WaysBack() {
		missed := state == LastingUntried || state == LastingSilent && n.standing(n.key).Host
		if way.Host != n.key && (all || missed) {
			due = append(due, way)
		}
	}
	rand.Shuffle(len(due), func(i, j int) { due[i], due[j] = due[j], due[i] })
	return due[:min(len(due), LastingTries)]
}

func (n *Node) standing(key identity.Key) Standing {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.router.Standing(key)
}

// cutOff reports that no host outside the node's own home is its neighbour.
func (n *Node) cutOff() bool {
	self := n.standing(n.key)
	return !slices.ContainsFunc(n.Links(), func(l Link) bool {
		other := n.standing(l.Key)
		sibling := self.Host && other.Home == self.Home
		return other.Host && !sibling && !nat.Private(l.Endpoint)
	})
}

func (n *Node) tryWayBack(ctx context.Context, way WayBack) {
	endpoints := slices.DeleteFunc(n.resolve(ctx, []string{way.Address}), func(e netip.AddrPort) (useless bool) {
		n.do(func(time.Duration) { useless = !n.router.Dialable(e) })
		return useless
	})
	endpoints = endpoints[:min(len(endpoints), LastingTries)]
	state := LastingSilent
	for _, endpoint := range endpoints {
		n.do(func(now time.Duration) {
			n.router.Greet(now, endpoint)
			if endpoint.Addr() == n.router.Status().Locator.Public.Addr() {
				state = LastingAtHome
			}
		})
	}
	if n.answersAt(ctx, way.Host, endpoints) {
		state = LastingAnswers
	}
	n.do(func(time.Duration) { n.lastingStates[way] = state })
}

// answersAt greets from a new port. The node's own may get in by a hole, which would not outlast a change of address.
func (n *Node) answersAt(ctx context.Context, host identity.Key, endpoints []netip.AddrPort) bool {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(n.conn.LocalAddr().Addr(), 0)))
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	nonce := rand.Uint64()
	want, got := wire.Packet(wire.PacketIdentity, &wire.Hello{Nonce: nonce, Key: host}), make([]byte, wire.MaxPacket)
	for range checkTries {
		for _, endpoint := range endpoints {
			_, _ = conn.WriteToUDPAddrPort(wire.Packet(wire.PacketHello, &wire.Hello{Nonce: nonce}), endpoint)
		}
		for err := conn.SetReadDeadline(time.Now().Add(checkWait)); err == nil; {
			var size int
			if size, err = conn.Read(got); bytes.Equal(got[:size], want) {
				return true
			}
		}
	}
	return false
}

// doubtWayBack has a lost neighbour's lasting address tried again.
func (n *Node) doubtWayBack(host identity.Key) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.lastingStates, WayBack{host, n.lasting[host]})
}

// WaysBack is LastingAddresses, with what has become of each.
func (n *Node) WaysBack() map[WayBack]LastingState {
	addresses := n.LastingAddresses()
	n.mu.Lock()
	defer n.mu.Unlock()
	states := map[WayBack]LastingState{}
	for host, address := range addresses {
		way := WayBack{host, address}
		states[way] = n.lastingStates[way]
		if host == n.key {
			states[way] = LastingAtHome
		}
	}
	n.lastingStates = states
	return maps.Clone(states)
}

// lastingForTicket puts the silent addresses last.
func (n *Node) lastingForTicket() []string {
	var sound, silent []string
	for way, state := range n.WaysBack() {
		if state == LastingSilent {
			silent = append(silent, way.Address)
		} else {
			sound = append(sound, way.Address)
		}
	}
	slices.Sort(sound)
	slices.Sort(silent)
	all := slices.Concat(sound, silent)
	return all[:min(len(all), LastingTries)]
}

// LastingAddresses gives the Config.Lasting of each host that is known to have one, awake or not.
func (n *Node) LastingAddresses() map[identity.Key]string {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.router.UpdateLasting(n.lasting)
	return maps.Clone(n.lasting)
}
