package bucket

// A write must not replace one that its client has made after giving it up. A client that is connected directly can be asked
// whether it still waits. But a proxy or a tunnel answers for a client that it has lost, and may deliver its request late.
//
// No relay can alter the date that the client has signed, and both of that client's writes have it from one clock. So each
// record notes that date, and a relayed write replaces only a record that was signed before it. A wrong clock can only
// have a write refused.

import (
	"errors"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
)

// ErrSuperseded refuses a relayed write. Its client, if it still waits, can sign it anew and send it again.
var ErrSuperseded = errors.New("the object has been written since this request was signed, and the request has come through " +
	"a proxy or a tunnel, so its client may have given it up: sign it anew and send it again, and check the client's clock")

// Origin says when and from where a client has sent a request.
type Origin struct {
	format.Sender
	// NotBefore is the earliest second in which the request can have been sent, by its signature. It is earlier than Signed
	// only for a link or a form, which is signed ahead. It is zero if nothing shows it.
	NotBefore int64
	// Relayed says that the request has come through a proxy or a tunnel.
	Relayed bool
}

// guardsOrder reports whether the write must be checked against the record that it replaces.
func (c *commit) guardsOrder() bool {
	caller := c.in.set.Caller
	return caller.Origin.Relayed && caller.tally != nil && strings.HasPrefix(c.Name, format.KindObject)
}

// mayBeSuperseded reports whether the caller's client may have made the current record after it sent the caller's request.
func (s *Slot) mayBeSuperseded(current *Record) bool {
	if current.Stamp().IsZero() {
		return false
	}
	caller := s.bucket.set.Caller
	own, other := caller.Origin, current.Detail.Sender
	taken := time.UnixMilli(current.Lookup.Record.Taken)
	if other.Signed == 0 { // it was made by the page, by a command, or below level.Fourth
		other.Signed = taken.Unix()
	}
	if other.Gateway != own.Gateway {
		return other.Signed >= own.NotBefore
	}
	// This gateway has seen both requests arrive, so it need not suspect two that share a second. Nor does it compare the
	// clocks of two machines, unless the other request has overtaken this one here.
	overtook := taken.After(s.Now().Add(-caller.Place.Age()))
	return other.Signed > own.NotBefore && (other.Address == own.Address || overtook)
}
