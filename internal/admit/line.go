package admit

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// largest is a whole block, with room for its seals.
	largest = 1<<20 + 4<<10
	// The bytes on their way are what the line and the hosts finish in turnTime, within these limits. Two blocks
	// keep the line busy while one is passed on.
	leastLimit, firstLimit, mostLimit = 2 * largest, 6 * largest, 32 * largest
	turnTime                          = 3 * time.Second
	// A line that has been idle for limitMemory may be another by now.
	limitMemory = time.Minute
	// Blocks of up to brief bytes have one whole block of room of their own, so that a backup does not delay a small
	// save.
	brief = 256 << 10
	// One request is invited for each perInvited of the limit.
	leastInvited, perInvited = 2, 3 * largest
	// tellEvery spaces the news of a moving block.
	tellEvery = time.Second
)

// line bounds what a gateway sends at once. Without it all requests would share the uplink, and be late together.
//
// Every other turn goes to the oldest request, so that some always finish. The rest go round, so that none stands
// still.
type line struct {
	mu               sync.Mutex
	limit, bytes     int // on their way
	briefBytes       int // on their way besides
	sending, waiting []*Turn
	outside, invited []*Request
	count            uint64
	round            bool
	timedLast        bool // the latest request to be invited was
	usedAt, askedAt  time.Time
	lastStored       uint64 // the count at that time
	paceSince        time.Time
	paceBytes        int // stored since
	// futile is set if a request has failed, and no block was stored since it began to send. Bytes that move
	// may then be as vain as its own, so they are no progress for the queues.
	futile bool
	calls  chan struct{} // see Fork
}

// newLine makes an idle line.
func newLine() *line { return &line{limit: firstLimit, calls: make(chan struct{}, sharedCalls)} }

// Turn is leave to send one block. A nil Turn does nothing.
type Turn struct {
	request       *Request
	size          int
	pool          *int // that counts its bytes, once it is granted
	among         int  // the bytes in that pool then
	granted       chan struct{}
	began, toldAt time.Time
}

// Take waits for a turn, which must End.
func (r *Request) Take(ctx context.Context, size int) (*Turn, error) {
	if r == nil {
		return nil, nil //nolint:nilnil // a nil Turn is valid
	}
	l, t := r.line, &Turn{request: r, size: size, granted: make(chan struct{})}
	l.mu.Lock()
	if len(l.sending) == 0 && time.Since(l.usedAt) > limitMemory {
		l.limit, l.futile = firstLimit, false
	}
	r.changeTurns(1)
	l.waiting = append(l.waiting, t)
	if len(r.coming) > 0 {
		r.arrive(r.coming[0])
	}
	l.grant()
	l.mu.Unlock()
	if err := r.await(ctx, t.granted); err != nil {
		t.End(false)
		return nil, err
	}
	return t, nil
}

// grant needs l.mu, as does start.
func (l *line) grant() {
	// A brief block takes its own room whenever that is free. Behind the large ones it could wait for minutes.
	for _, t := range slices.Clone(l.waiting) {
		if t.size <= brief && l.briefBytes+t.size <= largest {
			l.waiting = without(l.waiting, t)
			l.start(t, &l.briefBytes)
		}
	}
	for len(l.waiting) > 0 {
		t := slices.MinFunc(l.waiting, func(a, b *Turn) int {
			if l.round {
				return cmp.Compare(a.request.served, b.request.served)
			}
			return cmp.Compare(a.request.number, b.request.number)
		})
		if l.bytes > 0 && l.bytes+t.size > l.limit {
			return
		}
		l.waiting, l.round = without(l.waiting, t), !l.round
		l.start(t, &l.bytes)
	}
}

func (l *line) start(t *Turn, pool *int) {
	l.count++
	t.request.served, t.began = l.count, time.Now()
	t.request.firstSent = cmp.Or(t.request.firstSent, l.count)
	l.sending, t.pool = append(l.sending, t), pool
	*pool += t.size
	t.among = *pool
	close(t.granted)
}

// Resend puts the block behind all that are on their way, as its next copy will be.
func (t *Turn) Resend() {
	if t == nil {
		return
	}
	l := t.request.line
	l.mu.Lock()
	defer l.mu.Unlock()
	l.sending = append(without(l.sending, t), t)
}

// Moved records that the block is making progress. So then is all that is behind it, but no earlier block, which may
// be stuck.
func (t *Turn) Moved() {
	if t == nil {
		return
	}
	l := t.request.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if time.Since(t.toldAt) >= tellEvery {
		t.tell()
	}
}

// tell needs l.mu.
func (t *Turn) tell() {
	l := t.request.line
	if i := slices.Index(l.sending, t); i >= 0 {
		t.toldAt = time.Now()
		for _, behind := range l.sending[i:] {
			behind.request.moved()
		}
		l.progress(l.queued())
	}
}

// queued lists the requests that wait for a turn or an invitation. It needs l.mu, as does progress.
func (l *line) queued() []*Request {
	all := slices.Clone(l.outside)
	for _, t := range l.waiting {
		all = append(all, t.request)
	}
	return all
}

func (l *line) progress(queued []*Request) {
	if !l.futile {
		for _, r := range queued {
			r.moved()
		}
	}
}

// End gives the turn back, and says whether the block was stored.
func (t *Turn) End(stored bool) {
	if t == nil {
		return
	}
	l := t.request.line
	l.mu.Lock()
	defer l.mu.Unlock()
	if stored {
		l.lastStored, l.futile = l.count, false
		t.tell()
		l.measure(t.size)
		took := time.Since(t.began)
		if took > turnTime {
			// All the blocks on their way are late together. If each took its size off, the line would run dry.
			finishable := int(float64(t.among) * turnTime.Seconds() / took.Seconds())
			l.limit = max(l.limit-t.size, min(l.limit, finishable), leastLimit)
		} else if len(l.waiting)+len(l.outside) > 0 {
			gain := t.size / 2
			if took < turnTime/2 {
				gain = t.size
			}
			l.limit = min(l.limit+gain, mostLimit)
		}
	}
	if t.pool != nil {
		*t.pool -= t.size
	} else {
		close(t.granted) // for AwaitTurns
	}
	l.sending, l.waiting, l.usedAt = without(l.sending, t), without(l.waiting, t), time.Now()
	t.request.changeTurns(-1)
	l.grant()
	l.invite()
}
