package usage_test

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/object/usage"
	"keyroute.example/keyroute/internal/seal"
)

const bucket = "photos"

type street struct {
	*testing.T
	blocks        *objecttest.Hosts
	owner, friend *object.Gateway
}

func inStreet(t *testing.T, test func(s street)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := indextest.Options{Homes: 3}
		for _, pair := range [][2]string{{"owner", ""}, {"owner", bucket}, {"friend", ""}} {
			member := seal.NewMember(new(indextest.Cooperative).Member(pair[0]))
			options.Partitions = append(options.Partitions, index.Bucket{Owner: member.Key(), Salt: member.Salt(pair[1])}.Partition())
		}
		c, s := indextest.New(t, options), street{T: t, blocks: objecttest.NewHosts()}
		gateway := func(member string) *object.Gateway {
			d := c.Gateway(member)
			return object.New(object.Config{Member: d.Member, Device: d.Key, Index: d, Blocks: s.blocks.Blocks()})
		}
		s.owner, s.friend = gateway("owner"), gateway("friend")
		s.must(s.owner.CreateBucket(t.Context(), bucket))
		test(s)
	})
}

func (s street) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func body(size int64) object.Body {
	return object.Body{Reader: bytes.NewReader(make([]byte, size)), Size: size}
}

func (s street) put(key string, size int64) (versionID string) {
	s.Helper()
	stored, err := s.owner.Put(s.Context(), bucket, key, nil, body(size))
	s.must(err)
	return stored.VersionID
}

func (s street) measure(g *object.Gateway, effort usage.Effort) usage.Member {
	s.Helper()
	time.Sleep(time.Second) // for versions to be filed
	m, err := usage.Measure(s.Context(), g, effort)
	if err != nil || m.Unread > 0 {
		s.Fatalf("%+v, %v", m, err)
	}
	return m
}

func (s street) uses(g *object.Gateway, want usage.Use) {
	s.Helper()
	for _, effort := range []usage.Effort{usage.Sample, usage.Exact} {
		got := s.measure(g, effort).Total
		if got.Charged < want.Bytes+want.Versions+want.Unfinished {
			s.Fatalf("only %d bytes are charged for %+v", got.Charged, want)
		}
		if got.Charged = 0; got != want {
			s.Fatalf("got %+v, want %+v", got, want)
		}
	}
}

func TestEachByteIsCountedOnceAsWhatItIs(t *testing.T) {
	inStreet(t, func(s street) {
		ctx := s.Context()
		s.put("a", 1)
		s.uses(s.owner, usage.Use{Objects: 1, Bytes: 1})
		before := time.Now()
		time.Sleep(time.Second)
		s.put("a", 20)
		_, err := s.owner.SetTags(ctx, bucket, "a", "", "k=v")
		s.must(err)
		s.uses(s.owner, usage.Use{Objects: 1, Bytes: 20, Kept: 1})

		q := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: before}
		_, err = undo.Undoer{Objects: s.owner, Seek: s.blocks.Seek}.Apply(ctx, q, func(int64) {})
		s.must(err)
		id, err := s.owner.CreateUpload(ctx, bucket, "film", nil)
		s.must(err)
		part, err := s.owner.PutPart(ctx, bucket, "film", id, 1, body(300))
		s.must(err)
		s.uses(s.owner, usage.Use{Objects: 1, Bytes: 1, Kept: 20, Unfinished: 300})

		finish := func(object.Upload, []object.Part) (object.Attributes, error) { return object.Attributes{}, nil }
		_, err = s.owner.CompleteUpload(ctx, bucket, "film", id, []object.Part{part}, finish)
		s.must(err)
		s.uses(s.owner, usage.Use{Objects: 2, Bytes: 301, Kept: 20})

		s.must(s.owner.Delete(ctx, bucket, "a"))
		s.must(s.owner.Delete(ctx, bucket, "film"))
		s.must(s.owner.DeleteBucket(ctx, bucket))
		s.uses(s.owner, usage.Use{Kept: 321})
		if b := s.measure(s.owner, usage.Sample).Buckets; len(b) != 1 || !b[0].Deleted {
			s.Fatalf("%+v", b)
		}
	})
}

func TestCopiesThatShareBlocksAreChargedOnce(t *testing.T) {
	inStreet(t, func(s street) {
		const size = 100_000
		s.put("film", size)
		source, err := s.owner.Stat(s.Context(), bucket, "film")
		s.must(err)
		for _, key := range []string{"a", "b", "c", "d"} {
			_, err = s.owner.Copy(s.Context(), source, bucket, key, nil)
			s.must(err)
		}
		s.must(s.owner.Delete(s.Context(), bucket, "film"))
		want := usage.Use{Objects: 4, Bytes: 4 * size, Charged: usage.Charge(size)}
		if got := s.measure(s.owner, usage.Exact).Total; got != want {
			s.Fatalf("got %+v, want %+v", got, want)
		}
	})
}

func TestOldVersionsAreCountedApart(t *testing.T) {
	inStreet(t, func(s street) {
		s.put("a", 1)
		s.must(s.owner.SetVersioning(s.Context(), bucket, object.Enabled))
		second := s.put("a", 20)
		s.put("a", 300)
		s.uses(s.owner, usage.Use{Objects: 1, Bytes: 300, Versions: 21})
		s.must(s.owner.Delete(s.Context(), bucket, "a"))
		s.uses(s.owner, usage.Use{Versions: 321})
		_, err := s.owner.DeleteVersions(s.Context(), bucket, "a", []string{second}, false)
		s.must(err)
		s.uses(s.owner, usage.Use{Versions: 301, Kept: 20})
	})
}

func TestALockedObjectIsNotAlsoAnOldVersion(t *testing.T) {
	inStreet(t, func(s street) {
		s.must(s.owner.DeleteBucket(s.Context(), bucket))
		s.must(s.owner.CreateBucketWith(s.Context(), bucket, object.Versioning{Status: object.Enabled, Locking: true}))
		s.must(s.owner.SetHold(s.Context(), bucket, "a", s.put("a", 20), true))
		s.uses(s.owner, usage.Use{Objects: 1, Bytes: 20})
		s.put("a", 300)
		s.uses(s.owner, usage.Use{Objects: 1, Bytes: 300, Versions: 20})
	})
}

func TestAGuestsObjectsAreTheGuests(t *testing.T) {
	inStreet(t, func(s street) {
		offer, err := s.owner.Share(s.Context(), bucket, s.friend.Member.Key(), true)
		s.must(err)
		shared, err := s.friend.Accept(s.Context(), offer)
		s.must(err)
		s.put("mine", 1)
		_, err = s.friend.Put(s.Context(), shared, "theirs", nil, body(20))
		s.must(err)
		s.uses(s.owner, usage.Use{Objects: 1, Bytes: 1})
		s.uses(s.friend, usage.Use{Objects: 1, Bytes: 20})

		glance, err := usage.Measure(s.Context(), s.friend, usage.Glance)
		s.must(err)
		if len(glance.Buckets) > 0 {
			s.Errorf("the guest's daily glance has read %v", glance.Buckets)
		}
	})
}

// The guest's record of the owner's object names no guest, like every record of release 0.3.
func TestAnObjectIsCountedOnceWhoeverHasLastChangedItsRecord(t *testing.T) {
	inStreet(t, func(s street) {
		offer, err := s.owner.Share(s.Context(), bucket, s.friend.Member.Key(), true)
		s.must(err)
		shared, err := s.friend.Accept(s.Context(), offer)
		s.must(err)
		s.put("mine", 1)
		_, err = s.friend.Put(s.Context(), shared, "theirs", nil, body(20))
		s.must(err)
		_, err = s.friend.SetTags(s.Context(), shared, "mine", "", "a=b")
		s.must(err)
		_, err = s.owner.SetTags(s.Context(), bucket, "theirs", "", "a=b")
		s.must(err)
		s.uses(s.owner, usage.Use{Objects: 1, Bytes: 1})
		s.uses(s.friend, usage.Use{Objects: 1, Bytes: 20})
	})
}

func TestALargeBucketIsEstimated(t *testing.T) {
	inStreet(t, func(s street) {
		const objects = 600
		var puts errgroup.Group
		puts.SetLimit(32)
		for n := range objects {
			puts.Go(func() error {
				_, err := s.owner.As(object.Caller{Batches: true}).Put(s.Context(), bucket, fmt.Sprint(n), nil, body(10))
				return err
			})
		}
		s.must(puts.Wait())
		// The estimate's deviation is 6%.
		got := s.measure(s.owner, usage.Glance).Total
		if !got.Estimated || got.Objects < objects*2/3 || got.Objects > objects*3/2 || got.Bytes/10 != got.Objects {
			s.Fatalf("%+v", got)
		}
		s.uses(s.owner, usage.Use{Objects: objects, Bytes: 10 * objects})
	})
}
