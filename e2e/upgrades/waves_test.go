//go:build unix

package upgrades

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/release/releasetest"
)

func (s *street) logOf(n *coop.Node) string {
	return string(read(s.t, filepath.Join(s.Dir, "logs", n.Name+".log")))
}

// The release works throughout its trial, and crashes from the moment when it is kept.
func TestAReleaseThatFailsAfterItsTrialStopsAtOneHomeAndIsTakenBack(t *testing.T) {
	program := coop.Program(t)
	t.Parallel()
	bad := script("v9.0.0", fmt.Sprintf(`case "$*" in *--on-trial)
	exec 3<&0; %s "$@" <&3 &
	until grep -qs '^{"current"' "$4"/programs/node-*/record.json.*; do sleep 0.05; done
	kill -9 $!; wait
esac
exit 1`, build(t, "v9.0.0")))
	s := newStreet(t, program, 5, 1)
	for _, laptop := range s.Hosts() {
		laptop.Keyroute("upgrade", "follow")
	}
	s.carry(s.propose(releasetest.Bundle(t, "v9.0.0", bad)))
	hasTried := func(n *coop.Node) bool { return release.ShelfOf(n.Dir).Record() != release.Record{} }
	var first *coop.Node
	coop.Eventually(t, 2*time.Minute, func() error {
		i := slices.IndexFunc(s.Hosts(), func(n *coop.Node) bool { return !n.Alive() })
		if i < 0 {
			return fmt.Errorf("all %d laptops run", len(s.Hosts()))
		}
		first = s.Hosts()[i]
		return nil
	})
	// The others take a silent laptop to be upgrading for a minute and two trials, and then for asleep.
	time.Sleep(time.Minute + 6*trial)
	for _, laptop := range s.Hosts() {
		if laptop.Name != first.Name && hasTried(laptop) {
			t.Fatalf("%s has followed %s", laptop.Name, first.Name)
		}
	}

	for _, laptop := range s.Hosts() {
		if laptop.Name != first.Name {
			s.says(laptop, "in the homes that have gone first", "upgrade")
			laptop.Keyroute("upgrade", "follow", "--off")
		}
	}
	coop.Eventually(t, time.Minute, func() error {
		if !first.Alive() {
			first.Launch() // as a service manager would
		}
		if record := release.ShelfOf(first.Dir).Record(); record.Current != (release.ID{}) {
			return fmt.Errorf("it has the record %+v", record)
		}
		return nil
	})
	s.says(first, "it crashed 3 times after its trial", "upgrade")
	s.says(s.voters[0], "5 laptops run v0.", "version", "--laptops")
}
