package s3

// A client that has given up on a write may make another through another gateway, which the first must not replace.
// net/http notices a closed connection only when its goroutine has had a turn, and a sleeping machine hears nothing.

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/flow"
	"keyroute.example/keyroute/internal/s3/refusal"
)

const (
	// leastSleep is more than a machine's clocks drift apart during a request.
	leastSleep = time.Second
	// backlogWait is how long after waking a request may be one that the kernel took in before the sleep.
	backlogWait = 2 * time.Second
	// halfCloseWithin is sooner than any client gives up.
	halfCloseWithin = 100 * time.Millisecond
)

var errSlept = refusal.Overdue.Because("the gateway slept during the request, and cannot tell whether its client has given up: send it again")

// whileConnected ends with the client's side of the connection. But a simple client closes that side as soon as it has
// sent its request, and waits for the answer. That looks like giving up, so only a read can go on.
func whileConnected(r *http.Request) (context.Context, context.CancelCauseFunc) {
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return context.WithCancelCause(r.Context())
	}
	began := time.Now()
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(r.Context()))
	stop := context.AfterFunc(r.Context(), func() {
		if time.Since(began) >= halfCloseWithin {
			cancel(refusal.ClientGone)
		}
	})
	return ctx, func(cause error) { stop(); cancel(cause) }
}

// whileAwaited has a request's writes fail once its client may have given up.
func whileAwaited(ctx context.Context, now func() time.Time) context.Context {
	began := clock.Wall(now).Now()
	line, _ := ctx.Value(http.LocalAddrContextKey).(*line)
	return flow.WhileAwaited(ctx, func() error {
		switch {
		case line != nil && hungUp(line.conn):
			return refusal.ClientGone
		case began.Asleep() > leastSleep:
			return errSlept
		case line != nil && line.pulse != nil && resumedLately(line.pulse, began):
			return errSlept
		}
		return nil
	})
}

// line is a connection's local address, which is all that net/http tells a handler of it through TLS.
type line struct {
	net.Addr
	conn   *net.TCPConn
	pulse  *clock.Watch           // nil if the client is on this machine, and so sleeps with it
	answer atomic.Pointer[answer] // in progress, if its client takes interim answers
}

// lines is a listener whose connections each have a line.
type lines struct {
	net.Listener
	pulse *clock.Watch
}

// watchLines keeps a pulse until ctx ends.
func watchLines(ctx context.Context, listener net.Listener) net.Listener {
	p := clock.Wall(nil).Watch(clock.Breaks{Look: time.Second, Pause: clock.BusyPause, Sleep: leastSleep})
	go p.Run(ctx, nil)
	return lines{listener, p}
}

func (l lines) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return conn, err
	}
	c := lineConn{tcp, &line{Addr: tcp.LocalAddr(), conn: tcp}}
	if from, _ := tcp.RemoteAddr().(*net.TCPAddr); from == nil || !from.IP.IsLoopback() {
		c.line.pulse = l.pulse
	}
	return c, nil
}

type lineConn struct {
	*net.TCPConn
	line *line
}

func (c lineConn) LocalAddr() net.Addr { return c.line }

// resumedLately reports whether a request may have waited in the listener's backlog during a sleep or a pause.
func resumedLately(pulse *clock.Watch, began clock.Instant) bool {
	resumed := pulse.Resumed()
	return !resumed.IsZero() && resumed.Awake() < began.Awake()+backlogWait
}
