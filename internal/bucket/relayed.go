package bucket

// A write must not replace one that its client has made after giving it up. A client that is connected directly can be asked
// whether it still waits. But a proxy or a tunnel answers for a client that it has lost, and may deliver its request late.
//
// No relay can alter the date that the client has signed, and both of that client's writes have it from one clock. So each
// record notes that date, and a relayed write replaces only a record that was signed before it. docs/known-issues.md has
// what this misses, under cut-off-client.

import (
	"errors"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/level"
)

// recentSenders bounds how many of its own records' senders a gateway remembers below level.Fourth.
const recentSenders = 8192

// ErrSuperseded refuses a relayed write. Its client, if it still waits, can sign it anew and send it again.
var ErrSuperseded = errors.New("the object or setting has been written since this request was signed, and the request has come through " +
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
	return caller.Origin.Relayed && caller.tally != nil && hasSender(c.Name)
}

// hasSender reports whether the records of a name note who has sent them.
func hasSender(name string) bool {
	return strings.HasPrefix(name, format.KindObject) || strings.HasPrefix(name, format.KindSetting)
}

// stamped names one record.
type stamped struct {
	name  string
	stamp index.Stamp
}

// noteSender returns the sender to seal into the slot's record. Below level.Fourth no record may have one, so the gateway
// remembers it. It would otherwise take a client's last write, or a request's own first step, for a rival.
func (s *Slot) noteSender(replaces *Record) format.Sender {
	if !hasSender(s.name) {
		return format.Sender{}
	}
	set := s.bucket.set
	sender := set.Caller.Origin.Sender
	if onlyTidies := set.Caller.tidies && set.Caller.tally == nil; onlyTidies && replaces != nil {
		sender = s.senderOf(replaces)
	}
	if set.HasLevel(level.Fourth) {
		return sender
	}
	set.senders.Add(stamped{s.name, s.Stamp}, sender)
	return format.Sender{}
}

// senderOf takes a record of the slot's name. The result is zero if nothing tells its sender.
func (s *Slot) senderOf(r *Record) format.Sender {
	if sender, remembered := s.bucket.set.senders.Peek(stamped{s.name, r.Stamp()}); remembered {
		return sender
	}
	return r.Detail.Sender
}

// mayBeSuperseded reports whether the caller's client may have made the current record after it sent the caller's request.
func (s *Slot) mayBeSuperseded(current *Record) bool {
	if current.Stamp().IsZero() {
		return false
	}
	caller := s.bucket.set.Caller
	own, other := caller.Origin, s.senderOf(current)
	taken := time.UnixMilli(current.Lookup.Record.Taken)
	if other.Signed == 0 { // it was made by the page, by a command, or elsewhere below level.Fourth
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
