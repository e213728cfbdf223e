package holder

// A host cannot refuse a block that looks like a last copy, so altered programs can take repair's room. It can say
// whose blocks those are, and leave the judgement to people.

import (
	"sync"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// takerMargins is how many of the host's margins a member must take to be named. One is taken on trust.
const takerMargins = 2

// takers is the bytes of each member that have come into the reserve in this run, and could not have passed as writes.
type takers struct {
	mu    sync.Mutex
	bytes map[identity.Key]int64
}

func (t *takers) add(member identity.Key, size int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes[member] += store.Footprint(size)
}

// takesReserve reports whether a copy would add to that. The third copy of a true write does not: two holders had room
// for it.
func (s *Server) takesReserve(view roster.View, member identity.Key, h block.Header) bool {
	l := s.limits(view)
	if l.Homes <= placement.Copies || s.fill(l) <= 1 || s.cfg.Store.Has(h.Ref, 0) {
		return false
	}
	holders := placement.Holders(view, uint16(h.Volume), l.Gone)
	return !s.roomInTwo(view, member, holders, int64(h.Size), s.cfg.Secret.Key())
}

// ReserveTaker names the member who has taken much of the room for repair, and more than all others together.
// It is zero if there is none, and once the host has that room again.
func (s *Server) ReserveTaker() identity.Key {
	l := s.limits(s.cfg.Roster.Current())
	relieved := s.fill(l) <= 1
	s.takers.mu.Lock()
	defer s.takers.mu.Unlock()
	if relieved {
		clear(s.takers.bytes)
	}
	var all int64
	for _, bytes := range s.takers.bytes {
		all += bytes
	}
	for member, bytes := range s.takers.bytes {
		if bytes > takerMargins*l.Margin() && 2*bytes > all {
			return member
		}
	}
	return identity.Key{}
}
