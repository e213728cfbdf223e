package autostart

import (
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/knownbug"
)

// `keyroute stop` ends the node with 0, and systemd starts it again after that under these two policies.
func TestAServiceLeavesAStoppedNodeStopped(t *testing.T) {
	if knownbug.Open(t, "service-restarts-stopped-node", `the unit has Restart=`) {
		return
	}
	for _, policy := range []string{"Restart=always", "Restart=on-success"} {
		if strings.Contains(unit, policy) && !strings.Contains(unit, "RestartPreventExitStatus=") {
			t.Error("the unit has", policy)
		}
	}
}
