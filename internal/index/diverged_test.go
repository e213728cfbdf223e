package index_test

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
)

// The only in-sync seat is on a removed laptop, which may call nobody. Most seats are admitted, so no outside proposer steps in.
func TestAnUnsureSeatEndsTheEpochIfNoSureOneCan(t *testing.T) {
	for name, lose := range map[string]func(*indextest.Host){
		"the third is away":    (*indextest.Host).Kill,
		"the third is emptied": func(h *indextest.Host) { h.Restore(nil); h.Start() },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
				pair, diverged := s.sleepsOnAFailedWrite(func() {})
				s.put("b", "missed")
				s.stopProposals()
				s.Grow(2)
				diverged.Wake()
				time.Sleep(time.Minute)
				if !diverged.Server.Store.Status(s.Bucket.Partition()).Diverged {
					t.Fatal("the sleeper has the epoch's start")
				}
				lose(pair[1])
				s.Dismiss(pair[0])
				s.drop(nil)
				s.switchOff(time.Minute, pair[0])
				s.expect(s.Gateway("owner"), "a", "kept")
				s.expect(s.Gateway("owner"), "b", "missed")
				s.put("c", "1")
			})
		})
	}
}

// The one in-sync seat has no records. It has heard that both others have diverged, and so leaves the change to them. But the
// disk of one has since been emptied, and the other sees that the epoch is not void.
func TestSeatsOfAnEmptyPartitionDoNotWaitLongForEachOther(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		seats := s.Seats()
		inSync, emptied, diverged := seats[0], seats[1], seats[2]
		s.abandon(diverged, "a", "failed")
		diverged.Sleep()
		s.drop(nil)
		emptied.Crash()
		emptied.Resume()
		time.Sleep(time.Minute)
		s.stopProposals()
		diverged.Wake()
		time.Sleep(20 * time.Second)
		news := wire.News{Partition: s.Bucket.Partition(), Epoch: s.Latest().Epoch}
		claims := wire.Claims{Boot: emptied.Server.Self.Boot, Claims: []wire.Claim{{News: news, Diverged: true}}}
		_, err := wire.Check.Call(s.t.Context(), emptied.Endpoint, rpc.Call{To: inSync.Key}, claims)
		s.want(err, nil)
		emptied.Restore(nil)
		emptied.Start()
		s.drop(nil)
		s.Await(45*time.Second, "a new epoch", s.Converged)
		s.expect(s.gw, "a", "")
	})
}

// Nobody can take the seat, and the lid may stay open after all. Until the seat serves, the other two can spare neither.
func TestAnUnsureSeatThatCannotBeHandedOverIsGivenTheRecords(t *testing.T) {
	play(t, indextest.Options{Homes: 3, Hints: true}, func(s scene) {
		pair, diverged := s.sleepsOnAFailedWrite(func() {})
		s.stopProposals()
		diverged.Wake()
		time.Sleep(time.Minute)
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
		defer cancel()
		if diverged.Server.Handover(ctx) == nil {
			s.t.Fatal("the seat has been handed over")
		}
		s.drop(nil)
		s.Await(30*time.Second, "a new epoch", s.Converged)
		s.expect(s.seeing("owner", pair[0], diverged), "a", "kept")
	})
}
