package s3

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"

	"keyroute.example/keyroute/internal/s3/refusal"
)

// Region is the region that clients are told to use. Any would do, but boto3 presigns with SigV4 only
// for a region that it does not know to be old.
const Region = "keyroute"

const (
	// maxConnections and maxHead bound the memory that clients can hold before they have shown a key.
	maxConnections = 1024
	maxHead        = 32 << 10
	// headWait is how long a client may take over a request's head.
	headWait = 30 * time.Second
	// keepIdle outlasts clients' own idle timers, so that it is they who close a connection, between requests.
	keepIdle = 5 * time.Minute
	// stopWait is how long requests in progress get to finish when the node stops.
	stopWait = 2 * time.Second
	// refuseWait is how long those that are left then get to tell their clients so. A body that is still coming is drained first.
	refuseWait = drainWait + time.Second
	// receiveBuffer keeps the kernel from taking in megabytes on each connection. A client's time-out starts
	// when its last byte is taken, and all that is buffered then has yet to cross the home's line.
	receiveBuffer = 256 << 10
	// sendBuffer lets a slow reader's progress be seen: the kernel takes more only once a third of it is free.
	sendBuffer = 256 << 10
)

// errStopping is better than a closed connection, which the aws cli does not report if it ends its last try.
var errStopping = refusal.Overdue.Because("the gateway is stopping")

// stoppingKey finds, in a request's context, a context that ends when the request is to get errStopping.
type stoppingKey struct{}

// atStop is context.AfterFunc for that moment.
func atStop(r *http.Request, f func()) (stop func() bool) {
	stopping, ok := r.Context().Value(stoppingKey{}).(context.Context)
	if !ok {
		stopping = context.Background()
	}
	return context.AfterFunc(stopping, f)
}

// Serve serves a handler from New until ctx ends, and closes the listener. tlsConfig may be nil.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, tlsConfig *tls.Config) error {
	clients := &connections{open: map[net.Conn]bool{}, place: map[net.Conn]*list.Element{}}
	stopping, refuseAll := context.WithCancel(context.WithoutCancel(ctx))
	defer refuseAll()
	server := &http.Server{
		BaseContext: func(net.Listener) context.Context {
			return context.WithValue(context.Background(), stoppingKey{}, stopping)
		},
		Handler:           handler,
		MaxHeaderBytes:    maxHead,
		ReadHeaderTimeout: headWait,
		IdleTimeout:       keepIdle,
		ConnState:         clients.track,
		ConnContext:       func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	listener = netutil.LimitListener(watchLines(ctx, smallBuffers{listener}), maxConnections)
	if tlsConfig != nil {
		listener = tls.NewListener(listener, tlsConfig)
	}
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
	}
	defer time.AfterFunc(stopWait, refuseAll).Stop()
	grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), stopWait+refuseWait)
	defer cancel()
	if err := server.Shutdown(grace); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	clients.cut()
	return server.Close()
}

type smallBuffers struct{ net.Listener }

func (l smallBuffers) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		_, _ = tcp.SetReadBuffer(receiveBuffer), tcp.SetWriteBuffer(sendBuffer) // without them the connection still works
	}
	return conn, err
}
