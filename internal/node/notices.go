package node

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/internal/status/notice"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// A node first looks for what needs its member once it has found the mesh, and then at this pace.
	firstLook, lookEvery = time.Minute, 15 * time.Minute
	// With a short repair_wait it looks more often, but never more than so.
	briefestLook = 5 * time.Second
)

// missingAfter is longer than any night. It leaves a keeper as long again to act before the laptop's data is copied.
func (n *Node) missingAfter() time.Duration { return time.Duration(n.Config.Timers.RepairWait) / 2 }

// tellMember shows notices. Its waits are random, so that devices which started together do not look together.
func (n *Node) tellMember(ctx context.Context) error {
	teller := notice.Open(filepath.Join(n.Dir, notice.File))
	log := notice.Func("the log", func(_ context.Context, need status.Need) error {
		n.Log.Warn("something needs this device's member; `keyroute notices` says what", "kind", need.Kind)
		return nil
	})
	every := max(min(lookEvery, n.missingAfter()/4), briefestLook)
	settings, lastFailure := n.Config, ""
	wait := min(firstLook, every)
	data := status.AsKnown // a device that has just started has better things to do than measuring
	for wake.After(ctx, wait/2+rand.N(wait)) {
		settings = n.settingsOr(settings)
		needs := n.Status.Needs(ctx, data)
		wait = every
		data = status.Daily
		err := teller.Tell(ctx, needs, append(notice.Outlets(settings), log), n.Now().Round(0))
		if err != nil && err.Error() != lastFailure && ctx.Err() == nil {
			n.Log.Info("a notice could not be shown, and will be tried again", "error", err)
			lastFailure = err.Error()
		}
	}
	return nil
}

// settingsOr reads the settings again, as commands change some while the node runs. It gives last if that fails.
func (n *Node) settingsOr(last config.Config) config.Config {
	settings, err := config.Load(n.Dir)
	if err != nil {
		return last
	}
	if n.isNarrowed {
		return settings.Narrowed()
	}
	return settings
}
