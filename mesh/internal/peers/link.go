package peers

import (
	"net/netip"
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/link"
	"keyroute.example/keyroute/mesh/tree"
	"keyroute.example/keyroute/mesh/wire"
)

// Unacked is a routed packet as it was before a next hop was chosen, kept until that hop has it.
type Unacked struct {
	Number uint16
	Sent   time.Duration
	Packet wire.Routed
	From   *tree.Neighbour
}

// Acknowledge takes the neighbour's word that it has a routed packet.
func (l *Link) Acknowledge(now time.Duration, number uint16) {
	l.Acknowledged()
	l.Losses = 0
	if i := slices.IndexFunc(l.Unacked, func(u Unacked) bool { return u.Number == number }); i >= 0 {
		l.Sample(now - l.Unacked[i].Sent)
		l.Unacked = slices.Delete(l.Unacked, i, i+1)
	}
}

// Link is a neighbour, or an attempt to make it one.
type Link struct {
	link.State
	Neighbour     tree.Neighbour
	Deadline      time.Duration  // for coming up
	Probed        time.Duration  // while not up
	Follow        bool           // this node wants its paths
	Theirs        wire.LinkFlags // from its last keepalive
	Observed      netip.AddrPort // this node, as it sees it
	Unsent        wire.Trees     // changed paths that it has not been told
	Unacked       []Unacked
	Number        uint16
	Clients       uint8         // of it as a public relay
	Invited       bool          // a person has asked for it, so the peer should make room
	LostAt        time.Duration // when the peer last had to be greeted, or had hardly any other link
	AsPublicRelay bool          // this node sought it as one
	Weighed       bool          // against the public relays in use
	HurriedUntil  time.Duration // it has had paths out of turn
	KeepUntil     time.Duration
	Losses        int
	Strikes       int // routes that began here and failed, since one worked
}

// SelfLocator is this node's own locator and what it is made from.
type SelfLocator struct {
	Locator       *wire.Locator
	Floor         uint64 // the least sequence number that the next may have
	EndpointsSeq  uint64 // of the last locator that changed more than coordinates
	Local         []netip.AddrPort
	PublicRelays  []*Peer
	Siblings      []identity.Key // the hosts on this node's line
	HostLineUntil time.Duration  // one of them has lately been heard on the LAN

	Dirty     bool       // links or paths have changed
	Sighted   bool       // a neighbour's view of this node may have
	AmongNATs bool       // some neighbour is behind a NAT
	Moved     wire.Trees // since the last publication
	Published *wire.Locator

	Routed bool

	PublishAt, PublishedAt      time.Duration
	NextPublicRelay, NextSample time.Duration
	RefusedAt                   time.Duration // when a host last had no room for a link
}
