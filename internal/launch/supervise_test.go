//go:build unix

package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/autostart"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/release/releasetest"
	"keyroute.example/keyroute/internal/upgrade"
	"keyroute.example/keyroute/internal/wake"
)

// The test's own program stands for the installed one, and shell scripts for later releases. Each notes that it ran.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == "run" {
		note(os.Args[4], "installed")
		fmt.Println(wordStopped)
		return
	}
	if len(os.Args) > 1 && os.Args[1] == "forward" {
		fmt.Println(Forward(os.Args[4], os.Args[1:]))
		return
	}
	m.Run()
}

func note(dir, name string) {
	file, _ := os.OpenFile(filepath.Join(dir, "ran"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	fmt.Fprintln(file, name)
	file.Close()
}

const (
	untilKept = `until grep -qs '^{"current"' "$4"/programs/node-*/record.json.*; do echo well; sleep 0.01; done; `
	forEver   = `while echo well; do sleep 0.01; done`
)

type device struct {
	*testing.T
	release.Shelf
	dir string
}

func newDevice(t *testing.T) device {
	dir := t.TempDir()
	return device{t, release.ShelfOf(dir), dir}
}

// stage leaves the directory as a node does that ends for an upgrade.
func (d device) stage(version, script string, trial time.Duration) release.ID {
	record := d.Record()
	program := fmt.Appendf(nil, "#!/bin/sh\necho %s >>\"$4/ran\"\n%s\n", version, script)
	record.Next = releasetest.Shelve(d, d.dir, version, program)
	record.Trial, record.Tries, record.Failure = trial, 1, "cut short"
	way := release.Fallback{From: record.Next, To: record.Current, Supports: level.Supported}
	if err := errors.Join(d.SaveRecord(record), d.SaveFallback(way)); err != nil {
		d.Fatal(err)
	}
	return record.Next
}

// run starts the installed program, whose own node ends with the error here.
func (d device) run(ctx context.Context, here error, patience time.Duration) error {
	s := Supervisor{Dir: d.dir, Log: slog.New(slog.DiscardHandler), patience: patience}
	s.Here = func(context.Context) error { note(d.dir, "here"); return here }
	return s.Run(ctx)
}

func (d device) wantRuns(err error, want string) {
	d.Helper()
	ran, _ := os.ReadFile(filepath.Join(d.dir, "ran"))
	os.Remove(filepath.Join(d.dir, "ran"))
	if got := strings.Join(strings.Fields(string(ran)), " "); err != nil || got != want {
		d.Fatalf("ran %q and ended with %v, want %q", got, err, want)
	}
}

func TestTheOldProgramComesBack(t *testing.T) {
	for script, failure := range map[string]string{
		"exit 0":                   "exit status 0",
		"echo well; kill -KILL $$": "killed",
		"head -c 99999 /dev/zero":  "exit status 0",
	} {
		d := newDevice(t)
		d.stage("v9.0.0", script, time.Hour)
		d.wantRuns(d.run(t.Context(), upgrade.ErrRestart, 0), "here v9.0.0 installed")
		if record := d.Record(); !strings.Contains(record.Failure, failure) || d.InUse() != (release.ID{}) {
			t.Errorf("%q leaves %+v", script, record)
		}
	}
}

func TestAProgramThatHangsIsTakenBack(t *testing.T) {
	for _, script := range []string{"exec sleep 600", "echo well; kill -STOP $$"} {
		d := newDevice(t)
		d.stage("v9.0.0", script, 100*time.Millisecond)
		err := d.run(t.Context(), upgrade.ErrRestart, time.Millisecond)
		ran, _ := os.ReadFile(filepath.Join(d.dir, "ran"))
		cameBack := strings.HasSuffix(string(ran), "installed\n")
		if err != nil || !strings.Contains(d.Record().Failure, "hung") || !cameBack {
			t.Errorf("%q: ran %q, ended with %v, and left %+v", script, ran, err, d.Record())
		}
	}
}

func TestAProgramThatPassesIsKeptAndGoneBackTo(t *testing.T) {
	d := newDevice(t)
	good := d.stage("v9.0.0", `case "$*" in *--on-trial) `+untilKept+`esac
		if rm "$4/again" 2>/dev/null; then echo restart; else echo stopped; fi`, 30*time.Millisecond)
	d.wantRuns(d.run(t.Context(), upgrade.ErrRestart, 0), "here v9.0.0")
	d.wantRuns(d.run(t.Context(), nil, 0), "v9.0.0")

	d.stage("v9.1.0", "exit 1", time.Hour)
	os.WriteFile(filepath.Join(d.dir, "again"), nil, 0o600)
	d.wantRuns(d.run(t.Context(), nil, 0), "v9.0.0 v9.1.0 v9.0.0")

	path, _ := d.Program(good)
	os.Chmod(path, 0o600) // as a copy through S3 leaves it
	d.wantRuns(d.run(t.Context(), nil, 0), "here")
	d.Assemble(good)
	d.wantRuns(d.run(t.Context(), nil, 0), "v9.0.0")
	os.Truncate(path, 10)
	d.wantRuns(d.run(t.Context(), nil, 0), "here")
}

func TestATrialThatIsInterruptedChangesNothing(t *testing.T) {
	d := newDevice(t)
	next := d.stage("v9.0.0", "("+forEver+") & cat; kill $!", time.Hour)
	ctx, stop := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() { ended <- d.run(ctx, upgrade.ErrRestart, 0) }()
	for d.InUse() != next { // commands follow the node into its trial
		time.Sleep(10 * time.Millisecond)
	}
	afterPowerCut := newDevice(t)
	if err := os.CopyFS(afterPowerCut.dir, os.DirFS(d.dir)); err != nil {
		t.Fatal(err)
	}
	stop()
	d.wantRuns(<-ended, "here v9.0.0")
	afterPowerCut.wantRuns(afterPowerCut.run(t.Context(), nil, 0), "here v9.0.0 here")
	forwards := IsSuperseded(d.dir) || IsSuperseded(afterPowerCut.dir)
	if forwards || d.Record().Tries != 0 || afterPowerCut.Record().Tries != 1 {
		t.Errorf("a stop leaves %+v, and a power cut %+v", d.Record(), afterPowerCut.Record())
	}
}

func TestRootRunsNoOtherUsersProgram(t *testing.T) {
	d := newDevice(t)
	d.SaveRecord(release.Record{Current: d.stage("v9.0.0", "", 0)})
	if os.Geteuid() != 0 || os.Chown(d.dir, 1234, 1234) != nil {
		t.Skip("needs root")
	}
	d.wantRuns(d.run(t.Context(), nil, 0), "here")
}

func TestANodeThatSlipsInDuringARestartFailsNoTrial(t *testing.T) {
	d := newDevice(t)
	d.stage("v9.0.0", "exit 1", time.Hour)
	leave, _ := config.Occupy(d.dir)
	defer leave()
	if err := d.run(t.Context(), upgrade.ErrRestart, 0); !errors.Is(err, config.ErrRunning) || d.Record().Tries != 0 {
		t.Errorf("it ends with %v, and leaves %+v", err, d.Record())
	}
}

func TestALaterProgramKnowsTheInstalledOne(t *testing.T) {
	d := newDevice(t)
	d.SaveRecord(release.Record{Current: d.stage("v9.0.0", `printf %s "$KEYROUTE_INSTALLED"`, 0)})
	self, _ := os.Executable()
	told, _ := exec.Command(self, "forward", "", "", d.dir).Output()
	t.Setenv("KEYROUTE_INSTALLED", "/opt/keyroute")
	if got, _ := autostart.Installed(); string(told) != self || got != "/opt/keyroute" {
		t.Errorf("%s tells %q, and this one names %q", self, told, got)
	}
}

func TestAProgramThatHangsAfterItsStartIsNotWaitedForAllItsTrial(t *testing.T) {
	d := newDevice(t)
	d.stage("v9.0.0", "echo alive; echo well; exec cat", time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	d.wantRuns(d.run(ctx, upgrade.ErrRestart, 30*time.Millisecond), "here v9.0.0 installed")
	if record := d.Record(); record.Tries != 1 || !strings.Contains(record.Failure, "hung") {
		t.Errorf("it leaves %+v", record)
	}
}

func TestAProgramThatIsAliveButNotWellIsOnlyUnproved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &child{well: make(chan struct{}, 1), alive: make(chan struct{}, 1)}
		output, words := io.Pipe()
		defer words.Close()
		go c.listen(output, nil)
		go func() {
			fmt.Fprintln(words, wordWell)
			for wake.After(t.Context(), wellEvery) {
				fmt.Fprintln(words, wordAlive)
			}
		}()
		if err := c.watch(3*time.Minute, leastPatience, func() {}); !errors.Is(err, errUnproved) {
			t.Errorf("the trial ends with %v", err)
		}
	})
}

func TestAServiceEndsWellOnlyByCommand(t *testing.T) {
	t.Setenv("KEYROUTE_SERVICE", "1")
	d := newDevice(t)
	signalled, signal := context.WithCancel(t.Context())
	signal()
	if d.run(t.Context(), nil, 0) != nil || d.run(signalled, nil, 0) == nil {
		t.Error("the installed program does not tell a command from a signal")
	}
	for script, well := range map[string]bool{"echo stopped": true, "echo signal; echo stopped": false} {
		d.SaveRecord(release.Record{Current: d.stage("v9.0.0", script, 0)})
		if err := d.run(t.Context(), nil, 0); (err == nil) != well {
			t.Errorf("%q ends the service with %v", script, err)
		}
	}
}

func TestAMembersDeviceDoesNotWaitAWholeTrialForAProgramToStart(t *testing.T) {
	d := newDevice(t)
	d.stage("v9.0.0", "exec cat", time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := d.run(ctx, upgrade.ErrRestart, 30*time.Millisecond)
	if record := d.Record(); err != nil || record.Tries != 1 || !strings.Contains(record.Failure, "hung") {
		t.Errorf("it ends with %v, and leaves %+v", err, record)
	}
}

func TestALaptopHasAWholeTrialToOpenItsStore(t *testing.T) {
	d := newDevice(t)
	os.Mkdir(filepath.Join(d.dir, "index"), 0o700)
	d.stage("v9.0.0", "sleep 0.5; echo stopped", time.Hour)
	d.wantRuns(d.run(t.Context(), upgrade.ErrRestart, 30*time.Millisecond), "here v9.0.0")
}

func TestALaptopsProgramThatHangsAsItStartsIsSoonTakenBack(t *testing.T) {
	if knownbug.Open(t, "hung-release", `the device was stopped for 3m`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		began, c := time.Now(), &child{opensStore: true}
		if err := c.watch(3*time.Minute, leastPatience, nil); err == nil || time.Since(began) > time.Minute {
			t.Errorf("the device was stopped for %v: %v", time.Since(began), err)
		}
	})
}

func TestAPauseOfBothProgramsFailsNoTrial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, looks := &child{well: make(chan struct{}, 1), alive: make(chan struct{}, 1)}, make(chan time.Time, 1)
		verdict := make(chan error, 1)
		go func() { verdict <- c.judge(looks, 3*time.Minute, leastPatience, func() {}) }()
		wake.Signal(c.alive)
		wake.Signal(c.well)
		time.Sleep(time.Hour)
		looks <- time.Now() // a ticker keeps one
		synctest.Wait()
		wake.Signal(c.well)
		if err := <-verdict; err != nil {
			t.Error(err)
		}
	})
}
