//go:build unix

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
)

// The program lies as a package has it, with a restic beside it that is on no PATH.
func TestSelftestPassesAndLeavesNothing(t *testing.T) {
	coop.Need(t, "restic", "cp")
	t.Parallel()
	installed, temporary := t.TempDir(), t.TempDir()
	program := filepath.Join(installed, "keyroute")
	coop.Run(t, exec.Command("cp", coop.Program(t), program))
	selftest := func() (string, error) {
		command := exec.Command(program, "selftest", "--sleep")
		command.Env, command.Stdin = []string{"TMPDIR=" + temporary, "HOME=" + installed, "PATH="}, strings.NewReader("\n")
		report, err := command.Output()
		if left, _ := os.ReadDir(temporary); len(left) > 0 || strings.Contains(string(report), temporary) {
			t.Errorf("it has left %v, or its report names the folder:\n%s", left, report)
		}
		return string(report), err
	}
	if report, err := selftest(); err == nil || !strings.Contains(report, "FAILED") || !strings.Contains(report, "need the free program restic") {
		t.Errorf("with no restic: %v\n%s", err, report)
	}
	restic, _ := exec.LookPath("restic")
	coop.Must(t, os.Symlink(restic, filepath.Join(installed, "keyroute-restic")))
	if report, err := selftest(); err != nil || strings.Count(report, "\nok ") != 8 {
		t.Errorf("%v\n%s", err, report)
	}
}

func TestAPackagesShortcutHasANewDeviceStartAtLogin(t *testing.T) {
	t.Parallel()
	home := t.TempDir()
	keyroute := func(args ...string) {
		command := exec.Command(coop.Program(t), args...)
		command.Env = []string{"HOME=" + home}
		coop.Run(t, command)
	}
	t.Cleanup(func() { keyroute("stop") })
	starts := func() bool {
		entries, _ := filepath.Glob(filepath.Join(home, "*/*/keyroute*.[dp]*"))
		return len(entries) > 0
	}
	if keyroute("open", "--no-browser"); starts() {
		t.Error("a plain `open` has changed the system")
	}
	if keyroute("open", "--no-browser", "--at-login"); !starts() {
		t.Error("nothing starts it at login")
	}
}
