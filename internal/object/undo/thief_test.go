package undo_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

// undoOn is an undo of the whole bucket on another device.
func (s street) undoOn(g *object.Gateway, to time.Time) undo.Plan {
	s.t.Helper()
	s.owner = g
	return s.undo(undo.Scope{}, to)
}

func TestAnUndoMendsTheListOfBuckets(t *testing.T) {
	inStreet(t, func(s street) {
		saved := s.fill(1)
		listed, err := s.owner.Buckets(s.t.Context())
		s.must(err)
		before := s.moment()
		s.put(s.owner, "0", "")
		thief := s.thief(func(r *index.Record) { r.Entry.Summary = []byte("junk") })
		for _, name := range []string{bucket, "invented"} {
			s.must(thief.Catalog().Store(s.t.Context(), format.KindBucket+name, format.Content{}))
		}
		if _, err := s.owner.Buckets(s.t.Context()); err == nil {
			s.t.Fatal("the list is not spoilt")
		}
		s.undo(undo.Scope{}, before)
		s.holds(saved)
		if mended, err := s.owner.Buckets(s.t.Context()); err != nil || fmt.Sprint(mended) != fmt.Sprint(listed) {
			s.t.Fatalf("%v, %v; it was %v", mended, err, listed)
		}
		if again := s.undo(undo.Scope{}, before); !again.IsEmpty() {
			s.t.Fatalf("%+v", again)
		}
	})
}

func TestAMassChangeIsReportedThoughAThiefCallsItAnUndo(t *testing.T) {
	for how, attack := range map[string]func(s street, saved objects){
		"an undo to before the bucket was made": func(s street, _ objects) {
			s.undoOn(s.device("owner", nil), time.Now().AddDate(-1, 0, 0))
		},
		"an altered program": func(s street, saved objects) {
			thief := s.thief(func(r *index.Record) { r.Undoes = true })
			for key := range saved {
				s.put(thief, key, "encrypted")
			}
		},
	} {
		t.Run(how, func(t *testing.T) {
			inStreet(t, func(s street) {
				saved, before := s.fill(12), s.moment()
				attack(s, saved)
				if found := s.watch(); len(found) != 1 || found[0].Percent != 100 {
					s.t.Fatalf("%+v", found)
				}
				s.undoOn(s.device("owner", nil), before)
				if found := s.watch(); len(found) != 0 {
					s.t.Fatalf("another device has undone it, and it is still reported: %+v", found)
				}
			})
		})
	}
}

// lacking is the eras of a device that has heard of a new one, and has not got its key.
type lacking struct{ seal.Eras }

func (lacking) Of(member identity.Key) (int, identity.Key) { return 1, member }

func (lacking) Secret(int) (identity.Secret, error) { return identity.Secret{}, errors.New("lacking") }

// It would take the records of the member's other devices for a thief's.
func TestADeviceWithoutTheNewestKeyUndoesNothing(t *testing.T) {
	inStreet(t, func(s street) {
		behind := s.device("owner", func(c *object.Config) { c.Eras = lacking{seal.OneEra(c.Member)} })
		request := undo.Request{Scope: undo.Scope{Bucket: bucket}, To: s.moment()}
		_, err := undo.Undoer{Objects: behind, Seek: s.blocks.Seek}.Plan(s.t.Context(), request)
		if err == nil {
			s.t.Fatal("it makes a plan")
		}
	})
}

// The thief dates a deletion before the object was saved, and a seat of theirs stores it with no certificate.
func TestAThiefWithASeatMisleadsNoUndo(t *testing.T) {
	inStreet(t, func(s street) {
		saved, before := s.fill(1), s.moment()
		b, err := s.owner.OpenBucket(s.t.Context(), bucket)
		s.must(err)
		slot, err := b.Reserve(s.t.Context(), format.KindObject+"0")
		s.must(err)
		keys, id := slot.Keys()
		forged, err := format.Seal(keys, id, slot.Stamp, slot.Dated(format.Content{Deleted: true}))
		s.must(err)
		forged.Taken = before.Add(-time.Hour).UnixMilli()
		item, err := record.Sign(s.Member("owner"), b.ID, forged, slot.Generation, nil)
		s.must(err)
		s.must(s.Hosts[0].Server.Store.Update(b.ID.Partition(), func(tx *store.Tx) error {
			tx.Merge(item)
			return nil
		}))
		time.Sleep(2 * time.Minute)
		s.undo(undo.Scope{}, before)
		s.holds(saved)
	})
}
