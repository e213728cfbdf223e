package rpc

import (
	"encoding/binary"

	"keyroute.example/keyroute/mesh/pace"
)

// The package's comment has the wire format.

type kind uint8

const (
	kindRequest    kind = iota // part of a request
	kindReply                  // part of a reply
	kindRequestAck             // what the server holds of a request
	kindReplyAck               // what the caller holds of a reply
	kindPoll                   // the caller asks how its call stands
	kindCancel                 // the caller has no such call
	kindUnknown                // the server has no such call
	kindNotify
	kindPing // asks for the time of its arrival
	kindPong
	kindSending // to a sibling; the id is the bytes queued, and for how many microseconds
	kinds
)

// status says what a reply's body is.
type status uint8

const (
	statusOK status = iota
	statusError
	statusDenied
	statusBusy
	statusTooLarge
	statusNoMethod
	statusAbandoned // the server gave up on a silent caller, and must not run the call again
	statuses
)

const (
	flagAck   = 0x80 // on data: the last packet of a train, to be acknowledged
	flagProve = 0x40 // on a request's acknowledgement: the reply waits for a packet that is no replay
	flagTimed = 0x20 // on an acknowledgement: it answers a train
	flagKnown = 0x10 // on a poll, and its answer: the server had acknowledged the call before it was sent
	levelMask = 0x70 // on a request, a reply or a notification: see levelFlags
	codeMask  = 0x0f // the class of a request, or the status of a reply

	commonHeader = 10
	dataHeader   = commonHeader + 11
	ackHeader    = commonHeader + 15
	spanSize     = 6
	// maxSpans is how many separate pieces of a message a receiver keeps. They all fit in one
	// acknowledgement, so each acknowledgement is the whole truth.
	maxSpans = 128
	// creditUnit is the unit of credit on the wire.
	creditUnit = 1 << 10
	runMask    = 1<<24 - 1
)

// packet is any datagram of the protocol. Each kind uses some of the fields.
type packet struct {
	kind  kind
	flags uint8
	id    uint64

	method uint8  // request, notification
	run    uint32 // reply, acknowledgement: tells one attempt at serving a call from another
	credit int    // request, acknowledgement: how many bytes the other end may have in flight
	train  uint16

	total, offset int
	data          []byte

	arrival, held uint32 // microseconds
	spans         spans
}

func (p *packet) class() pace.Class { return pace.Class(p.flags & codeMask) }
func (p *packet) status() status    { return status(p.flags & codeMask) }

// whole reports whether a data packet holds all of its message.
func (p *packet) whole() bool { return len(p.data) == p.total }

func (p *packet) append(b []byte) []byte {
	b = append(b, Protocol<<4|byte(p.kind), p.flags)
	b = binary.BigEndian.AppendUint64(b, p.id)
	credit := uint16(min(p.credit/creditUnit, 1<<16-1))
	switch p.kind {
	case kindRequest, kindReply:
		if p.kind == kindRequest {
			b = binary.BigEndian.AppendUint16(append(b, p.method), credit)
		} else {
			b = append24(b, int(p.run))
		}
		b = binary.BigEndian.AppendUint16(b, p.train)
		b = append(append24(append24(b, p.total), p.offset), p.data...)
	case kindRequestAck, kindReplyAck:
		b = binary.BigEndian.AppendUint16(append24(b, int(p.run)), p.train)
		b = binary.BigEndian.AppendUint16(b, credit)
		b = binary.BigEndian.AppendUint32(b, p.arrival)
		b = binary.BigEndian.AppendUint32(b, p.held)
		for _, s := range p.spans {
			b = append24(append24(b, s.start), s.end)
		}
	case kindNotify:
		b = append(append(b, p.method), p.data...)
	case kindPing, kindPong:
		b = binary.BigEndian.AppendUint32(b, p.arrival)
	default:
	}
	return b
}

// parse reads a datagram, and reports whether it is well formed. It reuses the memory of p.spans,
// and p.data points into b.
func (p *packet) parse(b []byte) bool {
	if len(b) < commonHeader || b[0]>>4 != Protocol || kind(b[0]&0xf) >= kinds {
		return false
	}
	*p = packet{kind: kind(b[0] & 0xf), flags: b[1], id: binary.BigEndian.Uint64(b[2:]), spans: p.spans[:0]}
	switch p.kind {
	case kindRequest, kindReply:
		return len(b) >= dataHeader && p.parseData(b[commonHeader:])
	case kindRequestAck, kindReplyAck:
		return len(b) >= ackHeader && p.parseAck(b[commonHeader:])
	case kindNotify:
		if len(b) == commonHeader {
			return false
		}
		p.method, p.data = b[commonHeader], b[commonHeader+1:]
		return len(p.data) <= MaxNotify
	case kindPing, kindPong:
		if len(b) < commonHeader+4 {
			return false
		}
		p.arrival = binary.BigEndian.Uint32(b[commonHeader:])
		return true
	default:
		return true
	}
}

func (p *packet) parseData(b []byte) bool {
	valid := p.status() < statuses
	if p.kind == kindRequest {
		p.method, p.credit = b[0], int(binary.BigEndian.Uint16(b[1:]))*creditUnit
		valid = p.class() < pace.Classes
	} else {
		p.run = uint32(read24(b)) // 24 bits
	}
	p.train, p.total, p.offset = binary.BigEndian.Uint16(b[3:]), read24(b[5:]), read24(b[8:])
	if !valid || p.total > MaxMessage || p.offset > p.total {
		return false
	}
	b = b[dataHeader-commonHeader:]
	p.data = b[:min(len(b), p.total-p.offset)] // the rest is padding
	return len(p.data) > 0 || p.total == 0
}

func (p *packet) parseAck(b []byte) bool {
	p.run, p.train = uint32(read24(b)), binary.BigEndian.Uint16(b[3:]) // 24 bits
	p.credit = int(binary.BigEndian.Uint16(b[5:])) * creditUnit
	p.arrival, p.held = binary.BigEndian.Uint32(b[7:]), binary.BigEndian.Uint32(b[11:])
	b = b[ackHeader-commonHeader:]
	if len(b)%spanSize != 0 || len(b) > maxSpans*spanSize {
		return false
	}
	for last := -1; len(b) > 0; b = b[spanSize:] {
		s := span{read24(b), read24(b[3:])}
		if s.start <= last || s.end <= s.start || s.end > MaxMessage {
			return false
		}
		p.spans, last = append(p.spans, s), s.end
	}
	return true
}

func append24(b []byte, v int) []byte { return append(b, byte(v>>16), byte(v>>8), byte(v)) } // truncates on purpose
func read24(b []byte) int             { return int(b[0])<<16 | int(b[1])<<8 | int(b[2]) }
