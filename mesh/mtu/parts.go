package mtu

import (
	"encoding/binary"
	"iter"
	"net/netip"

	"keyroute.example/keyroute/mesh/wire"
)

const (
	// A part's header is its type, the packet's number and length, and a count and an index of four bits each.
	partHeader = 6
	maxParts   = 3
	// maxJoining is small because the parts of a packet are sent back to back.
	maxJoining = 16
)

// Split yields a packet as parts of one length, which is at most limit. Each is valid until the next.
func Split(packet []byte, limit int, number uint16) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		room := max(limit, Least) - partHeader
		count := (len(packet) + room - 1) / room
		size := (len(packet) + count - 1) / count
		part := make([]byte, partHeader+size)
		part[0] = byte(wire.PacketPart)
		binary.BigEndian.PutUint16(part[1:], number)
		binary.BigEndian.PutUint16(part[3:], uint16(len(packet)))
		for i := range count {
			part[5] = byte(count<<4 | i)
			copy(part[partHeader:], packet[i*size:])
			if !yield(part) {
				return
			}
		}
	}
}

// Joiner puts parts together. They are not authenticated, but the packet that they make is.
type Joiner struct {
	slots [maxJoining]joining
	next  int
}

type joining struct {
	from   netip.AddrPort
	header [4]byte // number and length
	count  int
	have   uint8
	packet []byte
}

// Add takes a part, and returns the packet once it is whole.
func (j *Joiner) Add(from netip.AddrPort, part []byte) ([]byte, error) {
	if len(part) <= partHeader {
		return nil, wire.ErrMalformed
	}
	header, body := [4]byte(part[1:]), part[partHeader:]
	length, count, index := int(binary.BigEndian.Uint16(part[3:])), int(part[5]>>4), int(part[5]&15)
	if length > wire.MaxPacket || count > maxParts || index >= count || len(body) != (length+count-1)/count ||
		index*len(body) >= length {
		return nil, wire.ErrMalformed
	}
	slot := j.find(from, header, count)
	if slot.packet == nil {
		slot.packet = make([]byte, length)
	}
	copy(slot.packet[index*len(body):], body)
	slot.have |= 1 << index
	if slot.have != 1<<count-1 {
		return nil, nil
	}
	packet := slot.packet
	*slot = joining{}
	return packet, nil
}

func (j *Joiner) find(from netip.AddrPort, header [4]byte, count int) *joining {
	for i := range j.slots {
		if s := &j.slots[i]; s.from == from && s.header == header && s.count == count {
			return s
		}
	}
	j.next = (j.next + 1) % maxJoining
	j.slots[j.next] = joining{from: from, header: header, count: count}
	return &j.slots[j.next]
}
