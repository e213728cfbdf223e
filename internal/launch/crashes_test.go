//go:build unix

package launch

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/release/releasetest"
	"keyroute.example/keyroute/internal/upgrade"
)

const crashesOnceKept = `case "$*" in *--on-trial) ` + untilKept + `esac; exit 1`

// keepStarting has a program tried, and starts the node again as a service manager would.
func (d device) keepStarting(starts int) error {
	err := d.run(d.Context(), upgrade.ErrRestart, 0)
	for start := 1; start < starts && err != nil; start++ {
		err = d.run(d.Context(), nil, 0)
	}
	return err
}

func TestAProgramThatCrashesAtEveryStartAfterItsTrialIsTakenBack(t *testing.T) {
	d := newDevice(t)
	bad := d.stage("v9.0.0", crashesOnceKept, 30*time.Millisecond)
	d.wantRuns(d.keepStarting(10), "here v9.0.0 v9.0.0 v9.0.0 installed")
	if record := d.Record(); record.TriesOf(bad) < release.LaptopTries || !strings.Contains(record.Failure, "crashed 3 times") {
		t.Errorf("it leaves %+v", record)
	}
	d.wantRuns(d.run(t.Context(), nil, 0), "here")
}

func TestNoProgramComesBackThatTheLevelHasPassed(t *testing.T) {
	d := newDevice(t)
	bad := d.stage("v9.0.0", crashesOnceKept, 30*time.Millisecond)
	if err := d.NoteLevel(level.Supported + 1); err != nil {
		t.Fatal(err)
	}
	if d.keepStarting(5) == nil || d.Record().Current != bad {
		t.Errorf("it leaves %+v", d.Record())
	}
}

// stageAfter makes one script the current program, and another the one before it.
func (d device) stageAfter(earlier, current string) release.ID {
	d.SaveRecord(release.Record{Current: d.stage("v8.0.0", earlier, 0)})
	id := d.stage("v9.0.0", current, 0)
	d.SaveRecord(release.Record{Current: id})
	return id
}

func TestTheProgramBeforeComesBackAndNotTheInstalledOne(t *testing.T) {
	d := newDevice(t)
	d.stageAfter("echo stopped", "exit 1")
	d.wantRuns(d.keepStarting(10), "v9.0.0 v9.0.0 v9.0.0 v8.0.0")
}

func TestAReleaseIsNotBlamedForWhatStopsTheOldOneToo(t *testing.T) {
	d := newDevice(t)
	sound := d.stageAfter("exit 1", "exit 1")
	if d.keepStarting(7) == nil || d.Record() != (release.Record{Current: sound}) {
		t.Errorf("it leaves %+v", d.Record())
	}
}

func TestASecondStartOfARunningNodeIsNoCrash(t *testing.T) {
	d := newDevice(t)
	sound := d.stageAfter("echo stopped", "exit 1")
	vacate, err := config.Occupy(d.dir)
	if err != nil {
		t.Fatal(err)
	}
	defer vacate()
	if d.keepStarting(5) == nil || d.Record().Current != sound {
		t.Errorf("it leaves %+v", d.Record())
	}
}

func TestUnderAnOldSupervisorAProgramTakesItselfBack(t *testing.T) {
	d := newDevice(t)
	self := releasetest.Shelve(t, d.dir, release.Running().String(), []byte("this program"))
	way := release.Fallback{From: self, Supports: level.Supported}
	if err := errors.Join(d.SaveRecord(release.Record{Current: self}), d.SaveFallback(way)); err != nil {
		t.Fatal(err)
	}
	start := func(end error) error {
		return countingCrashes(t.Context(), d.dir, func(context.Context) error { return end })
	}
	panics := func() { // as the runtime does
		start(nil)
		os.WriteFile(d.CrashReport(self.Version), []byte("panic: ..."), 0o600)
	}
	for range 4 {
		start(config.ErrRunning)
		start(upgrade.ErrRestart)
	}
	start(errors.New("a failure"))
	panics()
	panics()
	if d.Record().Current != self {
		t.Fatal("it was taken back too soon")
	}
	if err := start(nil); !errors.Is(err, errTakenBack) || d.Record().Current != (release.ID{}) {
		t.Errorf("it ends with %v, and leaves %+v", err, d.Record())
	}
}
