package mesh

// Offices and hotels often block UDP. A node that UDP brings no neighbour therefore dials the same endpoints by TCP, and
// goes on greeting them by UDP. The first answer to that ends its streams.

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	blockedPoll = time.Second
	// UDP counts as blocked after lonelyWait with no neighbour, unless a greeting was answered within answerLife. A lonely
	// node greets all its contacts more often than that.
	lonelyWait, answerLife = 3 * time.Second, 10 * time.Second
	// streamsWait is how long streams may give no neighbour before they are opened afresh, as on another network.
	streamsWait = 20 * time.Second
	// udpRetry spaces the greetings by UDP, each to one of the endpoints that have streams.
	udpRetry = 3 * time.Second
)

// blockage is what a node knows of whether UDP works. The node's lock guards it.
type blockage struct {
	blocked  bool
	streamed bool      // and a stream has opened, so the node is not just offline
	settled  time.Time // when it last had a neighbour outside its home, or began its streams afresh
	answered time.Time // when a greeting by UDP last was
	retried  time.Time
}

// isRemote reports an endpoint beyond this machine and its own network, where nobody blocks UDP.
func isRemote(e netip.AddrPort) bool {
	return nat.Dialable(e) && !nat.Private(e) && !e.Addr().IsLoopback()
}

func (n *Node) servesTCP() bool { return n.cfg.ServeTCP && !n.conn.LocalAddr().Addr().IsLoopback() }

// serveTCP takes streams on the port of the node's UDP socket. The node works without them.
func (n *Node) serveTCP(ctx context.Context) {
	local := n.conn.LocalAddr()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", local.String())
	if err != nil {
		n.cfg.Log.Warn("devices whose networks block UDP cannot reach this one", "error", err)
		return
	}
	n.out.streams.Serve(listener)
}

func (n *Node) watchBlockage(ctx context.Context) {
	n.do(func(time.Duration) { n.out.settled = n.out.now })
	for pause(ctx, blockedPoll) {
		n.do(n.tendBlockage)
	}
}

func (n *Node) tendBlockage(now time.Duration) {
	o := &n.out
	isOutside := func(link router.Neighbour) bool { return !nat.Private(link.Endpoint) }
	if slices.ContainsFunc(n.router.Neighbours(), isOutside) {
		o.settled = o.now
		o.blocked = o.streamed // or else UDP has brought that neighbour
	}
	lonely, dialled := o.now.Sub(o.settled), o.streams.Dialled()
	beginsNow := !o.blocked && lonely >= lonelyWait && o.now.Sub(o.answered) >= answerLife
	if beginsNow || len(dialled) > 0 && lonely >= streamsWait {
		o.blocked, o.settled = true, o.now
		o.streams.HangUp()
		n.router.GreetContacts(now)
	}
	if len(dialled) > 0 && o.now.Sub(o.retried) >= udpRetry {
		o.retried = o.now
		// Go lists a map in a random order, so each gets its turn. To a datagram, failing is the same as being lost.
		_ = n.conn.Write(dialled[0], wire.Packet(wire.PacketHello, &wire.Hello{}))
	}
}

// receiveByUDP is the socket's handler.
func (n *Node) receiveByUDP(from netip.AddrPort, packet []byte, arrived time.Time) {
	n.out.streams.Yield(from)
	if len(packet) > 0 && wire.PacketType(packet[0]) == wire.PacketIdentity && !nat.Private(from) {
		n.do(n.udpWorks)
	}
	n.receive(from, packet, arrived)
}

// udpWorks follows an answer that anybody could forge. That costs a blocked node its streams for answerLife.
func (n *Node) udpWorks(now time.Duration) {
	o := &n.out
	was := o.blockage
	o.blockage = blockage{settled: was.settled, answered: o.now}
	o.streams.HangUp()
	if was.streamed {
		n.cfg.Log.Info("UDP works again")
		n.router.SetStreamed(now, nil)
	}
}

func (n *Node) receiveByTCP(from netip.AddrPort, packet []byte, arrived time.Time) {
	if len(packet) > 0 && wire.PacketType(packet[0]) == wire.PacketIdentity {
		n.do(n.tcpWorks)
	}
	n.receive(from, packet, arrived)
}

func (n *Node) tcpWorks(now time.Duration) {
	if o := &n.out; !o.streamed && len(o.streams.Dialled()) > 0 {
		o.blocked, o.streamed = true, true
		n.cfg.Log.Info("this network blocks UDP, so packets go by TCP")
		n.router.SetStreamed(now, o.streams.MayReach)
	}
}
