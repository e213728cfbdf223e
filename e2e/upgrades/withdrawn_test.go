//go:build unix

package upgrades

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/release/releasetest"
)

func (s *street) logged(n *coop.Node, text string) int {
	return bytes.Count(read(s.t, filepath.Join(s.Dir, "logs", n.Name+".log")), []byte(text))
}

func TestAWithdrawnReleaseIsNeitherStartedNorKept(t *testing.T) {
	program := coop.Program(t)
	t.Parallel()
	s := newStreet(t, program, 3, 1)
	hash := s.propose(releasetest.Bundle(t, "v9.0.0", read(t, build(t, "v9.0.0"))))
	s.carry(hash)
	device, voter := s.voters[1], s.voters[2]
	s.says(device, "chosen Keyroute v9.0.0", "upgrade")
	device.Terminate()
	_, err := config.Change(device.Dir, func(c *config.Config) { c.Timers.Trial = config.Duration(time.Hour) })
	coop.Must(t, err)
	device.Restart()
	device.Keyroute("upgrade", "install", "--yes")
	s.says(device, "on trial", "upgrade")

	voter.Keyroute("upgrade", "vote", hash, "--withdraw")
	s.says(device, "This device runs v0.", "upgrade")
	s.carry(hash) // the withdrawal has not used the device's one try up
	s.says(device, "on trial", "upgrade")

	// The device is off, with the program fetched and a roster in which it is carried.
	device.Terminate()
	voter.Keyroute("upgrade", "vote", hash, "--withdraw")
	for _, laptop := range s.Hosts() {
		s.says(laptop, "needs the votes of more", "upgrade")
	}
	device.Restart()
	s.says(device, "needs the votes of more", "upgrade")
	if tries := s.logged(device, "restarting to try a new release"); tries != 2 {
		t.Errorf("the device has tried the release %d times, and it was carried twice", tries)
	}
}

func TestAProgramThatIsFetchedAgainPassesItsTrial(t *testing.T) {
	program := coop.Program(t)
	t.Parallel()
	s := newStreet(t, program, 3, 1)
	hash := s.propose(releasetest.Bundle(t, "v9.0.0", read(t, build(t, "v9.0.0"))))
	s.carry(hash)
	device := s.voters[1]
	s.says(device, "to v9.0.0", "upgrade", "install", "--yes")
	s.keeps(device, "v9.0.0")
	device.Terminate()
	coop.Must(t, os.WriteFile(filepath.Join(device.Dir, "programs", hash, "keyroute"), []byte("rot"), 0o700))
	device.Restart()
	coop.Eventually(t, 3*time.Minute, func() error {
		if s.logged(device, "passed its trial")+s.logged(device, "the new release has failed") < 2 {
			return errors.New("the second trial has not ended")
		}
		return nil
	})
	if s.logged(device, "the new release has failed") > 0 {
		t.Error("a sound program has failed its trial")
	}
}
