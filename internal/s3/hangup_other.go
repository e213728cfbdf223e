//go:build !linux

package s3

import "net"

// hungUp leaves it to net/http to notice a closed connection.
func hungUp(*net.TCPConn) bool { return false }
