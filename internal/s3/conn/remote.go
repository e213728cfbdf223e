package conn

// A client on another machine may give up while its path is cut, and its connection then seems open. To find out, the
// gateway sends it a byte. The client's system acknowledges that only if the client still has the connection open.
// A keepalive would not do, as the system acknowledges one for a closed connection too.
//
// HTTP has no spare bytes, but every answer begins alike. So the gateway encrypts a letter of that early, and sends the
// TLS record a byte at a time.

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/s3/refusal"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// answerStart begins every answer, interim or final. It is good for over 150 probes.
	answerStart = "HTTP/1."
	// After promptProbes, each probe that uses it up waits probeStep longer than the last. More writes then share one,
	// and it lasts for 50 s.
	promptProbes, probeStep = 16, 5 * time.Millisecond
)

var errNoProbe = refusal.Overdue.Because("the request has taken too long for the gateway to tell " +
	"whether its client still waits: send it again, with fewer keys if it is a batch")

// secured is a listener with TLS.
type secured struct {
	net.Listener
	config  *tls.Config
	orPlain bool // for clients on this machine
}

func (l secured) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	s, isTCP := conn.LocalAddr().(*socket)
	if isTCP && !isRemote(conn) && l.orPlain {
		s.either = &either{Conn: conn, config: l.config}
		return s.either, nil
	}
	if !isTCP || !isRemote(conn) {
		return tls.Server(conn, l.config), nil
	}
	beneath := &trickle{Conn: conn}
	s.remote = &remote{Conn: tls.Server(beneath, l.config), trickle: beneath}
	return s.remote, nil
}

func isRemote(conn net.Conn) bool {
	from, isTCP := conn.RemoteAddr().(*net.TCPAddr)
	return isTCP && !from.IP.IsLoopback()
}

// remote is a connection from another machine, above its TLS.
type remote struct {
	*tls.Conn
	trickle *trickle
	early   atomic.Int32 // how much of answerStart has been sent before its time
}

// Write leaves out what has been sent early.
func (r *remote) Write(p []byte) (int, error) {
	sent := min(int(r.early.Load()), len(p))
	r.early.Add(int32(-sent))
	n, err := r.Conn.Write(p[sent:])
	return sent + n, err
}

// sendEarly writes the next letter of answerStart.
func (r *remote) sendEarly() error {
	_, err := r.Conn.Write([]byte{answerStart[r.early.Add(1)-1]})
	return err
}

// trickle lies beneath TLS, and can hold records back.
type trickle struct {
	net.Conn

	mu      sync.Mutex
	holding bool
	held    []byte
}

// Write first sends all that is held, unless it is to hold more.
func (t *trickle) Write(p []byte) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.holding {
		t.held = append(t.held, p...)
		return len(p), nil
	}
	if err := t.release(len(t.held)); err != nil {
		return 0, err
	}
	return t.Conn.Write(p)
}

// drip sends one byte. If none is held, it first holds what refill writes.
func (t *trickle) drip(refill func() error) (err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.held) == 0 {
		t.holding = true
		t.mu.Unlock()
		err = refill()
		t.mu.Lock()
		t.holding = false
	}
	if err == nil && (len(t.held) == 0 || t.release(1) != nil) {
		return admit.ErrGone
	}
	return err
}

// release needs t.mu.
func (t *trickle) release(n int) (err error) {
	if n > 0 {
		_, err = t.Conn.Write(t.held[:n])
		t.held = t.held[n:]
	}
	return err
}

// probes are those of one request.
type probes struct {
	sent atomic.Int64

	mu           sync.Mutex // held while one is out
	acknowledged int64
	err          error
}

// Confirm returns nil once the client has shown that it was still waiting at the time of the call. One on this machine
// need not, as the system knows at once when it leaves. Calls at the same time share a probe.
func (x *Exchange) Confirm(ctx context.Context) error {
	if x.Answer.remote == nil {
		return nil
	}
	p := &x.probes
	earlier := p.sent.Load()
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.err != nil || p.acknowledged > earlier {
		return p.err
	}
	if x.HasFewProbes() {
		wake.After(ctx, time.Duration(p.acknowledged-promptProbes)*probeStep)
	}
	p.sent.Add(1)
	if p.err = x.Answer.probe(); p.err == nil {
		p.err = x.Client.AwaitReceipt(ctx)
	}
	p.acknowledged++
	return p.err
}

// HasFewProbes reports whether Confirm can be called only so often before the answer begins.
func (x *Exchange) HasFewProbes() bool {
	a := x.Answer
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.remote != nil && a.raw == nil && !a.padded
}

// probe sends one byte.
func (a *Answer) probe() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended || a.begun && !a.padded {
		return admit.ErrGone // it has had its answer
	}
	a.allowWrite()
	return a.remote.trickle.drip(func() error {
		switch {
		case a.padded:
			a.pad(" ")
		case !a.interim && a.sentEarly() < len(answerStart):
			_ = a.remote.sendEarly() // nothing is held then, which drip reports
		case a.raw != nil:
			a.continueInterim()
		default:
			return errNoProbe
		}
		return nil
	})
}

func (a *Answer) sentEarly() int {
	if a.remote == nil {
		return 0
	}
	return int(a.remote.early.Load())
}
