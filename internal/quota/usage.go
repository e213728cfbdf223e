package quota

import (
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// garbageShare is the part of a disk, if that is more than a member's part of the quota, up to which
	// its garbage does not count against it.
	garbageShare = 10
	// churnShare is how much of the room that others leave a member may fill with live bytes and garbage together.
	// No host refuses a third copy for that, so once those have taken one litterMargin times as far, the block's
	// other holders refuse it.
	churnShare, litterMargin = 0.6, 1.25
)

// Usage is what a host knows of one member's bytes. They are of three kinds. Live ones belong to objects. Kept ones
// belong to deleted or overwritten objects that can still be brought back. Garbage only waits to be collected.
type Usage struct {
	Used     float64 // on this host, by everybody
	Taken    float64 // on this host, by the member, of all kinds
	Reported Bytes   // on the other hosts, as they last said

	// These take calls to measure, so they are nil until a decision needs them.
	Count  *Count
	Sample *Sample
	Poll   *Poll
}

// Bytes is some of a member's bytes.
type Bytes struct{ Live, Kept float64 }

// Plus adds.
func (b Bytes) Plus(other Bytes) Bytes { return Bytes{b.Live + other.Live, b.Kept + other.Kept} }

// Count is what the index says of the member's bytes on this host.
type Count struct {
	Kept, Garbage float64
	Latest        bool // waiting would bring no newer count
}

// Sample is what some hosts say, among so many that members have their own volumes.
type Sample struct {
	Over     bool    // the quota is used up
	Since    float64 // what the member has added here since that was found
	OverKept bool    // its kept bytes have used up their room
}

// Poll is what all hosts say that have some of the member's bytes. It also brings Usage.Reported up to date.
type Poll struct {
	Leeway   float64        // the live bytes that the member would have here if all the rest of its quota came this way
	Over     bool           // the hosts that answered have far more than the quota
	Began    float64        // the live bytes here when that was first found
	Littered []identity.Key // the hosts that have too much of the member's garbage
}

// Need is a measurement that a decision waits for: a NeedCount, NeedSample or NeedPoll.
type Need interface{ need() }

// NeedCount asks for Usage.Count. An older count will do if more than Enough bytes in it are not live.
type NeedCount struct{ Enough float64 }

// NeedSample asks for Usage.Sample, for a member that wants to add so many bytes to an allowance.
type NeedSample struct{ Coming, Allowance float64 }

// NeedPoll asks for Usage.Poll, for a member with so many live bytes here. An older poll will do if its leeway is
// more than Enough.
type NeedPoll struct{ Live, Enough float64 }

func (NeedCount) need()  {}
func (NeedSample) need() {}
func (NeedPoll) need()   {}

// split is a member's bytes on this host by kind.
type split struct {
	Bytes
	garbage  float64
	pardon   float64 // the most garbage that does not count against the quota
	excess   float64 // the garbage beyond that
	charged  float64 // against the quota: live bytes and excess
	littered bool    // third copies have taken the garbage far past the pardon
}

// split takes all bytes to be live unless they have been counted. A count may be older than Taken.
func (l Limits) split(u Usage, part float64) split {
	var s split
	if u.Count != nil {
		s.Kept = min(u.Count.Kept, u.Taken)
		s.garbage = min(u.Count.Garbage, u.Taken-s.Kept)
	}
	s.Live = u.Taken - s.Kept - s.garbage
	// Without a bound on the pardon, a member whose uploads fail could fill the disks with garbage.
	others := u.Used - s.Live - s.garbage
	s.pardon = max(part, float64(l.Self.Capacity/garbageShare), churnShare*(l.Writes-others)-l.stretch*part)
	s.excess = max(s.garbage-s.pardon, 0)
	s.charged = s.Live + s.excess
	s.littered = s.excess > 0 && s.Live+s.garbage > litterMargin*(s.pardon+l.stretch*part)
	return s
}

// Answer is what this host tells others of a member's bytes.
func (l Limits) Answer(member identity.Key, u Usage) block.Usage {
	l = l.For(member)
	s := l.split(u, max(l.Part(), l.own(member)))
	return block.Usage{Taken: int64(s.charged), Excess: int64(s.excess), Kept: int64(s.Kept), Littered: s.littered}
}

// Believed limits a host's word to one copy of all that a member may have, so that a liar takes at most a third of it.
func (l Limits) Believed(h block.Holding) Bytes {
	live := min(max(float64(h.Live), 0), l.quota())
	return Bytes{Live: live, Kept: min(max(float64(h.Kept), 0), KeptQuotas*l.quota()-live)}
}
