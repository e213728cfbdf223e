//go:build unix

package upgrades

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	smithyhttp "github.com/aws/smithy-go/transport/http"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/release/releasetest"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/status"
)

// thisRelease is this checkout, as the members would vote on it.
func thisRelease(t *testing.T) (release.Bundle, string) {
	version := release.Running().String()
	return releasetest.Bundle(t, version, read(t, build(t, version))), version
}

func (s *street) levelAt(n *coop.Node) level.Level {
	var report status.Report
	coop.Must(s.t, n.Control().Get(s.t.Context(), "/v1/status?data=none", &report))
	return report.Level
}

// The last device stays at 0.6 until the level has passed it.
func TestACooperativeOfTheLastReleaseUpgradesUnderLoad(t *testing.T) {
	coop.Program(t)
	t.Parallel()
	const week = 10 * time.Second
	next, version := thisRelease(t)
	s := newStreetWith(t, coop.Released(t, coop.Releases["0.6"]), 5, 1, func(timers *config.Timers) {
		timers.Settle = config.Duration(week)
	})
	laptops, devices, laggard := s.Hosts(), s.voters[:2], s.voters[2]
	upgrade := func(nodes ...*coop.Node) {
		t.Helper()
		for _, n := range nodes {
			s.says(n, "chosen Keyroute "+version, "upgrade")
			n.Keyroute("upgrade", "install", "--yes")
		}
		for _, n := range nodes {
			s.keeps(n, version)
		}
	}
	kept := laggard.CreateBucket("kept")
	coop.Must(t, kept.Put("note", []byte("from 0.6")))
	endLoad, endLaggardsLoad := s.loadThrough(devices...), s.loadThrough(laggard)

	s.carry(s.propose(next))
	upgrade(laptops[0], devices[0])
	upgrade(laptops[1], laptops[2])
	upgrade(devices[1])
	time.Sleep(2 * week)
	if got := s.levelAt(devices[0]); got != level.Checks {
		t.Fatalf("the level is %d with two homes of five behind", got)
	}
	endLaggardsLoad()

	upgrade(laptops[3], laptops[4])
	for _, n := range s.Nodes {
		coop.Eventually(t, 2*time.Minute, func() error {
			if got := s.levelAt(n); got != level.Fourth {
				return fmt.Errorf("%s is at level %d", n.Name, got)
			}
			return nil
		})
	}
	s.isRefused(laggard, kept)
	endLoad()

	upgrade(laggard)
	kept.Holds("note", []byte("from 0.6"))
	if listed, err := kept.List(); err != nil || len(listed) != 1 {
		t.Errorf("its bucket lists %v, %v", listed, err)
	}
	coop.Must(t, kept.Put("note", []byte("upgraded")))
}

// 0.6 takes a motion of a later kind for a forgery, and then refuses all that came with it. And a laptop that the level has
// passed cannot end its abandonment before it has upgraded.
func TestALaptopOfTheLastReleaseUpgradesAfterSleepingThroughAMandate(t *testing.T) {
	program := coop.Program(t)
	if !*levels {
		t.Skip("needs -levels, as it takes a cooperative through many weeks")
	}
	const week = 3 * time.Second
	next, version := thisRelease(t)
	s := newStreetWith(t, coop.Released(t, coop.Releases["0.6"]), 6, 1, func(timers *config.Timers) {
		timers.Settle = config.Duration(week)
	})
	sleeper := s.Hosts()[5]
	sleeper.Keyroute("upgrade", "follow")
	sleeper.Terminate()
	s.carry(s.propose(next))
	for _, n := range slices.Concat(s.Hosts()[:5], s.voters) {
		n.Terminate()
		n.Argv[0] = program
		n.Restart()
	}
	state := func() *ledger.State {
		store, err := ledger.Open(s.voters[0].Dir)
		coop.Must(t, err)
		defer store.Close()
		return store.State()
	}
	mandate := []string{"home", "mandate", "--yes", "--homes", "3", "--weeks", "26"}
	for _, member := range state().Members() {
		mandate = append(mandate, member.Name)
	}
	for _, voter := range s.voters {
		s.says(voter, "admit 3 homes", mandate...)
	}
	coop.Eventually(t, 2*time.Minute, func() error {
		if s := state(); s.Mandate().Homes == 0 || len(s.Hosts()) > 5 {
			return errors.New("the mandate is not settled, or the sleeper not abandoned")
		}
		return nil
	})

	sleeper.Restart()
	s.keeps(sleeper, version)
	s.says(s.voters[0], "6 laptops run", "version", "--laptops")
}

// isRefused checks that a device of 0.6 gets no answer but a 503, which leads its owner to the upgrade.
func (s *street) isRefused(device *coop.Node, b *coop.Bucket) {
	requests := map[string]func() error{
		"a GET":               func() error { _, err := b.Get("note"); return err },
		"a GET of no object":  func() error { _, err := b.Get("absent"); return err },
		"a PUT":               func() error { return b.Put("late", coop.Random("late", 100_000)) },
		"a DELETE":            func() error { return b.Delete("note") },
		"a listing":           func() error { _, err := b.List(); return err },
		"the list of buckets": func() error { _, err := b.Client.ListBuckets(s.t.Context(), nil); return err },
	}
	done := make(chan struct{})
	for what, request := range requests {
		go func() {
			defer func() { done <- struct{}{} }()
			err := request()
			s.t.Logf("%s: %v", what, err)
			answer, answered := errors.AsType[*smithyhttp.ResponseError](err)
			if !answered || answer.HTTPStatusCode() != http.StatusServiceUnavailable {
				s.t.Errorf("%s through a device of 0.6 gets %v", what, err)
			} else if !strings.Contains(err.Error(), "keyroute doctor") && !strings.Contains(err.Error(), "keyroute upgrade") {
				s.t.Errorf("%s through a device of 0.6 does not say what to do: %v", what, err)
			}
		}()
	}
	for range requests {
		<-done
	}
	for _, command := range []string{"status", "doctor"} {
		s.says(device, "uses a newer Keyroute than this device. Upgrade it", command)
	}
	s.says(device, "keyroute upgrade install", "status")
}

func TestNoRolloutBeginsBelowLevelThree(t *testing.T) {
	coop.Program(t)
	t.Parallel()
	next, version := thisRelease(t)
	s := newStreet(t, coop.Released(t, coop.Releases["0.5"]), 3, 1)
	laptop := s.Hosts()[0]
	laptop.Keyroute("upgrade", "follow")
	s.carry(s.propose(next))
	s.says(laptop, "chosen Keyroute "+version+". It failed here, so this device stays with v0.5.0", "upgrade")
	s.says(laptop, "the node ended by itself", "upgrade")
	if log := s.logOf(laptop); !strings.Contains(log, "until the cooperative has level 3") {
		t.Errorf("its log does not say why:\n%s", log)
	}
}
