package upgrade

// Members stop a bad release by withdrawing their votes. A node that has slept, or is cut off, has not heard of that.
// So it asks other laptops for the roster before it restarts, and all through the trial.

import (
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/wake"
)

var (
	// ErrWithdrawn ends a node whose program has lost its votes during its trial.
	ErrWithdrawn = errors.New("the members have withdrawn this release")

	errVoteUnknown = errors.New("no other laptop has told it how the vote stands")
)

// hearVote fails unless the roster has what other laptops knew a moment ago. Time asleep counts, and it counts from
// before the question, so that no answer outlasts a closed lid.
func (s *Service) hearVote(ctx context.Context) error {
	isFresh := func() bool { return s.voteAsked.Load().Elapsed() < ledger.MaxUnconfirmed }
	if isFresh() {
		return nil
	}
	if asked := clock.Now(); s.RefreshRoster(ctx) {
		s.voteAsked.Store(&asked)
	}
	if !isFresh() {
		return errVoteUnknown
	}
	return nil
}

// StillCarried returns ErrWithdrawn if a release has lost its votes, and another error if that is unknown.
func (s *Service) StillCarried(ctx context.Context, id release.ID) error {
	if err := s.hearVote(ctx); err != nil {
		return err
	}
	carries := func(vote ledger.ReleaseVote) bool { return vote.ID == id && vote.Carried }
	if !slices.ContainsFunc(s.Roster.State().ReleaseVotes(), carries) {
		return ErrWithdrawn
	}
	return nil
}

// followVoteWhileTooOld asks for the roster now and then once the level has passed this program. Such a laptop hears no
// gossip, and the release that it last knew of may have been replaced and deleted.
func (s *Service) followVoteWhileTooOld(ctx context.Context) {
	for wake.After(ctx, s.Trial) {
		if s.LastStanding().Laptop && s.Roster.State().Level() > level.Supported {
			s.RefreshRoster(ctx)
		}
	}
}
