package launch

// An installed program is never replaced, and one of 0.5 or 0.6 takes nothing back after its trial. Under such a
// supervisor a program counts its own crashes. It has passed its trial, so it gets at least this far.

import (
	"context"
	"errors"
	"os"
	"runtime/debug"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/upgrade"
)

var errTakenBack = errors.New("this release keeps crashing, so the old one runs from the next start on")

// countingCrashes runs the node. It counts an error at once, and a panic at the next start.
func countingCrashes(ctx context.Context, dir string, run func(context.Context) error) error {
	shelf := release.ShelfOf(dir)
	isTakenBack := func(at time.Time, cause string) bool {
		if shelf.Record().Current.Version != release.Running() { // it is on trial, which the supervisor judges
			return false
		}
		takenBack, _ := shelf.NoteCrash(at, cause) // a crash that cannot be counted changes nothing
		return takenBack
	}
	path := shelf.CrashReport(release.Running())
	last, err := os.Stat(path)
	panicked := err == nil && last.Size() > 0
	if report, err := os.Create(path); err == nil { // the node must run even if its disk is full
		_ = debug.SetCrashOutput(report, debug.CrashOptions{})
		_ = report.Close()
	}
	if panicked && isTakenBack(last.ModTime(), "it panicked") {
		return errTakenBack
	}
	err = run(ctx)
	isOrderly := errors.Is(err, upgrade.ErrRestart) || errors.Is(err, upgrade.ErrWithdrawn) ||
		errors.Is(err, config.ErrRunning)
	if err != nil && !isOrderly && isTakenBack(time.Now(), err.Error()) {
		return errors.Join(err, errTakenBack)
	}
	return err
}
