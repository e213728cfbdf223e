package autostart

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
)

// `keyroute stop` ends the node with 0, and systemd starts it again after that under these two policies.
func TestAServiceLeavesAStoppedNodeStopped(t *testing.T) {
	for _, policy := range []string{"Restart=always", "Restart=on-success"} {
		if strings.Contains(unit, policy) && !strings.Contains(unit, "RestartPreventExitStatus=") {
			t.Error("the unit has", policy)
		}
	}
}

func TestAServiceStartsANodeAgainAfterASignal(t *testing.T) {
	home := underSystemd(t)
	_, err := Service{Name: "keyroute", Dir: "/node"}.Install(t.Context())
	must(t, err)
	forced := fmt.Sprint("RestartForceExitStatus=", errInterrupted{}.ExitCode())
	for _, want := range []string{"Restart=on-failure", forced, serviceVariable + "=1"} {
		if !has(filepath.Join(home, ".config/systemd/user/keyroute.service"), want) {
			t.Error("the unit lacks", want)
		}
	}
}

func TestAServiceOutlivesAResticThatIsKilledForMemory(t *testing.T) {
	home := underSystemd(t)
	_, err := Service{Name: "keyroute", Dir: "/node"}.Install(t.Context())
	must(t, err)
	if !has(filepath.Join(home, ".config/systemd/user/keyroute.service"), "OOMPolicy=continue") {
		t.Error("systemd would stop the whole unit")
	}
}
