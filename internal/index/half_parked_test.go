package index_test

import (
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// A seat that has voted for parking keeps its records as they are, so it cannot be given those of the next epoch.
func TestAPartitionGoesOnThoughAMinorityHasVotedToParkOtherRecords(t *testing.T) {
	play(t, indextest.Options{Homes: 48, Hints: true}, func(s scene) {
		s.put("a", "1")
		time.Sleep(2 * time.Minute)
		seats, p, before := s.Seats(), s.Bucket.Partition(), s.Latest().Epoch
		s.abandon(seats[len(seats)-1], "b", "failed")
		s.abandon(seats[len(seats)-2], "c", "failed")
		restartVoters := ranking.New(s.Roster).Of(p).RestartVoters()
		for i, h := range seats {
			s.want(h.Server.Store.Update(p, func(tx *store.Tx) error {
				state := tx.State()
				state.Promised = seat.Ballot{Round: 1, Boot: 1}
				if i > 0 && i < len(seats)/2 {
					parking := seat.Link{Config: state.Config.Park(restartVoters, tx.Sum(), 0), Ballot: state.Promised}
					state.Accepted = &seat.Proposal{Link: parking, Sum: tx.Sum()}
				}
				tx.SetState(state)
				return nil
			}), nil)
		}
		s.drop(func(identity.Key, rpc.Call) bool { return false })
		time.Sleep(3 * time.Minute)
		if now := s.Latest(); now.Epoch == before {
			s.t.Fatalf("with all awake: %+v", now)
		}
		s.expect(s.Gateway("owner"), "a", "1")
	})
}
