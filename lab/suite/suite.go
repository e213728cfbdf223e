//go:build unix

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"keyroute.example/keyroute/lab/seeded"
)

// quickLimit is the longest that a test of the quick set takes. Four cores then finish the set in five minutes.
const quickLimit = 2 * time.Second

type suite struct {
	options
	root, dir, overlay string
	packages           []string
	times              times
	found              map[string][]string // the seeds of seedsFile, by package and test

	simulations, timed *queue
	mu                 sync.Mutex
	heldBack           []job // for timed
	results            *results
}

func newSuite(ctx context.Context, o options) (*suite, error) {
	s := &suite{options: o, results: newResults(os.Stdout)}
	cores, err := ownCores()
	if err != nil {
		return nil, err
	}
	s.timed = newQueue(cores, func(j job, cores []int) { s.play(ctx, j, pinned(cores, s.argv(j))) })
	s.simulations = newQueue(cores, func(j job, _ []int) { s.play(ctx, j, s.argv(j)) })
	if s.root, err = os.Getwd(); err != nil {
		return nil, err
	}
	if s.times, err = loadTimes(); err != nil {
		return nil, err
	}
	if s.found, err = loadSeeds(); err != nil {
		return nil, err
	}
	if s.packages, err = packagesWithTests(ctx, s.root, o.patterns); err != nil {
		return nil, err
	}
	library, err := seeded.Library()
	if err != nil {
		return nil, err
	}
	if s.dir, err = os.MkdirTemp("", "keyroute-suite-"); err != nil {
		return nil, err
	}
	if s.overlay, err = library.Write(s.dir); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *suite) close() { _ = os.RemoveAll(s.dir) }

func (s *suite) environment() []string {
	return append(os.Environ(), "KEYROUTE_PROGRAMS="+filepath.Join(s.dir, "programs"), "GORACE=atexit_sleep_ms=0")
}

// enqueue builds the test programs in one way, and queues their tests.
func (s *suite) enqueue(ctx context.Context, b build) error {
	packages := s.packagesOf(b)
	if len(packages) == 0 {
		return nil
	}
	if err := s.compile(ctx, b, packages); err != nil {
		return err
	}
	var simulations, timed []job
	for _, pkg := range packages {
		tests, err := s.testsOf(ctx, b, pkg)
		if err != nil {
			return err
		}
		for _, test := range tests {
			if jobs := s.jobsOf(b, pkg, test); kindOf(pkg) == simulated {
				simulations = append(simulations, jobs...)
			} else {
				timed = append(timed, jobs...)
			}
		}
	}
	s.results.expect(len(simulations) + len(timed))
	s.simulations.add(simulations)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heldBack = append(s.heldBack, timed...)
	fmt.Printf("built %d packages (%s) after %v\n", len(packages), b, s.results.elapsed())
	return nil
}

func (s *suite) jobsOf(b build, pkg, test string) []job {
	name := pkg + " " + test
	j := job{build: b, pkg: pkg, test: test, seed: s.seed, cores: coresFor(kindOf(pkg), name)}
	j.short = b == raceBuild || !s.all && !quickProcesses[name]
	j.expected = s.times.expected(j)
	if tooSlow := j.expected > quickLimit; !s.all && j.short && tooSlow {
		return nil
	}
	jobs := []job{j}
	if s.all && s.seed == "" && b == plainBuild {
		for _, j.seed = range s.found[name] {
			jobs = append(jobs, j)
		}
	}
	return jobs
}
