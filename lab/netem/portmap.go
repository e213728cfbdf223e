package netem

import "time"

// mapperAddr is where the router of a home with PortMapping answers NAT-PMP (RFC 6886).
var mapperAddr = endpoint{lanRouter, 5351}

const (
	pmpAddress = 0
	pmpMapUDP  = 1
	pmpReply   = 0x80

	pmpBadVersion = 1
	pmpNoRoom     = 4
	pmpBadOpcode  = 5
)

// serveMapping answers a device's request to its router, at once.
func (r *router) serveMapping(now time.Duration, h *home, from ID, p packet) {
	request := p.ip[p.headers:]
	if len(request) < 2 {
		r.drop(dropUnsupported, p)
		return
	}
	reply := be.AppendUint32([]byte{0, request[1] | pmpReply, 0, 0}, uint32(now/time.Second))
	switch {
	case request[0] != 0: // which is how a PCP client learns to try NAT-PMP
		reply[3] = pmpBadVersion
	case request[1] == pmpAddress:
		reply = be.AppendUint32(reply, publicIP(h.index, h.resets))
	case request[1] == pmpMapUDP && len(request) >= 12:
		local, life := endpoint{p.src().ip, be.Uint16(request[4:])}, be.Uint32(request[8:])
		outside := local.port
		if !h.nat.lease(now, local, time.Duration(life)*time.Second) {
			reply[3] = pmpNoRoom
		}
		if life == 0 {
			outside = 0
		}
		reply = be.AppendUint32(be.AppendUint16(be.AppendUint16(reply, local.port), outside), life)
	default:
		reply[3] = pmpBadOpcode
	}
	t := newTrain(p.headers + len(reply))
	t.headers, t.segment = p.headers, len(reply)
	copy(t.ip, p.ip[:p.headers])
	copy(t.ip[p.headers:], reply)
	t.setSrc(mapperAddr)
	t.setDst(p.src())
	r.write(from, t)
}

// lease opens a socket's port, the same outside as inside, for a time. It fails if another has that port.
func (n *nat) lease(now time.Duration, local endpoint, life time.Duration) bool {
	if to, open := n.opened(now, local.port); open && to != local || n.outside[portKey{protoUDP, local.port}] != nil {
		return false
	}
	n.leases[local.port] = lease{local, now + life}
	return true
}

type lease struct {
	to    endpoint
	until time.Duration
}

// opened finds the socket to which a public port is forwarded, by hand or on request.
func (n *nat) opened(now time.Duration, port uint16) (endpoint, bool) {
	if to, ok := n.forwards[port]; ok {
		return to, true
	}
	l := n.leases[port]
	return l.to, now < l.until
}
