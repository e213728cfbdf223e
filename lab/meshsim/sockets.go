package meshsim

import (
	"net/netip"

	"keyroute.example/keyroute/mesh/pace"
)

// socket is a device's own socket or, with spray set, one of those that it has opened for a hole.
type socket struct {
	device *Device
	spray  *spray
	number int
}

type spray struct{ kept socket }

// Spray implements router.Sockets.
func (d *Device) Spray(to netip.AddrPort, n int, packet []byte) {
	d.sprays[to] = &spray{}
	for i := range n {
		d.transmitFrom(socket{d, d.sprays[to], i}, to, pace.Control, packet)
	}
}

// Release implements router.Sockets.
func (d *Device) Release(to netip.AddrPort) { delete(d.sprays, to) }

func (d *Device) socketFor(to netip.AddrPort) socket {
	if s := d.sprays[to]; s != nil && s.kept.device != nil {
		return s.kept
	}
	return socket{device: d}
}

// hears reports whether the socket is open to a packet, and keeps it if it is the first of its spray to be.
func (s socket) hears(from netip.AddrPort) bool {
	if s.spray == nil {
		return true
	}
	if s.spray.kept.device == nil {
		s.spray.kept = s
	}
	return s.device.socketFor(from) == s
}
