//go:build unix

package upgrades

import (
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/release/releasetest"
)

func TestADeviceTakesConnectionsWhileItsNewProgramStarts(t *testing.T) {
	if runtime.GOOS != "linux" && knownbug.Open(t, "upgrade-closes-port", `during the restart: .*connection refused`) {
		return
	}
	program := coop.Program(t)
	t.Parallel()
	s := newStreet(t, program, 3, 1)
	device, starting := s.voters[1], filepath.Join(t.TempDir(), "starting")
	s.carry(s.propose(releasetest.Bundle(t, "v9.0.0", script("v9.0.0", "touch "+starting+"; exec cat"))))
	s.says(device, "to v9.0.0", "upgrade", "install", "--yes")
	coop.Eventually(t, time.Minute, func() error {
		_, err := os.Stat(starting)
		return err
	})
	conn, err := net.Dial("tcp", strings.TrimPrefix(device.S3Endpoint, "http://"))
	if err != nil {
		t.Fatalf("during the restart: %v", err)
	}
	conn.Close()
}
