//go:build unix

package upgrades

import (
	"bytes"
	"compress/gzip"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release/releasetest"
)

var (
	homes       = flag.Int("homes", 5, "homes of the cooperative that upgrades itself")
	laptopsEach = flag.Int("laptops-per-home", 1, "laptops in each of them")
	levels      = flag.Bool("levels", false, "also upgrade laptops that have slept through a rise of the level")
	pause       = flag.Duration("pause", 500*time.Millisecond, "between a client's writes")
)

func TestACooperativeUpgradesItselfUnderLoad(t *testing.T) {
	program := coop.Program(t)
	t.Parallel()
	next := releasetest.Bundle(t, "v9.0.0", read(t, build(t, "v9.0.0")))
	s := newStreet(t, program, *homes, *laptopsEach)
	s.restartsAreReboots()
	wary, sleeper, others := s.Hosts()[0], s.Hosts()[1], s.Hosts()[2:]
	for _, laptop := range s.Hosts()[1:] {
		laptop.Keyroute("upgrade", "follow")
	}
	endLoad := s.load()
	hasNothing := func(nodes ...*coop.Node) {
		t.Helper()
		for _, n := range nodes {
			if _, err := os.Stat(filepath.Join(n.Dir, "programs")); err == nil {
				t.Fatalf("%s has fetched a release that it had no leave to", n.Name)
			}
		}
	}

	hash := s.propose(next)
	s.says(others[0], fmt.Sprintf("the keepers of %d of the", len(s.voters)-1), "upgrade")
	s.says(s.voters[len(s.voters)-1], "You have not voted on a new release", "notices")
	hasNothing(s.Hosts()...)
	sleeper.Pause()
	began := time.Now()
	s.carry(hash)
	for _, laptop := range others {
		s.keeps(laptop, "v9.0.0")
	}
	t.Logf("%d laptops took %v", len(others), time.Since(began))
	hasNothing(wary, s.voters[1], s.voters[2])
	s.says(s.voters[1], "keyroute upgrade install", "status")
	s.says(s.voters[0], "Your laptop "+wary.Name+" has not been upgraded", "notices")

	sleeper.Resume()
	for _, n := range append(s.voters, wary) {
		n.Keyroute("upgrade", "install", "--yes")
	}
	for _, n := range s.Nodes {
		s.keeps(n, "v9.0.0")
	}
	endLoad()

	sleeper.Kill()
	s.says(sleeper, "The node is not running", "stop")
	t.Cleanup(func() { sleeper.Keyroute("stop") })
	sleeper.Keyroute("open", "--no-browser")
	s.says(s.voters[0], fmt.Sprintf("%d laptops run v9.0.0", len(s.Hosts())), "version", "--laptops")
}

// script stands for a release that gives its version, and does something else in place of running a node.
func script(version, run string) []byte {
	return fmt.Appendf(nil, "#!/bin/sh\nif [ $1 = version ]; then echo keyroute %s any; exit; fi\n%s\n", version, run)
}

// With three homes no laptop can be spared for long. Package launch has the other ways in which a program can fail.
func TestBadReleasesHarmNobody(t *testing.T) {
	program := coop.Program(t)
	t.Parallel()
	s := newStreet(t, program, 3, 1)
	s.restartsAreReboots()
	for _, laptop := range s.Hosts() {
		laptop.Keyroute("upgrade", "follow")
	}
	endLoad := s.load()
	device, proof := s.voters[1], filepath.Join(t.TempDir(), "ran")

	// The proposer swaps the program for another, once the others have voted on its hash.
	hash := s.propose(releasetest.Bundle(t, "v9.0.0", script("v9.0.0", "")))
	var swapped bytes.Buffer
	packer := gzip.NewWriter(&swapped)
	packer.Write([]byte("#!/bin/sh\ntouch " + proof))
	packer.Close()
	pieces, _ := filepath.Glob(filepath.Join(s.voters[0].Dir, "programs", hash, "*"))
	for _, piece := range pieces {
		if filepath.Base(piece) != hash {
			coop.Must(t, os.WriteFile(piece, swapped.Bytes(), 0o600))
		}
	}
	s.carry(hash)
	for _, laptop := range s.Hosts() {
		coop.Eventually(t, time.Minute, func() error {
			_, err := os.Stat(filepath.Join(laptop.Dir, "programs", hash, hash))
			return err
		})
		s.says(laptop, "This device is fetching it", "upgrade")
	}

	s.carry(s.propose(releasetest.Bundle(t, "v9.0.1", script("v0.1.0", "touch "+proof))))
	for _, laptop := range s.Hosts() {
		s.says(laptop, `its program calls itself "keyroute v0.1.0 any"`, "upgrade")
	}

	s.carry(s.propose(releasetest.Bundle(t, "v9.0.2", script("v9.0.2", "exit 3"))))
	s.says(device, "chosen Keyroute v9.0.2", "upgrade")
	device.Keyroute("upgrade", "install", "--yes")
	for _, n := range append(s.Hosts(), device) {
		s.says(n, "the node ended by itself (exit status 3)", "upgrade")
	}
	s.says(device, "3 laptops run v0.", "version", "--laptops")
	endLoad()
	if _, err := os.Stat(proof); err == nil {
		t.Error("a program has run that is not the one that was voted for")
	}
}

func TestALaptopThatTheLevelHasPassedStillUpgrades(t *testing.T) {
	program := coop.Program(t)
	if !*levels {
		t.Skip("needs -levels, as it builds most of the program twice")
	}
	next := releasetest.Bundle(t, "v9.0.0", read(t, build(t, "v9.0.0", coop.LevelFlags(t, level.Supported+1)...)))
	s := newStreet(t, program, 5, 1)
	for _, laptop := range s.Hosts() {
		laptop.Terminate()
		_, err := config.Change(laptop.Dir, func(c *config.Config) {
			c.Timers.Settle = config.Duration(20 * time.Second)
		})
		coop.Must(t, err)
		laptop.Restart()
		laptop.Keyroute("upgrade", "follow")
	}
	sleeper := s.Hosts()[0]
	sleeper.Pause()
	s.carry(s.propose(next))
	s.says(s.voters[0], "count as asleep: "+sleeper.Name, "status")
	sleeper.Resume()
	s.keeps(sleeper, "v9.0.0")
	if !strings.Contains(s.logOf(sleeper), "too old") {
		t.Error("the laptop never found itself too old")
	}
	s.says(s.voters[0], "5 laptops run v9.0.0", "version", "--laptops")
}
