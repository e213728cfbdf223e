package mesh

import (
	"net/netip"
	"slices"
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
		go s.serve(conn, to)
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
func (s *sockets) keep(conn *udp.Conn, peer netip.AddrPort) bool {
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	i := slices.Index(s.waiting[peer], conn)
	if i < 0 {
		return false
	}
	s.waiting[peer] = slices.Delete(s.waiting[peer], i, i+1)
	s.Release(peer)
	s.node.out.holes[peer] = conn
	return true
}

// Release implements router.Sockets. Closing waits for each socket's reader, so it is not done under the lock.
func (s *sockets) Release(to netip.AddrPort) {
	conns := s.waiting[to]
	if kept := s.node.out.holes[to]; kept != nil {
		conns = append(conns, kept)
	}
	delete(s.waiting, to)
	delete(s.node.out.holes, to)
	s.node.running.Go(func() {
		for _, conn := range conns {
			_ = conn.Close()
		}
	})
}

func (s *sockets) close() {
	for to := range s.waiting {
		s.Release(to)
	}
	for to := range s.node.out.holes {
		s.Release(to)
	}
}
