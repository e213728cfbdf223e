package launch

// The program that was installed is never written to. It runs each later one as its child, from the node's directory.
// So an upgrade is the same under every service manager, and under none.
//
// An installed program may supervise releases that are years younger. What passes between them therefore never changes:
// the flags of `keyroute run`, the words below on the child's standard output, the end of its standard input, and
// countsCrashes.

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/autostart"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/gateway/port"
	"keyroute.example/keyroute/internal/host"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/upgrade"
	"keyroute.example/keyroute/internal/wake"
)

const (
	wordWell    = "well"    // it has just passed the checks of a trial
	wordAlive   = "alive"   // it has just answered a command. A supervisor of 0.5 ignores that.
	wordStopped = "stopped" // it ends because it was told to
	wordSignal  = "signal"  // before wordStopped, if it was no command that told it
	wordRestart = "restart" // it ends to have the record's next program tried
	// wordWithdrawn ends a trial whose release has lost its votes. A supervisor of 0.5 takes that for a failed trial.
	wordWithdrawn = "withdrawn"

	// countsCrashes is set in a child's environment. A supervisor of 0.5 or 0.6 neither sets it nor counts them.
	countsCrashes = "KEYROUTE_SUPERVISOR_COUNTS_CRASHES"

	// leastPatience is how long a program on trial may be silent. To open a laptop's store, or to be well again, it has
	// the length of its trial if that is longer.
	leastPatience    = 30 * time.Second
	looksPerPatience = 30
	// stopWait outlasts a node's own limit on a stop.
	stopWait = 70 * time.Second
	// outputWait ends the wait for last words, if a program that the child has started still holds its output.
	outputWait = 5 * time.Second
)

// Supervisor runs the node of one directory through all its upgrades.
type Supervisor struct {
	Dir   string
	Flags []string // of `keyroute run`
	Log   *slog.Logger
	// Here runs the node in this process. That is done until its first upgrade.
	Here func(context.Context) error

	patience  time.Duration // zero is leastPatience
	interrupt func()        // as a signal to this process would
}

// Run returns once the node has stopped, or has failed outside a trial.
func (s Supervisor) Run(ctx context.Context) error {
	installed, err := os.Executable()
	if err != nil {
		return err
	}
	defer port.Keep(s.Dir)()
	ctx, s.interrupt = context.WithCancel(ctx)
	defer s.interrupt()
	if program := s.current(installed); program == installed {
		err = s.Here(ctx)
	} else {
		err = s.runChild(ctx, program)
	}
	err = s.follow(ctx, installed, err)
	for errors.Is(err, errCrashed) && s.takesBack(err) {
		err = s.runEarlier(ctx, installed)
	}
	if err == nil && ctx.Err() != nil {
		return autostart.Interrupted()
	}
	return err
}

// follow tries each program that the node asks for, given how its last run has ended. It returns how the final one has.
func (s Supervisor) follow(ctx context.Context, installed string, end error) error {
	for errors.Is(end, upgrade.ErrRestart) {
		go debug.FreeOSMemory()
		var failure error
		failure, end = s.try(ctx)
		// A child can hear of a withdrawal just as its trial passes. The node must go on then too.
		if failure != nil || errors.Is(end, upgrade.ErrWithdrawn) {
			end = s.runChild(ctx, s.current(installed))
		}
	}
	return end
}

// takesBack counts a crash, and reports whether the earlier program is now current.
func (s Supervisor) takesBack(crash error) bool {
	if isOccupied(s.Dir) { // another `keyroute run` has the node
		return false
	}
	takenBack, err := release.ShelfOf(s.Dir).NoteCrash(time.Now(), crash.Error())
	if err != nil {
		s.Log.Warn("could not count a crash", "error", err)
	}
	if takenBack {
		s.Log.Error("the new release keeps crashing, so the old one runs again", "error", crash)
	}
	return takenBack
}

// runEarlier runs the program that has just been made current again. If that fails at once too, a setting or the disk
// is to blame and not the release, which is then put back.
func (s Supervisor) runEarlier(ctx context.Context, installed string) error {
	shelf, began := release.ShelfOf(s.Dir), clock.Now()
	blamed := shelf.Record().Next
	end := s.runChild(ctx, s.current(installed))
	if errors.Is(end, errCrashed) && began.Awake() < cmp.Or(s.patience, leastPatience) {
		// It is no longer an errCrashed, which would be counted against the release.
		return errors.Join(errors.New(end.Error()), shelf.SaveRecord(release.Record{Current: blamed}))
	}
	return s.follow(ctx, installed, end)
}

// current is the later of the installed program and the last that passed its trial. If that one is damaged, the
// installed one fetches it again.
func (s Supervisor) current(installed string) string {
	shelf := release.ShelfOf(s.Dir)
	id := shelf.Record().Current
	program, err := laterProgram(s.Dir, id)
	if err != nil {
		s.Log.Warn("the latest program cannot be used, so the installed one runs", "version", id.Version, "error", err)
	}
	return cmp.Or(program, installed)
}

// laterProgram is the path of a release's program, and empty if this program is no older.
func laterProgram(dir string, id release.ID) (string, error) {
	if !id.Version.After(release.Running()) {
		return "", nil
	}
	program, err := release.ShelfOf(dir).Program(id)
	if err != nil {
		return "", err
	}
	if err := checkOwner(program); err != nil {
		return "", err
	}
	return program, nil
}

func (s Supervisor) runChild(ctx context.Context, program string) error {
	c, err := s.start(ctx, program)
	if err != nil {
		return err
	}
	return c.wait()
}

// try runs the record's next program. failure says why that was taken back. Otherwise end is how its run has ended.
func (s Supervisor) try(ctx context.Context) (failure, end error) {
	shelf := release.ShelfOf(s.Dir)
	record := shelf.Record()
	c, failure := s.passTrial(ctx, shelf, record)
	switch {
	case failure == nil:
		s.Log.Info("the new release has passed its trial", "version", record.Next.Version)
		return nil, c.wait()
	case errors.Is(failure, errStopped): // which is no fault of the program's
		record.Tries--
		failure = nil
	case errors.Is(failure, upgrade.ErrWithdrawn): // nor is that, and the members may yet vote for it again
		s.Log.Info("the new release has been withdrawn, so the old one runs again", "version", record.Next.Version)
		record.Tries--
	case errors.Is(failure, errUnproved): // the old program counts the try if it fares better
		s.Log.Info("the new release could not prove itself, so the old one runs again",
			"version", record.Next.Version, "error", failure)
		record.Tries--
		record.Failure, record.Unproved = failure.Error(), true
	case isOccupied(s.Dir): // nor is it that another `keyroute run` has slipped in, which will do the upgrade
		record.Tries--
		failure, end = nil, fmt.Errorf("%w in %s", config.ErrRunning, s.Dir)
	default:
		s.Log.Error("the new release has failed, so the old one runs again",
			"version", record.Next.Version, "error", failure)
		record.Failure = failure.Error()
	}
	_ = shelf.SaveRecord(record) // it already counts a try that failed
	return failure, end
}

var (
	errCrashed  = errors.New("the node ended by itself")
	errStopped  = errors.New("the node was stopped")
	errUnproved = errors.New("it could not reach its disk or any laptop")
)

// passTrial returns the running child, once that is the current program. After an error none is left running.
func (s Supervisor) passTrial(ctx context.Context, shelf release.Shelf, record release.Record) (*child, error) {
	program, err := laterProgram(s.Dir, record.Next)
	if err != nil {
		return nil, err
	}
	c, err := s.start(ctx, program, "--on-trial")
	if err != nil {
		return nil, err
	}
	c.opensStore = host.HasStore(s.Dir)
	lock := shelf.TrialLock()
	defer lock.Close()
	patience := cmp.Or(s.patience, leastPatience)
	err = c.watch(record.Trial, patience, func() { _, _ = lock.TryLock() }) // a command may have it for a moment
	if err == nil {
		err = shelf.SaveRecord(release.Record{Current: record.Next})
	}
	if err != nil {
		c.kill()
		return nil, err
	}
	return c, nil
}

// child is a node in a process of its own.
type child struct {
	process *os.Process
	well    chan struct{}
	alive   chan struct{}
	ended   chan struct{}
	end     error // once ended is closed: nil if it was told to stop

	opensStore bool // before its first word, which may then take minutes
}

func (s Supervisor) start(ctx context.Context, program string, flags ...string) (*child, error) {
	command := exec.Command(program, slices.Concat([]string{"run", "--supervised", "--dir", s.Dir}, s.Flags, flags)...)
	command.Env = append(os.Environ(), countsCrashes+"=1")
	command.Stderr = os.Stderr
	command.SysProcAttr = childAttributes()
	output, words := io.Pipe()
	command.Stdout = words
	command.WaitDelay = outputWait
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	c := &child{
		process: command.Process, well: make(chan struct{}, 1), alive: make(chan struct{}, 1), ended: make(chan struct{}),
	}
	forget := context.AfterFunc(ctx, func() {
		_ = input.Close()
		select {
		case <-c.ended:
		case <-time.After(stopWait):
			c.kill()
		}
	})
	go func() {
		_ = command.Wait() // its state says more
		_ = words.Close()
	}()
	go func() {
		defer close(c.ended)
		defer forget()
		last := c.listen(output, s.interrupt)
		switch {
		case last == wordRestart:
			c.end = upgrade.ErrRestart
		case last == wordWithdrawn:
			c.end = upgrade.ErrWithdrawn
		case last != wordStopped && ctx.Err() == nil:
			c.end = fmt.Errorf("%w (%v)", errCrashed, command.ProcessState)
		}
	}()
	return c, nil
}

func (c *child) listen(output io.Reader, onSignal func()) (last string) {
	lines := bufio.NewScanner(output)
	for lines.Scan() {
		last = lines.Text()
		switch last {
		case wordWell:
			wake.Signal(c.well)
		case wordSignal:
			onSignal()
		case wordAlive:
			wake.Signal(c.alive)
		}
	}
	_, _ = io.Copy(io.Discard, output) // after a line that is too long
	return last
}

func (c *child) wait() error {
	<-c.ended
	return c.end
}

// kill is safe at any moment, as a node loses nothing in a crash.
func (c *child) kill() {
	_ = c.process.Kill() // it may have ended already
	<-c.ended
}

// watch returns nil once the child has been well for the length of a trial, awake.
func (c *child) watch(trial, patience time.Duration, onWell func()) error {
	looks := time.NewTicker(patience / looksPerPatience)
	defer looks.Stop()
	return c.judge(looks.C, trial, patience, onWell)
}

// judge counts silence in looks, of which it misses all while its own process stands still. So neither a closed lid nor
// a paused machine fails a trial.
func (c *child) judge(looks <-chan time.Time, trial, patience time.Duration, onWell func()) error {
	var first clock.Instant
	var unwell, silent time.Duration
	started := !c.opensStore
	for unwell < max(trial, patience) && (!started || silent < patience) {
		select {
		case <-c.ended:
			return cmp.Or(c.end, errStopped)
		case <-looks:
			unwell += patience / looksPerPatience
			silent += patience / looksPerPatience
		case <-c.alive:
			started, silent = true, 0
		case <-c.well:
			onWell()
			unwell, silent = 0, 0
			if first.IsZero() {
				first = clock.Now()
			}
			if first.Awake() >= trial {
				return nil
			}
		}
	}
	if silent < patience/2 {
		return fmt.Errorf("%w for %v", errUnproved, unwell)
	}
	return fmt.Errorf("it hung for %v", silent)
}
