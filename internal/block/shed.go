package block

import (
	"context"
	"errors"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

func knob(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("KEYROUTE_"+name), 64); err == nil {
		return v
	}
	return usual
}

var (
	shedBy       = os.Getenv("KEYROUTE_SHED")
	shortQueue   = time.Duration(knob("SHORT", 300)) * time.Millisecond
	longQueue    = time.Duration(knob("LONG", 300)) * time.Millisecond
	refusalRate  = knob("RATE", 4)
	relayLate    = time.Duration(knob("RLATE", 200)) * time.Millisecond
	strainedFrom = knob("STRAIN", 0.4)
	pause        = knob("PAUSE", 2)
	loose        = time.Duration(knob("LOOSE", 700)) * time.Millisecond
	gain         = knob("GAIN", 6)
	witnesses    = int(knob("WIT", 2))
	relayWeight  = knob("RW", 1)
	largeWeight  = time.Duration(knob("LW", 3))
	strainSlots  = knob("SLOTS", 4)
)

const (
	refusalBurst = 12
	overloadHold = 3 * time.Second
)

type overload struct {
	mu     sync.Mutex
	spare  *rate.Limiter
	last   identity.Key
	lastAt time.Time
}

func (o *overload) observe(reader identity.Key, queue, patience time.Duration) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.spare == nil {
		o.spare = rate.NewLimiter(rate.Limit(refusalRate), int(knob("BURST", 60)))
	}
	long := longQueue
	if !strings.Contains(shedBy, "h") {
		long = max(1, patience)
	}
	if queue > long && patience >= shedQueue {
		if reader != o.last && !o.spare.AllowN(time.Now(), int(min(queue/long, 3))) {
			o.lastAt = time.Now()
		}
		o.last = reader
	}
	return time.Since(o.lastAt) < overloadHold
}

type detours struct {
	allLate              float64
	mu                   sync.Mutex
	late                 float64
	pulling              int
	delivered            int
	restUntil, crowdedAt time.Time
}

func (d *detours) full() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.late > strainedFrom && time.Since(d.crowdedAt) < 10*time.Second && (float64(d.pulling) >= max(1, (1-d.late)*strainSlots) || time.Now().Before(d.restUntil))
}

func (f *fetch) detour(c *candidate) bool {
	path := f.client.cfg.Endpoint.Path(c.key)
	return path.Kind == mesh.Relayed || path.Kind < mesh.Direct && (path.Best == mesh.Relayed || path.Best == mesh.Routed)
}

// watch times a pull.
func (f *fetch) watch(from *candidate, length int) (done func(good bool)) {
	d, start, detour := &f.client.detours, time.Now(), f.detour(from)
	d.mu.Lock()
	defer d.mu.Unlock()
	roundTrip := from.roundTrip
	before, judged := d.delivered, !detour
	judge := func(late bool) {
		if !judged {
			d.late, judged = d.late+(float64(boolInt(late))-d.late)/gain, true
		}
	}
	due := start.Add(from.roundTrip + from.queueAt(start) + time.Duration(length)*usualByteTime + relayLate)
	d.pulling += boolInt(detour)
	var timer *time.Timer
	timer = time.AfterFunc(time.Until(due), func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if left := time.Until(due) + time.Duration(d.delivered-before)*usualByteTime; left > 0 && !judged {
			timer.Reset(left)
		} else {
			judge(true)
		}
	})
	return func(good bool) {
		d.mu.Lock()
		defer d.mu.Unlock()
		timer.Stop()
		d.pulling -= boolInt(detour)
		if over := time.Since(due); detour && over > 0 {
			d.restUntil = latest(d.restUntil, time.Now().Add(min(time.Duration(pause*float64(over)), 5*time.Second)))
		}
		if good {
			d.delivered += length
			queued := time.Since(start) - roundTrip - time.Duration(d.delivered-before)*usualByteTime
			d.allLate += (float64(boolInt(queued > longQueue)) - d.allLate) / 16
			judge(false)
		}
		judged = true
	}
}

func (f *fetch) sheddable(now time.Time) bool {
	if !f.read.refusable() || f.missing < len(f.pieces) || f.crowded() {
		return false
	}
	for _, p := range f.pieces {
		for _, u := range p.pulls {
			if u.quiet(now) > time.Duration(knob("QUIET", 1))*longSilence {
				return false
			}
		}
	}
	return true
}

func (f *fetch) longestWait() time.Duration {
	if d := &f.client.detours; strings.Contains(shedBy, "g") {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.allLate > knob("ALL", 0.25) {
			return shortQueue
		}
	}
	n := 0
	for _, c := range f.candidates {
		n += boolInt(c.overloaded)
	}
	switch {
	case n == 0 || !strings.Contains(shedBy, "h"):
		return time.Hour
	case n < witnesses:
		return loose
	}
	return shortQueue
}

func (f *fetch) turnsAway(c *candidate, now time.Time) bool {
	if c.serving.Load() || c.pulls > 0 || !f.sheddable(now) || f.client.cfg.Endpoint.Path(c.key).Kind == mesh.LAN {
		return false
	}
	detour := f.detour(c) && f.read.Length > tinyRead
	if limit := f.longestWait(); limit < time.Hour {
		wait, _ := f.client.lanes.load(c.key, 0)
		if wait += c.queue; detour {
			wait += time.Duration(relayWeight * float64(f.client.relays.cost()-leastRelayCost))
		}
		if f.striped() {
			wait *= largeWeight
		}
		if wait > limit {
			return true
		}
	}
	return strings.Contains(shedBy, "r") && detour && f.client.detours.full()
}

var retryWithin = time.Duration(knob("RETRY", 5)) * time.Second

const refusalsKept = 4096

type refusals struct {
	at    *lru.Cache[readStart, time.Time]
	turns chan struct{}
}

type readStart struct {
	block  ID
	offset int
}

func newRefusals() refusals {
	at, _ := lru.New[readStart, time.Time](refusalsKept) // fails only for a size below one
	return refusals{at, make(chan struct{}, int(knob("TURNS", 4)))}
}

func (r Read) refusable() bool { return !r.Patient && !r.retried }

func (r refusals) admit(ctx context.Context, read Read, run func(context.Context, Read) ([]byte, error)) (data []byte, err error) {
	key := readStart{read.Block, read.Offset}
	defer func() {
		if errors.Is(err, ErrBusy) {
			r.at.Add(key, time.Now())
		}
	}()
	if at, ok := r.at.Peek(key); ok && time.Since(at) < retryWithin && !read.Patient {
		select {
		case r.turns <- struct{}{}:
			defer func() { <-r.turns }()
			read.retried = true
		case <-time.After(30 * time.Second):
			return nil, ErrBusy
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return run(ctx, read)
}

func (d *detours) crowded() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.crowdedAt = time.Now()
}
