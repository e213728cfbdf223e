package courier

import (
	"container/heap"
	"net/netip"
	"slices"

	"keyroute.example/keyroute/mesh/internal/overlay"
	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/session"
)

// Forget ends everything that concerns a peer, and takes it out of the table.
func (co *Courier) Forget(p *peers.Peer) {
	if p.Link != nil {
		co.overlay.DropLink(p)
	}
	if p.Spray != nil {
		co.paths.EndSpray(p)
	}
	if p.Hole.IsValid() {
		co.paths.CloseHole(p)
	}
	co.EndOpening(p)
	co.expireOffers(p, 0)
	co.expireLapsed(p, 0)
	delete(co.byInit, p.Confirmed)
	co.retire(p, p.Current)
	co.retire(p, p.Previous)
	p.Current, p.Previous, p.Held, p.Frames = nil, nil, nil, nil
	delete(co.Peers, p.Key)
	delete(co.ByID, p.ID)
}

func (co *Courier) retire(p *peers.Peer, s *session.Session) {
	if s == nil {
		return
	}
	delete(co.byIndex, s.Local)
	if co.byRemote[s.Remote] == p {
		delete(co.byRemote, s.Remote)
	}
}

func (co *Courier) newIndex(p *peers.Peer) uint32 {
	for {
		if index := co.Random.Uint32(); co.peerAt(index) == nil {
			co.byIndex[index] = p
			return index
		}
	}
}

// Sweep forgets old handshakes and idle peers, and lets those between calls rest.
func (co *Courier) Sweep() {
	for _, p := range co.Peers {
		co.expireOffers(p, OfferLife)
		co.expireLapsed(p, attemptLife)
		if co.Now-p.Used > overlay.UncheckedLife {
			p.Unchecked = nil
		}
		if p.Previous != nil && co.Now-p.Keyed > OfferLife && p.Heard-p.PreviousUsed > OfferLife {
			co.retire(p, p.Previous)
			p.Previous = nil
		}
		if p.Current != nil && p.Link == nil && co.Now-p.Used > peers.RestAfter {
			p.Current.Rest()
		}
		life := peers.IdleLife
		if p.Current == nil || len(co.Peers) > peers.MaxPeers*3/4 {
			life = OfferLife
		}
		if p.Link == nil && co.Now-p.Used > life {
			co.Forget(p)
		} else if co.mayRest(p) {
			co.rest(p)
		}
	}
	for id, d := range co.dormant {
		if co.Now-d.used > peers.IdleLife {
			co.forgetDormant(id, d)
		}
	}
	co.Guests = slices.DeleteFunc(co.Guests, func(p *peers.Peer) bool {
		return p.Standing.Admitted || co.Peers[p.Key] != p
	})
	co.SweepPorts()
	co.FitLimits()
}

// RunTimers attends to the peers whose time has come.
func (co *Courier) RunTimers() {
	for len(co.Timers) > 0 && co.Timers[0].At <= co.Now {
		t := co.Timers[0]
		heap.Pop(&co.Timers)
		if p := t.Peer; p.WakeAt == t.At && co.Peers[p.Key] == p {
			p.WakeAt = 0
			co.retryOpening(p)
			co.overlay.RetryHops(p)
			co.paths.TendPath(p)
		}
	}
}

// Sessions counts the open sessions.
func (co *Courier) Sessions() int { return len(co.byRemote) + len(co.dormant) }

// Rekey starts a new handshake if the session is old.
func (co *Courier) Rekey(p *peers.Peer) {
	if p.Opening == nil && (p.Current.Worn() || co.Now-p.Keyed > peers.SessionLife) {
		co.Open(p, netip.AddrPort{})
	}
}
