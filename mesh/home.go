package mesh

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/portmap"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	purposeMapping = "keyroute port mapping v1"
	// beaconInterval is also how long the group's socket is kept, so that it follows the interfaces.
	beaconInterval = 30 * time.Second
	// maxBeacons heard in one interval are followed up.
	maxBeacons = 32
)

// beaconGroup is in the range of multicast addresses that stay on one site.
var beaconGroup = net.UDPAddrFromAddrPort(netip.MustParseAddrPort("239.255.75.82:7399"))

func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// mapPort keeps a port open on the home's router, where it allows that.
func (n *Node) mapPort(ctx context.Context, earlier uint16) {
	// Others dial TCP at the port that they know for UDP, so that mapping follows this one.
	var forTCP uint16
	endTCP := func() {}
	n.keepMapping(ctx, portmap.Config{Outside: earlier, Changed: n.moved, Report: func(m portmap.Mapping, err error) {
		if err != nil {
			n.cfg.Log.Debug("the router opens no port", "error", err)
		}
		n.do(func(time.Duration) {
			n.mapping = &m
			n.router.SetMapped(m.Outside)
		})
		if port := m.Outside.Port(); n.servesTCP() && port != 0 && port != forTCP {
			endTCP()
			forTCP, endTCP = port, n.mapTCP(ctx, port)
		}
	}})
	endTCP()
}

// mapTCP keeps a mapping until end is called, which waits until it has been removed.
func (n *Node) mapTCP(ctx context.Context, outside uint16) (end func()) {
	ctx, cancel := context.WithCancel(ctx)
	var keeping sync.WaitGroup
	keeping.Go(func() {
		n.keepMapping(ctx, portmap.Config{TCP: true, Outside: outside, Report: func(_ portmap.Mapping, err error) {
			if err != nil {
				n.cfg.Log.Debug("the router opens no port for TCP", "error", err)
			}
		}})
	})
	return func() {
		cancel()
		keeping.Wait()
	}
}

func (n *Node) keepMapping(ctx context.Context, cfg portmap.Config) {
	nonce := n.cfg.Secret.Sign(purposeMapping, nil) // the same in every run, and no other device can make it
	cfg.Port, cfg.Nonce = n.conn.LocalAddr().Port(), [12]byte(nonce[:])
	if err := portmap.Keep(ctx, cfg); err != nil {
		n.cfg.Log.Info("the router's port stays open until its lease ends", "error", err)
	}
}

// discover tells the local network of this node, and greets the nodes that do the same. A beacon goes
// out from the mesh's own socket and holds nothing, so its source is all that it says.
func (n *Node) discover(ctx context.Context) {
	for ctx.Err() == nil {
		until := time.Now().Add(beaconInterval)
		if err := n.hearBeacons(ctx, until); err != nil {
			n.cfg.Log.Debug("no discovery on the local network", "error", err)
		}
		pause(ctx, time.Until(until))
	}
}

func (n *Node) hearBeacons(ctx context.Context, until time.Time) error {
	group, err := net.ListenMulticastUDP("udp4", nil, beaconGroup)
	if err != nil {
		return err
	}
	defer group.Close()
	defer context.AfterFunc(ctx, func() { _ = group.Close() })()
	if err := group.SetReadDeadline(until); err != nil {
		return err
	}
	if err := n.conn.Write(beaconGroup.AddrPort(), []byte{byte(wire.PacketOpener)}); err != nil {
		return err
	}
	var beacon [2]byte
	for range maxBeacons {
		size, from, err := group.ReadFromUDPAddrPort(beacon[:])
		if err != nil {
			return nil // the interval is over, or the node is closing
		}
		from = netip.AddrPortFrom(from.Addr().Unmap(), from.Port())
		if size == 1 && wire.PacketType(beacon[0]) == wire.PacketOpener && nat.Private(from) {
			n.do(func(now time.Duration) { n.router.Greet(now, from) })
		}
	}
	return nil
}
