package mesh

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/pace"
	"keyroute.example/keyroute/mesh/udp"
)

// sockets is the router's further sockets. The node's lock guards it.
type sockets struct {
	node    *Node
	waiting map[netip.AddrPort][]*udp.Conn // for a first packet
}

// Spray implements router.Sockets. It makes do with fewer sockets if the system has no more.
func (s *sockets) Spray(to netip.AddrPort, count int, packet []byte) {
	n := s.node
	s.Release(to)
	for range count {
		conn, err := n.conn.Another()
		if err != nil {
			break
		}
		s.waiting[to] = append(s.waiting[to], conn)
		_ = conn.Write(to, packet) // to a datagram, failing is the same as being lost
		n.running.Go(func() { s.serve(conn, to) })
	}
	n.pacer.Charge(n.out.now, pace.Control, len(s.waiting[to])*(len(packet)+headerSize(to)))
}

func (s *sockets) serve(conn *udp.Conn, peer netip.AddrPort) {
	first, err := conn.Await(peer)
	if err != nil || !s.keep(conn, peer) {
		return
	}
	s.node.receive(peer, first, time.Now())
	// If the socket fails, the hole falls silent and the router releases it.
	_ = conn.Read(func(from netip.AddrPort, packet []byte, arrived time.Time) {
		if from == peer {
			s.node.receive(from, packet, arrived)
		}
	})
}

// keep makes conn the socket for a peer, unless another was first.
func (s *sockets) keep(conn *udp.Conn, peer netip.AddrPort) (kept bool) {
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	for _, other := range s.waiting[peer] {
		kept = kept || other == conn
	}
	if !kept {
		return false
	}
	for _, other := range s.waiting[peer] {
		if other != conn {
			_ = other.Close()
		}
	}
	delete(s.waiting, peer)
	s.node.out.holes[peer] = conn
	return true
}

// Release implements router.Sockets.
func (s *sockets) Release(to netip.AddrPort) {
	for _, conn := range s.waiting[to] {
		_ = conn.Close()
	}
	delete(s.waiting, to)
	if conn := s.node.out.holes[to]; conn != nil {
		_ = conn.Close()
		delete(s.node.out.holes, to)
	}
}

func (s *sockets) close() {
	for to := range s.waiting {
		s.Release(to)
	}
	for to := range s.node.out.holes {
		s.Release(to)
	}
}
