//go:build unix

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"keyroute.example/keyroute/lab/seeded"
)

// A job is one test, in a process of its own.
type job struct {
	build     build
	pkg, test string
	seed      string
	short     bool
	cores     int
	expected  time.Duration
}

// key names the job in timesFile.
func (j job) key() string {
	mode := "all"
	if j.build == raceBuild {
		mode = "race"
	}
	return strings.Join([]string{j.pkg, j.test, mode}, " ")
}

// again is the command that repeats the job.
func (s *suite) again(j job) string {
	command := "scripts/test"
	for _, option := range []struct {
		set  bool
		text string
	}{{s.all, " --all"}, {j.build == raceBuild, " --races"}, {s.stock, " --stock"}, {j.seed != "", " --seed " + j.seed}} {
		if option.set {
			command += option.text
		}
	}
	return fmt.Sprintf("%s --run '^%s$' ./%s", command, j.test, j.pkg)
}

func (s *suite) argv(j job) []string {
	// A test's subtests take turns. Side by side, simulations would not repeat, and cooperatives would share their cores.
	parallel := fmt.Sprint("-test.parallel=", max(j.cores/coresOfCooperative, 1))
	argv := []string{s.program(j.build, j.pkg), "-test.run=^" + j.test + "$", "-test.v", parallel, "-test.timeout=40m"}
	if j.short {
		argv = append(argv, "-test.short")
	}
	return argv
}

// play runs the job by this command line, and records the result.
func (s *suite) play(ctx context.Context, j job, argv []string) {
	if ctx.Err() != nil {
		return
	}
	r := result{job: j, again: s.again(j)}
	r.err = s.execute(ctx, argv, &r)
	s.results.add(r)
}

func (s *suite) execute(ctx context.Context, argv []string, r *result) error {
	isSimulated := kindOf(r.pkg) == simulated
	parent := ""
	if filesInMemory(r.pkg) {
		parent = memoryDir()
	}
	temp, err := os.MkdirTemp(parent, "")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temp)
	// Some tests run programs as another user, who must get through.
	if err := os.Chmod(temp, 0o777|os.ModeSticky); err != nil {
		return err
	}
	// A file, unlike a pipe, keeps nobody waiting if the test leaves a child behind.
	output, err := os.CreateTemp(s.dir, "output")
	if err != nil {
		return err
	}
	defer os.Remove(output.Name())
	defer output.Close()

	command := exec.CommandContext(ctx, argv[0], argv[1:]...)
	command.Dir, command.Stdout, command.Stderr = filepath.Join(s.root, r.pkg), output, output
	command.Env = append(s.environment(), "PWD="+command.Dir, "TMPDIR="+temp, seeded.Variable+"="+r.seed)
	switch {
	case r.build == raceBuild:
		// With more processors, Go 1.26 can crash when two goroutines of a bubble run timers at once.
		// The detector follows happens-before, so it needs no parallelism.
		command.Env = append(command.Env, "GOMAXPROCS=1")
	case r.build == plainBuild:
		command.Env = append(command.Env, "GOMAXPROCS=2")
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	start := time.Now()
	if err := command.Start(); err != nil {
		return err
	}
	failure := command.Wait()
	_ = syscall.Kill(-command.Process.Pid, syscall.SIGKILL) // whatever the test has left running
	r.took = time.Since(start)
	if isSimulated {
		r.took = command.ProcessState.UserTime() + command.ProcessState.SystemTime() // the rest was waiting for a core
	}
	r.output, err = os.ReadFile(output.Name())
	return errors.Join(failure, err)
}
