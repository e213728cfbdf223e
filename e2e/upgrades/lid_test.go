//go:build unix

package upgrades

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/release/releasetest"
)

// One lid alone stops nothing among three homes. The new program stands for one that takes long to open its store.
func TestOneLidMayCloseWhileAnotherLaptopRestarts(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "lid-during-a-turn", `a write during the restart: .*StatusCode: 503`) {
		return
	}
	s := newStreet(t, coop.Program(t), 3, 1)
	b, starting := s.voters[0].CreateBucket("letters"), filepath.Join(t.TempDir(), "starting")
	slow := script("v9.0.0", "touch "+starting+"; while echo alive; do sleep 1; done")
	s.carry(s.propose(releasetest.Bundle(t, "v9.0.0", slow)))
	restarts, sleeps := s.Hosts()[0], s.Hosts()[1]
	restarts.Keyroute("upgrade", "follow")
	coop.Eventually(t, time.Minute, func() error {
		_, err := os.Stat(starting)
		return err
	})
	sleeps.Pause()
	defer sleeps.Resume()
	if err := b.Put("late", []byte("a letter")); err != nil {
		t.Errorf("a write during the restart: %v", err)
	}
}
