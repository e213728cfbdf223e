package conn

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/admit/lobby"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/s3/client"
	"keyroute.example/keyroute/internal/s3/spool"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// ClientIdle is how long a client may neither send nor take a byte while it holds a place.
	ClientIdle = 2 * time.Minute
	// drainWait bounds the reading of a refused body. Many clients read no answer until they have sent it
	// all, and would report a broken pipe in place of the cause.
	drainWait = 3 * time.Second
	// halfCloseWithin is sooner than any client gives up.
	halfCloseWithin = 100 * time.Millisecond
	// hangUpLook is how often a request with a body asks whether its client has hung up.
	hangUpLook = time.Second
)

// Door is what all of a gateway's exchanges share.
type Door struct {
	Queue *admit.Queue
	Spool *spool.Dir // may be nil
	Wall  clock.Wall
}

// Exchange is one HTTP request and its answer.
type Exchange struct {
	Profile client.Profile
	Client  *admit.Client
	Place   *admit.Request
	Answer  *Answer

	ctx      context.Context // of the body's waits, as a Read takes none
	request  *http.Request
	control  *http.ResponseController
	spool    *spool.Dir
	body     *body       // nil until it is asked for
	stopping atomic.Bool // the request is to get errStopping
	signed   bool        // its signature has been checked
	probes   probes
	breaks   *clock.Watch // nil if it is not TCP
	watches  []func() bool
}

// Begin takes a request in. The caller must End the exchange. The context ends when the request is to be given up,
// and its cause says why.
func (d Door) Begin(w http.ResponseWriter, r *http.Request) (context.Context, *Exchange) {
	began, over := time.Now(), linkOf(r.Context())
	x := &Exchange{
		Profile: client.Of(r),
		Client:  &admit.Client{Asked: d.Wall.Now()},
		request: r,
		control: http.NewResponseController(w),
		spool:   d.Spool,
	}
	if over.socket != nil {
		x.Client.Socket, x.Client.Pulse = over.socket.tcp, over.socket.pulse
		x.breaks = over.socket.breaks
	}

	// A request ends with the client's side of the connection. But a simple client closes that side as soon as it has
	// sent its request, and waits for the answer. That looks like giving up, so only a read can go on.
	ctx := r.Context()
	reads := r.Method == http.MethodGet || r.Method == http.MethodHead
	if reads {
		ctx = context.WithoutCancel(ctx)
	}
	ctx, x.Place = d.Queue.Arrive(ctx, bodyLength(r))
	x.ctx = ctx
	if reads {
		x.watch(r.Context(), func() {
			if time.Since(began) >= halfCloseWithin {
				x.Place.End(admit.ErrGone)
			}
		})
	}
	x.watch(lobby.Closed(r.Context()), func() { x.Place.End(admit.ErrGone) })
	x.watch(over.stopping, func() {
		x.stopping.Store(true)
		x.Place.End(errStopping)
	})

	x.Answer = newAnswer(w, x, over)
	if r.ContentLength != 0 { // net/http itself reads a body that the operation does not, and sets no deadline
		_ = x.control.SetReadDeadline(began.Add(ClientIdle))
		x.watchForHangUp()
	} else if x.expectsContinue() {
		// net/http skips this for an empty body, and botocore then misreads the connection's next answer.
		x.Answer.WriteHeader(http.StatusContinue)
	}
	return ctx, x
}

func (x *Exchange) watch(ctx context.Context, ended func()) {
	x.watches = append(x.watches, context.AfterFunc(ctx, ended))
}

// watchForHangUp ends a request whose client has gone while its body is unread. net/http would notice that only at the
// body's end, after the blocks had waited for the line and crossed it.
func (x *Exchange) watchForHangUp() {
	if x.Client.Socket == nil {
		return
	}
	ctx, stop := context.WithCancel(x.ctx)
	first := time.AfterFunc(hangUpLook, func() {
		for !errors.Is(x.Client.StillWaits(), admit.ErrGone) {
			if !wake.After(ctx, hangUpLook) {
				return
			}
		}
		x.Place.End(admit.ErrGone)
	})
	x.watches = append(x.watches, func() bool {
		stop()
		return first.Stop()
	})
}

// AfterBreak reports whether the request has arrived just as this machine came out of a sleep or a pause.
func (x *Exchange) AfterBreak() bool {
	return errors.Is((&admit.Client{Asked: x.Client.Asked, Pulse: x.breaks}).StillWaits(), admit.ErrSlept)
}

// Header is the request's own, which a form's fields do not replace.
func (x *Exchange) Header() http.Header { return x.request.Header }

// LetIn says that the request has shown a key. Until then its connection may be closed to make room for another.
func (x *Exchange) LetIn() {
	x.signed = true
	lobby.LetIn(x.request.Context())
}

// End hands the connection back to net/http.
func (x *Exchange) End() {
	x.Answer.end()
	for _, stop := range x.watches {
		stop()
	}
	x.Place.Leave()
}

func (x *Exchange) expectsContinue() bool {
	return strings.EqualFold(x.request.Header.Get("Expect"), "100-continue")
}

// Body returns the request's body. Its first Read gives the client leave to send, once the line has room.
func (x *Exchange) Body() io.Reader {
	x.body = &body{x: x}
	return x.body
}

// BodyBegun reports whether any of the body has been asked of the client.
func (x *Exchange) BodyBegun() bool { return x.body != nil && x.body.begun.Load() }

// StopBody ends all reading of the body, and returns once the connection is free.
func (x *Exchange) StopBody() {
	if x.body != nil {
		x.body.stop()
	}
}

// Refuse answers with an error, and reads what is left of the body. The headers have been set.
func (x *Exchange) Refuse(status int, document []byte) {
	ended := x.request.ContentLength == 0 || (x.body != nil && x.body.ended.Load())
	uninvited := x.expectsContinue() && !x.BodyBegun()
	if !ended && !uninvited {
		x.drain()
	}
	x.Answer.WriteHeader(status)
	_, _ = x.Answer.Write(document) // a failure breaks the connection, and there is no one left to tell
	// Reading first would have invited the body. It may be coming all the same: clients wait a second for leave.
	if !ended && uninvited {
		x.Flush()
		x.drain()
	}
}

func (x *Exchange) drain() {
	_ = x.control.SetReadDeadline(time.Now().Add(drainWait))
	_, _ = io.Copy(io.Discard, x.request.Body)
}

// Flush sends what has been written. A failure ends the request's context.
func (x *Exchange) Flush() { _ = x.control.Flush() }

// HangUp sends what has been written, and closes the connection without the end of the answer.
func (x *Exchange) HangUp() {
	x.Flush()
	// In HTTP/1.0 a plain end is that of a whole answer. So the connection is reset, below any TLS.
	if tcp := x.Client.Socket; tcp != nil && !x.request.ProtoAtLeast(1, 1) {
		_ = tcp.SetLinger(0)
		_ = tcp.Close()
	}
	if conn, _, err := x.control.Hijack(); err == nil {
		_ = conn.Close()
	}
}

// BreakOff ends an answer that cannot be whole, so that no client takes it for that. It does not return.
func (x *Exchange) BreakOff() {
	x.Answer.reset()
	panic(http.ErrAbortHandler) // how net/http is told to break the connection
}
