//go:build linux

package openbugs

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/need"
)

func TestMain(m *testing.M) { coop.Main(m) }

// play runs a script of testdata, which makes namespaces of its own. It exits with 0 only if the promise holds.
// Run by hand, a script takes the argument "control", which leaves the bug's trigger out.
func play(t *testing.T, script string) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("namespaces need root")
	}
	need.Programs(t, "chromium", "ip", "nft", "unshare")
	need.Python(t, "python3", "boto3")
	scripts, err := filepath.Abs("testdata")
	coop.Must(t, err)
	command := exec.CommandContext(t.Context(), "python3", filepath.Join(scripts, script))
	command.Dir = "../.."
	command.Env = append(os.Environ(), "PYTHONPATH="+scripts, "PYTHONDONTWRITEBYTECODE=1", "KEYROUTE="+coop.Program(t))
	if output, err := command.CombinedOutput(); err != nil {
		t.Errorf("%s: %v\n%s", script, err, output)
	}
}
