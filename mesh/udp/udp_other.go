//go:build !linux

package udp

import (
	"net/netip"
	"time"
)

type batching struct{}

func (c *Conn) enableBatching() {}

func (c *Conn) read(handle Handler) error {
	buf := make([]byte, 1<<16) // Windows reports a datagram larger than the buffer as an error
	for {
		n, from, err := c.conn.ReadFromUDPAddrPort(buf)
		if err != nil {
			return err
		}
		handle(unmap(from), buf[:n], time.Now())
	}
}

func (c *Conn) write(to netip.AddrPort, packets [][]byte) error { return c.writeEach(to, packets) }
