package launch

// A program can pass its trial and hang later. It then makes a crash of that, which every supervisor counts, so that
// the program before it comes back. The panic also shows where it hangs.

import (
	"context"
	"runtime/debug"
	"time"

	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/wake"
)

const (
	probeEvery = 5 * time.Minute
	// A probe has hung once it has outlasted so many looks. A closed lid or a paused machine counts as one look at most.
	hungAfterLooks, lookEvery = 60, 10 * time.Second
)

// CrashIfHung is a service for a supervised node. It does nothing while there is no program to go back to.
func CrashIfHung(ctx context.Context, n *node.Node) error {
	mayGoBack := func() bool { return release.ShelfOf(n.Dir).Fallback().From.Version == release.Running() }
	probe := func(ctx context.Context) {
		for !isAlive(ctx, n.Dir) && wake.After(ctx, lookEvery) {
			n.Log.Debug("the node answers no command")
		}
		_ = n.Well(ctx) // an error is an answer: the disk or the other laptops are to blame
	}
	if hangs(ctx, mayGoBack, probe) {
		debug.SetTraceback("all")
		panic("this release has hung for ten minutes")
	}
	return nil
}

// hangs returns true once a probe has hung, and false once ctx ends.
func hangs(ctx context.Context, matters func() bool, probe func(context.Context)) bool {
	for wake.After(ctx, probeEvery) {
		if matters() && !returns(ctx, probe) {
			return ctx.Err() == nil
		}
	}
	return false
}

func returns(ctx context.Context, probe func(context.Context)) bool {
	done := make(chan struct{})
	go func() {
		defer close(done)
		probe(ctx)
	}()
	for range hungAfterLooks {
		select {
		case <-done:
			return true
		case <-ctx.Done():
			return false
		case <-time.After(lookEvery):
		}
	}
	return false
}
