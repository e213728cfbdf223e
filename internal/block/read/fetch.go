package read

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/contact"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// pieceSize is the unit of striping and hedging: about a tenth of a second of one uplink. A read of
	// up to half as much again stays whole.
	pieceSize = 16 * block.ChunkSize
	// reviewEvery is how often a read that has no news looks for stalls.
	reviewEvery = 40 * time.Millisecond
	// stallAfter is how long a source may send nothing, beyond a round trip and its stated queue.
	stallAfter = 120 * time.Millisecond
	// A piece's pace is judged once it has been arriving for judgeAfter. It is raced if another source
	// would finish raceMargin sooner.
	judgeAfter, raceMargin = 100 * time.Millisecond, 150 * time.Millisecond
	// choosePatience is the most that a poor offer waits for a better one.
	choosePatience = 150 * time.Millisecond
	// hostCost steers reads from hosts to caches, whose uplinks are otherwise idle.
	hostCost = 100 * time.Millisecond
	// crowdQueue is the queue at which a source takes on no more of a crowd. It serves those that it has
	// to the end of their block, since only a whole block can be passed on.
	crowdQueue = 200 * time.Millisecond
)

// fetch is one Read in progress. Calls run on their own goroutines and report through news; all else
// happens on the reader's.
type fetch struct {
	client   *Reader
	read     block.Read
	ref      block.Ref
	view     roster.View
	ctx      context.Context
	news     chan func()
	waiter   waiter
	yielding float64 // how fast its patience grows in a crowd
	start    time.Time
	download *download // nil unless the read is striped

	candidates []*candidate
	search     search
	firstOffer time.Time
	firstPull  time.Time
	pieces     []*piece
	missing    int // pieces
	pulling    int
	result     []byte

	hot      bool         // a source asked for help with this block
	ownCache bool         // this gateway is the block's cache
	fill     identity.Key // the block's cache, if that wants it
	trace    *strings.Builder
}

type piece struct {
	offset, length int
	done           bool
	racing         bool    // a second pull has been paid for, and waits for a lane
	pulls          []*pull // in progress
}

type pull struct {
	from     *candidate
	cancel   context.CancelFunc
	firstBy  time.Time // when bytes should start to arrive
	lastBy   time.Time // when it is slow if they have not
	received atomic.Int64
	began    atomic.Pointer[time.Time] // when they did
}

func (c *Reader) newFetch(read block.Read) *fetch {
	f := &fetch{
		client: c, read: read, ref: block.Ref{ID: read.Block, Volume: read.Volume}, view: c.cfg.Roster.Current(),
		news: make(chan func(), 4), yielding: 0.05 + math.Pow(rand.Float64(), 3)/2,
		waiter: waiter{ticket: c.tickets.Add(1), wake: make(chan struct{}, 1)},
	}
	chunks := (read.Length + block.ChunkSize - 1) / block.ChunkSize
	f.missing = max(1, (read.Length+pieceSize/2)/pieceSize)
	for i := range f.missing {
		from, to := chunks*i/f.missing*block.ChunkSize, min(chunks*(i+1)/f.missing*block.ChunkSize, read.Length)
		f.pieces = append(f.pieces, &piece{offset: read.Offset + from, length: to - from})
	}
	return f
}

func (f *fetch) run(ctx context.Context) (_ []byte, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer f.client.lanes.leave(&f.waiter, identity.Key{})
	f.ctx, f.start = ctx, time.Now()
	if log := f.client.cfg.Log; log.Enabled(ctx, slog.LevelDebug) {
		f.trace = &strings.Builder{}
		defer func() {
			if took := time.Since(f.start); took > block.SlowTransfer+2*time.Duration(f.read.Length)*block.UsualByteTime || err != nil {
				log.Debug("slow read", "block", f.ref, "bytes", f.read.Length, "took", took, "err", err, "steps", f.trace.String())
			}
		}()
	}
	f.begin()
	review := time.NewTimer(reviewEvery)
	defer review.Stop()
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case apply := <-f.news:
			apply()
		case <-f.waiter.wake:
		case <-review.C:
		}
		if f.missing == 0 {
			return f.result, nil
		}
		if err := f.plan(time.Now()); err != nil {
			return nil, err
		}
		review.Reset(reviewEvery)
	}
}

// note adds a step to the read's trace.
func (f *fetch) note(step string, c *candidate) {
	if f.trace != nil && f.trace.Len() < 2048 {
		fmt.Fprintf(f.trace, "%d %s %s:%s %s+%d; ", time.Since(f.start).Milliseconds(), step, c.role, c.key.Short(),
			f.client.cfg.Endpoint.Path(c.key).Kind, c.queue.Milliseconds())
	}
}

// striped reports whether the read's pieces wait their turn in lanes. A small read never does.
func (f *fetch) striped() bool { return len(f.pieces) > 1 }

// pressed reports whether a read that has just ended took clearly longer than from one idle uplink.
func (f *fetch) pressed() bool {
	return time.Since(f.firstPull) > time.Duration(f.read.Length)*block.UsualByteTime+serve.PressedQueue
}

// crowded reports whether this is a large read of a block that many want.
func (f *fetch) crowded() bool { return f.hot && f.striped() }

// plan orders each piece that nobody is sending, or that is late, from the best source there is.
func (f *fetch) plan(now time.Time) error {
	var queuedAt identity.Key
	defer func() { f.client.lanes.leave(&f.waiter, queuedAt) }()
	for _, p := range f.pieces {
		if p.done || slices.ContainsFunc(p.pulls, func(u *pull) bool { return u.remaining(p, now) < raceMargin }) {
			continue
		}
		for _, u := range p.pulls {
			if u.stalled(now) {
				u.from.contact.Silent()
			}
		}
		best, excess := f.best(p, now)
		if best == nil {
			if err := f.seek(now); err != nil || len(p.pulls) == 0 {
				return err
			}
			continue
		}
		if best.contact.Stalled() && !f.hot {
			f.askOthers(now)
		}
		if len(p.pulls) == 0 && now.Sub(f.firstOffer) < min(excess, choosePatience) && f.awaiting(now) {
			return nil
		}
		if f.crowded() && !best.serving.Load() && best.pulls > 0 {
			return nil // it may yet refuse the first piece
		}
		if len(p.pulls) > 0 && !f.race(p, best, excess, now) {
			continue
		}
		if f.striped() && !f.client.lanes.acquire(best.key, p.length, f.unordered(), &f.waiter) {
			queuedAt = best.key
			return nil
		}
		if p.racing = false; len(p.pulls) > 0 {
			f.client.count("hedge")
		} else {
			f.client.contacts.Retries.Earn()
		}
		patience := f.patience()
		if best.state == busy || best.serving.Load() || f.missing < len(f.pieces) && !f.crowded() {
			patience = math.MaxInt64
		} else if f.pulling == 0 && f.sheddable(now) {
			patience = min(patience, f.longestWait())
		}
		f.pull(p, best, patience)
	}
	return nil
}

// unordered is how many of the read's bytes nobody is sending yet.
func (f *fetch) unordered() (bytes int) {
	for _, p := range f.pieces {
		if !p.done && len(p.pulls) == 0 {
			bytes += p.length
		}
	}
	return bytes
}

// patience is the longest queue that this read should join.
func (f *fetch) patience() time.Duration {
	usual := serve.ShedQueue + time.Duration(f.read.Length)*block.UsualByteTime
	if f.crowded() { // the queue may be other people's and never shorten, so a few at a time give in to it
		return min(usual, crowdQueue+time.Duration(f.yielding*float64(time.Since(f.start))))
	}
	return usual
}

// quiet is how long a pull's source has sent nothing, when it should have.
func (u *pull) quiet(now time.Time) time.Duration {
	return now.Sub(latest(u.firstBy, u.from.contact.LastHeard()))
}

func (u *pull) stalled(now time.Time) bool { return u.quiet(now) > stallAfter+u.from.roundTrip/2 }

// remaining estimates how much longer a pull will take. It is zero while there is no sign of trouble.
func (u *pull) remaining(p *piece, now time.Time) time.Duration {
	received, began := u.received.Load(), u.began.Load()
	switch {
	case u.stalled(now), began == nil && now.After(u.lastBy):
		return time.Hour
	case began == nil || now.Sub(*began) < judgeAfter:
		return 0
	}
	return now.Sub(*began) * time.Duration(int64(p.length)-received) / time.Duration(received)
}

// race reports whether a second source, with the given excess cost, should be set on a piece.
func (f *fetch) race(p *piece, rival *candidate, excess time.Duration, now time.Time) bool {
	contacts := f.client.contacts
	needs := contacts.RoundTrip(rival.key) + excess + time.Duration(p.length)*block.UsualByteTime + raceMargin
	for _, u := range p.pulls {
		if !u.stalled(now) && (u.remaining(p, now) < needs || len(p.pulls) > 1) {
			return false
		}
	}
	last := p.pulls[len(p.pulls)-1]
	if f.crowded() {
		return last.quiet(now) > contact.LongSilence // every source has a queue, and no spare bytes
	}
	if !p.racing && last.stalled(now) {
		p.racing = contacts.MayRetry(last.from.key, last.quiet(now))
	} else if !p.racing {
		p.racing = contacts.Retries.Spend()
	}
	return p.racing
}

// best is the source that should deliver a piece soonest, and how much worse it is than an ideal one.
func (f *fetch) best(p *piece, now time.Time) (best *candidate, excess time.Duration) {
	const lastResort = time.Hour
	for _, c := range f.candidates {
		if c.state != offering && (c.state != busy || !f.mayQueue(c, now)) || f.turnsAway(c, now) ||
			slices.ContainsFunc(p.pulls, func(u *pull) bool { return u.from == c }) {
			continue
		}
		ahead, own := f.client.lanes.load(c.key, p.length)
		cost := c.queueAt(now) + own - time.Duration(p.length)*block.UsualByteTime + ahead
		if !f.hot { // a crowd seeks too few blocks at once for that to matter, and must not spill onto the holders
			cost += f.client.lanes.line(c.key, &f.waiter)
		}
		if f.client.cfg.Endpoint.Path(c.key).Kind != mesh.LAN {
			if !f.client.contacts.Direct(c.key) {
				cost += f.client.relays.costOf(f.client.cfg.Endpoint.Path(c.key), p.length)
			}
			if c.role.isHost() && f.cached() && !c.spare {
				cost += min(hostCost, 2*time.Duration(p.length)*block.UsualByteTime)
			}
		}
		if c.contact.Stalled() {
			cost += lastResort
		}
		if best == nil || cost < excess {
			best, excess = c, cost
		}
	}
	return best, excess
}

// mayQueue reports whether this read should join a queue that is too long: when nobody else will help,
// and the source is not overloaded or the answer has begun.
func (f *fetch) mayQueue(c *candidate, now time.Time) bool {
	if c.serving.Load() {
		return true
	}
	// A cache stands in for holders that sleep. Nobody is referred from it, so no help will come.
	standsIn := c.role == cacher && !f.hostHasIt()
	if f.awaiting(now) || !standsIn && (f.expectsHelp(now) || !c.role.isHost()) {
		return false
	}
	return !c.overloaded || !f.read.Refusable() || f.missing < len(f.pieces)
}

func (f *fetch) query(offset, length int, patience time.Duration) []byte {
	return codec.Marshal(serve.Query{Ref: f.ref, Offset: uint32(offset), Length: uint32(length), Patience: block.ToMillis(patience)})
}

// pull orders a piece. A striped read has taken a place in the source's lane for it.
func (f *fetch) pull(p *piece, from *candidate, patience time.Duration) {
	f.note("pull", from)
	ctx, cancel := context.WithCancel(f.ctx)
	now, client := time.Now(), f.client
	from.roundTrip = client.contacts.RoundTrip(from.key)
	ahead, _ := client.lanes.load(from.key, 0)
	relayed, expected := !client.contacts.Direct(from.key), ahead+from.queueAt(now)+time.Duration(p.length)*block.UsualByteTime
	u := &pull{from: from, cancel: cancel, firstBy: now.Add(from.roundTrip + from.queueAt(now))}
	u.lastBy = u.firstBy.Add(2*ahead + 2*raceMargin)
	p.pulls, f.pulling = append(p.pulls, u), f.pulling+1
	from.pulls++
	if f.firstPull.IsZero() {
		f.firstPull = now
	}
	timed := client.detours.begin(client.cfg.Endpoint.Path(from.key), u.firstBy.Add(time.Duration(p.length)*block.UsualByteTime))
	call := rpc.Call{
		To: from.key, Method: from.role.methods().Pull, Class: pace.Live, Punch: true, Body: f.query(p.offset, p.length, patience),
		Progress: func(_, received int) {
			if received > block.SmallRequest { // more than a refusal
				from.serving.Store(true)
				if u.received.Swap(int64(received)) == 0 {
					u.began.Store(new(time.Now()))
				}
				from.contact.Heard()
			}
		},
	}
	go func() {
		defer cancel()
		o, data, err := f.call(ctx, from, call)
		good := err == nil && o.Status == block.StatusOK && len(data) == p.length && f.read.Verify(p.offset, data) == nil
		client.detours.end(timed, p.length*boolInt(good))
		if f.striped() {
			client.lanes.release(from.key, p.length, good)
		}
		if late := time.Since(now) - expected; relayed && (good || late > client.relays.cost() && !from.contact.Stalled()) {
			client.relays.observe(late)
		}
		abandoned := err != nil && ctx.Err() != nil
		post(f.ctx, f.news)(func() {
			p.pulls, f.pulling = slices.DeleteFunc(p.pulls, func(other *pull) bool { return other == u }), f.pulling-1
			from.pulls--
			switch {
			case abandoned:
			case good:
				f.offered(from, o, nil)
				from.queue = 0 // what it stated has passed
				if began := u.began.Load(); f.trace != nil && began != nil {
					f.note(fmt.Sprint("got, since ", began.Sub(f.start).Milliseconds(), ","), from)
				}
				f.received(p, from, data)
			case err == nil && o.Status == block.StatusOK:
				f.corrupt(from)
			default:
				if o.Status == block.StatusBusy && patience <= serve.IdleQueue {
					o.Status = block.StatusOK // it is only not idle
				}
				f.offered(from, o, err)
				if from.state == busy && patience == math.MaxInt64 {
					from.state = unreachable // its queue is longer than anyone can wait
				}
			}
		})
	}()
}

// call makes an ask or a pull.
func (f *fetch) call(ctx context.Context, to *candidate, call rpc.Call) (o serve.Offer, data []byte, err error) {
	body, err := f.client.cfg.Endpoint.Call(ctx, call)
	if err == nil {
		to.contact.Heard()
		data, err = codec.UnmarshalFirst(body, &o)
	} else if ctx.Err() == nil {
		to.contact.Silent()
	}
	return o, data, err
}

func (f *fetch) received(p *piece, from *candidate, data []byte) {
	if p.done {
		return
	}
	p.done, f.missing, f.search.starvedAt = true, f.missing-1, time.Time{}
	for _, loser := range p.pulls {
		loser.cancel()
	}
	f.client.count("from_" + from.role.String())
	switch from.role {
	case searched:
		f.client.strays.Add(f.ref.Volume, from.key)
	case sharer:
		if f.striped() {
			f.download.follow(from.key)
		}
	}
	if !f.striped() {
		f.result = data
		return
	}
	f.download.served(f.ref.Volume)
	if f.result == nil {
		f.result = make([]byte, f.read.Length)
	}
	copy(f.result[p.offset-f.read.Offset:], data)
}

// corrupt rules out a source whose bytes failed authentication, and has its copy seen to.
func (f *fetch) corrupt(c *candidate) {
	if c.state == bad {
		return
	}
	c.state = bad
	f.note("bad", c)
	f.client.count("bad_bytes")
	f.client.cfg.Log.Warn("a copy of a block failed authentication", "block", f.ref, "source", c.key.Short())
	switch {
	case c.role.isHost():
		serve.DoubtMethod.Notify(f.client.cfg.Endpoint, c.key, f.ref)
	case c.role == cacher:
		f.fill = c.key
	}
}
