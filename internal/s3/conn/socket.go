package conn

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/clock"
)

const (
	// receiveBuffer keeps the kernel from taking in megabytes on each connection. A client's time-out starts
	// when its last byte is taken, and all that is buffered then has yet to cross the home's line.
	receiveBuffer = 256 << 10
	// sendBuffer lets a slow reader's progress be seen: the kernel takes more only once a third of it is free.
	sendBuffer = 256 << 10
)

// socket is what lies beneath a connection's TLS. It poses as the local address, which is all that shows through.
type socket struct {
	net.Addr
	tcp    *net.TCPConn
	remote *remote                // nil if the client is on this machine
	either *either                // nil unless the client may choose whether to use TLS
	pulse  *clock.Watch           // see admit.Client
	breaks *clock.Watch           // the same, wherever the client is
	answer atomic.Pointer[Answer] // in progress, if its client takes interim answers
}

// sockets is a listener whose connections each have a socket.
type sockets struct {
	net.Listener
	pulse *clock.Watch
}

// withSockets keeps a pulse until ctx ends.
func withSockets(ctx context.Context, listener net.Listener) net.Listener {
	pulse := clock.Wall(nil).Watch(clock.Breaks{Look: time.Second, Pause: clock.BusyPause, Sleep: admit.LeastSleep})
	go pulse.Run(ctx, nil)
	return sockets{listener, pulse}
}

func (l sockets) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn, err
	}
	// Without these the connection still works.
	_ = tcp.SetReadBuffer(receiveBuffer)
	_ = tcp.SetWriteBuffer(sendBuffer)
	s := &socket{Addr: tcp.LocalAddr(), tcp: tcp, breaks: l.pulse}
	if isRemote(tcp) {
		s.pulse = l.pulse
	}
	return socketConn{tcp, s}, nil
}

type socketConn struct {
	*net.TCPConn
	socket *socket
}

func (c socketConn) LocalAddr() net.Addr { return c.socket }

// link is a connection, as its requests know it.
type link struct {
	raw      net.Conn
	socket   *socket         // nil if it is not TCP
	stopping context.Context // ends when its request is to get errStopping
}

// linkKey finds the link in a request's context, which is net/http's only way from a connection to its handler.
type linkKey struct{}

func linkOf(ctx context.Context) link {
	l, served := ctx.Value(linkKey{}).(link)
	if !served {
		l.stopping = context.Background()
	}
	return l
}
