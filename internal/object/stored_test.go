package object_test

import (
	"os"
	"path/filepath"
	"testing"

	buckets "keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/mesh/identity"
)

// Each file holds what one release stored for a bucket that its owner shared with a friend, and the friend's code.
func TestRecordsOfEarlierReleasesOpen(t *testing.T) {
	files, _ := filepath.Glob("testdata/stored-by-*.cbor")
	if len(files) == 0 {
		t.Fatal("no stored records")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			var stored struct {
				Offer   []byte
				Records []struct {
					Bucket index.Bucket
					Item   record.Item
				}
			}
			data, err := os.ReadFile(file)
			want(t, err, nil)
			want(t, codec.Unmarshal(data, &stored), nil)
			ctx, hosts := t.Context(), objecttest.NewHosts()
			hosts.Tamper(func(held records, _ blocks) {
				for _, r := range stored.Records {
					signed, err := record.Verify(r.Item)
					if want(t, err, nil); held[r.Bucket] == nil {
						held[r.Bucket] = map[index.Name]index.Record{}
					}
					held[r.Bucket][r.Item.Key.Name] = signed.Record
				}
			})
			owner, friend := hosts.Gateway(identity.FromSeed([32]byte{1})), hosts.Gateway(identity.FromSeed([32]byte{2}))
			for _, g := range []*object.Gateway{owner, friend} {
				buckets, err := g.Buckets(ctx)
				if err != nil || len(buckets) != 1 {
					t.Fatalf("the buckets are %v, %v", buckets, err)
				}
				for key, wanted := range map[string]error{"owner": nil, "friend": nil, "deleted": object.ErrNoKey} {
					o, err := g.Stat(ctx, buckets[0].Name, key)
					if want(t, err, wanted); err == nil && o.Attributes["by"] != key {
						t.Errorf("%s has the attributes %v", key, o.Attributes)
					}
				}
				want(t, put(t, g, buckets[0].Name, "new", nil), nil)
			}
			var offer buckets.Offer
			want(t, codec.Unmarshal(stored.Offer, &offer), nil)
			_, err = friend.Accept(ctx, offer)
			want(t, err, nil)
		})
	}
}
