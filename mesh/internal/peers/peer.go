package peers

import (
	"net/netip"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/session"
	"keyroute.example/keyroute/mesh/trust"
	"keyroute.example/keyroute/mesh/wire"
)

// OnHostLine reports a node whose uplink serves data, and so should relay only if no idle one can.
func (p *Peer) OnHostLine() bool {
	return p.Standing.Host || p.Locator != nil && p.Locator.Traits&wire.TraitHostLine != 0
}

// Held is a payload that waits for a session.
type Held struct {
	Payload []byte
	Opts    SendOptions
	Since   time.Duration
}

// Opening is a handshake that this node has begun.
type Opening struct {
	Attempt  *session.Attempt // nil until there is somewhere to send it
	Hint     netip.AddrPort   // where the peer has just said that it is
	Begun    time.Duration
	Tries    int
	Sent     time.Duration // the first try, since a Response may answer any
	Retry    time.Duration
	Told     uint64
	Replaces bool // the peer has said that it lost the present session
	Cookied  bool
	Ahead    []Overtaker
	Bait     bool        // the first try asks for an answer that this node's NAT will not let in
	Rider    *wire.Relay // a packet that the Init asks the peer to pass on
}

// Overtaker is a packet in the new session that has come before the Response, by a shorter way or after its loss.
type Overtaker struct {
	Arrival
	Packet []byte
}

// Offer is a session that a peer has asked for. The request may be a replay, so until a packet
// arrives in it, it replaces no session, moves no endpoint and gets only a few bytes.
type Offer struct {
	Session  *session.Session // nil if it was put to use at once
	ID       session.InitID
	Response []byte
	Protocol wire.Protocol
	Back     Way
	Credit   int
	At       time.Duration
}

// Ready reports that there is a session to send in.
func (p *Peer) Ready() bool { return p.Current != nil && (p.Opening == nil || !p.Opening.Replaces) }

// HeardLately reports that the peer's direct path should still be open.
func (p *Peer) HeardLately(now time.Duration) bool { return now < p.HoleUntil }

// HoleLife is how long the peer's NAT is trusted to keep a hole.
func (p *Peer) HoleLife() time.Duration {
	if p.Locator != nil && p.Locator.Traits&wire.TraitBrief != 0 {
		return nat.BriefLife
	}
	return nat.HoleLife
}

const (
	// minWait is the least patience with an end-to-end answer.
	minWait = 400 * time.Millisecond
	// A path that works is seldom measured, so one slow moment would make everyone wait longer for good.
	// After rttLife, a round trip counts as usualRTT at most.
	rttLife, usualRTT = 10 * time.Second, 200 * time.Millisecond
	// OpenerGap spaces the attempts at a hole; PunchTime allows three of them.
	OpenerGap = 300 * time.Millisecond
	PunchTime = time.Second
	// HeldLife is how long a packet is worth holding or repeating.
	HeldLife = 3 * time.Second
	// An idle session costs 2 KB at most and no traffic, while a new one costs a handshake.
	IdleLife = 30 * time.Minute
	// RestAfter is when an idle session gives up its expanded keys, which take a microsecond to make again.
	// A link keeps them.
	RestAfter = 3 * time.Second
	// SessionLife is how long one pair of keys is used before the next send replaces it.
	SessionLife = 2 * time.Hour
	maxGuests   = 512
	// MaxPeers bounds a mesh in which everyone counts as admitted.
	MaxPeers = 16384
)

// Peer is all that is known of another node.
type Peer struct {
	Key      identity.Key
	ID       wire.ID
	Standing trust.Standing
	Locator  *wire.Locator
	Used     time.Duration // last sent to on behalf of the layer above, or heard from
	Heard    time.Duration

	Current, Previous *session.Session
	Protocol          wire.Protocol  // as stated in the handshake of current
	Keyed             time.Duration  // when current was made
	PreviousUsed      time.Duration  // after handshakes that crossed, the peer may go on sending in previous
	Opening           *Opening       // a handshake that this node has begun
	Lapsed            *Opening       // one that has had all its tries; never set along with opening
	Offers            []*Offer       // handshakes that the peer has begun and not confirmed
	Confirmed         session.InitID // the last of those that it did confirm
	Held              []Held         // payloads that wait for a session
	Frames            []byte         // control frames that wait for the end of this call
	Introduced        uint64         // the newest of its locators that it has put in an Init
	Told              uint64         // the newest of this node's locators that it has been sent

	path
	Proof Proof
	claim *claim
	Link  *Link

	LookupAfter   time.Duration
	Lookups       int // since it was last heard
	sought        int // tries that the budget for seeking has paid for since then
	soughtAt      time.Duration
	UnlikelyUntil time.Duration // the layer above thinks that it sleeps
	OptionalUntil time.Duration // it is wanted only as one of many possible neighbours
	LinkAfter     time.Duration // no link before this, since one was refused or failed
	ExpelledUntil time.Duration // nor one that it asks for
	WakeAt        time.Duration // its earliest timer; zero if none
	RenewAt       time.Duration // see Renew
}

// SessionAt finds a session by index, with its place among the offers or -1.
func (p *Peer) SessionAt(index uint32) (*session.Session, int) {
	for _, s := range [...]*session.Session{p.Current, p.Previous} {
		if s != nil && s.Local == index {
			return s, -1
		}
	}
	for i, o := range p.Offers {
		if o.Session != nil && o.Session.Local == index {
			return o.Session, i
		}
	}
	return nil, -1
}

// LikePunchedRelay reports a node that can only relay as a punched relay, and never as a public relay.
func (p *Peer) LikePunchedRelay() bool {
	return p.Locator != nil && p.Locator.NAT == nat.PortRestricted
}

// Metered reports a peer that relays nothing.
func (p *Peer) Metered() bool { return p.Locator != nil && p.Locator.Traits&wire.TraitMetered != 0 }

// Remapped reports that a peer whose NAT should have one port for everyone is heard from another for the first time.
func (p *Peer) Remapped(from netip.AddrPort) bool {
	l := p.Locator
	return from != p.Addr && l != nil && l.NAT == nat.PortRestricted && l.Traits&wire.TraitRemaps == 0 &&
		from.Addr() == l.Public.Addr() && from != l.Public
}

// Renumbered reports that a peer behind a symmetric NAT is heard from a new port, so its old one has lapsed.
func (p *Peer) Renumbered(from netip.AddrPort) bool {
	return p.Locator != nil && p.Locator.NAT == nat.Symmetric && from.Addr() == p.Addr.Addr() && from != p.Addr
}
