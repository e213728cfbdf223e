//go:build unix

package upgrades

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/control"
)

// A service manager starts a node again unless it ends with 0. An upgraded node tells its supervisor instead.
func TestAStopByCommandEndsWellThoughTheLastWritesFail(t *testing.T) {
	program := coop.Program(t)
	t.Parallel()
	device := newStreet(t, program, 3, 1).voters[0]
	device.Terminate()
	coop.Must(t, os.Mkdir(filepath.Join(device.Dir, "peers.json.new"), 0o700)) // which no file can be written over
	for _, supervised := range []bool{false, true} {
		var words, log bytes.Buffer
		node := exec.CommandContext(t.Context(), program, "run", "--dir", device.Dir)
		if supervised {
			node.Args = append(node.Args, "--supervised")
		}
		node.Stdout, node.Stderr = &words, &log
		_, err := node.StdinPipe()
		coop.Must(t, err)
		coop.Must(t, node.Start())
		coop.Eventually(t, time.Minute, func() error {
			commands, err := control.Dial(device.Dir)
			if err != nil {
				return err
			}
			return commands.Ready(t.Context())
		})
		device.Keyroute("stop")
		if err := node.Wait(); err != nil || supervised && words.String() != "stopped\n" {
			t.Errorf("the node says %q, and ends with %v:\n%s", &words, err, &log)
		}
		if !strings.Contains(log.String(), "peers.json.new") {
			t.Errorf("the log does not name the failure:\n%s", &log)
		}
	}
}
