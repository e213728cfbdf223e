package node

// A rescue often begins on a new device, with no catalog to ask. So set-up counts as the owner's word for the keys that it
// makes, until the node first hears from the laptops. No removal is confirmed before that. The word lies in the system's
// memory, from where no image can bring it back. Without such a place, or after a reboot, the owner is asked.

import (
	"os"
	"path/filepath"

	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/mesh/identity"
)

func setUpWordOf(device identity.Key) (path string, mayExist bool) {
	memory := lineage.Memory()
	return filepath.Join(memory, "set-up-"+device.String()), memory != ""
}

// GiveSetUpWord is for a member's device that its owner has just set up.
func GiveSetUpWord(device identity.Key) {
	if path, mayExist := setUpWordOf(device); mayExist {
		_ = os.WriteFile(path, nil, 0o600) // the keys then wait for the laptops
	}
}

func (n *Node) hasSetUpWord() bool {
	path, mayExist := setUpWordOf(n.Secret.Key())
	_, err := os.Stat(path)
	return mayExist && err == nil
}

func (n *Node) endSetUpWord() error {
	if path, mayExist := setUpWordOf(n.Secret.Key()); mayExist {
		return safefile.Remove(path)
	}
	return nil
}
