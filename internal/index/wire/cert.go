package wire

// A record says when the seats took it, and which record it replaced. Undo goes by those two fields, so its writer must
// have no say in them. Each seat therefore signs, with its promise, its own time and the stamp that it holds. The
// record must agree with a majority of those.

import (
	"math"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Leeway is how long a record may take from its promises to a seat. It covers a change of seats on slow disks. It is
// also by how much an altered gateway can date a write early.
const Leeway = 2 * time.Minute

const promisePurpose = "keyroute index promise v1"

// Seen is what a seat saw as it made a promise.
type Seen struct {
	_     struct{}     `cbor:",toarray"`
	Time  int64        // in Unix milliseconds, by its own clock
	Held  record.Stamp // of the name's current record
	Guard record.Guard // likewise
	// Least and Most bound the milliseconds for which the generation has lasted. They are zero where no lock can be
	// set or ended.
	Least, Most int64
}

// Promise is what a seat signs when it reserves a stamp. It also says that the device may write there.
type Promise struct {
	Epoch   uint64       `cbor:"1,keyasint"`
	Device  identity.Key `cbor:"2,keyasint"`
	Key     record.Key   `cbor:"3,keyasint"`
	Stamp   record.Stamp `cbor:"4,keyasint"`
	Deletes bool         `cbor:"5,keyasint,omitzero"`
	// Successor is the index that the epoch is of, and zero for the original.
	Successor roster.Hash `cbor:"6,keyasint,omitzero"`
	Seen      Seen        `cbor:"7,keyasint"`
}

// Sign makes a seat's signature.
func (p Promise) Sign(seat identity.Secret) identity.Signature {
	return seat.Sign(promisePurpose, codec.Marshal(p))
}

// SignedBy checks a seat's signature.
func (p Promise) SignedBy(seat identity.Key, signature identity.Signature) bool {
	return seat.Verify(promisePurpose, codec.Marshal(p), signature)
}

// Pledge is one seat's part of a certificate.
type Pledge struct {
	_         struct{} `cbor:",toarray"`
	Seen      Seen
	Signature identity.Signature // of the Promise
}

// Cert shows that a majority of one epoch's seats have made a Promise.
type Cert struct {
	Epoch   uint64           `cbor:"1,keyasint,omitzero"`
	Pledges map[uint8]Pledge `cbor:"3,keyasint,omitzero"` // by the seat's place in the epoch
	Strict  bool             `cbor:"-"`                   // so the record must be endorsed
}

// median returns the middle of the seats' times, which is two of them if their number is even. There must be a pledge.
func (t Cert) median() (low, high int64) {
	var times []int64
	for _, pledge := range t.Pledges {
		times = append(times, pledge.Seen.Time)
	}
	slices.Sort(times)
	return times[(len(times)-1)/2], times[len(times)/2]
}

// Earliest is the earliest time that Attest gives.
func (t Cert) Earliest() time.Time {
	low, _ := t.median()
	return time.UnixMilli(low)
}

// Slowest is the present by the slowest of the seats' clocks, and by the least that any has counted. Locks end by that.
// There must be a pledge.
func (t Cert) Slowest(epoch seat.Config, generation time.Duration) record.Moment {
	date, lasted := int64(math.MaxInt64), int64(math.MaxInt64)
	for _, pledge := range t.Pledges {
		date = min(date, pledge.Seen.Time)
		lasted = min(lasted, pledge.Seen.Least)
	}
	return epoch.Moment(time.UnixMilli(date), lasted, generation)
}

// Uptime is the most that any seat may have counted. Locks begin by that.
func (t Cert) Uptime(epoch seat.Config, generation time.Duration) record.Uptime {
	var lasted int64
	for _, pledge := range t.Pledges {
		lasted = max(lasted, pledge.Seen.Most)
	}
	return epoch.Moment(time.Time{}, lasted, generation).Uptime
}

// Attest returns the record with the time and parent that the seats' pledges give it. If two times are in the middle, the
// writer's own clock picks among the times between them. So one wrong clock misdates nothing, even among three seats.
func (t Cert) Attest(r record.Record, now time.Time) record.Record {
	low, high := t.median()
	r.Taken = min(max(now.UnixMilli(), low), high)
	if r.Exact { // its parent is the record that it was made from, which is no older than any of these
		return r
	}
	r.Parent = record.Stamp{}
	for _, pledge := range t.Pledges {
		held := pledge.Seen.Held
		if held != r.Entry.Stamp && held.Compare(r.Parent) > 0 {
			r.Parent = held
		}
	}
	return r
}

// Attests reports whether the pledges bear out a record's time and parent, when they are so old.
//
// A parent that is too low would let a thief pass the true one off as a failed write. Any majority includes a holder of
// each acknowledged write, so none lies between the highest stamp that these seats held and the record's own. A seat that
// held the record itself, from before the seats moved, no longer knows what that replaced.
func (t Cert) Attests(r record.Record, age time.Duration) bool {
	for _, pledge := range t.Pledges {
		held := pledge.Seen.Held
		hides := r.Parent.Compare(held) < 0 && r.Parent.Compare(r.Entry.Stamp) < 0
		if hides && held != r.Entry.Stamp {
			return false
		}
	}
	low, high := t.median()
	early, late := time.UnixMilli(low).Add(age-Leeway), time.UnixMilli(high).Add(Leeway)
	taken := time.UnixMilli(r.Taken)
	return !taken.Before(early) && !taken.After(late)
}

// Age is how old the pledges are, for the seat at a place in their epoch whose clock says now. A seat that gave one of
// them needs only its own clock, so the majority that gave a certificate honours it whatever their clocks say.
func (t Cert) Age(place uint8, now time.Time) time.Duration {
	if own, pledged := t.Pledges[place]; pledged {
		return now.Sub(time.UnixMilli(own.Seen.Time)).Abs()
	}
	return max(now.Sub(t.Earliest()), 0)
}

// NeedsPledges reports whether each seat must see the pledges for a record of the name, although it is endorsed. A guarded
// record has no time, and the pledges show locks that a seat has missed.
func NeedsPledges(name record.Name) bool { return name.Guarded() || name.IsLockable() }

// ForPut returns the certificate to send with a record. That has no pledges if the record is endorsed, and all these seats will
// find it recent by their own clocks.
func (t Cert) ForPut(r record.Record, now time.Time) Cert {
	taken := time.UnixMilli(r.Taken)
	if !t.Strict || NeedsPledges(r.Entry.Name) || now.Sub(taken).Abs() > Leeway/4 {
		return t
	}
	for _, pledge := range t.Pledges {
		if time.UnixMilli(pledge.Seen.Time).Sub(taken).Abs() > Leeway/4 {
			return t
		}
	}
	return Cert{Epoch: t.Epoch, Strict: true}
}
