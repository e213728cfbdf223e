package wire

import (
	"encoding/binary"
	"net/netip"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
)

// FrameType is a frame's first byte. Sessions carry sequences of frames.
type FrameType uint8

// Frames that run to the end of the packet.
const (
	FrameData    FrameType = iota // a datagram for the layer above
	FrameRouted                   // Routed
	FrameRelay                    // Relay: pass this to the peer
	FrameRelayed                  // Relay: this came from the peer
	FrameBounced                  // Relay: the peer cannot be reached from here
	FramePadding                  // ignored
)

// Frames that state their length in two bytes. Unknown ones are skipped.
const (
	FrameKeepalive     FrameType = firstSized + iota // Keepalive
	FrameUnlink                                      // empty: no standing link, thank you
	FrameAnnounce                                    // Announce
	FrameWant                                        // Trees: announce these again
	FrameHopAck                                      // HopAck
	FrameSelf                                        // Locator: the sender's own
	FrameFound                                       // Locator: anyone's
	FramePublish                                     // Publish
	FrameLookup                                      // Lookup
	FrameSample                                      // Sample
	FramePing                                        // Ping
	FramePong                                        // Ping
	FramePunch                                       // Punch
	FrameKnock                                       // Knock
	FrameSize                                        // Size: of this packet, which is a probe
	FrameSized                                       // Size: of a probe that has arrived
	FrameSpray                                       // Spray
	FrameVouch                                       // Vouch: sign where I am
	FramePunchedRelays                               // Punched relays
	FrameMoved                                       // Moved
	FrameVouched                                     // Vouch: signed
	FrameProtocol                                    // Protocol: in a handshake

	firstSized = 8
)

// AppendFrame adds a sized frame. m is nil for an empty one.
func AppendFrame(b []byte, t FrameType, m Message) []byte {
	b = append(b, byte(t), 0, 0)
	start := len(b)
	if m != nil {
		b = Append(b, m)
	}
	binary.BigEndian.PutUint16(b[start-2:], uint16(len(b)-start))
	return b
}

// NextFrame splits off the first frame.
func NextFrame(b []byte) (t FrameType, body, rest []byte, err error) {
	if len(b) > 0 && b[0] < firstSized {
		return FrameType(b[0]), b[1:], nil, nil
	}
	if len(b) < 3 {
		return 0, nil, nil, ErrMalformed
	}
	end := 3 + int(binary.BigEndian.Uint16(b[1:]))
	if end > len(b) {
		return 0, nil, nil, ErrMalformed
	}
	return FrameType(b[0]), b[3:end], b[end:], nil
}

// Routed is a packet on its way over the trees.
type Routed struct {
	Class    pace.Class
	Stranger bool   // to or from an unadmitted node, so it draws on the strangers' budget
	Origin   Origin // of that node; on the wire only if Stranger is set
	Ack      uint16 // if not zero, the next hop acknowledges this number
	Hops     uint8  // links crossed before this one
	Detours  uint8  // times that the distance has been allowed not to fall
	Distance uint8  // from the receiver to Dst, as the sender reckoned it
	Dst, Src ID
	Label    Label // Dst's
	Packet   []byte
}

// RoutedOverhead is what a routed frame adds to its label and packet.
const RoutedOverhead = 1 + routedHeader

const (
	routedHeader = 23
	strangerBit  = 0x80
	originSize   = 2
)

// Size is the length of the frame.
func (m *Routed) Size() int {
	size := RoutedOverhead + len(m.Label) + len(m.Packet)
	if m.Stranger {
		size += originSize
	}
	return size
}

// AppendFrame adds the frame to b.
func (m *Routed) AppendFrame(b []byte) []byte {
	flags := byte(m.Class)
	if m.Stranger {
		flags |= strangerBit
	}
	b = binary.BigEndian.AppendUint16(append(b, byte(FrameRouted), flags), m.Ack)
	b = append(b, m.Hops, m.Detours, m.Distance)
	b = binary.BigEndian.AppendUint64(b, uint64(m.Dst))
	b = binary.BigEndian.AppendUint64(b, uint64(m.Src))
	b = append(append(b, byte(len(m.Label))), m.Label...)
	if m.Stranger {
		b = binary.BigEndian.AppendUint16(b, uint16(m.Origin))
	}
	return append(b, m.Packet...)
}

// ParseRouted reads a frame's body. The result points into b.
func ParseRouted(b []byte) (Routed, error) {
	if len(b) < routedHeader {
		return Routed{}, ErrMalformed
	}
	end := routedHeader + int(b[routedHeader-1])
	if len(b) <= end {
		return Routed{}, ErrMalformed
	}
	m := Routed{
		Class: pace.Class(b[0] &^ strangerBit), Stranger: b[0]&strangerBit != 0,
		Ack: binary.BigEndian.Uint16(b[1:]), Hops: b[3], Detours: b[4], Distance: b[5],
		Dst: ID(binary.BigEndian.Uint64(b[6:])), Src: ID(binary.BigEndian.Uint64(b[14:])),
		Label: b[routedHeader:end], Packet: b[end:],
	}
	if m.Class >= pace.Classes || !m.Label.valid() || m.Stranger && len(m.Packet) <= originSize {
		return Routed{}, ErrMalformed
	}
	if m.Stranger {
		m.Origin, m.Packet = Origin(binary.BigEndian.Uint16(m.Packet)), m.Packet[originSize:]
	}
	return m, nil
}

// Relay is a packet that crosses exactly one other node.
type Relay struct {
	Class  pace.Class
	Load   uint8 // of the relay's uplink, from 0 to FullLoad
	Peer   ID
	Packet []byte
}

// FullLoad is a relay's load when its uplink is full.
const FullLoad = 15

// RelayOverhead is what a relay frame adds to its packet.
const RelayOverhead = 10

// AppendFrame adds the frame to b.
func (m Relay) AppendFrame(b []byte, t FrameType) []byte {
	return append(binary.BigEndian.AppendUint64(append(b, byte(t), m.Load<<4|byte(m.Class)), uint64(m.Peer)),
		m.Packet...)
}

// ParseRelay reads a frame's body. The result points into b.
func ParseRelay(b []byte) (Relay, error) {
	if len(b) < RelayOverhead || b[0]&15 >= pace.Classes {
		return Relay{}, ErrMalformed
	}
	return Relay{
		Class: pace.Class(b[0] & 15), Load: b[0] >> 4, Peer: ID(binary.BigEndian.Uint64(b[1:])), Packet: b[9:],
	}, nil
}

// Size is the length of a UDP payload.
type Size uint16

// SizeBothWays, added to a probe's length, asks for an answer that is as long. Releases up to 0.5 send a short one.
const SizeBothWays Size = 1 << 15

func (m *Size) fields(c *coder) { number(c, m, 2) }

// HopAck says that a routed frame reached the next hop.
type HopAck struct{ Number uint16 }

func (m *HopAck) fields(c *coder) { number(c, &m.Number, 2) }

// PingMode says how a ping is to be answered.
type PingMode uint8

// The modes.
const (
	PingNow    PingMode = iota // at once, by the best way
	PingDirect                 // at once, to the endpoint that the ping came from
	PingLazy                   // soon, with other traffic if there is any
	// PingAgain is PingLazy after one that went unanswered. In an answer, it says that the question came
	// by a route that kept off some hubs.
	PingAgain
)

// Ping asks for itself back.
type Ping struct {
	Nonce uint32
	Mode  PingMode
	Hops  uint8 // in the answer: links that the question crossed
}

func (m *Ping) fields(c *coder) {
	number(c, &m.Nonce, 4)
	number(c, &m.Mode, 1)
	number(c, &m.Hops, 1)
}

// Moved tells a peer that its packets have begun to come from another address.
type Moved struct{ Seen netip.AddrPort }

func (m *Moved) fields(c *coder) { c.endpoint(&m.Seen) }

// PunchFlags qualify a Punch.
type PunchFlags uint8

// The flags.
const (
	PunchPresume PunchFlags = 1 << iota // answer through the hole without testing it first
	PunchUrgent                         // test the hole now, whether or not there is anything to say
	PunchMissed                         // the receiver's locator says that its port is open, but that did not work
	PunchReply                          // this answers a Punch, so do not answer it with another
)

// Punch says that the sender has just opened its NAT towards the receiver.
type Punch struct {
	Flags PunchFlags
	NAT   nat.Kind
	From  netip.AddrPort // the sender's public endpoint
	Aimed netip.AddrPort // where it sent its opener
}

func (m *Punch) fields(c *coder) {
	number(c, &m.Flags, 1)
	number(c, &m.NAT, 1)
	c.endpoint(&m.From)
	c.endpoint(&m.Aimed)
}

// Protocol numbers the format of the sender's datagrams. A handshake that states none means FirstProtocol.
type Protocol uint8

// FirstProtocol is the number of a node that states none.
const FirstProtocol Protocol = 1

func (m *Protocol) fields(c *coder) {
	number(c, m, 1)
	c.require(*m != 0)
}

// Bulky reports a packet of bulk data. A handshake or a question is none, whatever it asks for.
func (m *Routed) Bulky() bool { return m.Class >= pace.Live && len(m.Packet) > 2*MaxPacket/3 }
