package rescue

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// catalogName is the name of the member's list of buckets, which is a bucket itself.
const catalogName = ""

// meaning is the name that a bucket has, and the index in which the name means that bucket.
type meaning struct {
	name string
	in   roster.Successor
}

// inventory is which buckets the member has, as far as found records say. It takes no quorum.
type inventory struct {
	found.Search
	view     roster.View
	copies   map[index.Bucket][]found.Copy  // of all but the catalogs; none if only this device has records
	meanings map[index.Bucket]meaning       // of every name that is known, in every index
	entries  map[bucket.Life]format.Content // the catalog, with its deletions
	shares   []format.Share                 // every bucket of another's that any catalog has had
}

// buckets lists those that have records, by name and then from the original index on.
func (inv *inventory) buckets() []index.Bucket {
	return slices.SortedFunc(maps.Keys(inv.copies), func(a, b index.Bucket) int {
		x, y := inv.meanings[a], inv.meanings[b]
		return cmp.Or(cmp.Compare(x.name, y.name), x.in.Compare(y.in), cmp.Compare(tagOf(a), tagOf(b)))
	})
}

// names lists the names that the member's own buckets have or had.
func (inv *inventory) names() (names []string) {
	for _, m := range inv.meanings {
		if m.in.Number == 0 && m.name != catalogName {
			names = append(names, m.name)
		}
	}
	slices.Sort(names)
	return names
}

// nameOf is the bucket with which found records are compared. One is made up if their own name is lost.
func (inv *inventory) nameOf(bucket index.Bucket) string {
	return cmp.Or(inv.meanings[bucket].name, "unnamed-"+tagOf(bucket))
}

// noteShares goes through all versions of an entry. What a guest has written stays when they drop the bucket.
func (inv *inventory) noteShares(entry history) {
	for _, version := range entry {
		if version.Detail.Share.Shared != nil {
			inv.shares = append(inv.shares, version.Detail.Share)
		}
	}
}

// visits lists the buckets of others that the member may have written to, in indexes that have a successor.
func (inv *inventory) visits() (visits []roster.Visit) {
	for _, share := range inv.shares {
		visit := roster.Visit{Owner: share.Shared.Owner, Partition: share.Shared.Partition()}
		chain := successor.Chain(inv.view, visit.Partition)
		if chain[len(chain)-1].ID != share.Successor && !slices.Contains(visits, visit) {
			visits = append(visits, visit)
		}
	}
	return visits
}

func keysOf(devices []roster.Device) (keys []identity.Key) {
	for _, device := range devices {
		keys = append(keys, device.Key)
	}
	return keys
}

// takeInventory learns the buckets' names from the catalog, from their own policies, and from the member's guesses.
// A wrong name does no harm, as it counts only for the bucket whose salt follows from it.
func (s *Service) takeInventory(ctx context.Context, guesses ...string) (*inventory, error) {
	search, err := s.laptops.Search(ctx)
	if err != nil {
		return nil, err
	}
	return s.inventoryOf(ctx, search, guesses...)
}

func (s *Service) inventoryOf(ctx context.Context, search found.Search, guesses ...string) (*inventory, error) {
	inv := &inventory{
		Search: search, view: s.Roster.Current(), copies: map[index.Bucket][]found.Copy{},
		meanings: map[index.Bucket]meaning{}, entries: map[bucket.Life]format.Content{},
	}
	stored, err := s.stored()
	if err != nil {
		return nil, err
	}
	for _, bucket := range stored {
		inv.copies[bucket] = nil
	}
	for _, c := range search.Copies {
		if c.Bucket.Owner == s.member.Key() {
			inv.copies[c.Bucket] = append(inv.copies[c.Bucket], c)
		}
	}
	names, err := s.readCatalogs(ctx, inv)
	if err != nil {
		return nil, err
	}
	for id, copies := range inv.copies {
		f, err := s.gatherPolicy(ctx, id, copies)
		if err != nil {
			return nil, err
		}
		policies, err := f.policies()
		if err != nil {
			return nil, err
		}
		for _, policy := range policies {
			names = append(names, bucket.OpenPolicy(f.keys, policy.Record).Name)
		}
	}
	names = append(names, guesses...)
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		for _, in := range s.chainOf(inv.view, name) {
			inv.meanings[bucket.BucketIn(s.member, name, in.ID)] = meaning{name, in}
		}
	}
	return inv, nil
}

// partitionOf is the same in every index.
func (s *Service) partitionOf(name string) uint16 {
	return bucket.BucketIn(s.member, name, roster.Hash{}).Partition()
}

// chainOf lists the indexes in which a name can have meant a bucket, the latest first.
func (s *Service) chainOf(view roster.View, name string) []roster.Successor {
	chain := successor.Chain(view, s.partitionOf(name))
	slices.Reverse(chain)
	return chain
}

// isWhole reports whether an index was ever all that the member had: it is the original, or their restore has ended.
func (s *Service) isWhole(view roster.View, in roster.Successor) bool {
	return in.Number == 0 || roster.HasRestored(view, s.member.Key(), in.ID)
}

// readCatalogs fills in the entries, and returns the name of every own bucket that any catalog ever had.
func (s *Service) readCatalogs(ctx context.Context, inv *inventory) (names []string, _ error) {
	replaced := false // by a later catalog, whose deletions may have expired
	for _, in := range s.chainOf(inv.view, catalogName) {
		catalog := bucket.BucketIn(s.member, catalogName, in.ID)
		copies, exists := inv.copies[catalog]
		if !exists {
			continue
		}
		delete(inv.copies, catalog)
		f, _, err := s.gather(ctx, catalog, copies)
		if err != nil {
			return nil, err
		}
		j, err := s.judgeOf(f, false)
		if err != nil {
			return nil, err
		}
		_, err = j.histories(ctx, func(batch []history) error {
			for _, h := range batch {
				if !strings.HasPrefix(h[0].Summary.Name, format.KindBucket) { // a device stores its own record again
					continue
				}
				life := bucket.LifeOf(h[0].Summary.Name)
				if !bucket.IsShared(life.Bucket) {
					names = append(names, life.Bucket)
				}
				inv.noteShares(h)
				// A list that has too much costs nothing, as ListBuckets checks each entry. So one that only a revoked
				// device can have made is taken too, unless another version counts.
				newest := h[max(h.newest(), 0)]
				if _, known := inv.entries[life]; !known && !replaced && (newest.counts() || !newest.Deleted) {
					inv.entries[life] = newest.Content
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		replaced = replaced || s.isWhole(inv.view, in)
	}
	return names, nil
}
