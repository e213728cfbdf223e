//go:build !linux

package udp

import (
	"net/netip"
	"time"
)

// controlRoom is ample for the messages that say where a packet arrived.
const controlRoom = 256

type batching struct {
	sourced bool // the system says at which address each packet arrives
	sources sources
}

func (c *Conn) enableBatching() {
	c.sourced, c.sources.sparing = c.LocalAddr().Addr().IsUnspecified() && askForSources(c.conn), true
}

func (c *Conn) read(handle Handler) error {
	// Windows reports a datagram larger than the buffer as an error.
	buf, control := make([]byte, 1<<16), make([]byte, controlRoom)
	for {
		n, from, local, err := c.receive(buf, control)
		if err != nil {
			return err
		}
		now := time.Now()
		if local.Is4() { // routers forward no other
			c.sources.note(unmap(from), local, now)
		}
		handle(unmap(from), buf[:n], now)
	}
}

func (c *Conn) receive(buf, control []byte) (n int, from netip.AddrPort, local netip.Addr, err error) {
	if !c.sourced {
		n, from, err = c.conn.ReadFromUDPAddrPort(buf)
		return n, from, local, err
	}
	n, size, _, from, err := c.conn.ReadMsgUDPAddrPort(buf, control)
	if err == nil {
		local = parseSource(control[:size]).Unmap()
	}
	return n, from, local, err
}

func (c *Conn) write(to netip.AddrPort, packets [][]byte) error {
	if from := c.sources.of(to); from.IsValid() {
		for control := sourceMessage(from); len(packets) > 0; packets = packets[1:] {
			if _, _, err := c.conn.WriteMsgUDPAddrPort(packets[0], control, to); err != nil {
				break // the address may be gone
			}
		}
	}
	return c.writeEach(to, packets)
}
