package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/upgrade"
	"keyroute.example/keyroute/internal/wake"
)

const wellEvery = 500 * time.Millisecond

// Supervised runs a node as the child of a Supervisor. It stops if that ends, however it does.
func Supervised(ctx context.Context, dir string, run func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	var err error
	if os.Getenv(countsCrashes) == "" {
		err = countingCrashes(ctx, dir, run)
	} else {
		err = run(ctx)
	}
	if errors.Is(err, upgrade.ErrRestart) {
		fmt.Println(wordRestart)
		return nil
	}
	if errors.Is(err, upgrade.ErrWithdrawn) {
		fmt.Println(wordWithdrawn)
	}
	if err == nil && ctx.Err() != nil {
		fmt.Println(wordSignal)
	}
	if err == nil {
		fmt.Println(wordStopped)
	}
	return err
}

// StandTrial is a service that tells the supervisor while the node is well, until that has made this program current.
// It ends the node if the release loses its votes before that.
func StandTrial(ctx context.Context, n *node.Node) error {
	var beating sync.WaitGroup
	defer beating.Wait()
	trial, end := context.WithCancel(ctx)
	defer end()
	beating.Go(func() { // apart from the other checks, which wait for other laptops
		for wake.After(trial, wellEvery) {
			if isAlive(trial, n.Dir) {
				fmt.Println(wordAlive)
			}
		}
	})
	for {
		// A program that was damaged and fetched again is current before its trial, too.
		record := release.ShelfOf(n.Dir).Record()
		if record.Current.Version == release.Running() && record.Next == (release.ID{}) {
			break
		}
		switch err := isWell(ctx, n, record.Next); {
		case errors.Is(err, upgrade.ErrWithdrawn):
			context.AfterFunc(ctx, n.Stop) // once the node has taken this error for its own
			return err
		case err != nil:
			n.Log.Debug("the new release does not work yet", "error", err)
		default:
			fmt.Println(wordWell)
		}
		if !wake.After(ctx, wellEvery) {
			return nil
		}
	}
	n.Upgrade.EndTrial()
	return nil
}

func isAlive(ctx context.Context, dir string) bool {
	commands, err := control.Dial(dir)
	if err == nil {
		_, err = commands.Self(ctx)
	}
	return err == nil
}

func isWell(ctx context.Context, n *node.Node, tried release.ID) error {
	commands, err := control.Dial(n.Dir)
	if err != nil {
		return err
	}
	asking, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	if err := commands.Ready(asking); err != nil {
		return err
	}
	if err := n.Well(ctx); err != nil {
		return err
	}
	return n.Upgrade.StillCarried(ctx, tried)
}
