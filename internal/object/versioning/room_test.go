package versioning

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/mesh/identity"
)

const smallDisk = 100e6

func (s street) shrinkDisks() {
	view := s.Roster.Current()
	hosts := slices.Clone(view.Hosts())
	for i := range hosts {
		hosts[i].Capacity, hosts[i].Weight = smallDisk, smallDisk
	}
	s.Roster.Set(append(hosts, view.Gateways()...)...)
}

// indexBytes is what the owner's records take on the fullest host.
func (s street) indexBytes() (most int64) {
	owner := s.Bucket.Owner
	for _, h := range s.Hosts {
		var sum int64
		s.must(h.Server.Store.View(0, func(tx *store.Tx) error {
			for _, account := range []identity.Key{owner, store.Deletions(owner), store.History(owner)} {
				sum += tx.Usage(account)
			}
			return nil
		}))
		most = max(most, sum)
	}
	return most
}

func longKey(n int) string { return fmt.Sprint(n, strings.Repeat("k", 1000)) }

// flood writes until that is refused, and returns how often it has.
func (s street) flood(write func(n int) error) int {
	for n := 0; ; n++ {
		err := write(n)
		if errors.Is(err, object.ErrNoSpace) {
			s.t.Logf("refused after %d writes, at %.1f MB", n, float64(s.indexBytes())/1e6)
			return n
		}
		s.must(err)
		if s.indexBytes() > smallDisk/8 {
			s.t.Fatalf("%d writes have taken an eighth of each disk", n)
		}
	}
}

func TestWritesThatStoreNoBytesCannotFillSmallDisks(t *testing.T) {
	long(t)
	for what, flood := range map[string]struct {
		versioning object.Versioning
		keys       int
	}{
		"deletes of many absent keys": {plain, 1 << 30}, "deletes of one absent key": {plain, 1},
		"markers on many keys": {versioned, 1 << 30}, "markers on one key": {versioned, 1},
	} {
		t.Run(what, func(t *testing.T) {
			inStreet(t, 3, flood.versioning, func(s street) {
				id := s.put("photo", "pixels")
				s.shrinkDisks()
				s.flood(func(n int) error { return s.owner.Delete(s.t.Context(), bucket, longKey(n%flood.keys)) })
				if id == "" {
					s.hide("photo")
				} else {
					s.must(s.erase("photo", id))
				}
				s.reads("photo", "")
			})
		})
	}
}

func TestEmptyVersionsAreBoundedAndCanStillBeDeleted(t *testing.T) {
	long(t)
	inStreet(t, 3, versioned, func(s street) {
		s.shrinkDisks()
		var ids []string
		s.flood(func(int) error {
			padding := object.Attributes{"padding": longKey(0)}
			stored, err := s.owner.Put(s.t.Context(), bucket, longKey(0), padding, body(""))
			if err == nil {
				ids = append(ids, stored.VersionID)
			}
			return err
		})
		s.must(s.erase(longKey(0), ids...))
		s.must(s.owner.DeleteBucket(s.t.Context(), bucket))
	})
}
