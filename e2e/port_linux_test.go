package e2e

import (
	"bufio"
	"errors"
	"net"
	"net/url"
	"runtime"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/gateway/port"
)

// The second service that `keyroute service install` makes holds the port.
func TestAServicesS3PortCannotBeTaken(t *testing.T) {
	owner := town(t, 3, 3, time.Hour).people[0]
	endpoint, err := url.Parse(*owner.s3().Options().BaseEndpoint)
	coop.Must(t, err)
	owner.set(map[string]any{"s3": endpoint.Host})
	holder := owner.command("service", "hold")
	out, err := holder.StdoutPipe()
	coop.Must(t, err)
	holder.Stderr = holder.Stdout
	coop.Must(t, holder.Start())
	defer func() { _, _ = holder.Process.Kill(), holder.Wait() }()
	said, _ := bufio.NewReader(out).ReadString('\n')
	contains(t, said, "The S3 address is")

	for range 2 { // the node comes before the holder, and then after it
		if second, err := port.Listen(t.Context(), endpoint.Host); err == nil {
			second.Close()
			t.Error("a second node shares the port")
		}
		owner.crash()
		for _, address := range []string{endpoint.Host, ":" + endpoint.Port(), "[::1]:" + endpoint.Port()} {
			if taken, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address); err == nil {
				taken.Close()
				t.Errorf("another program took %s", address)
			}
		}
		if unix.Geteuid() == 0 && anotherUserShares(t, endpoint.Host) {
			t.Error("another user shares the port")
		}
		if _, err := new(net.Dialer).DialContext(t.Context(), "tcp", endpoint.Host); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("a client is not refused: %v", err)
		}
		owner.start()
		coop.Eventually(t, time.Minute, func() error {
			_, err := owner.s3().ListBuckets(t.Context(), nil)
			return err
		})
	}
}

// anotherUserShares does as the node does. A socket belongs to its thread's user for files.
func anotherUserShares(t *testing.T, address string) bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const nobody = 65534
	coop.Must(t, unix.Setfsuid(nobody))
	defer unix.Setfsuid(0)
	listener, err := port.Listen(t.Context(), address)
	if err == nil {
		listener.Close()
	}
	return err == nil
}
