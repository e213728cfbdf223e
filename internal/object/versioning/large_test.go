package versioning

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// twoLarge gives "a" two versions of so many parts. The older is "null".
func (s street) twoLarge(parts uint16, attributes object.Attributes) {
	large := format.Content{Summary: format.Summary{Name: format.KindObject + "a", Size: int64(parts), Parts: parts}}
	part := format.Segment{Upload: block.UploadID{1}, Size: 1}
	part.MD5[0], part.Mark[0] = 1, 1
	part.Signer[0] = 1 // or a copy would read its blocks
	large.Detail = format.Detail{Attributes: attributes, Segments: slices.Repeat([]format.Segment{part}, int(parts))}
	s.must(s.thief().write(large))
	source, err := s.owner.Stat(s.t.Context(), bucket, "a")
	s.must(err)
	_, err = s.owner.Copy(s.t.Context(), source, bucket, "a", attributes)
	s.must(err)
}

// briefly ends a request that loops.
func (s street) briefly() context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*time.Second)
	s.t.Cleanup(cancel)
	return ctx
}

func TestTheOlderOfTwoLargeVersionsCanBeChanged(t *testing.T) {
	long(t)
	for by, c := range map[string]struct {
		parts      uint16
		attributes object.Attributes
	}{
		"parts":     {format.MaxParts/2 + 1, nil},
		"checksums": {format.MaxParts / 2, object.Attributes{"part-checksums": strings.Repeat("x", 440_000)}},
	} {
		t.Run(by, func(t *testing.T) {
			inStreet(t, 3, locking, func(s street) {
				s.twoLarge(c.parts, c.attributes)
				s.must(s.owner.SetHold(s.briefly(), bucket, "a", object.NullVersion, true))
				_, err := s.owner.SetTags(s.briefly(), bucket, "a", object.NullVersion, "a=b")
				s.must(err)
				o, err := s.device("owner", nil).StatVersion(s.briefly(), bucket, "a", object.NullVersion)
				s.must(err)
				if !o.Lock.Hold || o.Attributes[object.TagsAttribute] != "a=b" || len(o.PartSizes) != int(c.parts) {
					s.t.Fatalf("it has %+v, %q and %d parts", o.Lock, o.Attributes[object.TagsAttribute], len(o.PartSizes))
				}
				s.want(s.erase("a", object.NullVersion), object.ErrLocked)
				s.must(s.owner.SetHold(s.briefly(), bucket, "a", object.NullVersion, false))
				s.must(s.erase("a", object.NullVersion))
			})
		})
	}
}

// stepping runs meanwhile before one of its updates.
type stepping struct {
	index.Index
	left      *atomic.Int32
	meanwhile func()
}

func (s stepping) Update(ctx context.Context, in index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	if s.left.Add(-1) == 0 {
		s.meanwhile()
	}
	return s.Index.Update(ctx, in, name, edit)
}

func TestOfAHoldAndADeletionOfALargeVersionOneSucceeds(t *testing.T) {
	long(t)
	const updates = 5 // two drafts, and three steps
	for step := range int32(updates) {
		t.Run("", func(t *testing.T) {
			inStreet(t, 3, locking, func(s street) {
				s.twoLarge(format.MaxParts/2+1, nil)
				deleted := errors.New("the hold took fewer steps")
				rival := stepping{left: new(atomic.Int32), meanwhile: func() { deleted = s.erase("a", object.NullVersion) }}
				rival.left.Store(step + 1)
				holder := s.device("owner", func(c *object.Config) {
					rival.Index = c.Index
					c.Index = rival
				})
				held := holder.SetHold(s.briefly(), bucket, "a", object.NullVersion, true)
				_, found := s.owner.StatVersion(s.briefly(), bucket, "a", object.NullVersion)
				if deleted == nil {
					s.want(held, object.ErrNoVersion)
					s.want(found, object.ErrNoVersion)
					return
				}
				s.want(deleted, object.ErrLocked)
				s.must(errors.Join(held, found))
			})
		})
	}
}

func TestAChangeOfALargeVersionDoesNotUndoOneThatFollowedIt(t *testing.T) {
	long(t)
	inStreet(t, 3, locking, func(s street) {
		s.twoLarge(format.MaxParts/2+1, nil)
		isHeld := func() bool {
			o, err := s.owner.StatVersion(s.briefly(), bucket, "a", object.NullVersion)
			s.must(err)
			return o.Lock.Hold
		}
		hold := func() {
			if isHeld() {
				s.t.Error("the version is held already")
			}
			s.must(s.owner.SetHold(s.briefly(), bucket, "a", object.NullVersion, true))
		}
		hold()
		left := new(atomic.Int32)
		left.Store(4) // which follows two drafts and the first step
		slow := s.device("owner", func(c *object.Config) { c.Index = stepping{c.Index, left, hold} })
		s.must(slow.SetHold(s.briefly(), bucket, "a", object.NullVersion, false))
		if !isHeld() {
			s.t.Fatal("the hold has been ended twice")
		}
	})
}

func TestARepeatedChangeOfALargeVersionIsNeitherRefusedNorMadeAgain(t *testing.T) {
	long(t)
	inStreet(t, 3, locking, func(s street) {
		ctx, until := s.t.Context(), time.Now().Add(day)
		s.twoLarge(format.MaxParts/2+1, nil)
		retain := func(attempt *object.Attempt, until time.Time) error {
			d := s.owner.As(object.Caller{Attempt: attempt})
			return d.SetRetention(ctx, bucket, "a", object.NullVersion, object.Governance, until, false)
		}
		s.must(retain(elsewhere("once", 1), until))
		s.must(retain(nil, until.Add(day)))
		if err := retain(elsewhere("once", 2), until); object.OutcomeOf(err) == object.OutcomeRefused {
			s.t.Fatalf("the repeat got %v", err)
		}
	})
}
