package conn

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/s3/client"
	"keyroute.example/keyroute/internal/s3/refusal"
	"keyroute.example/keyroute/internal/s3/spool"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// unseenTail is more than a client's kernel holds of a body. The client waits for its answer from when it has
	// handed that over.
	unseenTail = 8 << 20
	// freeBody is the largest body that is invited at once. The gateway takes it whole, so its client is never left
	// sending.
	freeBody = 1 << 20
	// An invited client reads no sign while it sends, and its kernel takes more only once sip bytes have gone. If the
	// store takes less in sipGap, the gateway keeps up to mostAhead for it: a whole part, by clients' defaults.
	sip, sipGap, mostAhead = 2 << 20, 45 * time.Second, 8 << 20
	// longestHold ends before the signs have spelt "100". If a stream ends after that, botocore reads it for ever.
	longestHold = 9 * signGap
	// heldLookGap is how often a held client is checked for a body that it has sent anyway.
	heldLookGap = 2 * time.Second
)

var errTooSlow = refusal.Overdue.Because("the line is too slow for a body of this size: " +
	"use smaller parts, or run fewer programs at once")

var errSpool = refusal.Overdue.Because("the gateway's disk could not keep the body while it waited for the line")

// bodyLength is about how long a request's body is, or negative if it does not say.
func bodyLength(r *http.Request) int64 {
	if length, err := strconv.ParseInt(r.Header.Get("X-Amz-Decoded-Content-Length"), 10,
		64); r.ContentLength < 0 && err == nil {
		return length
	}
	return r.ContentLength
}

// body is the body as it comes off the connection.
type body struct {
	x                     *Exchange
	begun, ended, stopped atomic.Bool

	mu           sync.Mutex
	read, sipped int64 // off the connection: in all, and when the timer was set
	sippedAt     time.Time
	ahead        bytes.Buffer
	spooled      *spool.File // all of it, if the client could be held no longer
	invited      bool
	err          error
	timer        *time.Timer // nil unless the client was invited
}

func (b *body) Read(p []byte) (int, error) {
	if !b.begun.Load() && b.x.expectsContinue() {
		if err := b.invite(); err != nil {
			return 0, err
		}
	}
	b.begun.Store(true)
	if !b.x.Profile.CanBeHeld() {
		if err := b.x.Place.AwaitTurns(b.x.ctx); err != nil {
			return 0, err
		}
	}
	// While the client is awaited, time runs against it; between reads and after the last, against the store.
	b.x.Place.Pause()
	defer b.x.Place.Resume()
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.spooled != nil && b.spooled.Len() > 0 {
		n, err := b.spooled.Read(p)
		if err != nil {
			err = errSpool
		}
		return n, err
	}
	if b.ahead.Len() > 0 {
		return b.ahead.Read(p)
	}
	return b.take(p)
}

func (b *body) invite() error {
	// A form is read before it has shown a key, and so must take no place on the line and no room on the disk.
	if length := bodyLength(b.x.request); !b.x.signed || !b.x.Profile.CanBeHeld() || length >= 0 && length <= freeBody {
		b.x.Answer.invite()
		return nil
	}
	if b.x.Profile.HangsAfterStatus {
		defer time.AfterFunc(longestHold-b.x.Place.Age(), b.spool).Stop()
	}
	if b.x.Profile.Leave == client.Waits {
		held, release := context.WithCancel(b.x.request.Context())
		defer release()
		go b.watchHeld(held)
	} else {
		b.x.Place.Hurry()
	}
	if err := b.x.Place.AwaitInvitation(b.x.ctx); err != nil {
		b.stop() // the request may be run again, unless the spool has begun
		return err
	}
	b.x.Place.Pause() // the spool may be waiting for the client
	defer b.x.Place.Resume()
	b.grant()
	return nil
}

// grant ends the hold, unless the spool has.
func (b *body) grant() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.invited && !b.stopped.Load() {
		b.begun.Store(true)
		b.invited, b.sippedAt, b.timer = true, time.Now(), time.AfterFunc(sipGap, b.readAhead)
		b.x.Answer.invite()
	}
}

// watchHeld takes the body of a client that should wait and sends it all the same, as it does if the first sign is
// slow to reach it.
func (b *body) watchHeld(held context.Context) {
	for wake.After(held, heldLookGap) {
		if b.x.Client.HasSent() {
			b.spool()
			b.grant()
			return
		}
	}
}

// spool takes the body of a client that is still held, which then waits for its answer instead. Without room, it stays
// held.
func (b *body) spool() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.invited || b.stopped.Load() {
		return
	}
	b.spooled, b.invited = b.x.spool.Create(bodyLength(b.x.request))
	if !b.invited {
		return
	}
	b.begun.Store(true)
	b.x.Answer.invite()
	// Framing adds little to a body. What is beyond that stays for Read, which refuses it.
	for piece := make([]byte, 64<<10); b.err == nil && !b.stopped.Load() && b.read < 2*bodyLength(b.x.request); {
		n, _ := b.take(piece) // an error is kept for Read
		if _, err := b.spooled.Write(piece[:n]); err != nil {
			b.err = errSpool
			b.x.Place.End(errSpool)
		}
	}
}

// take reads from the connection. It needs b.mu.
func (b *body) take(p []byte) (int, error) {
	if b.err != nil {
		return 0, b.err
	}
	if b.x.stopping.Load() { // the store would wait for the rest of a block
		b.err = errStopping
		return 0, b.err
	}
	b.x.Answer.awaitBody(true, false)
	_ = b.x.control.SetReadDeadline(time.Now().Add(ClientIdle))
	n, err := b.x.request.Body.Read(p)
	b.read += int64(n)
	b.x.Answer.awaitBody(false, bodyLength(b.x.request)-b.read > unseenTail)
	if b.timer != nil && b.read-b.sipped >= sip {
		b.sipped, b.sippedAt = b.read, time.Now()
		b.timer.Reset(sipGap)
	}
	switch {
	case err == nil:
		return n, nil
	case errors.Is(err, os.ErrDeadlineExceeded):
		err = refusal.BodyTimeout
	case errors.Is(err, io.EOF):
		// From here net/http watches the connection, and would take a deadline for the client's leaving.
		_ = b.x.control.SetReadDeadline(time.Time{})
	default:
		err = refusal.Incomplete
	}
	b.err = err
	b.ended.Store(true)
	return n, err
}

// readAhead keeps a client sending. Once it cannot, the aws cli is refused, as it would report no time-out.
func (b *body) readAhead() {
	if !b.mu.TryLock() { // it is the client that is awaited
		time.AfterFunc(time.Second, b.readAhead)
		return
	}
	defer b.mu.Unlock()
	for piece := make([]byte, 64<<10); time.Since(b.sippedAt) >= sipGap && b.err == nil && !b.stopped.Load(); {
		if b.ahead.Len() > mostAhead {
			if b.x.Profile.MissesTimeOut {
				b.x.Place.End(errTooSlow)
			}
			b.timer.Reset(sipGap)
			return
		}
		n, _ := b.take(piece) // an error is kept for Read
		b.ahead.Write(piece[:n])
	}
}

// stop ends the reading ahead, and returns once the connection is free.
func (b *body) stop() {
	b.stopped.Store(true)
	if !b.mu.TryLock() {
		_ = b.x.control.SetReadDeadline(time.Now().Add(drainWait))
		b.mu.Lock()
	}
	defer b.mu.Unlock()
	if b.timer != nil {
		b.timer.Stop()
	}
	if b.spooled != nil {
		_ = b.spooled.Close() // the next start deletes what is left
		b.spooled = nil
	}
}
