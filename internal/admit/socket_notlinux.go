//go:build !linux

package admit

import "net"

// hungUp leaves it to net/http to notice a closed connection.
func hungUp(*net.TCPConn) bool { return false }

// hasSent cannot tell, so a held client that sends anyway waits for its turn, or until its body is spooled.
func hasSent(*net.TCPConn) bool { return false }
