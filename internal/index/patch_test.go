package index_test

import (
	"testing"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/mesh/pace"
)

// since returns the bucket's changes, and how many bytes the seats have sent for that.
func (s scene) since(last *index.Delta, changes int) (d *index.Delta, sent int) {
	s.t.Helper()
	for _, h := range s.Seats() {
		sent -= h.Endpoint.Sent(pace.Index)
	}
	d, err := s.gw.Since(s.t.Context(), s.Bucket, last, false)
	s.want(err, nil)
	if d.Standing != index.Complete || len(d.Changes) != changes {
		s.t.Fatalf("the standing is %d, with %d changes", d.Standing, len(d.Changes))
	}
	for _, h := range s.Seats() {
		sent += h.Endpoint.Sent(pace.Index)
	}
	return d, sent
}

func TestSeatsSendOnlyTheChangesThatAGatewayLacks(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.fill("photo", 100)
		s.put("replaced", "1")
		first, whole := s.since(nil, 101)
		s.put("replaced", "2")
		s.put("new", "1")
		if _, patch := s.since(first, 102); patch > whole/5 {
			s.t.Errorf("two changes took %d bytes, and all took %d", patch, whole)
		}
	})
}

// A writer chooses its stamp's tie-break, and so can give a new change the tag of an old one.
func TestAChangeWithAnothersTagIsStillListed(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("k", "old")
		first, _ := s.since(nil, 1)
		old := first.Changes[0].Now
		r := index.Record{Entry: index.Entry{Name: name("k"), Stamp: index.Stamp{Counter: old.Counter + 1, Tie: old.Tie - 1}}}
		_, err := s.gw.Put(s.t.Context(), s.Bucket, r, 1)
		s.want(err, nil)
		if second, _ := s.since(first, 1); second.Changes[0].Now != r.Entry.Stamp {
			s.t.Error("the listing has the old stamp")
		}
	})
}
