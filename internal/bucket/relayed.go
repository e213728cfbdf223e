package bucket

// A write must not replace one that was made after its client gave it up. A client that is connected directly can be asked
// whether it still waits. But a proxy or a tunnel answers for a client that it has lost, and may deliver its request late.
//
// No relay can alter the date that the client has signed. So a relayed write needs a stamp that was reserved promptly after
// that date. With any later stamp, it replaces only a record that the seats took before that date. A wrong clock has writes
// refused by this rule, and none is dropped. docs/limits.md has what no rule can tell, under late-request.

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/level"
)

// promptly is how far a reservation may lie from its request's date, and still be prompt. That allows for the date's whole
// seconds, for the way here, and for the errors of good clocks.
const promptly = 2 * time.Second

// recentDirect bounds how many records a gateway remembers in Slot.noteDirect.
const recentDirect = 8192

// ErrSuperseded refuses a relayed write. Its client, if it still waits, can sign it anew and send it again.
var ErrSuperseded = errors.New("this request has come through a proxy or a tunnel, and either it is late or its client's clock " +
	"is wrong. It would replace something that may be newer: check that clock, then sign it anew and send it again")

// Origin says when and how a client has sent a request.
type Origin struct {
	// Signed is the date of its signature, by its client's clock. It is zero if the signature has none.
	Signed time.Time
	// Relayed says that it has come through a proxy or a tunnel.
	Relayed bool

	arrival *Slot    // see Bucket.Arrive
	inOrder sync.Map // the stamps of its own records that have replaced nothing newer
}

func (o *Origin) isRelayed() bool { return o != nil && o.Relayed }

func (o *Origin) isPrompt(reserved time.Time) bool { return reserved.Sub(o.Signed).Abs() <= promptly }

// aheadOf returns the second of the request's date if its client's clock is fast, and otherwise zero. That client's earlier
// requests may be dated after this one is taken, so its record must note the date.
func (o *Origin) aheadOf(reserved time.Time) int64 {
	if o == nil || o.Signed.Sub(reserved) <= promptly {
		return 0
	}
	return o.Signed.Unix()
}

// written is when a record was made.
type written struct {
	taken time.Time // by the seats' clocks; zero if there is no record
	ahead int64     // see Origin.aheadOf
}

// follows reports whether a relayed request may replace a record, under a stamp that was reserved at the given time.
func (o *Origin) follows(record written, reserved time.Time) bool {
	switch {
	case record.taken.IsZero():
		return true
	case record.ahead != 0 && record.ahead >= o.Signed.Unix():
		return false
	case o.isPrompt(reserved):
		return true
	}
	isFast := o.Signed.After(reserved) // so its date says nothing of when it was sent
	return !isFast && record.taken.Add(promptly).Before(o.Signed)
}

// isOrdered reports whether clients replace the records of a name.
func isOrdered(name string) bool {
	kinds := []string{format.KindObject, format.KindSetting, format.KindPart}
	return slices.ContainsFunc(kinds, func(kind string) bool { return strings.HasPrefix(name, kind) })
}

// guardsOrder reports whether the write must not replace a later one than its request.
func (c *commit) guardsOrder() bool {
	caller := c.in.set.Caller
	return caller.Origin.isRelayed() && caller.tally != nil && isOrdered(c.Name)
}

// Arrive reserves a stamp for a relayed plain write that has just come. However long it then takes, it can be stored under
// that stamp, as the older of itself and any write that overtakes it.
func (b *Bucket) Arrive(ctx context.Context, name string) {
	origin := b.set.Caller.Origin
	s, err := b.Reserve(ctx, name)
	if err == nil && origin.isPrompt(s.Taken) && s.latestAhead(s.Held...) < origin.Signed.Unix() { // otherwise the write's swap decides
		origin.arrival = s
	}
}

// takeArrival returns the slot that Arrive has reserved for this write, once. It is nil if there is none.
func (c *commit) takeArrival() *Slot {
	origin := c.in.set.Caller.Origin
	s := origin.arrival
	if s == nil || s.name != c.Name {
		return nil
	}
	origin.arrival = nil
	return s
}

// latestAhead takes records of the slot's name.
func (s *Slot) latestAhead(entries ...index.Entry) (ahead int64) {
	for _, entry := range entries {
		if held, err := format.OpenSummary(s.policy.keys, entry); err == nil {
			ahead = max(ahead, held.Ahead)
		}
	}
	return ahead
}

// noteAhead carries a fast clock's date on, until the seats' own time has passed it.
func (s *Slot) noteAhead(c *format.Content) {
	if !isOrdered(s.name) {
		return
	}
	set := s.bucket.set
	c.Summary.Ahead = max(s.latestAhead(s.Held...), set.Caller.Origin.aheadOf(s.Taken))
	if c.Summary.Ahead < s.Taken.Unix() || !set.HasLevel(level.Fourth) {
		c.Summary.Ahead = 0
	}
}

// noteDirect remembers the record of a name that only clients who are connected to this gateway directly have written. A
// relayed client is another program than those, so it may replace their record however slow its clock is.
func (s *Slot) noteDirect() {
	set := s.bucket.set
	byOther := func(held index.Entry) bool { return !set.direct.Contains(held.Stamp) }
	if origin := set.Caller.Origin; origin != nil && !origin.Relayed && !slices.ContainsFunc(s.Held, byOther) {
		set.direct.Add(s.Stamp, struct{}{})
	}
}

// isInOrder reports whether a swap may replace the current record. A request of several steps may replace its own.
func (s *Slot) isInOrder(current *Record) bool {
	origin := s.bucket.set.Caller.Origin
	if !origin.isRelayed() {
		return true
	}
	var record written
	switch {
	case current.Lookup.Leftover: // it ended with its bucket, which has been made again since
		record = s.policy.configured
	case !current.Stamp().IsZero():
		record = written{time.UnixMilli(current.Lookup.Record.Taken), s.latestAhead(current.Lookup.Record.Entry)}
	}
	_, isOwn := origin.inOrder.Load(current.Stamp())
	arrived := s.Now().Add(-s.bucket.set.Caller.Place.Age())
	isDirect := s.bucket.set.direct.Contains(current.Stamp()) && record.taken.Before(arrived) && record.ahead == 0
	if !isOwn && !isDirect && !origin.follows(record, s.Taken) {
		return false
	}
	origin.inOrder.Store(s.Stamp, true)
	return true
}

// configure is part of each edit that makes or deletes a bucket, or changes its versioning. Seats date no policy, so the
// policy itself notes when that was last done.
func (b *Bucket) configure(p *policy) error {
	origin := b.set.Caller.Origin
	if origin.isRelayed() && !origin.follows(p.configured, p.reserved) {
		return ErrSuperseded
	}
	if b.set.HasLevel(level.Fourth) {
		p.configured = written{p.reserved, max(p.configured.ahead, origin.aheadOf(p.reserved))}
	}
	return nil
}
