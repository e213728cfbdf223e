package e2e

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/url"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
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
		coop.Eventually(t, time.Minute, func() error { // it is refused until the holder has taken over
			_, err := owner.s3().ListBuckets(t.Context(), nil, func(o *s3.Options) { o.RetryMaxAttempts = 1 })
			if errors.Is(err, syscall.ECONNREFUSED) {
				return err
			}
			contains(t, fmt.Sprint(err), "node is stopped or restarting")
			return nil
		})
		owner.start()
		coop.Eventually(t, time.Minute, func() error {
			_, err := owner.s3().ListBuckets(t.Context(), nil)
			return err
		})
	}
}

// anotherUserShares asks the kernel to share the port. A socket belongs to its thread's user for files.
func anotherUserShares(t *testing.T, address string) bool {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const nobody = 65534
	coop.Must(t, unix.Setfsuid(nobody))
	defer unix.Setfsuid(0)
	sharing := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { coop.Must(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)) })
	}}
	listener, err := sharing.Listen(t.Context(), "tcp", address)
	if err == nil {
		listener.Close()
	}
	return err == nil
}
