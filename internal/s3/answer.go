package s3

import (
	"cmp"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// signGap is the longest that a waiting client hears nothing. The aws cli gives up after 60 s of silence,
	// and can then exit 0 with nothing stored.
	signGap = 22 * time.Second
	// holdWithin is how soon a client that expects leave to send its body is told to wait, or to go ahead. Most allow a second.
	holdWithin = 400 * time.Millisecond
	// signsKept is how many bytes of an unfinished answer are kept back, to be sent one at a time while the rest is awaited.
	signsKept = 256
	// writePiece is how much a client must take in each clientIdle.
	writePiece = 128 << 10

	// An interim answer that is not yet complete keeps a client waiting. Whole ones would set its body off, and some
	// clients take no more than five. Each sign is one more byte of its first line, and then of filler.
	interimLine, interimFiller, interimEnd = "HTTP/1.1 100 Continue", ".", "\r\n\r\n"
)

// connKey finds a request's net.Conn in its context.
type connKey struct{}

// answer is a ResponseWriter that gives a waiting client signs of life, and drops a client that takes nothing.
type answer struct {
	http.ResponseWriter
	control *http.ResponseController
	raw     net.Conn // nil if the client can take no interim answer
	line    *line    // nil if it is not TCP
	resets  bool     // the connection is reset unless the answer is whole
	gone    func()   // called if a sign cannot be sent

	mu      sync.Mutex
	timer   *time.Timer
	due     time.Time // of the next sign
	hasty   bool      // the client has asked for leave to send, and will not wait for it
	interim bool      // one is unfinished
	unsent  string    // of its first line
	begun   bool      // the status has been written
	ended   bool
	awaited time.Time // since when the gateway has waited for the client's body, if it does
	kept    []byte
}

// takesInterim reports whether a client can be kept waiting. Simpler ones take an interim answer that is slow, unasked
// or not the first for the final one. So do Java's own HTTP clients, on which its SDK can run.
func takesInterim(r *http.Request) bool {
	return r.ProtoMajor == 1 && r.ProtoMinor > 0 && fromSDK(r) && !strings.Contains(r.UserAgent(), "aws-sdk-java")
}

// fromSDK reports whether one of Amazon's SDKs sent the request. Ruby's and older versions of botocore give only their names.
func fromSDK(r *http.Request) bool {
	return r.Header.Get("Amz-Sdk-Request") != "" || waitsForLeave(r)
}

// waitsForLeave reports whether a client is known to hold its body for as long as an interim answer is unfinished.
// Other SDKs go by a timer. They then send it anyway, or never.
func waitsForLeave(r *http.Request) bool {
	return fromBotocore(r) || strings.HasPrefix(r.UserAgent(), "aws-sdk-ruby")
}

// canBeHeld reports whether a client's body can be left until the line has room. Go's SDK, as in rclone, sends it
// anyway, but does not mind that it is not taken.
func canBeHeld(r *http.Request) bool {
	return takesInterim(r) && (waitsForLeave(r) || strings.Contains(r.UserAgent(), "aws-sdk-go") || strings.HasPrefix(r.UserAgent(), "rclone/"))
}

// missesPlainEnd reports whether a client reports nothing if the stream ends inside an answer. A script on version 2 of
// JavaScript's SDK then exits with 0.
func missesPlainEnd(r *http.Request) bool { return strings.HasPrefix(r.UserAgent(), "aws-sdk-nodejs/") }

func fromBotocore(r *http.Request) bool {
	return strings.Contains(r.UserAgent(), "Botocore/") || strings.HasPrefix(r.UserAgent(), "aws-cli/")
}

func newAnswer(w http.ResponseWriter, r *http.Request, gone func()) *answer {
	a := &answer{ResponseWriter: w, control: http.NewResponseController(w), gone: gone}
	if takesInterim(r) {
		a.raw, _ = r.Context().Value(connKey{}).(net.Conn)
		if a.line, _ = r.Context().Value(http.LocalAddrContextKey).(*line); a.line != nil {
			defer a.line.answer.Store(a)
		}
	} else if missesPlainEnd(r) {
		a.line, a.resets = r.Context().Value(http.LocalAddrContextKey).(*line)
		a.linger(0)
	}
	first := signGap
	if r.ContentLength != 0 && expectsContinue(r) {
		first, a.hasty = holdWithin, !canBeHeld(r)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.timer = time.AfterFunc(first, a.sign)
	return a
}

// Unwrap is for http.ResponseController.
func (a *answer) Unwrap() http.ResponseWriter { return a.ResponseWriter }

func (a *answer) sign() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended || time.Now().Before(a.due) { // it may have been put off while it waited for the lock
		return
	}
	a.putOff()
	switch {
	case len(a.kept) > 0:
		_, err := a.write(a.kept[:1])
		if a.kept = a.kept[1:]; err != nil || a.control.Flush() != nil {
			a.gone()
		}
	case a.begun, a.raw == nil:
	case a.hasty:
		a.hasty = false
		a.writeRaw(interimLine + interimEnd)
	case !a.awaited.IsZero() && time.Since(a.awaited) > signGap/2: // it may have stopped to read the interim answer
		a.endInterim()
	default:
		if !a.interim {
			a.interim, a.unsent = true, interimLine
			a.linger(0)
		}
		next := cmp.Or(a.unsent, interimFiller)
		a.unsent = next[1:]
		a.writeRaw(next[:1])
	}
}

// putOff starts the wait for the next sign again. It needs a.mu.
func (a *answer) putOff() {
	a.due = time.Now().Add(signGap)
	a.timer.Reset(signGap)
}

// linger with zero has the system reset the connection if the node stops or crashes. At a plain end of the stream
// botocore would wait for the rest of an interim answer for ever.
func (a *answer) linger(seconds int) {
	if a.line != nil {
		_ = a.line.conn.SetLinger(seconds) // it fails only on a closed connection
	}
}

// writeRaw needs a.mu, as do endInterim and write.
func (a *answer) writeRaw(text string) {
	a.allowWrite()
	if _, err := io.WriteString(a.raw, text); err != nil {
		a.gone()
	}
}

func (a *answer) endInterim() {
	if a.interim {
		a.interim = false
		a.writeRaw(a.unsent + interimEnd)
		a.linger(-1)
	}
}

func (a *answer) allowWrite() { _ = a.control.SetWriteDeadline(time.Now().Add(clientIdle)) }

// invite lets a client that has been told to wait send its body.
func (a *answer) invite() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.hasty = false
	a.endInterim()
	a.allowWrite()
	a.putOff()
}

// awaitBody says whether it is the gateway that waits for the client. A client with more to send than its
// kernel can hold sees its bytes go, and needs no other sign.
func (a *answer) awaitBody(waiting, muchLeft bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.awaited = time.Time{}
	if waiting {
		a.awaited = time.Now()
	} else if muchLeft && !a.interim {
		a.putOff()
	}
}

func (a *answer) WriteHeader(status int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.endInterim()
	a.allowWrite()
	a.begun = status >= http.StatusOK
	a.ResponseWriter.WriteHeader(status)
}

// Write sends what was kept back, and then p.
func (a *answer) Write(p []byte) (int, error) { return a.writeKeeping(p, 0) }

// writeKeeping is Write, but keeps the last bytes of p back.
func (a *answer) writeKeeping(p []byte, keep int) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.timer.Stop()
	defer a.putOff()
	a.endInterim()
	a.begun = true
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

func (a *answer) write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		var n int
		a.allowWrite()
		n, err = a.ResponseWriter.Write(p[written:min(len(p), written+writePiece)])
		written += n
	}
	return written, err
}

// given reports whether the status has been written.
func (a *answer) given() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.begun
}

// beforeCut finishes an interim answer, since a tunnel passes no reset on. It does not wait for a write to a slow client.
func (a *answer) beforeCut() {
	if a.mu.TryLock() {
		defer a.mu.Unlock()
		a.ended = true
		a.endInterim()
	}
}

// breakOff is for an answer that will not be whole. It closes below TLS, whose own way of closing is a plain end.
func (a *answer) breakOff() {
	if a.resets {
		_ = a.line.conn.Close()
	}
}

// end hands the connection back to net/http.
func (a *answer) end() {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.ended = true; a.line != nil {
		a.line.answer.Store(nil)
	}
	if a.resets {
		a.linger(-1)
	}
	a.timer.Stop()
	a.allowWrite()
}
