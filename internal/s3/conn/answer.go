package conn

import (
	"cmp"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/admit"
)

const (
	// signGap is the longest that a waiting client hears nothing. The aws cli gives up after 60 s of silence,
	// and can then exit 0 with nothing stored.
	signGap = 22 * time.Second
	// holdWithin is how soon a client that expects leave to send its body is told to wait, or to go ahead. Most allow
	// a second.
	holdWithin = 400 * time.Millisecond
	// signsKept is how many bytes of an unfinished answer are kept back, to be sent one at a time while the rest is
	// awaited.
	signsKept = 256
	// writePiece is how much a client must take in each ClientIdle.
	writePiece = 128 << 10

	// An interim answer that is not yet complete keeps a client waiting. Whole ones would set its body off, and some
	// clients take no more than five. Each sign is one more byte of its first line, and then of filler.
	interimLine, interimFiller, interimEnd = "HTTP/1.1 100 Continue", ".", "\r\n\r\n"
)

// Answer is a ResponseWriter that gives a waiting client signs of life, and drops a client that takes nothing.
type Answer struct {
	http.ResponseWriter
	control *http.ResponseController
	raw     net.Conn       // nil if the client can take no interim answer
	socket  *socket        // nil if it is not TCP
	remote  *remote        // nil if the client is on this machine
	resets  bool           // the connection is reset unless the answer is whole
	place   *admit.Request // is ended if a sign cannot be sent

	mu      sync.Mutex
	timer   *time.Timer
	due     time.Time // of the next sign
	hasty   bool      // the client has asked for leave to send, and will not wait for it
	interim bool      // one is unfinished
	unsent  string    // of its first line
	begun   bool      // the status has been written
	padded  bool      // all of the body so far came from Pad
	ended   bool
	awaited time.Time // since when the gateway has waited for the client's body, if it does
	kept    []byte
}

func newAnswer(w http.ResponseWriter, x *Exchange, over link) *Answer {
	a := &Answer{ResponseWriter: w, control: x.control, place: x.Place}
	if over.socket != nil {
		a.remote = over.socket.remote
	}
	first := signGap
	if x.request.ContentLength != 0 && x.expectsContinue() {
		first = holdWithin
		a.hasty = !x.Profile.CanBeHeld()
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.timer = time.AfterFunc(first, a.sign)
	if x.Profile.TakesInterim {
		a.raw, a.socket = over.raw, over.socket
		if a.socket != nil {
			a.socket.answer.Store(a)
		}
	} else if x.Profile.MissesPlainEnd && over.socket != nil {
		a.socket, a.resets = over.socket, true
		a.linger(0)
	}
	return a
}

// Unwrap is for http.ResponseController.
func (a *Answer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *Answer) sign() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended || time.Now().Before(a.due) { // it may have been put off while it waited for the lock
		return
	}
	a.putOff()
	switch {
	case len(a.kept) > 0:
		_, err := a.write(a.kept[:1])
		a.kept = a.kept[1:]
		if err != nil || a.control.Flush() != nil {
			a.place.End(admit.ErrGone)
		}
	case a.begun, a.raw == nil:
	case a.hasty:
		a.hasty = false
		a.writeRaw(interimLine + interimEnd)
	case !a.awaited.IsZero() && time.Since(a.awaited) > signGap/2: // it may have stopped to read the interim answer
		a.endInterim()
	default:
		a.continueInterim()
	}
}

// continueInterim sends one more byte of an interim answer. It needs a.mu.
func (a *Answer) continueInterim() {
	if !a.interim {
		a.interim, a.unsent = true, interimLine
		a.linger(0)
	}
	next, n := cmp.Or(a.unsent, interimFiller), a.sentEarly()+1
	a.unsent = next[n:]
	a.writeRaw(next[:n])
}

// Pad sends at once a piece of an answer of 200, after which any number of spaces may follow.
func (a *Answer) Pad(text string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.endInterim()
	a.begun, a.padded = true, true
	a.pad(text)
}

// pad needs a.mu.
func (a *Answer) pad(text string) {
	if _, err := a.write([]byte(text)); err == nil { // a failure ends the request's context
		_ = a.control.Flush()
	}
}

// putOff starts the wait for the next sign again. It needs a.mu.
func (a *Answer) putOff() {
	a.due = time.Now().Add(signGap)
	a.timer.Reset(signGap)
}

// linger with zero has the system reset the connection if the node stops or crashes. At a plain end of the stream
// botocore would wait for the rest of an interim answer for ever.
func (a *Answer) linger(seconds int) {
	if a.socket != nil {
		_ = a.socket.tcp.SetLinger(seconds) // it fails only on a closed connection
	}
}

// writeRaw needs a.mu, as do endInterim and write.
func (a *Answer) writeRaw(text string) {
	a.allowWrite()
	if _, err := io.WriteString(a.raw, text); err != nil {
		a.place.End(admit.ErrGone)
	}
}

func (a *Answer) endInterim() {
	if a.interim {
		a.interim = false
		a.writeRaw(a.unsent + interimEnd)
		a.linger(-1)
	}
}

func (a *Answer) allowWrite() { _ = a.control.SetWriteDeadline(time.Now().Add(ClientIdle)) }

// invite lets a client that has been told to wait send its body.
func (a *Answer) invite() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hasty = false
	a.endInterim()
	a.allowWrite()
	a.putOff()
}

// awaitBody says whether it is the gateway that waits for the client. A client with more to send than its
// kernel can hold sees its bytes go, and needs no other sign.
func (a *Answer) awaitBody(waiting, muchLeft bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.awaited = time.Time{}
	if waiting {
		a.awaited = time.Now()
	} else if muchLeft && !a.interim {
		a.putOff()
	}
}

// WriteHeader first ends any interim answer.
func (a *Answer) WriteHeader(status int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.endInterim()
	a.allowWrite()
	a.begun = status >= http.StatusOK
	a.ResponseWriter.WriteHeader(status)
}

// Write sends what was kept back, and then p.
func (a *Answer) Write(p []byte) (int, error) { return a.writeKeeping(p, 0) }

// WriteMore is Write for a piece that is not the last. It keeps some bytes back, for signs while the next is awaited.
func (a *Answer) WriteMore(p []byte) (int, error) { return a.writeKeeping(p, signsKept) }

// writeKeeping is Write, but keeps the last bytes of p back.
func (a *Answer) writeKeeping(p []byte, keep int) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.timer.Stop()
	defer a.putOff()
	a.endInterim()
	a.begun, a.padded = true, false
	kept, now := a.kept, max(len(p)-keep, 0)
	a.kept = nil
	if _, err := a.write(kept); err != nil {
		return 0, err
	}
	if n, err := a.write(p[:now]); err != nil {
		return n, err
	}
	a.kept = append(kept[:0], p[now:]...)
	return len(p), nil
}

func (a *Answer) write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		a.allowWrite()
		n, err = a.ResponseWriter.Write(p[written:min(len(p), written+writePiece)])
		written += n
	}
	return written, err
}

// Given reports whether the status has been written.
func (a *Answer) Given() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.begun
}

// beforeCut finishes an interim answer, since a tunnel passes no reset on. It does not wait for a write to a slow
// client.
func (a *Answer) beforeCut() {
	if a.mu.TryLock() {
		defer a.mu.Unlock()
		a.ended = true
		a.endInterim()
	}
}

// reset is for an answer that will not be whole. It closes below TLS, whose own way of closing is a plain end.
func (a *Answer) reset() {
	if a.resets {
		_ = a.socket.tcp.Close()
	}
}

// end hands the connection back to net/http.
func (a *Answer) end() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.ended = true
	if a.socket != nil {
		a.socket.answer.Store(nil)
	}
	if a.resets {
		a.linger(-1)
	}
	a.timer.Stop()
	a.allowWrite()
}
