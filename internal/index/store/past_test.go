package store

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

// Each seat gets the same records in another order, some twice, and some first as the kept items of another seat.
func TestSeatsKeepTheSamePastInAnyOrder(t *testing.T) {
	owner := identity.Generate()
	bucket := record.Bucket{Owner: owner.Key()}
	rapid.Check(t, func(rt *rapid.T) {
		var items []record.Item
		var lasting []record.NameStamp
		top := map[record.Name]record.Item{}
		for i := range rapid.IntRange(1, 12).Draw(rt, "records") {
			stamp := record.Stamp{Counter: rapid.Uint64Range(1, 4).Draw(rt, "counter"), Tie: uint64(i)}
			name := rapid.SampledFrom([]record.Name{{1}, {1, 2}, {200}, record.ForgetName}).Draw(rt, "name")
			r := record.Record{Entry: record.Entry{Name: name, Stamp: stamp}, Uploads: [][16]byte{{byte(i + 1)}}}
			r.Fleeting = rapid.IntRange(0, 3).Draw(rt, "fleeting") == 0
			item, _ := record.Sign(owner, bucket, r, 5, nil)
			items = append(items, item)
			if stamp.Compare(top[name].Stamp) > 0 {
				top[name] = item
			}
		}
		arrivals, kept := slices.Clone(items), map[[16]byte]bool{}
		for _, item := range items {
			r := decodeBody(item).Record
			current := top[item.Key.Name].Stamp == item.Stamp
			if kept[r.Uploads[0]] = !current && !r.Fleeting && item.Key.Name != record.ForgetName; kept[r.Uploads[0]] {
				arrivals = append(arrivals, record.Keep(item, record.Since{Generation: 4}))
			}
			if current || kept[r.Uploads[0]] {
				lasting = append(lasting, record.NameStamp{Name: item.Key.Name, Stamp: item.Stamp})
			}
		}
		slices.SortFunc(lasting, record.NameStamp.Compare)

		s := open(t, Config{Dir: t.TempDir()})
		defer s.Close()
		var digests []record.Sum
		for range 3 {
			extra := rapid.SliceOf(rapid.SampledFrom(arrivals)).Draw(rt, "extra")
			order := rapid.Permutation(slices.Concat(items, extra)).Draw(rt, "order")
			skip := rapid.IntRange(0, len(lasting)-1).Draw(rt, "after")
			s.Update(bucket.Partition(), func(tx *Tx) error {
				tx.SetState(generation(5))
				for _, item := range order {
					tx.Merge(item)
				}
				digests = append(digests, tx.Sum())
				checkPast(t, tx, bucket.ID(), lasting, skip, kept)
				for tx.Sum().Count > 0 {
					tx.DropSome()
				}
				checkPast(t, tx, bucket.ID(), nil, -1, map[[16]byte]bool{{1}: false})
				if left := tx.Usage(History(owner.Key())); left != 0 {
					t.Errorf("an empty store is charged %d bytes", left)
				}
				return nil
			})
		}
		if t.Failed() || len(slices.Compact(digests)) != 1 {
			rt.Fatalf("the digests are %v", digests)
		}
	})
}

func checkPast(t *testing.T, tx *Tx, bucket record.BucketID, want []record.NameStamp, skip int, kept map[[16]byte]bool) {
	var after record.NameStamp
	if skip > 0 {
		after, want = want[skip-1], want[skip:]
	}
	var got []record.NameStamp
	for v := range tx.Versions(bucket, after) {
		got = append(got, v.NameStamp)
		if item := v.Item(); decodeBody(item).Record.Entry.Stamp != v.Stamp || item.Key.IsKept() && item.Since().Generation != 5 {
			t.Errorf("%v is listed with the item %v", v.NameStamp, item.Stamp)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("the versions are %v, not %v", got, want)
	}
	for upload, want := range kept {
		if tx.Kept(upload) != want || want && (tx.Names(upload) || !tx.Keeps(upload)) {
			t.Errorf("upload %d: kept %v, want %v", upload[0], tx.Kept(upload), want)
		}
	}
}
