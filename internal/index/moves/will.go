package moves

// Three seats that have lost one cannot do without either of the others, so those must outlast a reboot. lineage/will.go has the rules.

import (
	"context"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// farewellPatience is how long a host that is stopping waits to hear which of its fellow seats are there.
	farewellPatience = time.Second
	// restartTime is how long a host that has said farewell is expected back. One that is restarted or upgraded takes a few seconds.
	restartTime = 25 * time.Second
	// claimGap is how often an executor is asked until it answers.
	claimGap = time.Second
)

// farewell is the latest that was said to a host or by it, in one of its runs.
type farewell struct {
	at  time.Time
	run seat.Boot
}

func (s *Mover) handleWills() {
	wire.Farewell.Handle(s.Endpoint, func(_ context.Context, from identity.Key, run seat.Boot) (seat.Boot, error) {
		s.noteFarewell(from, run)
		return s.Self.Boot, nil
	})

	wire.Inherit.Handle(s.Endpoint, func(_ context.Context, from identity.Key, claim lineage.Claim) (granted lineage.Claim, _ error) {
		name := "heir of " + from.String()
		err := s.Store.Update(0, func(tx *store.Tx) error {
			var before lineage.Claim
			if stored := tx.Note(name); stored != nil {
				if err := codec.Unmarshal(stored, &before); err != nil {
					return err
				}
			}
			if granted = before.Grant(claim); granted != before {
				tx.SetNote(name, codec.Marshal(granted))
			}
			return nil
		})
		return granted, err
	})
}

// claimWill asks the executor of the file's will, for as long as an epoch needs that.
func (s *Mover) claimWill(ctx context.Context) {
	select {
	case <-s.Store.Opened():
	case <-ctx.Done():
		return
	}
	will := s.Store.Will()
	for pause := time.Duration(0); wake.After(ctx, pause) && slices.ContainsFunc(will.Runs, s.Store.Named()); pause = local.Jitter(claimGap) {
		s.Paused(ctx)
		limited, cancel := context.WithTimeout(ctx, local.StepTimeout)
		granted, err := wire.Inherit.Call(limited, s.Endpoint, rpc.Call{To: will.Executor, Class: pace.Index}, lineage.Claim{Stamp: will.Stamp, Heir: s.Self.Boot})
		cancel()
		if err != nil {
			continue
		}
		s.mu.Lock()
		s.lastStamp = granted.Stamp
		s.mu.Unlock()
		if will.Passes(granted, s.Store.Lineage().After(s.Self.Boot)) {
			s.Inherit(seat.Bequest{Executor: will.Executor, Runs: will.Runs})
			s.ping(ctx, will.Executor)
			s.poke()
		}
		return
	}
}

// Depart precedes a clean stop, and takes up to a second. It leaves a will if that is likelier to be needed than the note in
// memory, which shows nothing after a reboot, but serves beside either of two other seats.
func (s *Mover) Depart(ctx context.Context) {
	defer s.storeSpells()
	fellows, epochs := s.fellows()
	if len(fellows) == 0 {
		return
	}
	around := s.sayFarewell(ctx, fellows)
	if fit := slices.DeleteFunc(slices.Clone(around), s.unfit); len(fit) > 0 {
		fellows = fit
	}
	executor := s.executor(fellows)
	noted := s.Memory != "" && !s.LeavingSoon() // a hand-over and then a stop is the system's shutdown
	if noted && (!slices.Equal(around, []identity.Key{executor}) || slices.ContainsFunc(epochs, func(c seat.Config) bool { return !c.Has(executor) })) {
		return
	}
	runs := s.Store.Lineage().After(s.Self.Boot)
	if inherited := s.Inherited(); inherited.Executor == executor {
		runs = slices.Concat(runs, inherited.Runs)
	}
	named := s.Store.Named()
	if runs = runs.Trim(named); !slices.ContainsFunc(runs, named) {
		return // this run has been given no seat and has inherited none, so the next needs the same will
	}
	s.mu.Lock()
	stamp := max(time.Now().UnixNano(), s.Store.Will().Stamp+1, s.lastStamp+1)
	s.mu.Unlock()
	s.Store.Bequeath(lineage.Will{Executor: executor, Stamp: stamp, Runs: runs})
}

// sayFarewell returns those of the hosts that answer, or that have just stopped too.
func (s *Mover) sayFarewell(ctx context.Context, hosts []identity.Key) []identity.Key {
	ctx, cancel := context.WithTimeout(ctx, farewellPatience)
	defer cancel()
	var calls sync.WaitGroup
	for _, key := range hosts {
		if b := s.BeliefOf(key); !b.Silent && !b.Ailing {
			calls.Go(func() {
				if run, err := wire.Farewell.Call(ctx, s.Endpoint, rpc.Call{To: key, Class: pace.Index}, s.Self.Boot); err == nil {
					s.noteFarewell(key, run)
				}
			})
		}
	}
	calls.Wait()
	return slices.DeleteFunc(slices.Clone(hosts), func(key identity.Key) bool {
		s.mu.Lock()
		last := s.farewells[key]
		s.mu.Unlock()
		cameBack := s.Peers.LastHeard(key).After(last.at) && s.BeliefOf(key).Boot != last.run
		return cameBack || time.Since(last.at) >= restartTime
	})
}

// noteFarewell notes one in either direction.
func (s *Mover) noteFarewell(with identity.Key, run seat.Boot) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.farewells[with] = farewell{at: time.Now(), run: run}
}
