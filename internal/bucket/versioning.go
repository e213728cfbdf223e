package bucket

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/bucket/listing"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/roster"
)

// ErrBucketState refuses a change that would leave a bucket with object lock, but without versioning.
var ErrBucketState = errors.New("a bucket with object lock must have versioning enabled")

// VersioningStatus says whether a bucket's writes make versions.
type VersioningStatus uint8

// The statuses. There is no way back to the first.
const (
	Unversioned VersioningStatus = iota
	Enabled
	Suspended // each write replaces the version "null", and leaves the others
)

// Versioning is part of a bucket's policy. Every reply of the seats names that, so a write learns of it in no extra
// round.
type Versioning struct {
	Status  VersioningStatus `cbor:"1,keyasint,omitzero"`
	Locking bool             `cbor:"2,keyasint,omitzero"` // versions may be locked
	Default DefaultRetention `cbor:"3,keyasint,omitzero"`
}

// DefaultRetention is for new versions that ask for none.
type DefaultRetention struct {
	Mode  index.LockMode `cbor:"1,keyasint,omitzero"`
	Days  int            `cbor:"2,keyasint,omitzero"`
	Years int            `cbor:"3,keyasint,omitzero"`
}

// From is the lock of a version that is made at the given time.
func (d DefaultRetention) From(now time.Time) index.Lock {
	if d.Mode == index.NoRetention {
		return index.Lock{}
	}
	return index.Lock{Mode: d.Mode, Until: now.UTC().AddDate(d.Years, 0, d.Days).UnixMilli()}
}

// Versioning returns a bucket's.
func (set *Set) Versioning(ctx context.Context, name string) (Versioning, error) {
	_, p, err := set.openExisting(ctx, name)
	if err != nil {
		return Versioning{}, err
	}
	return p.versioning, nil
}

// versioningPatience bounds a change of versioning. It is as long as any request may go without progress.
const versioningPatience = 45 * time.Second

// ChangeVersioning lets the owner edit a bucket's versioning.
//
// A change that is written but not fenced holds up the bucket's next request. So the end of ctx keeps a change from
// being written, and does not cut off one that is under way.
func (b *Bucket) ChangeVersioning(ctx context.Context, edit func(*Versioning)) error {
	lasting, cancel := context.WithTimeout(context.WithoutCancel(ctx), versioningPatience)
	defer cancel()
	var asked Versioning
	edit(&asked)
	id, err := b.policyWrite(fmt.Sprint(asked))
	if err != nil {
		return err
	}
	_, err = b.changePolicyOnce(lasting, id, func(p *policy) error {
		if err := ctx.Err(); err != nil {
			return Explain(err)
		}
		if err := p.usable(); err != nil {
			return err
		}
		edit(&p.versioning)
		if p.versioning.Status == Unversioned || p.versioning.Locking && p.versioning.Status != Enabled {
			return ErrBucketState
		}
		return b.configure(p)
	})
	return err
}

// VersioningAtHand makes no call, and so may be outdated.
func (b *Bucket) VersioningAtHand() Versioning {
	p := b.policy.Load()
	if p == nil {
		return Versioning{}
	}
	return p.versioning
}

// Versioning is the bucket's, as of the reservation.
func (s *Slot) Versioning() Versioning { return s.policy.versioning }

// LockYears is how long the bucket's owner lets a compliance lock last.
func (b *Bucket) LockYears() int {
	if b.set.Roster == nil {
		return roster.DefaultLockYears
	}
	return b.set.Roster.Current().LockYears(b.ID.Owner)
}

// CheckLock fails if the seats would find a lock's date too late.
func (b *Bucket) CheckLock(lock index.Lock, now time.Time) error {
	if !lock.IsWithin(b.LockYears(), index.Moment{Date: now, Uptime: lock.Due}) {
		return index.ErrLockTooLong
	}
	return nil
}

// Waive signs the owner's leave for a version's lock to change. The bucket must be the member's own.
func (b *Bucket) Waive(name string, from, to index.Lock) []byte {
	return index.Waive(b.set.Member, b.ID, format.Hash(b.ownKeys.NameKey(), name), from, to)
}

// Tidying returns the same bucket, for writes that only file or delete versions. See index.Record.
func (b *Bucket) Tidying() *Bucket {
	c := b.set.Caller
	c.tidies = true
	return b.set.As(c).use(b.state)
}

// Rows is listing.Bucket.Rows.
func (b *Bucket) Rows(ctx context.Context, kind, from string, q listing.Query) ([]listing.Row, error) {
	rows, err := b.listing.Rows(ctx, kind, from, q)
	return rows, b.explainListing(ctx, err)
}
