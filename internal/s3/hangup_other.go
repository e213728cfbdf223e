//go:build !linux

package s3

import "net"

// hungUp leaves it to net/http to notice a closed connection.
func hungUp(*net.TCPConn) bool { return false }

// hasSent cannot tell, so a held client that sends anyway waits for its turn or for longestHold.
func hasSent(*net.TCPConn) bool { return false }
