package s3

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

// hungUp asks the kernel whether the client has closed the connection, even if bytes are still unread.
func hungUp(conn *net.TCPConn) (closed bool) {
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			polled := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
			for err := error(unix.EINTR); errors.Is(err, unix.EINTR); {
				_, err = unix.Poll(polled, 0)
			}
			closed = polled[0].Revents != 0
		})
	}
	return closed || err != nil
}
