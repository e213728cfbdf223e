package simnet

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// Overhead is what IP, UDP and the mesh add to a packet.
const Overhead = 64

// Device is one machine in a home.
type Device struct {
	Key     identity.Key
	Home    *Home
	Uplink  *pace.Pacer
	Deaf    bool      // nothing reaches it
	Asleep  bool      // nothing reaches or leaves it
	WaitsTo time.Time // until when datagrams wait in its socket

	Packets, Sends, Bytes, Suspects int // what it has sent, and how often it has doubted a path

	net     *Network
	handler func(mesh.Datagram)
}

// Add puts a device in a home.
func (n *Network) Add(key identity.Key, h *Home) *Device {
	d := &Device{Key: key, Home: h, net: n}
	n.Locked(func() { n.devices[key], h.devices = d, append(h.devices, d) })
	return d
}

// Boot starts a new life of the device, and returns its view of the mesh.
func (d *Device) Boot() mesh.Network {
	d.net.Locked(func() { d.Uplink = pace.New(0) })
	return port{d}
}

// Deliver hands the device a datagram.
func (d *Device) Deliver(datagram mesh.Datagram) {
	var handler func(mesh.Datagram)
	if datagram.Arrived.IsZero() {
		datagram.Arrived = time.Now()
	}
	d.net.Locked(func() {
		if time.Now().Before(d.WaitsTo) {
			d.net.At(d.WaitsTo, func() { d.Deliver(datagram) })
		} else if !d.Deaf && !d.Asleep {
			handler = d.handler
		}
	})
	if handler != nil {
		handler(datagram)
	}
}

type port struct{ *Device }

func (p port) Self() identity.Key            { return p.Key }
func (p port) Handle(h func(mesh.Datagram))  { p.net.Locked(func() { p.handler = h }) }
func (p port) Connect(identity.Key)          {}
func (p port) Refer(_, _ identity.Key)       {}
func (p port) Suspect(identity.Key)          { p.net.Locked(func() { p.Suspects++ }) }
func (p port) OnLinkLost(func(identity.Key)) {}
func (p port) Pacer() *pace.Pacer            { return p.Uplink }

func (p port) Links() (links []mesh.Link) {
	p.net.mu.Lock()
	defer p.net.mu.Unlock()
	for _, d := range p.net.Neighbours {
		if d != p.Device {
			links = append(links, mesh.Link{Key: d.Key, Kind: mesh.Direct})
		}
	}
	for _, d := range p.Home.devices {
		if d != p.Device && !p.net.NoLAN {
			links = append(links, mesh.Link{Key: d.Key, Kind: mesh.LAN})
		}
	}
	return links
}

func (p port) Path(to identity.Key) mesh.Path {
	n := p.net
	n.mu.Lock()
	defer n.mu.Unlock()
	peer := n.devices[to]
	if peer == nil {
		return mesh.Path{}
	}
	r := n.route(p.Device, peer)
	path := mesh.Path{Kind: r.kind, Best: r.kind, Way: uint64(len(r.via)), Delay: 2 * p.Home.LAN.Delay}
	if peer.Home != p.Home {
		path.Delay = p.Home.trip() + peer.Home.trip()
	}
	for _, h := range r.via {
		path.Delay += 2 * h.trip()
	}
	if !n.open(p.Device, peer) && !slices.Contains(n.Neighbours, peer) {
		path.Kind, path.Delay = mesh.Routed, path.Delay/2+n.FirstContact
	}
	return path
}

func (p port) Send(to identity.Key, opts mesh.SendOptions, payloads ...[]byte) error {
	n := p.net
	n.mu.Lock()
	defer n.mu.Unlock()
	peer := n.devices[to]
	if peer == nil || p.Asleep {
		return nil
	}
	r := n.route(p.Device, peer)
	lines := []*Line{&p.Home.Up}
	for _, h := range r.via {
		lines = append(lines, &h.Down, &h.Up)
	}
	lines = append(lines, &peer.Home.Down)
	if peer.Home == p.Home {
		lines = []*Line{&p.Home.LAN}
	}
	n.talk(p.Device, peer)
	p.Sends++
	for _, payload := range payloads {
		if len(payload) > mesh.MaxBulkPayload || r.kind <= mesh.Routed && len(payload) > mesh.MaxPayload {
			return errors.New("payload too large")
		}
		p.Packets, p.Bytes = p.Packets+1, p.Bytes+len(payload)+Overhead
		if r.kind != mesh.LAN {
			p.Uplink.Charge(time.Now(), opts.Class, len(payload)+Overhead)
		}
		d := mesh.Datagram{
			From: p.Key, Payload: bytes.Clone(payload), Via: r.kind, Early: opts.Early && r.kind == mesh.NoPath,
		}
		copies := []time.Duration{0}
		if n.Tamper != nil {
			copies = n.Tamper(p.Device, peer, payload)
		}
		n.Cross(len(payload)+Overhead, lines, func() {
			for _, late := range copies {
				n.Locked(func() { n.At(time.Now().Add(late), func() { peer.Deliver(d) }) })
			}
		})
	}
	return nil
}
