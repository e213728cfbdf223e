// Package index decides which write of each name is current, by quorums of seats that follow the
// awake laptops.
package index

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/index/quorum"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
)

// Limits.
const (
	Partitions = record.Partitions // groups of seats that share the buckets
	MaxRecord  = record.MaxSize    // bytes in an encoded record
)

// Errors that a gateway passes on to its client. After ErrNoQuorum a write may or may not take effect.
var (
	ErrNoQuorum = quorum.ErrNoQuorum
	ErrDenied   = quorum.ErrDenied
	ErrExpired  = quorum.ErrExpired
	ErrQuota    = quorum.ErrQuota
	ErrPastFull = quorum.ErrPastFull
)

// ErrPartlyRefused describes an ErrQuota whose outcome is Unknown.
var ErrPartlyRefused = errors.New("one of the laptops may have had room, so the write may still take effect")

// Ungranted is an ErrDenied that only a new policy can end.
type Ungranted = quorum.Ungranted

// Errors of writes that race with another device's.
var (
	// ErrOutranked means that a record has met a conditional write's barrier. It may or may not take effect.
	ErrOutranked = errors.New("other devices are changing the same record")
	// ErrDeleted means that a write had no effect, as its bucket was deleted first.
	ErrDeleted = errors.New("the bucket was deleted during the write")
)

// What the index stores. Package record describes them.
type (
	Bucket   = record.Bucket
	BucketID = record.BucketID
	Name     = record.Name
	Stamp    = record.Stamp
	Grant    = record.Grant
	Closing  = record.Closing
	Entry    = record.Entry
	Record   = record.Record
	WriteID  = record.WriteID
	Line     = record.Line
)

// PolicyName is the name of the one record in a bucket that only its owner may write. Seats enforce
// its Grants.
var PolicyName = record.PolicyName

// Everyone, as the member of a Grant, stands for all members.
var Everyone = record.Everyone

// Allows reports whether the grants let a member read, or write.
var Allows = record.Allows

// NextFloor is the floor for a policy that closes its bucket.
var NextFloor = record.NextFloor

// Reservation is a stamp that outranks every write of its name that had ended, well or not, before it was asked for.
type Reservation struct {
	Stamp      Stamp
	Policy     Stamp     // as in a Lookup
	Generation uint64    // likewise
	Promised   time.Time // by the seats' clocks; a record that has the stamp is taken no earlier
	Taken      time.Time // what that record would say now
	Slowest    Moment    // by which these seats would end a lock
	Uptime     Uptime    // by which one begins
	Write      WriteID   // of the write that has the stamp
	Held       []Entry   // from Reserve: what each seat holds, on its word alone
	Current    Lookup    // in an Update: the record to be replaced, as Get would return it
	// Repeats says that Current is the Update's own record, which must be made again with nothing changed but its stamp.
	Repeats bool
}

// Lookup is the result of a quorum read.
type Lookup struct {
	Record     Record // its Stamp is zero if the name was never written
	Guest      bool   // another member than the owner wrote it
	Leftover   bool   // it ended when its bucket was deleted, and Record is a tombstone with nothing sealed in it
	Policy     Stamp  // the newest stamp of the bucket's policy that the quorum held
	Generation uint64 // what a write that starts from this read puts on its blocks and its commit
	Epoch      uint64 // of the seats that answered
	Age        uint64 // how many generations have begun since the one that the record was written under
}

// Next is a stamp above the one that was read. Unlike a Reservation, it may lose to a write that failed earlier.
func (l Lookup) Next() Stamp {
	return Stamp{Counter: l.Record.Entry.Stamp.Counter + 1, Tie: rand.Uint64()}
}

// Index is a gateway's access to the partitions. Calls ride out seat moves and brief flaps by
// themselves, and give ErrNoQuorum after about ten seconds without a quorum.
type Index interface {
	Listings
	Past
	// Get is a linearizable read. The writer's signature has been checked. A policy that is closing is returned
	// once it has an outcome, and then as deleted and with its new floor if that is the outcome.
	Get(ctx context.Context, bucket Bucket, name Name) (Lookup, error)
	// GetHinted is Get for a caller that can start work on a guess. Before it returns, it passes hint each
	// signed record that is newer than the last: first one that it remembers, then those that seats send. A
	// hint may be outdated, or of a write that never takes effect. hint must not block.
	GetHinted(ctx context.Context, bucket Bucket, name Name, hint func(Record)) (Lookup, error)
	// Reserve is the first round of a plain write. It fails with ErrDenied if this device may not write there. It waits
	// until this device's roster has the eras that a majority knows, of the bucket's owner, the writer and the named guests.
	Reserve(ctx context.Context, bucket Bucket, name Name) (Reservation, error)
	// ReserveInBatch is Reserve for one of many writes to a bucket whose records are at hand. It shares both rounds with the
	// others, and waits a few milliseconds for them.
	ReserveInBatch(ctx context.Context, bucket Bucket, name Name) (Reservation, error)
	// Contents passes check each live record of a bucket, and fails with the first error from it. If the policy
	// is a closing that has been Put, any record that it misses counts only once the bucket has been kept. Each page is
	// progress for place, which may be nil. It leaves out the records that check has accepted in earlier calls with seen.
	Contents(
		ctx context.Context, bucket Bucket, policy Record, seen *Cursor, place *admit.Request, check func(Lookup) error,
	) (generation uint64, err error)
	// Decide proposes the outcome on a closing, and returns the one that holds. To propose that the bucket is
	// deleted, the caller must have Put the closing, and then have found no Contents in that generation.
	Decide(ctx context.Context, bucket Bucket, closing Closing, deleted bool, generation uint64) (bool, error)
	// Prepare begins what can be done for a Put while the record's blocks are on their way, and returns at once. It stores
	// nothing, and the Put need not follow. No other record may be Put under that stamp.
	Prepare(ctx context.Context, bucket Bucket, record Record, generation uint64)
	// Put signs the record and stores it on a majority. generation is that of the Lookup made before its
	// uploads were written, or of the oldest one in which they were seen named by another record.
	// The record's Write, if it is set, lets a later Update find it. If it fails with a *Barred, an Update can resume the write.
	Put(ctx context.Context, bucket Bucket, record Record, generation uint64) (Result, error)
	// Update replaces a name's record by one that is made from it, with no other write in between. That takes two rounds
	// if there is no rival. The edit takes effect at most once, under the stamp that is returned. Guarded names are
	// written only in this way. For an edit that is Retried, Refused also says that no earlier call has taken effect.
	Update(ctx context.Context, bucket Bucket, name Name, edit Edit) (Result, error)
	// Fence returns once an epoch has ended, and has the seats end it. A reader may end only that of the bucket's policy.
	// Each record that was sent in it has then taken effect, or never will under its certificate.
	Fence(ctx context.Context, bucket Bucket, epoch uint64) error
	// Changes passes apply every entry, tombstones included, that the cursor has not seen, in batches, one
	// call at a time. Once it returns, a follower that keeps the highest stamp of each name has every
	// write acknowledged before the call, and nothing that a later Get could miss. An entry may be passed
	// again. With no changes it takes one quorum round. Entries passed before an error count as seen.
	// It returns the policy's stamp. An entry with the zero stamp is of a name that the seats no longer have.
	// It fails with ErrReplaced if the cursor starts from a snapshot that most seats do not have.
	Changes(ctx context.Context, bucket Bucket, cursor *Cursor, apply func([]Entry) error) (Stamp, error)
}

// Upload is a group of blocks that a holder asks about.
type Upload = wire.Upload

// Collector is a host's access to the partitions.
type Collector interface {
	// Poll asks which of the uploads no record names, and no record ever can.
	Poll(ctx context.Context, partition uint16, uploads []Upload) (Poll, error)
}
