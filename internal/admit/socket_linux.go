package admit

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// hungUp asks the kernel whether the client has closed the connection, even if bytes are still unread.
func hungUp(conn *net.TCPConn) bool { return shows(conn, unix.POLLRDHUP) }

// hasSent asks it whether there is anything to read.
func hasSent(conn *net.TCPConn) bool { return shows(conn, unix.POLLIN) }

// shows is also true of a connection that has failed.
func shows(conn *net.TCPConn, event int16) (shown bool) {
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			polled := []unix.PollFd{{Fd: int32(fd), Events: event}}
			for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
				_, err = unix.Poll(polled, 0)
			}
			shown = polled[0].Revents != 0
		})
	}
	return shown || err != nil
}

// delivery reports whether the connection is open at both ends, and whether all that was sent has been acknowledged.
func delivery(fd uintptr) (open, acknowledged bool, err error) {
	info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return false, false, err
	}
	return info.State == unix.BPF_TCP_ESTABLISHED, info.Unacked == 0 && info.Notsent_bytes == 0, nil
}
