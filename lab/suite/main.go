//go:build unix

// Suite runs the tests, each in a process of its own, the longest first. scripts/test is the way to call it.
//
// Builds and simulations come first. Then each test that runs on the real clock gets cores that nothing else uses.
// docs/contributors/tests.md explains the rest.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"syscall"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/lab/seeded"
)

type options struct {
	all, races, stock, simulated, record bool
	seed, beside                         string
	run                                  *regexp.Regexp
	patterns                             []string
}

func main() {
	o := options{run: regexp.MustCompile("")}
	flag.BoolVar(&o.all, "all", false, "run every test, and not only the quick set")
	flag.BoolVar(&o.races, "races", false, "also run the short tests of concurrent packages under the race detector")
	flag.BoolVar(&o.stock, "stock", false, "build with Go's own runtime, whose luck is new in each run and which preempts goroutines")
	flag.BoolVar(&o.simulated, "simulated", false, "leave out the packages that run on the real clock")
	flag.BoolVar(&o.record, "record", false, "with --all, write how long each test took to "+timesFile)
	flag.StringVar(&o.seed, "seed", os.Getenv(seeded.Variable), "the seed of every test's luck")
	flag.StringVar(&o.beside, "beside", "", "a shell `command` that runs beside the builds and simulations, and must succeed too")
	flag.Func("run", "run only the tests whose names match this `regexp`", func(pattern string) (err error) {
		o.run, err = regexp.Compile(pattern)
		return err
	})
	flag.Parse()
	if o.patterns = flag.Args(); len(o.patterns) == 0 {
		o.patterns = []string{"./..."}
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) error {
	if o.record && !o.all {
		return errors.New("--record needs --all, as the quick set shortens its tests")
	}
	s, err := newSuite(ctx, o)
	if err != nil {
		return err
	}
	defer s.close()

	builds := []build{processBuild, plainBuild}
	if o.races {
		builds = append(builds, raceBuild)
	}
	var building, beside errgroup.Group
	if o.beside != "" {
		beside.Go(func() error { return s.runBeside(ctx) })
	}
	for _, b := range builds {
		building.Go(func() error { return s.enqueue(ctx, b) })
	}
	err = building.Wait()
	s.simulations.wait()
	besideFailure := beside.Wait()
	// A low priority would not keep simulations out of the others' way. A virtual machine's host slows all its cores alike.
	if err == nil {
		fmt.Println("the tests on the real clock begin after", s.results.elapsed())
		s.timed.add(s.heldBack)
		s.timed.wait()
	}
	s.results.summarise(os.Stdout)
	if o.record {
		err = errors.Join(err, s.times.save(s.results.measured()))
	}
	return errors.Join(err, ctx.Err(), besideFailure, s.results.verdict())
}

// runBeside prints the command's output at its end. After a failure that is in the error, which comes last in the log.
func (s *suite) runBeside(ctx context.Context) error {
	command := exec.CommandContext(ctx, "sh", "-c", s.beside)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%sFAILED: %s: %w", output, s.beside, err)
	}
	fmt.Printf("%s%s has passed after %v\n", output, s.beside, s.results.elapsed())
	return nil
}
