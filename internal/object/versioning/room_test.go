package versioning

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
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
		if !errors.Is(err, index.ErrPartlyRefused) {
			s.must(err)
		}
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
		writes := s.flood(func(int) error {
			padding := object.Attributes{"padding": longKey(0)}
			stored, err := s.owner.Put(s.t.Context(), bucket, longKey(0), padding, body(""))
			if err == nil {
				ids = append(ids, stored.VersionID)
			}
			return err
		})
		s.must(s.erase(longKey(0), ids...))
		if inDoubt := writes - len(ids); inDoubt > 0 {
			s.eraseUnacknowledged(longKey(0), ids, inDoubt)
		}
		s.must(s.owner.DeleteBucket(s.t.Context(), bucket))
	})
}

// eraseUnacknowledged deletes what is left of a key whose acknowledged versions have been deleted. A write that only some
// seats had room for is told that it may still take effect, so each of those may have left one version. No other may.
func (s street) eraseUnacknowledged(key string, acknowledged []string, inDoubt int) {
	page, err := s.owner.ListVersions(s.t.Context(), bucket, object.VersionQuery{Query: object.Query{Max: 1000}})
	s.must(err)
	if len(page.Versions) > inDoubt {
		s.t.Fatalf("%d versions are left, though only %d writes were in doubt", len(page.Versions), inDoubt)
	}
	for _, version := range page.Versions {
		if slices.Contains(acknowledged, version.VersionID) {
			s.t.Fatalf("version %s has been deleted, and is listed", version.VersionID)
		}
		s.must(s.erase(key, version.VersionID))
	}
}

// Many writes at once share their rounds.
func TestAWriteThatIsRefusedForRoomIsNotStored(t *testing.T) {
	for _, versioning := range []object.Versioning{plain, versioned} {
		for _, c := range []struct{ full, writes int }{{2, 1}, {2, 60}, {3, 1}, {3, 60}} {
			t.Run(fmt.Sprint(versioning.Status, c), func(t *testing.T) {
				inStreet(t, 3, versioning, func(s street) {
					s.put("first", "x")
					for _, h := range s.Seats()[:c.full] {
						h.Server.SetCrowded(true)
					}
					answers := make([]error, c.writes)
					var writers sync.WaitGroup
					for i := range answers {
						writers.Go(func() { _, answers[i] = s.owner.Put(s.t.Context(), bucket, fmt.Sprint(i), nil, body("x")) })
					}
					writers.Wait()
					time.Sleep(time.Minute)
					for i, err := range answers {
						if c.full == 3 {
							s.want(err, object.ErrNoSpace)
						}
						if errors.Is(err, object.ErrNoSpace) {
							s.reads(fmt.Sprint(i), "")
						} else if err != nil {
							s.want(err, object.ErrUnavailable)
						}
					}
				})
			})
		}
	}
}

func TestADeleteOfAnAbsentVersionNeedsNoRoom(t *testing.T) {
	long(t)
	inStreet(t, 3, plain, func(s street) {
		s.shrinkDisks()
		n := s.flood(func(n int) error { return s.owner.Delete(s.t.Context(), bucket, longKey(n)) })
		for i := range 20 {
			s.must(s.erase(longKey(n+i), object.NullVersion))
		}
	})
}

// noRoom refuses the record of every update.
type noRoom struct{ index.Index }

func (x noRoom) Update(ctx context.Context, in index.Bucket, name index.Name, edit index.Edit) (index.Result, error) {
	next := edit.Next
	edit.Next = func(reserved index.Reservation) (index.Record, uint64, error) {
		_, _, err := next(reserved)
		return index.Record{}, 0, cmp.Or(err, index.ErrQuota)
	}
	return x.Index.Update(ctx, in, name, edit)
}

func TestDeletesThatFindNoRoomLeaveEpochsLongEnoughForOtherWrites(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		full := s.device("owner", func(c *object.Config) { c.Index = noRoom{c.Index} })
		began, epoch := time.Now(), s.Latest().Epoch
		for i := range 10 {
			s.must(full.erase(s.t.Context(), bucket, fmt.Sprint(i), false, object.NullVersion))
		}
		if ended := s.Latest().Epoch - epoch; 2*float64(ended) > time.Since(began).Seconds() {
			s.t.Errorf("%d epochs have ended in %v", ended, time.Since(began))
		}
	})
}

func TestADeleteThatFindsNoRoomStillShutsAFailedPutOut(t *testing.T) {
	inStreet(t, 3, plain, func(s street) {
		full := s.device("owner", func(c *object.Config) { c.Index = noRoom{c.Index} })
		s.put("live", "x")
		s.want(full.erase(s.t.Context(), bucket, "live", false, object.NullVersion), object.ErrNoSpace)
		reconnect := s.failOnOneSeat("k", "failed")
		s.must(full.erase(s.t.Context(), bucket, "k", false, object.NullVersion))
		reconnect()
		s.holds("k")
	})
}
