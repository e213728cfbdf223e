package index_test

import (
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
)

// setAside has a host take a seat while its copy has a record that the seats lack.
func (s scene) setAside(h *indextest.Host, key string, uploads ...[16]byte) {
	r, generation := s.next(s.gw, key, "lacking", uploads...)
	item, _ := record.Sign(s.gw.Member, s.Bucket, r, generation, nil)
	s.Net.Isolate(h.Key)
	s.replaced(time.Minute, h)
	s.plant(h, item)
	s.Net.Heal()
	s.Await(time.Hour, "its return", func() bool { return among(s.Seats(), h.Key) && s.Converged() })
	s.expect(s.gw, key, "")
	// A standby may have copied the record from h, and would keep it on a count of its own. Only h's is under test.
	for _, other := range s.besides(s.Seats()) {
		s.edit(other, func(tx *store.Tx) { tx.Replace(record.Item{Key: item.Key}) })
	}
}

func TestWhatIsSetAsideStaysForItsTimeThoughMoreKeepsComing(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 7, Generation: generation}, func(s scene) {
		s.put("a", "1")
		h := s.Seats()[0]
		s.setAside(h, "first", upload.ID)
		for i := range 3 {
			s.age(9)
			s.setAside(h, fmt.Sprint("later ", i))
		}
		s.found("first", "lacking")
		s.garbage(false)
		s.age(5)
		s.garbage(true)
		s.found("later 0", "lacking")
		s.expect(s.gw, "first", "")
	})
}

// 0.4 set records aside under two numbers, and kept notes of returning records under a third.
func TestWhatAnEarlierReleaseSetAsideIsKept(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Generation: time.Minute}, func(s scene) {
		h, p := s.Hosts[0], s.Bucket.Partition()
		merge := func(number uint16, item record.Item) {
			if err := h.Server.Store.Update(number, func(tx *store.Tx) error { tx.Replace(item); return nil }); err != nil {
				s.t.Fatal(err)
			}
		}
		for key, number := range map[string]uint16{"doubtful": 1024 + p, "proven": 3072 + p} {
			r, generation := s.next(s.gw, key, "1", upload.ID)
			item, _ := record.Sign(s.gw.Member, s.Bucket, r, generation, nil)
			merge(number, item)
		}
		merge(2048, record.Item{Key: record.Key{Bucket: record.Releases, Name: name("sighting")}, Stamp: index.Stamp{Counter: 1 << 60}})
		s.asEarlierRelease(s.Hosts...)
		start(s.Hosts...)
		s.age(copies.KeptGenerations - 2)
		for _, key := range []string{"doubtful", "proven"} {
			s.found(key, "1")
			s.expect(s.gw, key, "")
		}
		s.garbage(false)
		if left := h.Server.Store.Status(2048).Sum.Count; left > 0 {
			s.t.Errorf("%d sightings are left", left)
		}
		s.age(4)
		s.garbage(true)
	})
}
