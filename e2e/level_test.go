//go:build unix

package e2e

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/status"
)

// programOfLevel builds this checkout as a release that supports another level.
func programOfLevel(t *testing.T, supported level.Level) string {
	program := filepath.Join(t.TempDir(), "keyroute")
	args := slices.Concat([]string{"build"}, coop.LevelFlags(t, supported), []string{"-o", program, "../cmd/keyroute"})
	coop.Run(t, exec.Command("go", args...))
	return program
}

func levelOf(t *testing.T, n *coop.Node) level.Level {
	var report status.Report
	coop.Must(t, n.Control().Get(t.Context(), "/v1/status?data=none", &report))
	return report.Level
}

func says(t *testing.T, n *coop.Node, want string, args ...string) {
	t.Helper()
	coop.Eventually(t, time.Minute, func() error {
		out, _ := exec.Command(n.Argv[0], append(args, "--dir", n.Dir)...).CombinedOutput()
		if !strings.Contains(strings.Join(strings.Fields(string(out)), " "), want) {
			return fmt.Errorf("%s does not say %q:\n%s", n.Name, want, out)
		}
		return nil
	})
}

func TestACooperativeUpgradesOneLaptopAtATime(t *testing.T) {
	coop.Program(t)
	t.Parallel()
	upgradeOneAtATime(t, coop.Released(t, coop.Releases["0.6"]), level.Checks)
}

func TestACallWaitsForItsLevel(t *testing.T) {
	coop.Program(t)
	t.Parallel()
	upgradeOneAtATime(t, programOfLevel(t, level.First), level.First)
}

// upgradeOneAtATime takes six laptops from an earlier program to this one. The last is left behind, and so is one device.
func upgradeOneAtATime(t *testing.T, earlier string, supported level.Level) {
	const week = 2 * time.Second
	program := coop.Program(t)
	c := coop.StartWith(t, earlier, "demo", "--homes", "6", "--laptops-per-home", "1", "--gateways", "2")
	upgrade := func(n *coop.Node) {
		n.Terminate()
		n.Argv[0] = program
		n.Restart()
	}
	laptops, fresh, old := c.Hosts(), c.Gateway(0), c.Gateway(1)
	for _, laptop := range laptops {
		laptop.Terminate()
		changeSettings(t, laptop.Dir, map[string]any{"timers": map[string]string{"settle": week.String()}})
		laptop.Restart()
	}
	upgrade(fresh)
	fresh.CreateBucket("photos")
	stored := 0
	serves := func() {
		t.Helper()
		stored++
		writer, reader := fresh, old
		if stored%2 == 0 {
			writer, reader = old, fresh
		}
		coop.Must(t, writer.Bucket("photos").Put(fmt.Sprint(stored), coop.Random(fmt.Sprint(stored), 50_000)))
		for i := 1; i <= stored; i++ {
			reader.Bucket("photos").Holds(fmt.Sprint(i), coop.Random(fmt.Sprint(i), 50_000))
		}
	}

	for _, laptop := range laptops[:4] {
		upgrade(laptop)
		serves()
	}
	time.Sleep(4 * week)
	if got := levelOf(t, fresh); got != supported {
		t.Fatalf("the level is %d with two homes of six behind", got)
	}
	says(t, fresh, "wait for these to be upgraded", "status")
	if supported < level.Releases {
		says(t, fresh, "must be upgraded first", "version", "--laptops")
	}

	upgrade(laptops[4])
	laggard := laptops[5]
	says(t, laggard, "too old for the cooperative, so it counts as asleep", "doctor")
	says(t, fresh, "count as asleep: "+laggard.Name, "status")
	says(t, fresh, "5 laptops run", "version", "--laptops")
	says(t, old, "uses a newer Keyroute than this device", "status")
	if err := old.Bucket("photos").Put("1", []byte("too late")); err == nil {
		t.Error("the laptops have taken a write from a device that the level has passed")
	}
	upgrade(old)
	serves()
	serves()

	upgrade(laggard)
	says(t, fresh, "6 laptops run", "version", "--laptops")
	serves()
}
