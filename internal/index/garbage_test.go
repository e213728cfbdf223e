package index_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/copies"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

const generation = 10 * time.Minute

var upload = index.Upload{ID: [16]byte{1}, Generation: 1}

func (s scene) age(generations uint64) {
	until := s.Latest().Generation + generations
	s.Await(time.Duration(generations+1)*generation, "generations", func() bool { return s.Latest().Generation >= until })
}

func (s scene) garbage(want bool) index.Turnout {
	s.t.Helper()
	garbage, err := s.Collector().Poll(s.t.Context(), s.Bucket.Partition(), []index.Upload{upload})
	if err != nil || slices.Contains(garbage.Unopposed, upload.ID) != want {
		s.t.Fatalf("garbage is %x, %v; want the upload in it: %v", garbage.Unopposed, err, want)
	}
	return garbage.Turnout
}

func TestGatewaySleepsBeforeItsCommit(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Generation: generation}, func(s scene) {
		r, started := s.next(s.gw, "a", "1", upload.ID)
		s.age(1)
		s.garbage(false)
		s.age(1)
		s.garbage(true)
		if _, err := s.gw.Put(s.t.Context(), s.Bucket, r, started); !errors.Is(err, index.ErrExpired) {
			s.t.Fatalf("a commit after collection: %v", err)
		}
	})
}

func TestLongUploadSurvivesSeatMoves(t *testing.T) {
	play(t, indextest.Options{Homes: 12, Hints: true, Generation: generation}, func(s scene) {
		r, started := s.next(s.gw, "a", "1", upload.ID)
		for _, h := range s.Seats()[:7] {
			time.Sleep(generation / 4)
			h.Sleep()
			s.replaced(time.Minute, h)
		}
		if got := s.Latest().Generation; got != started+1 {
			s.t.Fatalf("generation %d: its age should carry across seat moves", got)
		}
		if _, err := s.gw.Put(s.t.Context(), s.Bucket, r, started); err != nil {
			s.t.Fatal(err)
		}
		s.age(3)
		s.garbage(false)
	})
}

// The same note keeps the blocks of a slow read that outlives an overwrite.
func TestCopyOfASourceThatIsThenDeleted(t *testing.T) {
	play(t, indextest.Options{Homes: 9, Hints: true, Generation: generation}, func(s scene) {
		s.fleeting = true
		s.put("source", "1", upload.ID)
		s.age(3)
		r, read := s.next(s.gw, "copy", "1", upload.ID)
		s.put("source", "")
		for _, h := range s.Seats()[:5] {
			h.Sleep()
			s.replaced(time.Minute, h)
		}
		s.age(1)
		s.garbage(false)
		if _, err := s.gw.Put(s.t.Context(), s.Bucket, r, read); err != nil {
			s.t.Fatal(err)
		}
		s.age(3)
		s.garbage(false)
		s.put("copy", "")
		s.age(2)
		s.garbage(true)
	})
}

func TestWriteOnOneSeatKeepsItsBlocks(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Generation: generation}, func(s scene) {
		s.age(2)
		holder := s.Seats()[4]
		s.abandon(holder, "a", "1", upload.ID)
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			if call.Method == wire.Unused.Method && call.To == holder.Key {
				time.Sleep(time.Second)
			}
			return call.Method == wire.Survey.Method || call.Method == wire.Needed.Method && call.To == holder.Key
		})
		s.garbage(false)
	})
}

func TestForgottenWriteDoesNotReturnWithItsSeat(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true, Generation: generation}, func(s scene) {
		s.put("a", "kept")
		sleeper := s.Seats()[4]
		s.abandon(sleeper, "a", "forgotten", upload.ID)
		s.abandon(sleeper, "b", "forgotten", upload.ID)
		sleeper.Sleep()
		s.drop(nil)
		s.replaced(time.Minute, sleeper)
		s.age(2)
		s.garbage(true)
		sleeper.Wake()
		s.Await(time.Minute, "its return", func() bool { return slices.Contains(s.Seats(), sleeper) && s.Converged() })
		time.Sleep(time.Minute) // for what it has set aside to spread, if it could
		s.expect(s.gw, "a", "kept")
		s.expect(s.gw, "b", "")
	})
}

func TestAHostThatCannotWriteHoldsNoCollectionUp(t *testing.T) {
	playKeptAndFleeting(t, indextest.Options{Homes: 6, Hints: true, Generation: generation}, func(s scene) {
		s.put("a", "1", upload.ID)
		time.Sleep(time.Minute)
		full := s.Seats()[4]
		full.SetFull(true)
		s.put("a", "")
		s.replaced(time.Minute, full)
		s.outlastThePast()
		s.age(3)
		if turnout := s.garbage(true); !turnout.IsComplete() {
			s.t.Error("it is waited for")
		}
	})
}

// The host still has the record, and the seats no longer have the tombstone that would replace it.
func TestAHostThatOutsleptATombstoneHoldsCollectionUpOnlyForAWhile(t *testing.T) {
	long(t)
	for role, rank := range map[string]int{"seat": 0, "standby": 5} {
		t.Run(role, func(t *testing.T) {
			const generation = 2 * time.Minute
			playKeptAndFleeting(t, indextest.Options{Homes: 6, Hints: true, Generation: generation}, func(s scene) {
				s.put("a", "1", upload.ID)
				s.put("b", "1")
				time.Sleep(time.Minute)
				away := s.ranked()[rank]
				away.Kill()
				s.put("a", "")
				s.age(seat.TombstoneGenerations + 2)
				if !s.fleeting {
					s.age(1) // the deleted record is kept for a generation more
				}
				s.garbage(true)
				away.Start()
				s.age(2)
				s.garbage(false)
				s.age(copies.KeptGenerations - 5)
				s.garbage(false) // liars may have hidden the record
				s.age(7)
				s.garbage(true)
				s.expect(s.gw, "b", "1")
			})
		})
	}
}
