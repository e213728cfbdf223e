package host

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// hintedPatience is how long a ping may take once the host's neighbours have lost it too. It covers a
	// routed round trip behind a full buffer.
	hintedPatience = 500 * time.Millisecond
	// Without such a hint a host is more likely slow than gone, and moving its seats adds to the load.
	unhintedPatience = 2500 * time.Millisecond
	// blindPatience is for a node that gets no hints at all.
	blindPatience = time.Second
	// lagFactor stretches each of them to this many of the round trips that pings have lately taken.
	lagFactor = 3
	// stallTimeout ends a read whose reply has stopped coming, though its host still answers pings.
	stallTimeout = 8 * time.Second
	// leaverPatience is how long a host that said it was leaving may still be waiting to hear that it can.
	leaverPatience = 5 * time.Second
	// pingGap is the least time between pings of one host, however many hints arrive.
	pingGap = 2 * time.Second
)

var errSilent = errors.New("the host has gone silent")

// belief is what this host last heard of another. It guides changes, and safety never depends on it.
type belief struct {
	boot    seat.Boot // zero if never heard
	leaving bool
	hinted  bool      // said to be asleep, and not heard since
	silent  bool      // it missed a ping
	steady  time.Time // since when it has been awake and willing; zero if it is not
}

func (b belief) absent() bool { return b.silent || b.hinted }

type peer struct {
	belief
	key           identity.Key
	heard, pinged time.Time
	short, long   time.Duration // what the ping may take, with and without a hint
	pinging       bool
	calls         context.Context // ends when the peer falls silent
	abandon       context.CancelFunc
	telling       chan struct{} // a slot for each of its batches of news
}

// peers tracks the hosts that share a partition with this one. It sends nothing unless given a reason.
type peers struct {
	presence presence.View
	tasks    *tasks
	ping     func(context.Context, identity.Key)
	seated   func(identity.Key) bool // beside this host, in some partition
	changed  func(identity.Key)

	mu    sync.Mutex
	table map[identity.Key]*peer
	lag   atomic.Int64 // the smoothed time that answered pings and checks take
}

func newPeers(s *Server) *peers {
	ps := &peers{presence: s.Presence, tasks: s.tasks, ping: s.ping, seated: s.concerns.seated, changed: s.pokeAbout, table: map[identity.Key]*peer{}}
	if s.Presence != nil {
		s.Presence.Watch(ps.hint)
	}
	return ps
}

// lock locks the table and returns the key's entry.
func (ps *peers) lock(key identity.Key) *peer {
	asleep := ps.presence != nil && ps.presence.Asleep(key)
	ps.mu.Lock()
	p := ps.table[key]
	if p == nil {
		p = &peer{key: key, belief: belief{hinted: asleep}, telling: make(chan struct{}, tellsAtOnce)}
		p.calls, p.abandon = context.WithCancel(context.Background())
		ps.table[key] = p
	}
	return p
}

func (ps *peers) patience(hinted bool) time.Duration {
	least := unhintedPatience
	if hinted {
		least = hintedPatience
	} else if ps.presence == nil {
		least = blindPatience
	}
	return max(least, lagFactor*time.Duration(ps.lag.Load()))
}

// timed notes how long an answer took. One host that wakes and answers late moves the estimate little.
func (ps *peers) timed(took time.Duration) {
	lag := time.Duration(ps.lag.Load())
	ps.lag.Add(int64(min(took, 4*lag+hintedPatience)-lag) / 16)
}

func (ps *peers) belief(key identity.Key) belief {
	p := ps.lock(key)
	defer ps.mu.Unlock()
	return p.belief
}

// leavers lists the hosts that have lately said that they are leaving. One may be too busy with that to answer pings.
func (ps *peers) leavers() (keys []identity.Key) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for key, p := range ps.table {
		if p.leaving && time.Since(p.heard) < leaverPatience {
			keys = append(keys, key)
		}
	}
	return keys
}

func (ps *peers) hint(key identity.Key, asleep bool) {
	ps.mu.Lock()
	p := ps.table[key]
	if p == nil || p.hinted == asleep {
		ps.mu.Unlock()
		return
	}
	p.hinted, p.steady = asleep, time.Time{}
	ps.judge(p, false)
	ps.mu.Unlock()
	switch {
	case asleep:
	case ps.seated(key):
		ps.doubt(key) // it may have restarted, too
	default:
		// Half of all hosts are candidates for some seat here, so the hint has to do for them. A ping
		// from each to each would take a session for every pair.
		ps.pardon(key)
	}
	ps.changed(key)
}

// pardon forgets that a host has missed a ping.
func (ps *peers) pardon(key identity.Key) {
	ps.lock(key).revive()
	ps.mu.Unlock()
}

// revive lets calls go to a peer again. It needs peers.mu.
func (p *peer) revive() {
	if p.silent {
		p.silent = false
		p.calls, p.abandon = context.WithCancel(context.Background())
	}
}

// heard notes a message from the host.
func (ps *peers) heard(key identity.Key, boot seat.Boot, leaving bool) {
	p := ps.lock(key)
	defer ps.mu.Unlock()
	was := p.belief
	p.heard = time.Now()
	p.revive()
	p.belief = belief{boot: boot, leaving: leaving, steady: was.steady}
	if leaving {
		p.steady = time.Time{}
	} else if p.steady.IsZero() {
		p.steady = p.heard
	}
	if p.belief != was {
		ps.changed(key)
	}
}

// doubt pings the host, and declares it silent unless something is heard from it in time.
func (ps *peers) doubt(key identity.Key) {
	p := ps.lock(key)
	defer ps.mu.Unlock()
	if p.pinging || time.Since(p.pinged) < pingGap && (p.silent || !p.hinted) {
		return
	}
	short, long := ps.patience(true), ps.patience(false)
	p.pinging, p.pinged, p.short, p.long = true, time.Now(), short, long
	wait := long // twice over, so that a host that is only late is still heard
	if p.hinted {
		wait = short
	}
	judge := func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.judge(p, false)
	}
	ps.tasks.Go(func(ctx context.Context) {
		defer time.AfterFunc(short, judge).Stop()
		defer time.AfterFunc(long, judge).Stop()
		ctx, cancel := context.WithTimeout(ctx, 2*wait)
		defer cancel()
		ps.ping(ctx, key)
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.judge(p, ctx.Err() == nil)
		p.pinging = false
	})
}

// judge declares the peer silent if its ping has failed or is overdue. It needs ps.mu.
func (ps *peers) judge(p *peer, ended bool) {
	waited := time.Since(p.pinged)
	overdue := ended || waited >= p.long || p.hinted && waited >= p.short
	if p.pinging && overdue && !p.silent && p.heard.Before(p.pinged) {
		p.silent, p.steady = true, time.Time{}
		p.abandon()
		ps.changed(p.key)
	}
}

// confirm waits for the verdict on a host that is said to be asleep, and reports whether it is.
func (ps *peers) confirm(ctx context.Context, key identity.Key) bool {
	for {
		if b := ps.belief(key); b.silent || !b.hinted {
			return b.silent
		}
		ps.doubt(key)
		if !wake.After(ctx, lookGap) {
			return false
		}
	}
}

// call calls a host, and gives up as soon as that host is declared silent.
func call[Q, A any](ctx context.Context, s *Server, method rpc.Typed[Q, A], how rpc.Call, request Q) (A, error) {
	if how.To == s.self.Key {
		return method.Call(ctx, s.Endpoint, how, request)
	}
	p := s.peers.lock(how.To)
	calls := p.calls
	s.peers.mu.Unlock()
	if calls.Err() != nil {
		s.peers.doubt(how.To) // it may be back
		var none A
		return none, errSilent
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(calls, cancel)()
	defer time.AfterFunc(s.peers.patience(true)*2, func() { s.peers.doubt(how.To) }).Stop()
	if method.ReadOnly {
		// A copy holds its partition's lock, so one lost reply must not keep out the copy that a change needs.
		stalled := time.AfterFunc(stallTimeout, cancel)
		defer stalled.Stop()
		var most atomic.Int64
		how.Progress = func(_, received int) {
			if most.Swap(int64(received)) < int64(received) {
				stalled.Reset(stallTimeout)
			}
		}
	}
	reply, err := method.Call(ctx, s.Endpoint, how, request)
	if errors.Is(err, rpc.ErrUnreachable) || errors.Is(err, rpc.ErrNoMethod) || errors.Is(err, rpc.ErrDenied) {
		s.peers.doubt(how.To)
	}
	return reply, err
}
