package launch

import (
	"os/exec"
	"testing"

	"golang.org/x/sys/windows"

	"keyroute.example/keyroute/internal/knownbug"
)

func TestTheCommandsOfAServicesNodeFollowItsUpgrade(t *testing.T) {
	if windows.GetCurrentProcessToken().IsElevated() {
		t.Skip("an administrator's commands follow no node")
	}
	if knownbug.Open(t, "windows-service-programs", `install that release by hand`) {
		return
	}
	const allServices = "*S-1-5-80-0"
	dir := t.TempDir()
	if out, err := exec.Command("icacls", dir, "/grant", allServices+":(OI)(CI)M").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if err := checkForward(dir); err != nil {
		t.Error(err)
	}
}
