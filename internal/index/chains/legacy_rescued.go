package chains

// Releases up to 0.4 could rescue a partition. The seats that a rescue gave up may have been off ever since, and must
// not go on with their own branch when they are upgraded.
//
// An upgrade is a restart, so no seat serves until its epoch has been ended. It is therefore enough that a host with an
// earlier release's file proposes nothing until it has compared its rescues with those of all the near laptops. A
// rescue served only once most homes held it. But homes may have joined since, so no smaller share of today's is sure
// to include one of those. There are no new rescues, so one comparison lasts.

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// comparisonNote holds a progress. An earlier release's file has no such note.
	comparisonNote = "comparison"
	// compareEvery is the pause between two rounds of questions, which go to so many hosts at once.
	compareEvery, comparedAtOnce = 2 * time.Second, 32
	// claimPatience is how long a host tries to learn a later rescue that another claims. That may be a lie, and no one
	// home may stop a partition.
	claimPatience = 30 * time.Second
	// mostNoted is the highest number that the roster's notes of rescues were believed for.
	mostNoted = 223
)

var errUnread = errors.New("the index file cannot be read")

// progress is the stored part of a comparison. 0.5 and 0.6 also wrote the key 2.
type progress struct {
	Pending []uint16 `cbor:"1,keyasint,omitempty"` // in order
}

// comparison is what a host has yet to compare.
type comparison struct {
	mu      sync.Mutex
	pending map[uint16]bool // nil until the index file has been read

	// Only compareRescues uses the rest.
	answers map[identity.Key]wire.PastRescuesReply
	claimed map[uint16]time.Time // when a later rescue was first claimed
}

// MayEnd reports whether this host may propose to end the epoch.
func (s *Verifier) MayEnd(state seat.State) bool {
	c := &s.comparison
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pending != nil && !c.pending[state.Config.Partition] || s.upgraded(state.Config)
}

// Uncompared reports whether this host has long been unable to compare the rescues of a partition in which it has a seat.
func (s *Verifier) Uncompared() bool {
	now, _ := s.comparison.progress()
	return time.Since(s.host.Started) >= claimPatience && slices.ContainsFunc(now.Pending, func(p uint16) bool {
		epoch := s.host.Store.Status(p).Config
		return epoch.Has(s.host.Self.Key) && !s.upgraded(epoch)
	})
}

// upgraded reports whether the epoch names this run. Whoever proposed it had then compared its rescues.
func (s *Verifier) upgraded(epoch seat.Config) bool { return slices.Contains(epoch.Seats, s.host.Self) }

// loadComparison reports whether the index file could be read.
func (s *Verifier) loadComparison() bool {
	if s.host.Store.Failure() != nil {
		return false
	}
	var stored progress
	original := successor.Of(s.host.Roster.Current()).ID == roster.Hash{} // no successor was ever rescued
	if original && !s.host.Store.Recall(comparisonNote, &stored) {
		stored.Pending = s.host.Store.Partitions((*seat.State).Known)
	}
	pending := map[uint16]bool{}
	for _, p := range stored.Pending {
		pending[p] = true
	}
	c := &s.comparison
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pending = pending
	return true
}

func (c *comparison) progress() (now progress, loaded bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return progress{Pending: slices.Sorted(maps.Keys(c.pending))}, c.pending != nil
}

// compareRescues returns once the file says that nothing is left to compare.
func (s *Verifier) compareRescues(ctx context.Context) {
	c := &s.comparison
	c.answers, c.claimed = map[identity.Key]wire.PastRescuesReply{}, map[uint16]time.Time{}
	for pause := time.Duration(0); wake.After(ctx, pause); pause = compareEvery {
		s.host.Paused(ctx)
		_, loaded := c.progress()
		if !loaded && !s.loadComparison() {
			continue
		}
		s.compareRound(ctx)
		now, _ := c.progress()
		var stored progress
		noted := s.host.Store.Recall(comparisonNote, &stored) && slices.Equal(stored.Pending, now.Pending)
		if !noted {
			noted = s.host.Store.Remember(comparisonNote, now) == nil
		}
		if noted && len(now.Pending) == 0 {
			return
		}
	}
}

func (s *Verifier) compareRound(ctx context.Context) {
	c := &s.comparison
	now, _ := c.progress()
	pending := now.Pending
	if len(pending) == 0 || !s.host.Roster.CaughtUp() { // the homes may have changed, and the notes be missing
		return
	}
	s.askForRescues(ctx, pending)
	s.learnRescues(ctx, pending)
	for _, p := range pending {
		if !s.compared(p) {
			continue
		}
		c.mu.Lock()
		delete(c.pending, p)
		c.mu.Unlock()
		s.seats.LookAt(p)
	}
}

// askForRescues asks the partitions' near hosts that seem awake, and have not answered before.
func (s *Verifier) askForRescues(ctx context.Context, partitions []uint16) {
	c := &s.comparison
	c.answers[s.host.Self.Key] = wire.PastRescuesReply{}
	unasked := map[identity.Key]bool{}
	for _, p := range partitions {
		for _, key := range s.host.Jury.Open(p).Hosts {
			_, answered := c.answers[key]
			if !answered && !s.host.Jury.Asleep(key) {
				unasked[key] = true
			}
		}
	}
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(comparedAtOnce)
	for key := range unasked {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, local.StepTimeout)
			defer cancel()
			theirs, err := wire.PastRescues.Call(ctx, s.host.Endpoint, rpc.Call{To: key, Class: pace.Index}, struct{}{})
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				c.answers[key] = theirs
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
}

// claimants lists the near hosts that have named a later rescue than this host holds.
func (s *Verifier) claimants(p uint16) []identity.Key {
	ours := s.host.Store.Status(p).Config.Rescues()
	return slices.DeleteFunc(s.host.Jury.Open(p).Hosts, func(key identity.Key) bool {
		return s.comparison.answers[key].Rescues[p] <= ours
	})
}

// learnRescues gets the chains of the later rescues. As for any chain, a hearing decides whether they are believed.
func (s *Verifier) learnRescues(ctx context.Context, partitions []uint16) {
	var group errgroup.Group
	group.SetLimit(comparedAtOnce)
	for _, p := range partitions {
		group.Go(func() error {
			for _, key := range s.claimants(p) {
				st := s.host.Store.Status(p)
				if s.comparison.answers[key].Rescues[p] > st.Config.Rescues() {
					s.Teach(ctx, key, p, st.Chain) // it answers with its own
				}
			}
			return nil
		})
	}
	_ = group.Wait() // none fails
}

// compared reports whether this host is sure that it has missed no rescue of the partition.
func (s *Verifier) compared(p uint16) bool {
	c, epoch := &s.comparison, s.host.Store.Status(p).Config
	if s.upgraded(epoch) {
		return true
	}
	// The homes that held a rescue may have left the roster since. Then only its note there still tells of it.
	if epoch.Rescues() < min(s.host.Roster.Current().LastRescue(p), mostNoted) {
		return false
	}
	for _, key := range s.host.Jury.Open(p).Hosts {
		if _, answered := c.answers[key]; !answered {
			return false
		}
	}
	if len(s.claimants(p)) == 0 {
		return true
	}
	if c.claimed[p].IsZero() {
		c.claimed[p] = time.Now()
	}
	return time.Since(c.claimed[p]) >= claimPatience
}

// tellRescues fails while the index file cannot be read, as the host would then seem to hold none.
func (s *Verifier) tellRescues(context.Context, identity.Key, struct{}) (wire.PastRescuesReply, error) {
	_, loaded := s.comparison.progress()
	if !loaded {
		return wire.PastRescuesReply{}, errUnread
	}
	held := wire.Rescues{}
	for _, p := range s.host.Store.Partitions(func(state *seat.State) bool { return state.Config.Rescued() }) {
		held[p] = s.host.Store.Status(p).Config.Rescues()
	}
	return wire.PastRescuesReply{Rescues: held}, nil
}
