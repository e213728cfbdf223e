package udp

import (
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"keyroute.example/keyroute/mesh/budget"
)

// reopening spaces the attempts to replace a socket that fails again at once, or whose address is not to be had.
var reopening = budget.Backoff{First: 50 * time.Millisecond, Max: 5 * time.Second}

// Port is a UDP port that outlasts its socket. Macs come out of sleep with sockets that only return errors, so a
// socket that has failed is replaced by a new one on the same address.
type Port struct {
	address netip.AddrPort
	closed  chan struct{}

	mu   sync.Mutex
	conn *Conn
}

// OpenPort is Listen for a Port.
func OpenPort(addr string) (*Port, error) {
	conn, err := Listen(addr)
	if err != nil {
		return nil, err
	}
	return &Port{address: conn.LocalAddr(), closed: make(chan struct{}), conn: conn}, nil
}

// LocalAddr is the address that the port is bound to.
func (p *Port) LocalAddr() netip.AddrPort { return p.address }

// Another opens a socket on the same address and any port.
func (p *Port) Another() (*Conn, error) {
	return Listen(netip.AddrPortFrom(p.address.Addr(), 0).String())
}

func (p *Port) socket() *Conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.conn
}

// Write is as Conn.Write. Most errors mean only that there is no route.
func (p *Port) Write(to netip.AddrPort, packets ...[]byte) error {
	conn := p.socket()
	err := conn.Write(to, packets...)
	p.wrote(conn, err)
	return err
}

// WriteWhole is as Conn.WriteWhole.
func (p *Port) WriteWhole(to netip.AddrPort, packet []byte) error {
	return p.socket().WriteWhole(to, packet)
}

// wrote ends a socket that a write has shown to be broken, which makes its reader replace it.
func (p *Port) wrote(conn *Conn, err error) {
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ENOTCONN) {
		_ = conn.Close()
	}
}

// Read calls handle for each packet until Close. It calls replaced each time that it has tried to replace the
// socket, with the error that ended the old one and any that kept it from opening a new one.
func (p *Port) Read(handle Handler, replaced func(cause, failure error)) {
	var wait time.Duration
	for {
		conn, opened := p.socket(), time.Now()
		cause := conn.read(handle)
		_ = conn.Close()
		if time.Since(opened) > reopening.Max {
			wait = 0
		}
		for {
			select {
			case <-p.closed:
				return
			case <-time.After(wait):
			}
			wait = reopening.Next(wait)
			err := p.reopen()
			if errors.Is(err, net.ErrClosed) {
				return
			}
			replaced(cause, err)
			if err == nil {
				break
			}
		}
	}
}

func (p *Port) reopen() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-p.closed:
		return net.ErrClosed
	default:
	}
	conn, err := Listen(p.address.String())
	if err == nil {
		p.conn = conn
	}
	return err
}

// Close closes the port and ends Read. It must be called only once.
func (p *Port) Close() error {
	p.mu.Lock()
	close(p.closed)
	conn := p.conn
	p.mu.Unlock()
	if err := conn.Close(); !errors.Is(err, net.ErrClosed) {
		return err
	}
	return nil
}
