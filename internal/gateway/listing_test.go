package gateway

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/rpc/simnet"
	"keyroute.example/keyroute/internal/seal"
)

var bucketSize = flag.Int("keys", 8000, "how many keys the large bucket has")

func photoKey(n int) string { return fmt.Sprintf("%08x/IMG_%04d.jpg", uint32(n)*2654435761, n%10_000) }

// plant puts small objects' records straight into every laptop's index, with no snapshot, as an earlier release left them.
func (s *street) plant(count int) {
	member := fixture.SecretOf("member")
	bucket := index.Bucket{Owner: member.Key(), Salt: seal.NewMember(member).Salt("photos")}
	keys, items := seal.NewMember(member).Own(bucket.Salt), make([]record.Item, count)
	for n := range items {
		only := format.Segment{Key: seal.NewKey(), Size: 140_000, Volumes: []format.VolumeRun{{}}}
		copy(only.Upload[:], only.Key[:])
		r, err := format.Seal(keys, seal.KeyID{}, index.Stamp{Counter: 1}, format.Content{
			Summary: format.Summary{Name: format.KindObject + photoKey(n), Size: only.Size, Modified: time.Now().UnixMilli()},
			Detail:  format.Detail{Segments: []format.Segment{only}},
		})
		fixture.Must(s, err)
		r.Uploads = nil // there are no blocks to keep
		items[n], err = record.Sign(member, bucket, r, 1, nil)
		fixture.Must(s, err)
	}
	slices.SortFunc(items, func(a, b record.Item) int { return bytes.Compare(a.Key.Name[:], b.Key.Name[:]) })
	for batch := range slices.Chunk(items, 20_000) {
		for _, h := range s.hosts {
			fixture.Must(s, h.Index.Original().Store.Update(bucket.Partition(), func(tx *store.Tx) error {
				for _, item := range batch {
					tx.Merge(item)
				}
				tx.Bulk()
				return nil
			}))
		}
	}
}

func liveBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // the first only retires pooled buffers
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func (s *street) sent(devices ...*simnet.Device) (sent int) {
	s.net.Locked(func() {
		for _, device := range devices {
			sent += device.Bytes
		}
	})
	return sent
}

// With -keys 1000000 -v, this gives the figures in journal/listings-snapshots.md. The times are simulated.
func TestAFreshGatewaysFirstPageCostsAboutAPage(t *testing.T) {
	if testing.Short() {
		t.Skip("it simulates whole hosts for a minute")
	}
	const later, page = 300, 1000
	inStreet(t, 7, 7, 6, func(ctx context.Context, s *street) {
		s.plant(*bucketSize)
		writer, began := s.gateways[0], time.Now()
		_, err := writer.List(ctx, "photos", object.Query{Max: page})
		fixture.Must(s, err)
		s.Logf("with no snapshot, the first page takes %v", time.Since(began))
		for sent := math.MinInt; s.sent(s.members[0]) > sent+100_000; time.Sleep(10 * time.Second) {
			sent = s.sent(s.members[0])
		}
		s.Logf("the snapshot is stored within %v, for %d KB", time.Since(began), s.sent(s.members[0])/1000)

		var writes errgroup.Group
		writes.SetLimit(8)
		keys := make([]string, *bucketSize+later)
		for n := range keys {
			if keys[n] = photoKey(n); n >= *bucketSize {
				writes.Go(func() error {
					_, err := writer.Put(ctx, "photos", keys[n], nil, object.Body{Reader: bytes.NewReader(nil)})
					return err
				})
			}
		}
		fixture.Must(s, writes.Wait())
		slices.Sort(keys)
		time.Sleep(70 * time.Second) // every path has closed

		for i, fresh := range s.gateways[1:] {
			rest := keys[i*len(keys)/len(s.gateways):]
			held, sent, began := liveBytes(), s.sent(s.laptops...), time.Now()
			got, err := fresh.List(ctx, "photos", object.Query{After: rest[0], Max: page})
			took, sent := time.Since(began), s.sent(s.laptops...)-sent
			fixture.Must(s, err)
			if !slices.EqualFunc(got.Objects, rest[1:page+1], func(o object.Summary, key string) bool { return o.Key == key }) {
				s.Fatal("the page has the wrong keys")
			}
			time.Sleep(5 * time.Second)
			if s.Logf("a first page takes %v and %d KB, and the process then holds %d KB more", took, sent/1000, (liveBytes()-held)/1000); took > 1500*time.Millisecond || sent > 300_000 {
				s.Error("the limits are 1.5 s and 300 KB")
			}
		}
	})
}
