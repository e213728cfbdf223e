package mesh

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/router"
	"keyroute.example/keyroute/mesh/tcp"
	"keyroute.example/keyroute/mesh/udp"
	"keyroute.example/keyroute/mesh/wire"
)

// maxTrain is about as many bytes as one system call takes.
const maxTrain = 60000

// outbox is the router's environment. It gathers the packets for one endpoint into one write.
type outbox struct {
	conn    *udp.Port
	holes   map[netip.AddrPort]*udp.Conn // endpoints that only another socket reaches
	streams *tcp.Streams
	pacer   *pace.Pacer
	now     time.Time
	arrived time.Time // the packet that is being received

	blockage

	to      netip.AddrPort
	class   pace.Class
	buffer  []byte
	packets [][]byte

	receiving bool // a packet, so whatever bulk data leaves is being passed on
	transit   transit
	limiter   limiter
	passed    int // bytes of that, since the pacer was last told

	datagrams []Datagram
	events    []router.Event
}

var _ router.Unfragmenting = (*outbox)(nil)

func (o *outbox) Transmit(to netip.AddrPort, class pace.Class, packet []byte) {
	if !o.receiving || !o.holds(to, class, packet) {
		o.add(to, class, packet)
	}
}

func (o *outbox) TransmitWhole(to netip.AddrPort, packet []byte) {
	o.flush()
	if o.writeWhole(to, packet) == nil && !nat.Private(to) {
		o.charge(pace.Control, len(packet)+headerSize(to))
	}
}

func (o *outbox) add(to netip.AddrPort, class pace.Class, packet []byte) {
	if to != o.to || class != o.class || len(o.buffer)+len(packet) > maxTrain {
		o.flush()
	}
	start := len(o.buffer)
	o.to, o.class, o.buffer = to, class, append(o.buffer, packet...)
	o.packets = append(o.packets, o.buffer[start:])
}

func (o *outbox) flush() {
	if len(o.packets) == 0 {
		return
	}
	// A write fails when there is no route, which to a datagram is the same as being lost.
	if o.write(o.to, o.packets...) == nil && !nat.Private(o.to) {
		o.charge(o.class, len(o.buffer)+headerSize(o.to)*len(o.packets))
	}
	o.buffer, o.packets = o.buffer[:0], o.packets[:0]
}

// write sends packets by their endpoint's stream, by its hole or by the node's port.
func (o *outbox) write(to netip.AddrPort, packets ...[]byte) error {
	// Until a stream has worked, only contacts are dialled, and not whoever has sent this node a packet.
	kind := wire.PacketType(packets[0][0])
	if o.blocked && isRemote(to) && (kind == wire.PacketHello || o.streamed && kind != wire.PacketOpener) {
		o.streams.Dial(to)
	}
	if o.streams.Write(to, packets...) {
		return nil
	}
	if hole := o.holes[to]; hole != nil {
		return hole.Write(to, packets...)
	}
	return o.conn.Write(to, packets...)
}

func (o *outbox) writeWhole(to netip.AddrPort, packet []byte) error {
	if o.streams.Write(to, packet) {
		return nil
	}
	if hole := o.holes[to]; hole != nil {
		return hole.WriteWhole(to, packet)
	}
	return o.conn.WriteWhole(to, packet)
}

func (o *outbox) charge(class pace.Class, size int) {
	o.pacer.Charge(o.now, class, size)
	o.limiter.charge(o.now, size)
}

// headerSize is the IP and UDP headers of a packet.
func headerSize(to netip.AddrPort) int {
	if to.Addr().Is6() {
		return 40 + 8
	}
	return 20 + 8
}

func (o *outbox) Deliver(d router.Datagram) {
	o.datagrams = append(o.datagrams, Datagram{
		From: d.From, Payload: d.Payload, Early: d.Early, Opened: d.Opened, Via: d.Via, Source: d.Source,
		Arrived: o.arrived,
	})
}

func (o *outbox) Notify(e router.Event) {
	o.events = append(o.events, e)
}

func (o *outbox) Uplink() (rate, load float64) { return o.pacer.Rate(), o.load() }

func (o *outbox) Paces() bool { return o.pacer.Measured() }
