package netem

import (
	"encoding/binary"
	"sync"
	"time"
)

const (
	maxPacket = 65535
	protoTCP  = 6
	protoUDP  = 17
	ipLen     = 20
	ip6Len    = 40
	udpLen    = 8
	tcpLen    = 20

	tcpFIN = 0x01
	tcpPSH = 0x08
	tcpCWR = 0x80

	// vnetLen is the size of the virtio-net header before each packet on a TUN.
	vnetLen       = 10
	vnetNeedsCsum = 1
	vnetGSOTCP    = 1
	vnetGSOUDP    = 5
)

var be = binary.BigEndian

// endpoint is an IPv4 address, or the alias of an IPv6 one, and a port.
type endpoint struct {
	ip   uint32
	port uint16
}

// packet is a checked view of a UDP or TCP packet. With segmentation
// offload it stands for several wire packets that share its headers.
type packet struct {
	ip      []byte
	headers int // length of the IP and transport headers
	segment int // payload of each wire packet but the last
}

// parse accepts unfragmented UDP and TCP without IP options or extension
// headers. A segment size of zero means one wire packet.
func parse(ip []byte, segment int) (packet, bool) {
	p := packet{ip: ip, segment: segment}
	if len(ip) < ipLen+udpLen || len(ip) > maxPacket || !p.is6() && (ip[0] != 0x45 || be.Uint16(ip[6:])&0x3fff != 0) {
		return packet{}, false
	}
	switch at := p.transport(); {
	case p.proto() == protoUDP:
		p.headers = at + udpLen
	case p.proto() == protoTCP && len(ip) >= at+tcpLen && ip[at+12]>>4 >= tcpLen/4:
		p.headers = at + int(ip[at+12]>>4)*4
	default:
		return packet{}, false
	}
	if p.headers > len(ip) {
		return packet{}, false
	}
	if payload := len(ip) - p.headers; segment == 0 || segment > payload {
		p.segment = max(payload, 1)
	}
	return p, true
}

func (p packet) is6() bool { return p.ip[0]>>4 == 6 }

// transport is where the UDP or TCP header starts.
func (p packet) transport() int {
	if p.is6() {
		return ip6Len
	}
	return ipLen
}

func (p packet) proto() byte {
	if p.is6() {
		return p.ip[6]
	}
	return p.ip[9]
}

func (p packet) src() endpoint {
	if p.is6() {
		return endpoint{alias(p.ip[8:]), be.Uint16(p.ip[ip6Len:])}
	}
	return endpoint{be.Uint32(p.ip[12:]), be.Uint16(p.ip[ipLen:])}
}

func (p packet) dst() endpoint {
	if p.is6() {
		return endpoint{alias(p.ip[24:]), be.Uint16(p.ip[ip6Len+2:])}
	}
	return endpoint{be.Uint32(p.ip[16:]), be.Uint16(p.ip[ipLen+2:])}
}

// setSrc and setDst are for IPv4, as nothing translates IPv6.
func (p packet) setSrc(e endpoint) {
	be.PutUint32(p.ip[12:], e.ip)
	be.PutUint16(p.ip[ipLen:], e.port)
}

func (p packet) setDst(e endpoint) {
	be.PutUint32(p.ip[16:], e.ip)
	be.PutUint16(p.ip[ipLen+2:], e.port)
}

// count is the number of wire packets.
func (p packet) count() int { return max(1, (len(p.ip)-p.headers+p.segment-1)/p.segment) }

// size is the length of wire packet i.
func (p packet) size(i int) int { return p.headers + min(p.segment, len(p.ip)-p.headers-i*p.segment) }

// wireBytes is the length of all the wire packets together.
func (p packet) wireBytes() int { return len(p.ip) + (p.count()-1)*p.headers }

// A train is consecutive wire packets of one flow that travel together, and
// reach their device in one system call.
type train struct {
	packet
	buf    []byte // room for a virtio-net header, then the packet
	due    time.Duration
	home   int // the destination
	device int // negative until the train has passed the destination's NAT
	next   *train
	class  int
}

var (
	trainSizes = [...]int{256, 2048, 10240, vnetLen + maxPacket}
	trainPools [len(trainSizes)]sync.Pool
)

func newTrain(size int) *train {
	class := 0
	for trainSizes[class] < vnetLen+size {
		class++
	}
	t, _ := trainPools[class].Get().(*train)
	if t == nil {
		t = &train{buf: make([]byte, trainSizes[class]), class: class}
	}
	t.ip, t.device, t.next = t.buf[vnetLen:vnetLen+size], -1, nil
	return t
}

func (t *train) free() { trainPools[t.class].Put(t) }

// cut copies wire packets [from, to) into a train.
func (p packet) cut(from, to int) *train {
	payload := p.ip[p.headers+from*p.segment : min(len(p.ip), p.headers+to*p.segment)]
	t := newTrain(p.headers + len(payload))
	t.headers, t.segment = p.headers, p.segment
	copy(t.ip, p.ip[:p.headers])
	copy(t.ip[p.headers:], payload)
	if p.proto() == protoTCP {
		tcp := t.ip[p.transport():]
		be.PutUint32(tcp[4:], be.Uint32(tcp[4:])+uint32(from*p.segment))
		if from > 0 {
			tcp[13] &^= tcpCWR
		}
		if to < p.count() {
			tcp[13] &^= tcpFIN | tcpPSH
		}
	}
	return t
}

// frame completes the headers and returns what to write to a TUN. The
// transport checksum is declared offloaded, which the kernel accepts for
// local delivery, so no router ever reads a payload.
func (t *train) frame() []byte {
	ip, at := t.ip, t.transport()
	if t.is6() {
		be.PutUint16(ip[4:], uint16(len(ip)-at))
	} else {
		be.PutUint16(ip[2:], uint16(len(ip)))
		be.PutUint16(ip[10:], 0)
		var sum uint32
		for i := 0; i < ipLen; i += 2 {
			sum += uint32(be.Uint16(ip[i:]))
		}
		sum = sum>>16 + sum&0xffff
		be.PutUint16(ip[10:], ^uint16(sum+sum>>16))
	}

	gso, checksumAt := byte(vnetGSOTCP), 16 // devices batch TCP over IPv4 only
	if t.proto() == protoUDP {
		gso, checksumAt = vnetGSOUDP, 6
		be.PutUint16(ip[at+4:], uint16(len(ip)-at))
	}
	segment := t.segment
	if t.count() == 1 {
		gso, segment = 0, 0
	}
	t.buf[0], t.buf[1] = vnetNeedsCsum, gso
	for i, v := range [...]int{t.headers, segment, at, checksumAt} {
		binary.NativeEndian.PutUint16(t.buf[2+2*i:], uint16(v))
	}
	return t.buf[:vnetLen+len(ip)]
}

// parseFrame reads what a TUN delivers.
func parseFrame(frame []byte) (packet, bool) {
	if len(frame) < vnetLen {
		return packet{}, false
	}
	segment := 0
	if frame[1] != 0 {
		segment = int(binary.NativeEndian.Uint16(frame[4:]))
	}
	return parse(frame[vnetLen:], segment)
}

// Between machines a train travels as its due time, its segment size, its
// length and its bytes.
const exportLen = 12

func (t *train) export(to []byte) []byte {
	to = be.AppendUint64(to, uint64(t.due))
	to = be.AppendUint16(to, uint16(t.segment))
	to = be.AppendUint16(to, uint16(len(t.ip)))
	return append(to, t.ip...)
}

// importTrain reads one exported train, or returns nil if it is malformed.
func importTrain(frames []byte) (t *train, rest []byte) {
	if len(frames) < exportLen {
		return nil, nil
	}
	end := exportLen + int(be.Uint16(frames[10:]))
	if len(frames) < end {
		return nil, nil
	}
	p, ok := parse(frames[exportLen:end], int(be.Uint16(frames[8:])))
	if !ok {
		return nil, nil
	}
	t = p.cut(0, p.count())
	t.due = time.Duration(be.Uint64(frames))
	return t, frames[end:]
}
