package s3

// A client that has given up on a write may make another through another gateway, which the first must not replace.
// net/http notices a closed connection only when its goroutine has had a turn, and a sleeping machine hears nothing.

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/flow"
	"keyroute.example/keyroute/internal/s3/refusal"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// The clock for elapsed time stops in a sleep, so that the wall clock gains on it by over leastSleep.
	leastSleep = time.Second
	// A machine that is paused may stop neither. It shows as leastPause between two beats.
	beatEvery, leastPause = time.Second, 8 * time.Second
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
	began, wall := time.Now(), now().Round(0)
	line, _ := ctx.Value(http.LocalAddrContextKey).(*line)
	return flow.WhileAwaited(ctx, func() error {
		switch {
		case line != nil && hungUp(line.conn):
			return refusal.ClientGone
		case now().Round(0).Sub(wall)-time.Since(began) > leastSleep:
			return errSlept
		case line != nil && line.pulse != nil && line.pulse.woke().After(began.Add(-backlogWait)):
			return errSlept
		}
		return nil
	})
}

// line is a connection's local address, which is all that net/http tells a handler of it through TLS.
type line struct {
	net.Addr
	conn   *net.TCPConn
	pulse  *pulse                 // nil if the client is on this machine, and so sleeps with it
	answer atomic.Pointer[answer] // in progress, if its client takes interim answers
}

// lines is a listener whose connections each have a line.
type lines struct {
	net.Listener
	pulse *pulse
}

// watchLines keeps a pulse until ctx ends.
func watchLines(ctx context.Context, listener net.Listener) net.Listener {
	p := &pulse{last: time.Now()}
	go func() {
		for wake.After(ctx, beatEvery) {
			p.woke()
		}
	}()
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

// pulse notices when the machine has slept or been paused.
type pulse struct {
	mu            sync.Mutex
	last, resumed time.Time
}

// woke is a beat. It returns when the machine last resumed, even if that is only now.
func (p *pulse) woke() time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if gap := now.Sub(p.last); gap > leastPause || now.Round(0).Sub(p.last.Round(0))-gap > leastSleep {
		p.resumed = now
	}
	p.last = now
	return p.resumed
}
