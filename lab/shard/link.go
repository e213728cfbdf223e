package shard

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A message is a kind, a 32-bit length and a body.
const (
	kindClock byte = iota + 1 // starts every write
	kindPackets
	kindNotice
	kindGather
	kindLeave // the last one; its body is the reason for a failure, or empty
)

const (
	magic = "keyroute-lab shard 1"
	// maxQueued bounds a message and a link's backlog. A full run's records are about a tenth of it.
	maxQueued = 1 << 30
	// Transit is how long a packet may take to another machine. Until then it waits for others, as a
	// write costs far more than its bytes, and each machine writes to every other.
	Transit = 10 * time.Millisecond
	// beatEvery keeps the clock estimates fresh on an idle link.
	beatEvery = 50 * time.Millisecond
	// firstWord is how long a machine may take to send anything. It sends nothing while it makes its devices.
	firstWord = time.Minute
	// Silence is how long it may send nothing after that, before it counts as lost.
	Silence = 5 * time.Second
	// farewell is how long a leaving machine waits for the others to take its last messages.
	farewell = 30 * time.Second
)

var be = binary.BigEndian

type message struct {
	kind byte
	body []byte
}

type hello struct {
	Index       int
	Packets     bool
	Fingerprint [32]byte
	Speed       float64
}

func exchange(conn net.Conn, own hello) (hello, error) {
	type wire struct {
		Magic       [len(magic)]byte
		Index       uint16
		Packets     bool
		Fingerprint [32]byte
		Speed       float64
	}
	_ = conn.SetDeadline(time.Now().Add(firstWord))
	ours, theirs := wire{[len(magic)]byte([]byte(magic)), uint16(own.Index), own.Packets, own.Fingerprint, own.Speed}, wire{}
	if err := errors.Join(binary.Write(conn, be, ours), binary.Read(conn, be, &theirs), conn.SetDeadline(time.Time{})); err != nil {
		return hello{}, err
	}
	if theirs.Magic != ours.Magic || theirs.Fingerprint != ours.Fingerprint {
		return hello{}, errors.New("it runs another workload, or with other options")
	}
	return hello{Index: int(theirs.Index), Packets: theirs.Packets, Speed: theirs.Speed}, nil
}

// link is one TCP connection, whose writer sends all that has queued in one call.
type link struct {
	conn    net.Conn
	timer   *time.Timer // fires at writeAt
	leaving atomic.Bool

	mu      sync.Mutex
	queued  []byte
	writeAt time.Time
}

func newLink(conn net.Conn) *link { return &link{conn: conn, timer: time.NewTimer(0)} }

func appendMessage(to []byte, kind byte, body []byte) []byte {
	return append(be.AppendUint32(append(to, kind), uint32(len(body))), body...)
}

// send queues a message, to be written within the given time.
func (l *link) send(kind byte, body []byte, within time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queued)+len(body) > maxQueued {
		return false
	}
	l.queued = appendMessage(l.queued, kind, body)
	if at := time.Now().Add(within); at.Before(l.writeAt) {
		l.writeAt = at
		l.timer.Reset(within)
	}
	return true
}

func (l *link) leave(failure error) {
	var reason []byte
	if failure != nil {
		reason = []byte("failed: " + failure.Error())
	}
	l.send(kindLeave, reason, 0)
	l.leaving.Store(true)
	_ = l.conn.SetDeadline(time.Now().Add(farewell))
}

// writeLoop ends after the write that follows leave, or at an error, which the reader reports.
func (l *link) writeLoop(header func() (now, least time.Duration)) {
	defer func() { _ = l.conn.(*net.TCPConn).CloseWrite() }()
	defer l.timer.Stop()
	var batch []byte
	for {
		<-l.timer.C
		last := l.leaving.Load()
		l.mu.Lock()
		batch, l.queued, l.writeAt = l.queued, batch[:0], time.Now().Add(beatEvery)
		l.timer.Reset(beatEvery)
		l.mu.Unlock()
		now, least := header()
		stamp := appendMessage(nil, kindClock, be.AppendUint64(be.AppendUint64(nil, uint64(now)), uint64(least)))
		if _, err := (&net.Buffers{stamp, batch}).WriteTo(l.conn); err != nil || last {
			return
		}
	}
}

// listener reads a link, and fails once that has been silent for too long.
type listener struct {
	*link
	patience time.Duration
}

func (l *listener) Read(into []byte) (int, error) {
	if !l.leaving.Load() {
		_ = l.conn.SetReadDeadline(time.Now().Add(l.patience))
	}
	n, err := l.conn.Read(into)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return n, fmt.Errorf("it has been silent for %v", l.patience)
	}
	l.patience = Silence
	return n, err
}

// readLoop returns nil if the other machine has left without a failure.
func (l *link) readLoop(handle func(message) error) error {
	r := bufio.NewReaderSize(&listener{link: l, patience: firstWord}, 1<<18)
	var head [5]byte
	var body []byte
	for {
		if _, err := io.ReadFull(r, head[:]); err != nil {
			return err
		}
		size := be.Uint32(head[1:])
		if size > maxQueued {
			return fmt.Errorf("a message of %d bytes", size)
		}
		body = slices.Grow(body[:0], int(size))[:size]
		if _, err := io.ReadFull(r, body); err != nil {
			return err
		}
		switch {
		case head[0] == kindLeave && size == 0:
			return nil
		case head[0] == kindLeave:
			return errors.New(string(body))
		}
		if err := handle(message{head[0], body}); err != nil {
			return err
		}
	}
}
