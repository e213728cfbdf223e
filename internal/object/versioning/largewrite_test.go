package versioning

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/placement"
)

// followed runs after once each of its updates of a head has ended.
type followed struct {
	index.Index
	after func()
}

func (f followed) Update(ctx context.Context, in index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	if !name.IsLockable() {
		defer f.after()
	}
	return f.Index.Update(ctx, in, name, edit)
}

// tagged returns a device. After so many of its updates, another one changes the tags of a version of "a".
func (s street) tagged(id string, times int) (_ device, updates *int) {
	updates = new(int)
	tag := func() {
		if *updates++; *updates <= times {
			_, err := s.owner.SetTags(s.t.Context(), bucket, "a", id, "n="+strconv.Itoa(*updates))
			s.must(err)
		}
	}
	return s.device("owner", func(c *object.Config) { c.Index = followed{c.Index, tag} }), updates
}

// Each of the copy's drafts carries a rival's change, which a reader on the same device files meanwhile.
func TestALargeCopyIsNotTakenForARivalsChange(t *testing.T) {
	long(t)
	inStreet(t, 3, versioned, func(s street) {
		s.largeSource(format.MaxParts/2+1, 1)
		id := s.isCurrent(s.copyLarge(s.owner)).VersionID
		copier, _ := s.tagged(id, 3)
		s.isCurrent(s.copyLarge(copier.If(func(*object.Object) error {
			_, err := copier.StatVersion(s.t.Context(), bucket, "a", id)
			time.Sleep(20 * delay)
			return err
		})))
	})
}

func TestALargeCopyGetsPastADeviceThatKeepsTagging(t *testing.T) {
	long(t)
	inStreet(t, 3, versioned, func(s street) {
		s.largeSource(format.MaxParts/2+1, 1)
		id := s.isCurrent(s.copyLarge(s.owner)).VersionID
		const changes = 8
		copier, updates := s.tagged(id, changes)
		s.isCurrent(s.copyLarge(copier))
		if *updates > changes {
			s.t.Error("the copy went on for as long as its rival did")
		}
	})
}

func TestTheMostPartsWithChecksumsAreStoredHoweverWidelyTheyAreSpread(t *testing.T) {
	long(t)
	for volumes, keeps := range map[int]bool{2: true, placement.MaxWidth: false} {
		t.Run(strconv.Itoa(volumes), func(t *testing.T) {
			inStreet(t, 3, versioned, func(s street) {
				s.largeSource(format.MaxParts, volumes)
				s.put("a", "small")
				source, err := s.owner.Stat(s.t.Context(), bucket, "source")
				s.must(err)
				sums := object.Attributes{"part-checksums": strings.Repeat("x", 440_000)}
				current := s.isCurrent(s.owner.Copy(s.t.Context(), source, bucket, "a", sums))
				if _, kept := current.Attributes["part-checksums"]; kept != keeps {
					s.t.Errorf("the checksums of its parts are kept: %t", kept)
				}
			})
		})
	}
}

// drafting runs meanwhile between each draft of a record and its put.
type drafting struct {
	index.Index
	meanwhile func()
}

func (d drafting) Update(ctx context.Context, in index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	next := edit.Next
	edit.Next = func(reserved index.Reservation) (index.Record, uint64, error) {
		defer d.meanwhile()
		return next(reserved)
	}
	return d.Index.Update(ctx, in, name, edit)
}

// The current version's deletion is drafted just before the tags go to the older one's record, and stored just after.
func TestTagsThatWereReadOnALargeVersionStayWhenItBecomesCurrent(t *testing.T) {
	long(t)
	inStreet(t, 3, versioned, func(s street) {
		ctx := s.t.Context()
		s.largeSource(format.MaxParts/2+1, 1)
		older, newer := s.isCurrent(s.copyLarge(s.owner)).VersionID, s.isCurrent(s.copyLarge(s.owner)).VersionID
		isTagged := func(o object.Object, err error) {
			s.t.Helper()
			s.must(err)
			if tags := o.Attributes[object.TagsAttribute]; tags != "a=b" {
				s.t.Errorf("the tags are %q", tags)
			}
		}
		drafted, tagged, erased := make(chan struct{}), make(chan struct{}), make(chan error)
		stall := sync.OnceFunc(func() {
			close(drafted)
			<-tagged
		})
		eraser := s.device("owner", func(c *object.Config) { c.Index = drafting{c.Index, stall} })
		beginErasing := func() {
			go func() { erased <- eraser.erase(ctx, bucket, "a", false, newer) }()
			<-drafted
		}
		endErasing := func() {
			isTagged(s.owner.StatVersion(ctx, bucket, "a", older))
			close(tagged)
			s.must(<-erased)
			isTagged(s.owner.StatVersion(ctx, bucket, "a", older))
			isTagged(s.owner.Stat(ctx, bucket, "a"))
			isTagged(s.owner.Open(ctx, bucket, "a", func(object.Object) (int64, int64) { return 0, 0 }))
		}
		var first, second atomic.Int32
		first.Store(5) // which follows four updates of the head
		second.Store(6)
		tagger := s.device("owner", func(c *object.Config) {
			c.Index = stepping{stepping{c.Index, &first, beginErasing}, &second, endErasing}
		})
		_, err := tagger.SetTags(ctx, bucket, "a", older, "a=b")
		s.must(err)
		isTagged(s.owner.Stat(ctx, bucket, "a"))
	})
}

// largeSource stores "source", each of whose parts lies in so many volumes.
func (s street) largeSource(parts uint16, volumes int) {
	part := format.Segment{Upload: block.UploadID{1}, Size: format.Stretch}
	part.MD5[0], part.Mark[0], part.Signer[0] = 1, 1, 1
	part.Volumes = slices.Repeat([]format.VolumeRun{{Volume: 1000}}, volumes)
	large := format.Content{Detail: format.Detail{Segments: slices.Repeat([]format.Segment{part}, int(parts))}}
	large.Summary = format.Summary{Name: format.KindObject + "source", Size: int64(parts) * part.Size, Parts: parts}
	s.must(s.thief().write(large))
}

// copyLarge copies "source" to "a".
func (s street) copyLarge(by object.Store) (object.Summary, error) {
	source, err := by.Stat(s.t.Context(), bucket, "source")
	s.must(err)
	return by.Copy(s.t.Context(), source, bucket, "a", nil)
}

// isCurrent fails unless a write of "a" has succeeded, and made its current version.
func (s street) isCurrent(stored object.Summary, err error) object.Object {
	s.t.Helper()
	s.must(err)
	current, err := s.owner.Stat(s.t.Context(), bucket, "a")
	s.must(err)
	if current.VersionID != stored.VersionID {
		s.t.Fatalf("the version %q was acknowledged, and %q is current", stored.VersionID, current.VersionID)
	}
	return current
}
