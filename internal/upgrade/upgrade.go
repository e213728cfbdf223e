// Package upgrade brings a node to the release that the members have chosen, once its owner consents. It fetches the
// release, waits for a turn, and asks for a restart. Package launch then tries the new program.
package upgrade

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/upgrade/turn"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	defaultTrial = 3 * time.Minute
	// A trial can fail by bad luck, and nobody sits at a laptop. So it tries a release a few times, an hour apart.
	trialsBetweenTries = 20
	// consentPoll is how soon a command's consent is seen.
	consentPoll = time.Second
	idlePoll    = 10 * time.Millisecond
)

// ErrRestart ends a node that has a new program ready. The shelf's record says which.
var ErrRestart = errors.New("the node is restarting for an upgrade")

// Config is what a Service is built from.
type Config struct {
	Dir      string
	Trial    time.Duration // zero is the default
	Metered  bool
	Secret   identity.Secret // the device's
	Endpoint rpc.Endpoint
	Roster   *ledger.Store
	Asleep   func(identity.Key) bool
	Log      *slog.Logger
	// RefreshRoster fetches what other laptops know now, and reports whether it could.
	RefreshRoster func(context.Context) bool
	// SpreadRoster waits a few seconds at most until a laptop has what this node knows.
	SpreadRoster func(context.Context) bool
	// IsIdle reports whether none of the owner's requests is in progress.
	IsIdle func() bool
	// Laptop returns nil unless the node takes part as one.
	Laptop func() Laptop
}

// Service is one node's part in upgrades.
type Service struct {
	Config
	shelf  release.Shelf
	pieces *swarm
	began  clock.Instant // the pause before another try

	mu     sync.Mutex
	turns  turn.Memory
	opened clock.Instant // from which turns counts

	announcing sync.Mutex
	trying     release.Version // for which the laptop is about to restart
	announced  map[statement.Upgrade]int

	busy, onTrial atomic.Bool // either makes it busy to other laptops
	last          atomic.Pointer[Standing]
	delay         atomic.Pointer[string]        // see Standing
	voteAsked     atomic.Pointer[clock.Instant] // see hearVote
}

// New registers the service's handlers.
func New(cfg Config) *Service {
	cfg.Trial = cmp.Or(cfg.Trial, defaultTrial)
	s := &Service{Config: cfg, shelf: release.ShelfOf(cfg.Dir), began: clock.Now()}
	s.turns, s.opened = turn.NewMemory(cfg.Trial), clock.Now()
	s.announced = map[statement.Upgrade]int{}
	s.pieces = newSwarm(cfg.Endpoint, s.shelf, s.mayFetch)
	s.delay.Store(new(""))
	s.voteAsked.Store(&clock.Instant{})
	s.last.Store(&Standing{Running: release.Running()})
	askMethod.Handle(cfg.Endpoint, s.answer)
	return s
}

// Run returns ErrRestart, or nil once ctx ends.
func (s *Service) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var fetching sync.WaitGroup
	defer fetching.Wait()
	defer cancel()
	fetching.Go(func() { s.keepFetching(ctx) })
	fetching.Go(func() { s.followVoteWhileTooOld(ctx) })
	fetching.Go(func() { s.keepAnnouncing(ctx) })
	changed := s.watchRoster()
	s.judgeUnproved(ctx)
	for ctx.Err() == nil {
		st := s.Standing()
		s.last.Store(&st)
		rest := time.Hour
		if st.Agreed && !st.OnTrial {
			var ready bool
			ready, rest = s.prepare(ctx, st)
			if ready {
				s.Log.Info("restarting to try a new release", "version", st.Chosen.Version, "hash", st.Chosen.Hash)
				return ErrRestart
			}
		}
		s.rest(ctx, rest, st, changed)
	}
	return nil
}

func (s *Service) watchRoster() <-chan struct{} {
	changed := make(chan struct{}, 1)
	s.Roster.Watch(func(roster.View) { wake.Signal(changed) })
	return changed
}

// rest ends early if the vote or the owner's word changes. Only while an upgrade is due does it poll the disk for that.
func (s *Service) rest(ctx context.Context, length time.Duration, was Standing, rosterChanged <-chan struct{}) {
	ctx, cancel := context.WithTimeout(ctx, length)
	defer cancel()
	poll := length
	if was.Due || was.OnTrial {
		poll = consentPoll
	}
	for wake.AfterOr(ctx, poll, rosterChanged) {
		now := s.Standing()
		now.Delay = was.Delay
		if now != was {
			return
		}
	}
}

// prepare takes the steps up to a restart. If one must wait, it says for how long.
func (s *Service) prepare(ctx context.Context, st Standing) (ready bool, rest time.Duration) {
	wait := func(why string, rest time.Duration) (bool, time.Duration) {
		s.delay.Store(&why)
		return false, rest
	}
	if pause := trialsBetweenTries*s.Trial - s.began.Awake(); st.tries > 0 && pause > 0 {
		return wait("This device will try again by itself.", pause)
	}
	if lacks := s.pieces.lacks(st.Chosen, false); len(lacks) > 0 {
		return wait(s.pieces.progress(), consentPoll)
	}
	// The new program would be blamed for a trouble that this one has too.
	if err := s.Well(ctx); err != nil && !st.anyway {
		return wait("This device waits, as "+err.Error()+".", s.Trial/10)
	}
	if err := s.inspect(ctx, st.Chosen); err != nil {
		if ctx.Err() == nil && len(s.pieces.lacks(st.Chosen, false)) == 0 { // or else a piece had rotted
			s.Log.Warn("a new release cannot be used", "version", st.Chosen.Version, "error", err)
			s.began = clock.Now()
			_ = s.countTry(st.Chosen, err.Error()) // if that fails, so did storing the program
		}
		return wait("This device cannot use it: "+err.Error()+".", s.Trial)
	}
	laptop := s.Laptop()
	if laptop != nil {
		scene, obstacle := s.takeTurn(ctx, laptop, st)
		if obstacle != turn.None {
			return wait("This device waits until "+string(obstacle)+".", rand.N(scene.LongestRest(s.Trial)))
		}
		s.announceTry(st.Chosen.Version)
		s.SpreadRoster(ctx) // if none hears, this laptop's silence holds the others back for a while
	}
	if err := s.commit(ctx, st.Chosen); err != nil {
		if laptop != nil {
			s.announceTry(release.Version{})
			laptop.Resume()
			s.busy.Store(false)
		}
		if errors.Is(err, errVoteUnknown) {
			return wait("This device waits, as "+err.Error()+".", s.Trial/10)
		}
		return wait("This device cannot restart: "+err.Error()+".", trialsBetweenTries*s.Trial)
	}
	return true, 0
}

// awaitIdle waits for a moment with no request, in which the node knows how the vote stands. After a while it does
// without the first, since the owner has asked for the restart.
func (s *Service) awaitIdle(ctx context.Context) error {
	for began := clock.Now(); ; {
		err := s.hearVote(ctx)
		if err != nil || s.IsIdle() || began.Awake() >= s.Trial || !wake.After(ctx, idlePoll) {
			return err
		}
	}
}

// commit is the last step before a restart. The others may have taken minutes, so it looks at the vote and the
// consent again.
func (s *Service) commit(ctx context.Context, id release.ID) error {
	if err := s.awaitIdle(ctx); err != nil {
		return err
	}
	if st := s.Standing(); !st.Agreed || st.Chosen != id || ctx.Err() != nil {
		return errors.New("the upgrade was called off")
	}
	if err := s.recordFallback(id); err != nil {
		return err
	}
	// Nobody can write down a power cut afterwards, so that is the outcome until there is another.
	return s.countTry(id, "its trial was cut short, as by a power cut")
}

// recordFallback lets this program come back if the next keeps crashing, unless the level is about to pass it.
func (s *Service) recordFallback(next release.ID) error {
	if s.Roster.State().ComingLevel() > level.Supported {
		return s.shelf.SaveFallback(release.Fallback{})
	}
	way := release.Fallback{From: next, Supports: level.Supported}
	if current := s.shelf.Record().Current; current.Version == release.Running() {
		way.To = current
	}
	return s.shelf.SaveFallback(way)
}

func (s *Service) countTry(id release.ID, failure string) error {
	record := s.shelf.Record()
	record.Tries = record.TriesOf(id) + 1
	record.Next, record.Trial, record.Failure, record.Unproved = id, s.Trial, failure, false
	return s.shelf.SaveRecord(record)
}
