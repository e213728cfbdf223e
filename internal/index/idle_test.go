package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
)

func TestAnIdleCopyGoesEarlyOnlyIfTheSeatsHaveItsRecords(t *testing.T) {
	long(t)
	const generation = 2 * time.Minute
	play(t, indextest.Options{Homes: 40, Hints: true, Generation: generation}, func(s scene) {
		sign := func(key string) record.Item {
			r, generation := s.next(s.gw, key, "1")
			item, _ := record.Sign(s.gw.Member, s.Bucket, r, generation, nil)
			return item
		}
		replaced, lacking := sign("a"), sign("b")
		s.put("a", "2")
		s.put("a", "3")
		stale, sole := s.ranked()[18], s.ranked()[19]
		s.plant(stale, replaced)
		s.plant(sole, lacking)
		time.Sleep(10 * generation)
		holds := func(h *indextest.Host) bool { return h.Server.Store.Status(s.Bucket.Partition()).Sum.Count > 0 }
		if holds(stale) || !holds(sole) {
			s.t.Errorf("a stale copy is kept: %v; the only copy of a record: %v", holds(stale), holds(sole))
		}
	})
}
