package upgrades

import (
	"fmt"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/release/releasetest"
)

func TestADeviceThatOpenHasStartedOutlastsItsTrials(t *testing.T) {
	program := coop.Program(t)
	t.Parallel()
	processes := filepath.Join(t.TempDir(), "processes")
	run := fmt.Sprintf(`echo $$ $PPID >%s.$1; exec %s "$@"`, processes, build(t, "v9.0.0"))
	s := newStreet(t, program, 3, 1)
	s.carry(s.propose(releasetest.Bundle(t, "v9.0.0", script("v9.0.0", run))))
	device := s.voters[1]
	b := device.CreateBucket("letters")
	device.Terminate()
	t.Cleanup(func() { device.Keyroute("stop") })
	open := func(trial time.Duration) {
		_, err := config.Change(device.Dir, func(c *config.Config) { c.Timers.Trial = config.Duration(trial) })
		coop.Must(t, err)
		s.says(device, "This link opens your page", "open", "--no-browser")
	}
	beginTrial := func(letter string) (node, supervisor int) {
		s.says(device, "to v9.0.0", "upgrade", "install", "--yes")
		s.says(device, "keyroute v9.0.0", "version")
		s.says(device, "on trial", "upgrade")
		coop.Must(t, b.Put(letter, []byte(letter)))
		_, err := fmt.Sscan(string(read(t, processes+".run")), &node, &supervisor)
		coop.Must(t, err)
		return node, supervisor
	}
	isBack := func(why, letter string) {
		t.Helper()
		s.says(device, why, "status")
		s.says(device, "keyroute v0.", "version")
		b.Holds(letter, []byte(letter))
	}

	open(time.Hour)
	node, _ := beginTrial("before a crash")
	coop.Must(t, syscall.Kill(node, syscall.SIGKILL))
	isBack("ended by itself", "before a crash")

	_, supervisor := beginTrial("before a power cut")
	coop.Must(t, syscall.Kill(supervisor, syscall.SIGKILL)) // which takes its child with it
	coop.Eventually(t, time.Minute, func() error { return config.EditStopped(device.Dir, func() error { return nil }) })
	open(time.Hour)
	isBack("cut short", "before a power cut")

	beginTrial("before a stop")
	device.Keyroute("stop")
	open(trial)
	s.keeps(device, "v9.0.0")
	b.Holds("before a stop", []byte("before a stop"))
}
