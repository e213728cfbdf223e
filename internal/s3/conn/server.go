package conn

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"keyroute.example/keyroute/internal/admit/lobby"
	"keyroute.example/keyroute/internal/s3/refusal"
)

const (
	// maxConnections and maxHead bound the memory that clients can hold before their requests have a place.
	maxConnections = 1024
	maxHead        = 32 << 10
	// headWait is how long a client may take over a request's head.
	headWait = 30 * time.Second
	// keepIdle outlasts clients' own idle timers, so that it is they who close a connection, between requests.
	keepIdle = 5 * time.Minute
	// stopWait is how long requests in progress get to finish when the node stops.
	stopWait = 2 * time.Second
	// refuseWait is how long those that are left then get to tell their clients so. A body that is still coming is
	// drained first.
	refuseWait = drainWait + time.Second
)

// errStopping is better than a closed connection, which the aws cli does not report if it ends its last try.
var errStopping = refusal.Overdue.Because("the gateway is stopping")

// Serve serves a handler until ctx ends, and closes the listener. tlsConfig may be nil on loopback.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, tlsConfig *tls.Config) error {
	return ServeEither(ctx, listener, handler, tlsConfig, nil)
}

// ServeEither is Serve. If plain is set, it answers the clients on this machine that do without a TLS which is on offer.
func ServeEither(ctx context.Context, listener net.Listener, handler http.Handler, tlsConfig *tls.Config, plain http.Handler) error {
	stopping, refuseAll := context.WithCancel(context.WithoutCancel(ctx))
	defer refuseAll()
	server := &http.Server{
		Handler:           handler,
		MaxHeaderBytes:    maxHead,
		ReadHeaderTimeout: headWait,
		IdleTimeout:       keepIdle,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			beneath, _ := c.LocalAddr().(*socket)
			return context.WithValue(ctx, linkKey{}, link{raw: c, socket: beneath, stopping: stopping})
		},
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	listener = withSockets(ctx, listener)
	if tlsConfig != nil {
		listener = secured{listener, tlsConfig, plain != nil}
	}
	if tlsConfig != nil && plain != nil {
		server.Handler = byLayer(handler, plain)
	}
	clients := lobby.Limit(server, listener, maxConnections)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(clients) }()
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
	cut(clients.Open())
	return server.Close()
}

// cut closes connections below TLS, whose own way of closing would tell a client that it has had everything.
func cut(open []*lobby.Conn) {
	for _, conn := range open {
		if beneath, ok := conn.LocalAddr().(*socket); ok {
			if a := beneath.answer.Load(); a != nil {
				// Closing is what ends a write to a client that takes nothing.
				time.AfterFunc(stopWait, func() { _ = beneath.tcp.Close() })
				a.beforeCut()
			}
			_ = beneath.tcp.Close()
		}
	}
}
