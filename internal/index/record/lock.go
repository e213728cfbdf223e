package record

// A record can carry a lock, in the clear. While that holds, seats let only a record with the same contents take its
// place. Gateways go by the same rule, which is Guard.Allows.

import (
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

const waiverPurpose = "keyroute index waiver v1"

// LockMode says who can end a lock's retention early.
type LockMode uint8

// The modes, from the weakest to the strongest.
const (
	NoRetention LockMode = iota
	Governance           // the bucket's owner, with a waiver
	Compliance           // nobody
)

// Lock keeps a record's contents until a time, or for as long as it is on hold.
type Lock struct {
	Mode  LockMode `cbor:"1,keyasint,omitzero"`
	Until int64    `cbor:"2,keyasint,omitzero"` // in Unix milliseconds
	Hold  bool     `cbor:"3,keyasint,omitzero"`
	// ID is drawn anew with each waiver, so that a waiver is good only once.
	ID uint64 `cbor:"4,keyasint,omitzero"`
	// Due is the uptime at which the retention will have lasted as long as it had to run when it was set.
	Due Uptime `cbor:"5,keyasint,omitzero"`
}

// uptimeError is by how much seats that stay awake count differently: an epoch hands on only whole seconds. Without
// it, a lock would often outlast its date though every clock is right.
const uptimeError = 2 * time.Second

// IsZero reports whether there is no lock, not even one that has run out.
func (l Lock) IsZero() bool { return l.Mode == NoRetention && !l.Hold }

// Retains reports whether the retention has yet to run out. Every clock can be wrong at once, as laptops get their
// time from the same few servers. So a date that is past is not enough.
func (l Lock) Retains(now Moment) bool {
	return l.Mode != NoRetention && (now.Date.UnixMilli() <= l.Until || !l.IsServed(now))
}

// IsServed reports whether the retention has run out by the uptime.
func (l Lock) IsServed(now Moment) bool {
	return now.MillisTo(l.Due) <= float64(uptimeError.Milliseconds())
}

// Exceeds reports whether the retention is stronger than another in any way.
func (l Lock) Exceeds(other Lock, now Moment) bool {
	return l.Mode > other.Mode || l.Until > other.Until || now.MillisTo(l.Due) > now.MillisTo(other.Due)
}

// Holds reports whether the lock is in force.
func (l Lock) Holds(now Moment) bool { return l.Hold || l.Retains(now) }

// Yields reports whether another lock may follow this one. A deletion has the zero lock.
func (l Lock) Yields(next Lock, now Moment, waived bool) bool {
	shortened := l.Retains(now) && l.Exceeds(next, now)
	if waived {
		return !shortened || l.Mode == Governance
	}
	released := l.Hold && !next.Hold
	return !shortened && !released
}

// Protection is the part of a record that may change while its contents are locked.
type Protection struct {
	Lock Lock `cbor:"50,keyasint,omitzero"`
	// Waiver is the owner's leave for this lock to follow the one before it.
	Waiver []byte `cbor:"51,keyasint,omitempty"`
	// Tags are sealed by the writer.
	Tags []byte `cbor:"52,keyasint,omitempty"`
	// Tidies says that the write only files or deletes versions that exist. It has some room past a full quota.
	Tidies bool `cbor:"53,keyasint,omitempty"`
	// Kin, in a version's record, is the name of its head. In a head's tombstone, it is the names of the versions that
	// this deletes. Seats keep the tombstone until their records have been deleted too.
	Kin []Name `cbor:"54,keyasint,omitempty"`
}

// maxKin is more than the changes that a head can carry. Each costs the seats a read.
const maxKin = 128

// lockableMark ends each name that can be locked. A locked record cannot be replaced even if it does not open. So a
// thief must not be able to put one under a name that readers need, such as an object's or a setting's.
var lockableMark = [4]byte{'l', 'o', 'c', 'k'}

const lockableMarkAt = len(Name{}) - len(lockableMark)

// Lockable returns a name like n that can be locked.
func (n Name) Lockable() Name {
	copy(n[lockableMarkAt:], lockableMark[:])
	return n
}

// IsLockable reports whether a record of the name can be locked.
func (n Name) IsLockable() bool { return n == n.Lockable() && !n.Guarded() }

func (r Record) checkLock() error {
	switch {
	case len(r.Kin) > maxKin:
		return ErrTooLarge
	case r.Lock.IsZero():
		return nil
	case r.Lock.Mode > Compliance:
		return errors.New("the record's lock has an unknown mode")
	case !r.Entry.Name.IsLockable() || r.Entry.Deleted || r.Fleeting:
		return errors.New("a record of this kind cannot be locked")
	}
	return nil
}

// Guard is what a locked record demands of those that follow it. It is zero for any other record.
type Guard struct {
	Lock     Lock     `cbor:"1,keyasint,omitzero"`
	Contents [32]byte `cbor:"2,keyasint,omitzero"` // a hash
}

// Guard returns the record's.
func (r Record) Guard() Guard {
	if r.Lock.IsZero() {
		return Guard{}
	}
	if r.contents != nil {
		return Guard{Lock: r.Lock, Contents: *r.contents}
	}
	return Guard{Lock: r.Lock, Contents: hashContents(r.Entry.Summary, r.Detail, r.Uploads)}
}

func hashContents(summary, detail []byte, uploads [][16]byte) [sha256.Size]byte {
	return sha256.Sum256(codec.Marshal([]any{summary, detail, uploads}))
}

// Allows reports whether a record of the bucket may follow the guarded one.
func (g Guard) Allows(bucket Bucket, next Record, now Moment) bool {
	if !g.Lock.Holds(now) {
		return true
	}
	waived := len(next.Waiver) == signatureSize && bucket.Owner.Verify(
		waiverPurpose, waiverTerms(bucket, next.Entry.Name, g.Lock, next.Lock), identity.Signature(next.Waiver))
	if !g.Lock.Yields(next.Lock, now, waived) {
		return false
	}
	if next.Lock.IsZero() { // the owner has ended the lock
		return true
	}
	return next.Guard().Contents == g.Contents && (waived || next.Lock.ID == g.Lock.ID)
}

// Waive signs the owner's leave for one lock to follow another. Whoever may write to the bucket can then carry it out.
func Waive(owner identity.Secret, bucket Bucket, name Name, from, to Lock) []byte {
	signature := owner.Sign(waiverPurpose, waiverTerms(bucket, name, from, to))
	return signature[:]
}

func waiverTerms(bucket Bucket, name Name, from, to Lock) []byte {
	id := bucket.ID()
	return slices.Concat(id[:], name[:], codec.Marshal([]Lock{from, to}))
}

// LockYear allows for a leap year, and for a client whose clock is ahead.
const LockYear = 367 * 24 * time.Hour

// IsWithin reports whether a lock that is taken now keeps to a member's limit. Only compliance is limited, as the
// owner can end any other lock that a thief has set.
func (l Lock) IsWithin(years int, now Moment) bool {
	limit := int64(years) * LockYear.Milliseconds()
	longest := Lock{Mode: Compliance, Until: now.Date.UnixMilli() + limit, Due: now.Uptime.Add(limit)}
	return l.Mode != Compliance || !l.Exceeds(longest, now)
}
