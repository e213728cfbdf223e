package upgrade

// Below level 3, this release and 0.6 keep different votes of revoked devices, and so can count a motion differently.
// A trial refuses to begin there. A program that was installed by hand has no trial, so it looks for itself.

import (
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/wake"
)

var errBesideLastRelease = errors.New("this release works beside 0.6 only once the cooperative has level 3. " +
	"Put 0.6 back here, and wait until `keyroute status --json` shows that level. Nothing is lost")

// RefuseLowLevel returns an error once the node is sure that it runs where it must not, or nil once that cannot happen.
// Its own roster may be from before the level rose, so it first fetches what the others know.
func (s *Service) RefuseLowLevel(ctx context.Context) error {
	changed := s.watchRoster()
	for s.Roster.State().Level() < level.Checks {
		if s.isBesideLastRelease() && s.RefreshRoster(ctx) && s.isBesideLastRelease() {
			return errBesideLastRelease
		}
		if !wake.AfterOr(ctx, s.Trial/10, changed) {
			break
		}
	}
	return nil
}

func (s *Service) isBesideLastRelease() bool {
	state := s.Roster.State()
	runsIt := func(host roster.Device) bool {
		return host.Key != s.Endpoint.Self() && state.Announcement(host.Key).Program.Supports == level.Checks
	}
	return state.Level() < level.Checks && slices.ContainsFunc(state.Hosts(), runsIt)
}
