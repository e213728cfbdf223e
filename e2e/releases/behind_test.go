//go:build unix

package releases

import (
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release/releasetest"
	"keyroute.example/keyroute/internal/status"
)

// restartAs runs another program on some nodes, with weeks of some length.
func restartAs(t *testing.T, program string, week time.Duration, nodes ...*coop.Node) {
	for _, n := range nodes {
		n.Terminate()
		_, err := config.Change(n.Dir, func(c *config.Config) { c.Timers.Settle = config.Duration(week) })
		coop.Must(t, err)
		n.Argv[0] = program
		n.Restart()
	}
}

func awaitReport(t *testing.T, n *coop.Node, holds func(status.Report) bool) (report status.Report) {
	t.Helper()
	coop.Eventually(t, 2*time.Minute, func() error {
		if err := n.Control().Get(t.Context(), "/v1/status?data=none", &report); err != nil || holds(report) {
			return err
		}
		return fmt.Errorf("the level is %d, and the coming one %d", report.Level, report.ComingLevel)
	})
	return report
}

func knowsOf(n *coop.Node, version string) error {
	out, _ := exec.Command(n.Argv[0], "upgrade", "--dir", n.Dir).CombinedOutput()
	if !strings.Contains(string(out), version) {
		return errors.New(n.Name + " has not heard of the vote")
	}
	return nil
}

func TestALaptopOfTheLastReleaseHearsOfVotesOnceTheLevelHasPassedIt(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "two-releases-behind", `the laptop that is left behind: .* has not heard of the vote`) {
		return
	}
	program, earlier := coop.Program(t), coop.Released(t, coop.Releases["0.5"])
	c := coop.StartWith(t, earlier, "demo", "--homes", "5", "--laptops-per-home", "1", "--gateways", "1")
	device, laggard := c.Gateway(0), c.Hosts()[0]
	restartAs(t, program, 2*time.Second, append(c.Hosts()[1:], device)...)
	awaitReport(t, laggard, func(r status.Report) bool { return r.Level >= level.Checks })

	device.Keyroute("upgrade", "propose", string(releasetest.Bundle(t, "v9.0.0", []byte("a program"))))
	coop.Eventually(t, time.Minute, func() error { return knowsOf(c.Hosts()[1], "v9.0.0") })
	coop.Eventually(t, 4*time.Minute, func() error { // a later release asks every three minutes
		if err := knowsOf(laggard, "v9.0.0"); err != nil {
			return fmt.Errorf("the laptop that is left behind: %w", err)
		}
		return nil
	})
}

func TestTheLevelDoesNotRisePastLaptopsThatHaveAllGoneBackToTheLastRelease(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "level-rises-after-take-back", `the level is 3, which no laptop supports`) {
		return
	}
	const week = 20 * time.Second
	program, earlier := coop.Program(t), coop.Released(t, coop.Releases["0.5"])
	c := coop.StartWith(t, earlier, "demo", "--homes", "3", "--laptops-per-home", "1", "--gateways", "1")
	device := c.Gateway(0)
	restartAs(t, program, week, append(c.Hosts(), device)...)
	awaitReport(t, device, func(r status.Report) bool { return r.ComingLevel >= level.Checks })
	restartAs(t, earlier, week, c.Hosts()...)
	if highestLevel(t, c) >= level.Checks {
		t.Skip("the laptops did not go back within a week")
	}
	time.Sleep(3 * week)
	if now := highestLevel(t, c); now >= level.Checks {
		t.Errorf("the level is %d, which no laptop supports", now)
	}
}

// highestLevel asks every laptop, as one that the level has passed tells nobody.
func highestLevel(t *testing.T, c *coop.Coop) (highest level.Level) {
	for _, laptop := range c.Hosts() {
		highest = max(highest, awaitReport(t, laptop, func(status.Report) bool { return true }).Level)
	}
	return highest
}
