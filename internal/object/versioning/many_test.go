package versioning

import (
	"encoding/hex"
	"flag"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

var manyVersions = flag.Int("versions", 300, "how many versions one key is given")

func TestAKeyWithManyVersionsIsAsQuickAsAnother(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		ctx, th := s.t.Context(), s.thief()
		var filing errgroup.Group
		filing.SetLimit(64)
		for n := range uint64(*manyVersions) { // filed directly, as writes to one key would take turns
			old := format.Gone("busy", format.NewVersionID(n+1, 0))
			old.Deleted = false
			filing.Go(func() error { return th.write(old) })
		}
		s.must(filing.Wait())
		newest, middle := s.put("busy", "new"), format.NewVersionID(uint64(*manyVersions/2), 0)
		s.put("quiet", "new")
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(10 * time.Second) {
			_, err := s.owner.List(ctx, bucket, object.Query{Max: 1}) // which has the snapshot made
			s.must(err)
		}
		var calls atomic.Int64
		reader := s.device("owner", nil)
		s.must(reader.StatBucket(ctx, bucket))
		s.intercept.Store(new(func(from identity.Key, _ rpc.Call) error {
			if from == reader.Device {
				calls.Add(1)
			}
			return nil
		}))
		takes := func(what string, most int, do func() (any, error)) {
			calls.Store(0)
			got := rounds(func() {
				_, err := do()
				s.must(err)
			})
			s.t.Logf("%s takes %d rounds and %d calls", what, got, calls.Load())
			if got > most {
				s.t.Errorf("that is over %d", most)
			}
		}
		id := hex.EncodeToString(middle[:])
		page := object.VersionQuery{Query: object.Query{After: "busy", Max: 100}, AfterVersion: id}
		takes("a read of another key", 1, func() (any, error) { return reader.Stat(ctx, bucket, "quiet") })
		takes("a read", 1, func() (any, error) { return reader.Stat(ctx, bucket, "busy") })
		takes("a read by id", 2, func() (any, error) { return reader.StatVersion(ctx, bucket, "busy", id) })
		takes("a listing", 4, func() (any, error) { return reader.List(ctx, bucket, object.Query{Max: 1000}) })
		takes("a page of versions", 6, func() (any, error) { return reader.ListVersions(ctx, bucket, page) })
		takes("deleting the newest", 8, func() (any, error) {
			return nil, reader.erase(ctx, bucket, "busy", false, newest)
		})
		takes("a write", 3, func() (any, error) { return reader.Put(ctx, bucket, "busy", nil, body("newer")) })
	})
}

func TestTwoVersionsMayHaveMorePartsThanARecordCanName(t *testing.T) {
	inStreet(t, 3, versioned, func(s street) {
		const parts = format.MaxParts/2 + 1
		large := format.Content{Summary: format.Summary{Name: format.KindObject + "a", Size: parts, Parts: parts}}
		part := format.Segment{Upload: block.UploadID{1}, Size: 1}
		part.Signer[0] = 1 // or a copy would read its blocks
		large.Detail.Segments = slices.Repeat([]format.Segment{part}, parts)
		s.must(s.thief().write(large))
		ids := []string{object.NullVersion}
		for range 2 {
			source, err := s.owner.Stat(s.t.Context(), bucket, "a")
			s.must(err)
			copied, err := s.owner.Copy(s.t.Context(), source, bucket, "a", nil)
			s.must(err)
			ids = append(ids, copied.VersionID)
		}
		for _, id := range ids {
			if o, err := s.owner.StatVersion(s.t.Context(), bucket, "a", id); err != nil || len(o.PartSizes) != parts {
				s.t.Fatalf("%s has %d parts, %v", id, len(o.PartSizes), err)
			}
		}
	})
}
