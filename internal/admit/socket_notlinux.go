//go:build !linux

package admit

import "net"

// hungUp asks the system whether the client has closed the connection, even if bytes are still unread. Where that cannot
// tell, it is left to net/http to notice.
func hungUp(conn *net.TCPConn) (closed bool) {
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) {
			open, _, err := delivery(fd)
			closed = err == nil && !open
		})
	}
	return closed || err != nil
}

// hasSent cannot tell, so a held client that sends anyway waits for its turn, or until its body is spooled.
func hasSent(*net.TCPConn) bool { return false }
