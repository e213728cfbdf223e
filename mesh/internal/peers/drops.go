package peers

// Drop is a reason for dropping a packet.
type Drop uint8

// The reasons.
const (
	DropMalformed     Drop = iota
	DropForgedSource       // its source address does not match the sender's key
	DropBadHandshake       // an Init or Response fails authentication
	DropBadPacket          // a sealed packet does
	DropBadSignature       // on a path or a locator
	DropUntrustedPath      // a path from or through a node that may not carry transit
	DropDuplicate
	DropNoSession
	DropNoRoute
	DropUnreachable // it waited in vain for a session
	DropOverBudget
	DropNoRoom
	DropTooLarge
	DropCongested // bulk data passed on for others, while the line is full
	DropUnproved  // for an address that its peer has yet to prove
	Drops
)

func (d Drop) String() string {
	return [Drops]string{
		"malformed", "forged_source", "bad_handshake", "bad_packet", "bad_signature", "untrusted_path",
		"duplicate", "no_session", "no_route", "unreachable", "over_budget", "no_room", "too_large", "congested",
		"unproved_address",
	}[d]
}

// Drop counts a packet that was dropped.
func (tb *Table) Drop(why Drop) { tb.Counters.Dropped[why]++ }

// Counters only rise.
type Counters struct {
	Dropped           [Drops]uint64
	CoordinateChanges uint64
	Forwarded         uint64 // packets routed for others
	Expelled          uint64 // neighbours unlinked because routes through them lost packets
	RelayedBytes      uint64
	StrangerBytes     uint64
	Holes             uint64 // made by spraying
	Openers           uint64 // packets sprayed
}
