package lobby

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/wake"
)

// Where a connection is.
const inLobby, inside = true, false

// Conn is a Listener's connection.
type Conn struct {
	net.Conn
	from    *Listener
	machine netip.Addr // zero for this one, whose programs can each choose another loopback address
	closed  context.Context
	close   context.CancelFunc

	// These change under the listener's lock.
	waits atomic.Bool // in the lobby
	since time.Time
	sent  int
}

// tlsLayer is what a tls.Conn has beyond other connections.
type tlsLayer interface {
	ConnectionState() tls.ConnectionState
	CloseWrite() error
	NetConn() net.Conn
}

// secureConn shows net/http that a connection has TLS.
type secureConn struct {
	*Conn
	tlsLayer
}

func (c *Conn) charge() int { return max(c.sent-allowance, 0) }

func newConn(from *Listener, accepted net.Conn) *Conn {
	c := &Conn{Conn: accepted, from: from}
	c.closed, c.close = context.WithCancel(context.Background())
	c.waits.Store(inLobby)
	if remote, is := accepted.RemoteAddr().(*net.TCPAddr); is && !remote.IP.IsLoopback() {
		c.machine = remote.AddrPort().Addr()
	}
	return c
}

func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if plain, is := errors.AsType[tls.RecordHeaderError](err); is && plain.Conn != nil {
		// net/http tells a client of this mistake only if it has made the handshake itself.
		_, _ = io.WriteString(plain.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nThis port takes only HTTPS.\n")
		_ = plain.Conn.Close()
	}
	if c.waits.Load() {
		c.from.mu.Lock()
		defer c.from.mu.Unlock()
		if c.waits.Load() {
			c.from.setSent(c, c.sent+n)
		}
	}
	return n, err
}

// Close frees the connection's place.
func (c *Conn) Close() error {
	c.from.mu.Lock()
	c.from.remove(c)
	c.from.mu.Unlock()
	return c.Conn.Close()
}

func (c *Conn) moveTo(where bool) {
	c.from.mu.Lock()
	defer c.from.mu.Unlock()
	c.waits.Store(where)
	c.since = time.Now()
	c.from.setSent(c, 0)
	wake.Signal(c.from.changed)
}

// connKey finds the connection in a request's context.
type connKey struct{}

// LetIn says that the request with this context has shown a key. Its connection is then safe until it has been
// answered.
func LetIn(ctx context.Context) {
	if c, limited := ctx.Value(connKey{}).(*Conn); limited {
		c.moveTo(inside)
	}
}

// Closed returns a context that ends when the server closes the connection of the request with this context. The
// request's own does not end while its body is unread.
func Closed(ctx context.Context) context.Context {
	if c, limited := ctx.Value(connKey{}).(*Conn); limited {
		return c.closed
	}
	return context.Background()
}
