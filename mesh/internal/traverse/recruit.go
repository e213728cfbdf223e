package traverse

// Only one member's line in eight can be a public relay, and at a peak those fill while the others stand idle. Most idle ones
// are behind port-restricted NATs, which anybody else can punch to. So a symmetric node whose public relays are busy sprays a
// hole to a few such devices for no other reason than to have them as punched relays.

import (
	"time"

	"keyroute.example/keyroute/mesh/internal/peers"
	"keyroute.example/keyroute/mesh/nat"
)

const (
	// Three are enough for the stripes of one read.
	idlePunchedRelays = 3
	// They are sought while the public relays' mean load is above crowdedPublicRelays, by a node that has relayed punchedRelayWorth bytes.
	crowdedPublicRelays = 0.25
	punchedRelayWorth   = 4 << 20
	// A node that relays so much has long used up its part of the home's ports, so these sockets come on top of that.
	// They are therefore few, and a home's hosts open them about once in recruitGap between them.
	recruitSockets = spraySockets / 2
	recruitGap     = 30 * time.Second
	// A device that has not agreed within recruitTime is passed over. Each try costs a handshake and a port, so that
	// time grows with each in a row, up to mostTries times.
	recruitTime = 2 * time.Second
	mostTries   = 30
)

// recruiting is a node's search for punched relays on idle lines.
type recruiting struct {
	relayed   int64 // bytes of bulk data, since sockets were last opened for one
	tries     int   // since then
	candidate *peers.Peer
	next      time.Duration // when another may be chosen
}

// recruitPunchedRelay takes the next step of that search, if there is need.
func (ps *Paths) recruitPunchedRelay() {
	r := &ps.recruiting
	if !ps.lacksPunchedRelay() {
		return
	}
	if ps.Now >= r.next {
		r.tries = min(r.tries+1, mostTries)
		r.next = ps.Now + recruitTime*time.Duration(r.tries)
		r.candidate = ps.overlay.SamplePunchedRelay()
		if r.candidate != nil && !r.candidate.Ready() {
			r.candidate.Used = ps.Now
			ps.Connect(r.candidate)
		}
	}
	if p := r.candidate; p != nil && p.Spray == nil && ps.wantsHole(p) {
		r.candidate = nil
		ps.lead(p)
		p.Spray.Recruits = true
	}
}

func (ps *Paths) lacksPunchedRelay() bool {
	h := &ps.holes
	if ps.NAT.Kind() != nat.Symmetric || ps.Config.Sockets == nil || ps.Config.Metered || ps.Streamed() {
		return false
	}
	crowded := h.publicRelayLoad >= crowdedPublicRelays && ps.Now-h.publicRelayLoadAt < busyMemory
	if !crowded || ps.recruiting.relayed < punchedRelayWorth {
		return false
	}
	idle := 0
	for _, p := range h.kept {
		if !p.OnHostLine() && !p.Metered() {
			idle++
		}
	}
	return idle < idlePunchedRelays && h.spraying == 0 && ps.mayWaste()
}

// recruited notes that sockets have been opened for a punched relay, and returns how many.
func (ps *Paths) recruited() (sockets int) {
	ps.recruiting = recruiting{next: ps.Now + recruitGap*time.Duration(1+len(ps.Self.Siblings))}
	return recruitSockets
}
