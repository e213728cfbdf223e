package conn

import (
	"bufio"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// handshakeRecord is the first byte of every TLS connection. No request of HTTP begins with it.
const handshakeRecord = 0x16

// either is a connection from this machine, which has TLS if its client begins with a handshake. It finds that out at its
// first read, so that a silent client holds up no other, and counts among the open connections.
type either struct {
	net.Conn // the socket
	config   *tls.Config

	choose sync.Once
	chosen net.Conn
	secure atomic.Pointer[tls.Conn] // nil unless that is chosen
}

// peeked is a connection whose first bytes have been looked at.
type peeked struct {
	net.Conn
	reader *bufio.Reader
}

func (p peeked) Read(b []byte) (int, error) { return p.reader.Read(b) }

func (e *either) layer() net.Conn {
	e.choose.Do(func() {
		const leastBuffer = 16 // larger reads pass it by
		plain := peeked{e.Conn, bufio.NewReaderSize(e.Conn, leastBuffer)}
		e.chosen = plain
		if first, err := plain.reader.Peek(1); err == nil && first[0] == handshakeRecord {
			e.secure.Store(tls.Server(plain, e.config))
			e.chosen = e.secure.Load()
		}
	})
	return e.chosen
}

func (e *either) Read(b []byte) (int, error) { return e.layer().Read(b) }

func (e *either) Write(b []byte) (int, error) { return e.layer().Write(b) }

func (e *either) Close() error {
	if secure := e.secure.Load(); secure != nil {
		return secure.Close()
	}
	return e.Conn.Close()
}

// The next three are those of a tls.Conn, by which package lobby knows to close a connection from beneath.

func (e *either) NetConn() net.Conn { return e.Conn }

func (e *either) ConnectionState() tls.ConnectionState { return tls.ConnectionState{} }

func (e *either) CloseWrite() error {
	if secure := e.secure.Load(); secure != nil {
		return secure.CloseWrite()
	}
	return e.LocalAddr().(*socket).tcp.CloseWrite()
}

// IsSecure reports whether a request has come by TLS. net/http asks a connection that before it can know.
func IsSecure(r *http.Request) bool {
	if l, _ := r.Context().Value(linkKey{}).(link); l.socket != nil && l.socket.either != nil {
		return l.socket.either.secure.Load() != nil
	}
	return r.TLS != nil
}

// byLayer gives plain the requests whose client could have had TLS, and has done without.
func byLayer(secure, plain http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		beneath := linkOf(r.Context()).socket
		if hasChosen := beneath != nil && beneath.either != nil; hasChosen && !IsSecure(r) {
			plain.ServeHTTP(w, r)
			return
		}
		secure.ServeHTTP(w, r)
	})
}
