//go:build unix

// Suite runs the tests, each in a process of its own, the longest first. scripts/test is the way to call it.
//
// Tests that run on the real clock get cores that no other of them uses. Simulations take the processor time that those leave.
// docs/contributors/tests.md explains the rest.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"syscall"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/lab/seeded"
)

type options struct {
	all, races, stock, simulated, record bool
	seed                                 string
	run                                  *regexp.Regexp
	patterns                             []string
}

func main() {
	o := options{run: regexp.MustCompile("")}
	flag.BoolVar(&o.all, "all", false, "run every test, and not only the quick set")
	flag.BoolVar(&o.races, "races", false, "also run the short tests of concurrent packages under the race detector")
	flag.BoolVar(&o.stock, "stock", false, "build with Go's own runtime, whose luck is new in each run and which preempts goroutines")
	flag.BoolVar(&o.simulated, "simulated", false, "leave out the packages that run on the real clock")
	flag.BoolVar(&o.record, "record", false, "write how long each test took to "+timesFile)
	flag.StringVar(&o.seed, "seed", os.Getenv(seeded.Variable), "the seed of every test's luck")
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
	s, err := newSuite(ctx, o)
	if err != nil {
		return err
	}
	defer s.close()

	// Tests on the real clock wait the most, so they are built first. The later builds must not disturb them.
	var builds errgroup.Group
	if err := s.enqueue(ctx, processBuild); err != nil {
		return err
	}
	builds.Go(func() error { return s.enqueue(ctx, plainBuild) })
	if o.races {
		builds.Go(func() error { return s.enqueue(ctx, raceBuild) })
	}
	err = builds.Wait()
	s.reserved.wait()
	s.spare.wait()
	s.results.summarise(os.Stdout)
	if o.record {
		err = errors.Join(err, s.times.save(s.results.measured()))
	}
	return errors.Join(err, ctx.Err(), s.results.verdict())
}
