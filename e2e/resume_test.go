//go:build unix

package e2e

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/config"
)

// answers runs `keyroute rescue resume` with a typed answer, and fails unless it prints want.
func (m *machine) answers(typed, want string) {
	m.t.Helper()
	command := m.command("rescue", "resume")
	command.Stdin = strings.NewReader(typed)
	out, err := command.CombinedOutput()
	if !strings.Contains(string(out), want) || (err == nil) != strings.Contains(want, "counts") {
		m.t.Fatalf("%s printed %q, %v; want %q", m.name, out, err, want)
	}
}

// loseOneHomeInAPowerCut reboots two laptops of three, with whatever befalls them meanwhile. The third stays off.
func loseOneHomeInAPowerCut(t *testing.T, meanwhile func(left []*machine)) (ann *machine, left []*machine) {
	v := found(t)
	ann, left = v.people[0], v.laptops[:2]
	ann.store("photos", "a", []byte("kept"))
	ann.sees("1 confirmed in three homes", "status")
	for _, laptop := range v.laptops {
		laptop.kill()
	}
	meanwhile(left)
	for _, laptop := range left {
		laptop.start()
	}
	left[0].swapTickets(left[1])
	ann.swapTickets(left[0])
	return ann, left
}

func (m *machine) goesOn() {
	m.t.Helper()
	coop.Eventually(m.t, 2*time.Minute, func() error { return m.put("photos", "b", nil) })
	m.holdsExactly("photos", map[string][]byte{"a": []byte("kept"), "b": nil})
}

func TestTwoHomesOfThreeGoOnAfterAPowerCutOnTheirKeepersWord(t *testing.T) {
	ann, left := loseOneHomeInAPowerCut(t, func([]*machine) {})
	ann.sees("have `keyroute rescue resume` run on: ann-laptop", "status")
	ann.answers("no\n", "run the command on a donated laptop")
	for _, typed := range []string{"", "yes\n", "not sure\n"} {
		left[0].answers(typed, "nothing was done")
	}
	left[0].answers("no\n", "This laptop counts again")
	left[0].answers("", "This laptop counts already")
	ann.sees("have `keyroute rescue resume` run on: bob-laptop", "status")
	left[1].answers("No\r\n", "This laptop counts again")
	ann.goesOn()
}

func TestLaptopsThatAreNeverRestoredGoOnAfterAPowerCut(t *testing.T) {
	ann, _ := loseOneHomeInAPowerCut(t, func(left []*machine) {
		for _, laptop := range left {
			settings, err := config.Load(laptop.dir)
			coop.Must(t, err)
			settings.NeverRestored = true
			coop.Must(t, config.Save(laptop.dir, settings))
		}
	})
	ann.goesOn()
}

func TestALaptopWhoseIndexWasPutBackRefusesTheWord(t *testing.T) {
	_, left := loseOneHomeInAPowerCut(t, func(left []*machine) {
		dir := filepath.Join(left[0].dir, "index")
		coop.Must(t, errors.Join(os.Rename(dir, dir+".backup"), os.CopyFS(dir, os.DirFS(dir+".backup"))))
	})
	left[0].answers("no\n", "no word can make it count")
}

// One laptop of three is lost. The others stop cleanly under 0.4, each with a will that names the other, and reboot.
func TestTwoHomesOfThreeGoOnAfterTheUpgradeOnTheirKeepersWord(t *testing.T) {
	coop.Program(t)
	coop.Need(t, "git", "tar")
	t.Parallel()
	v := foundedBy(t, coop.Releases["0.4"], map[string]string{})
	ann, left := v.people[0], v.laptops[:2]
	ann.store("photos", "a", []byte("kept"))
	ann.sees("1 confirmed in three homes", "status")
	v.laptops[2].kill()
	for _, laptop := range left {
		laptop.node.End(syscall.SIGTERM)
	}
	for _, m := range []*machine{left[0], left[1], ann} {
		m.upgrade()
	}
	left[0].swapTickets(left[1])
	ann.swapTickets(left[0])
	ann.sees("have `keyroute rescue resume` run on: ann-laptop", "status")
	for _, laptop := range left {
		laptop.answers("yes\n", "folder, ever been put back")
		laptop.answers("no\n", "This laptop counts again")
	}
	ann.goesOn()
}
