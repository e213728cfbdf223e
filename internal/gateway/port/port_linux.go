package port

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"keyroute.example/keyroute/internal/wake"
)

// Listen opens the port, beside Hold if that has it. It fails if anything listens there already.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	defer takeTurn(ctx)()
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err == nil {
		if raw, err := listener.(*net.TCPListener).SyscallConn(); err == nil {
			_ = share("", "", raw) // without it, Hold waits for the node to stop
		}
		return listener, nil
	}
	if !errors.Is(err, unix.EADDRINUSE) || answers(ctx, address) {
		return nil, err
	}
	return (&net.ListenConfig{Control: share}).Listen(ctx, "tcp", address)
}

// takeTurn keeps two nodes of one user from both finding that nothing answers. Any user can take the socket's name,
// so after turnWait a node goes on without it.
func takeTurn(ctx context.Context) (end func()) {
	const turnWait, poll = 5 * time.Second, 10 * time.Millisecond
	for range turnWait / poll {
		turn, err := new(net.ListenConfig).ListenPacket(ctx, "unixgram", fmt.Sprint("@keyroute-port-", os.Geteuid()))
		if err == nil {
			return func() { _ = turn.Close() }
		}
		if !errors.Is(err, unix.EADDRINUSE) || !wake.After(ctx, poll) {
			break
		}
	}
	return func() {}
}

func answers(ctx context.Context, address string) bool {
	conn, err := (&net.Dialer{Timeout: lookEvery}).DialContext(ctx, "tcp", address)
	if err == nil {
		_ = conn.Close()
	}
	return !errors.Is(err, unix.ECONNREFUSED)
}

func share(_, _ string, raw syscall.RawConn) (err error) {
	closed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	return errors.Join(closed, err)
}

// reserve sets no SO_REUSEADDR, which would let any user listen beside it.
func reserve(at *net.TCPAddr) (io.Closer, error) {
	family, address := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Port: at.Port, Addr: [16]byte(at.IP.To16())})
	if v4 := at.IP.To4(); v4 != nil {
		family, address = unix.AF_INET, &unix.SockaddrInet4{Port: at.Port, Addr: [4]byte(v4)}
	}
	fd, err := unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(fd), at.String())
	if err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1); err == nil {
		err = unix.Bind(fd, address)
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}
