package moves

import (
	"context"
	"fmt"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// stayAway is how long a host declines seats after a handover: long enough for its lid to close.
	stayAway     = time.Minute
	handoverPoll = 50 * time.Millisecond
	// handoverRepeat is how long a handover waits for a seat to go, before it asks the others again.
	handoverRepeat = time.Second
)

// Handover gives this host's seats to others, before its lid closes or it retires. It fails if some have
// nowhere to go.
func (s *Mover) Handover(ctx context.Context) error {
	defer s.Store.Hurry()()
	var moved time.Time
	for before := 0; ; {
		s.LeaveFor(stayAway)
		held := slices.DeleteFunc(s.Held(), func(p uint16) bool {
			return s.Store.Status(p).Config.Parked() || s.Replaced(p)
		})
		switch {
		case len(held) == 0:
			return nil
		case time.Since(moved) >= handoverRepeat:
			s.takeLeave(held)
			if !moved.IsZero() {
				s.poke() // it may have to propose after all
			}
			moved = time.Now()
		case len(held) < before:
			moved = time.Now()
		}
		before = len(held)
		if !slices.ContainsFunc(held, func(p uint16) bool { return s.assess(p).wanted }) {
			return fmt.Errorf("no other home is awake and ready to take %d of this laptop's index seats", len(held))
		}
		if !wake.After(ctx, handoverPoll) {
			return fmt.Errorf("%d index seats are still here: %w", len(held), ctx.Err())
		}
	}
}

// takeLeave compares notes with the partitions' other seats. They hear that this host is leaving, and it
// hears of the seats that have gone.
func (s *Mover) takeLeave(partitions []uint16) {
	shared := map[identity.Key][]uint16{}
	for _, p := range partitions {
		for _, held := range s.Store.Status(p).Config.Seats {
			shared[held.Key] = append(shared[held.Key], p)
		}
	}
	delete(shared, s.Self.Key)
	for key, partitions := range shared {
		s.Tasks.Go(func(ctx context.Context) { s.check(ctx, key, partitions) })
	}
}

// excuse leaves departing seats out of the first attempt to change an empty partition, if the other seats are
// enough. A laptop whose lid is closing has hundreds of empty seats and only seconds. Every change would wait for
// it.
func (pr *proposer) excuse() {
	old := pr.outlook.Config
	if pr.retrying() || pr.Sum.Count > 0 || old.Parked() {
		return
	}
	staying := slices.DeleteFunc(pr.present.Voters(old), func(v seat.Voter) bool { return !slices.Contains(pr.planned, v.Seat) })
	if len(staying) >= seat.Floor && old.Quorum(staying) != nil {
		pr.excused = slices.DeleteFunc(pr.Peers.Leavers(), func(key identity.Key) bool {
			return !old.Has(key) || seat.Config{Seats: pr.planned}.Has(key)
		})
		pr.shunned = slices.Clone(pr.excused)
	}
}
