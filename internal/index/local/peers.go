package local

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/health"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/presence"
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
	// leaverPatience is how long a host that said it was leaving may still be waiting to hear that it can.
	leaverPatience = 5 * time.Second
	// confirmPoll is how often Confirm looks for the result of a ping.
	confirmPoll = 20 * time.Millisecond
	// pingGap is the least time between pings of one host, however many hints arrive.
	pingGap = 2 * time.Second
)

var errSilent = errors.New("the host has gone silent")

// Belief is what this host last heard of another. It guides changes, and safety never depends on it.
type Belief struct {
	Boot    seat.Boot // zero if never heard
	Earlier seat.Lineage
	Leaving bool
	Ailing  bool
	Soon    bool      // it is leaving within seconds
	Hinted  bool      // said to be asleep, and not heard since
	Silent  bool      // it missed a ping
	Steady  time.Time // since when it has been awake and willing; zero if it is not
}

// Report is what the host would report.
func (b Belief) Report() seat.Report {
	return seat.Report{Boot: b.Boot, Earlier: b.Earlier, Leaving: b.Leaving, Ailing: b.Ailing}
}

func (b Belief) equal(other Belief) bool {
	return b.Boot == other.Boot && slices.Equal(b.Earlier, other.Earlier) &&
		b.Leaving == other.Leaving && b.Ailing == other.Ailing && b.Soon == other.Soon &&
		b.Hinted == other.Hinted && b.Silent == other.Silent && b.Steady.Equal(other.Steady)
}

// Absent reports whether the host seems to be away.
func (b Belief) Absent() bool { return b.Silent || b.Hinted }

type peer struct {
	Belief
	key           identity.Key
	heard, pinged time.Time
	woke          time.Time     // when it was last said to wake, or found to have restarted
	short, long   time.Duration // what the ping may take, with and without a hint
	pinging       bool
	calls         context.Context // ends when the peer falls silent
	abandon       context.CancelFunc
}

// Peers tracks the hosts that share a partition with this one: their runs, and whether they are willing. A seat is
// taken away only after a missed ping, so it pings where health.Table only doubts. It sends nothing unless given a reason.
type Peers struct {
	presence presence.View
	health   *health.Table
	tasks    *Tasks
	window   *Window
	ping     func(context.Context, identity.Key)
	seated   func(identity.Key) bool // beside this host, in some partition
	changed  func(identity.Key)

	mu    sync.Mutex
	table map[identity.Key]*peer
	lag   atomic.Int64 // the smoothed time that answered pings and checks take
}

// Watch starts following presence. ping calls a host, seated says whether it has a seat beside this one, and
// changed hears of each change in a belief.
func (ps *Peers) Watch(ping func(context.Context, identity.Key), seated func(identity.Key) bool, changed func(identity.Key)) {
	ps.ping, ps.seated, ps.changed = ping, seated, changed
	if ps.presence != nil {
		ps.presence.Watch(ps.hint)
	}
}

// lock locks the table and returns the key's entry.
func (ps *Peers) lock(key identity.Key) *peer {
	ps.mu.Lock()
	p := ps.table[key]
	if p == nil {
		asleep := ps.presence != nil && ps.presence.Asleep(key)
		p = &peer{key: key, Belief: Belief{Hinted: asleep}}
		p.calls, p.abandon = context.WithCancel(context.Background())
		ps.table[key] = p
	}
	return p
}

func (ps *Peers) Patience(hinted bool) time.Duration {
	least := unhintedPatience
	if hinted {
		least = hintedPatience
	} else if ps.presence == nil {
		least = blindPatience
	}
	return max(least, lagFactor*time.Duration(ps.lag.Load()))
}

// RoundTrip is how long other hosts usually take to answer.
func (ps *Peers) RoundTrip() time.Duration { return time.Duration(ps.lag.Load()) }

// Timed notes how long an answer took. One host that wakes and answers late moves the estimate little.
func (ps *Peers) Timed(took time.Duration) {
	lag := time.Duration(ps.lag.Load())
	ps.lag.Add(int64(min(took, 4*lag+hintedPatience)-lag) / 16)
}

func (ps *Peers) Belief(key identity.Key) Belief {
	p := ps.lock(key)
	defer ps.mu.Unlock()
	return p.Belief
}

// Woke is when a host last came back from a sleep or a restart. It is zero if this run has seen neither.
func (ps *Peers) Woke(key identity.Key) time.Time {
	p := ps.lock(key)
	defer ps.mu.Unlock()
	return p.woke
}

// Leavers lists the hosts that have lately said that they are leaving. One may be too busy with that to answer pings.
func (ps *Peers) Leavers() (keys []identity.Key) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for key, p := range ps.table {
		if p.Leaving && time.Since(p.heard) < leaverPatience {
			keys = append(keys, key)
		}
	}
	return keys
}

func (ps *Peers) hint(key identity.Key, asleep bool) {
	ps.mu.Lock()
	p := ps.table[key]
	if p == nil || p.Hinted == asleep {
		ps.mu.Unlock()
		return
	}
	p.Hinted, p.Steady = asleep, time.Time{}
	if !asleep {
		p.woke = time.Now()
	}
	ps.judge(p, false)
	ps.mu.Unlock()
	switch {
	case asleep:
	case ps.seated(key):
		ps.Ping(key) // it may have restarted, too
	default:
		// Half of all hosts are candidates for some seat here, so the hint has to do for them. A ping
		// from each to each would take a session for every pair.
		ps.ForgetMissedPing(key)
	}
	ps.changed(key)
}

// ForgetMissedPing forgets that a host has missed a ping.
func (ps *Peers) ForgetMissedPing(key identity.Key) {
	ps.lock(key).revive()
	ps.mu.Unlock()
}

// forgetMissedPings forgets every missed ping.
func (ps *Peers) forgetMissedPings() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.table {
		p.revive()
	}
}

// revive lets calls go to a peer again. It needs peers.mu.
func (p *peer) revive() {
	if p.Silent {
		p.Silent = false
		p.calls, p.abandon = context.WithCancel(context.Background())
	}
}

// Heard notes a message from the host.
func (ps *Peers) Heard(key identity.Key, r seat.Report) {
	p := ps.lock(key)
	defer ps.mu.Unlock()
	was := p.Belief
	p.heard = time.Now()
	if was.Hinted && was.Silent || was.Boot != 0 && was.Boot != r.Boot {
		p.woke = p.heard
	}
	p.revive()
	p.Belief = Belief{Boot: r.Boot, Earlier: r.Earlier, Leaving: r.Leaving, Ailing: r.Ailing, Soon: r.Leaving && was.Soon, Steady: was.Steady}
	if r.Leaving {
		p.Steady = time.Time{}
	} else if p.Steady.IsZero() {
		p.Steady = p.heard
	}
	if !p.Belief.equal(was) {
		ps.changed(key)
	}
}

// Claimed notes a host's account of itself.
func (ps *Peers) Claimed(key identity.Key, c wire.Claims) {
	ps.Heard(key, seat.Report{Boot: c.Boot, Earlier: c.Earlier, Leaving: c.Leaving, Ailing: c.Ailing})
	p := ps.lock(key)
	defer ps.mu.Unlock()
	if p.Soon != c.Soon {
		p.Soon = c.Soon
		ps.changed(key)
	}
}

// Ping pings the host, and declares it silent unless something is heard from it in time.
func (ps *Peers) Ping(key identity.Key) {
	p := ps.lock(key)
	defer ps.mu.Unlock()
	if p.pinging || time.Since(p.pinged) < pingGap && (p.Silent || !p.Hinted) {
		return
	}
	p.short, p.long = ps.Patience(true), ps.Patience(false)
	p.pinging, p.pinged = true, time.Now()
	if !p.Silent {
		ps.tasks.Go(func(ctx context.Context) { ps.sound(ctx, p) })
		return
	}
	// No seat is lost while the ping of a silent host waits.
	ps.tasks.Go(func(ctx context.Context) { ps.window.Errand(ctx, func() { ps.sound(ctx, p) }) })
}

// sound sends the ping that Ping has decided on.
func (ps *Peers) sound(ctx context.Context, p *peer) {
	ps.mu.Lock()
	short, long := ps.Patience(true), ps.Patience(false)
	p.pinged, p.short, p.long = time.Now(), short, long
	wait := long // twice over, so that a host that is only late is still heard
	if p.Hinted {
		wait = short
	}
	ps.mu.Unlock()
	judge := func() {
		ps.mu.Lock()
		defer ps.mu.Unlock()
		ps.judge(p, false)
	}
	defer time.AfterFunc(short, judge).Stop()
	defer time.AfterFunc(long, judge).Stop()
	ctx, cancel := context.WithTimeout(ctx, 2*wait)
	defer cancel()
	ps.ping(ctx, p.key)
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.judge(p, ctx.Err() == nil)
	p.pinging = false
}

// judge declares the peer silent if its ping has failed or is overdue. It needs ps.mu.
func (ps *Peers) judge(p *peer, ended bool) {
	waited := time.Since(p.pinged)
	overdue := ended || waited >= p.long || p.Hinted && waited >= p.short
	// A busy host may be slow with the ping while its other calls show that it is there.
	busy := !ended && ps.health.Of(p.key).Heard.After(p.pinged)
	if p.pinging && overdue && !busy && !p.Silent && p.heard.Before(p.pinged) {
		p.Silent, p.Steady = true, time.Time{}
		p.abandon()
		ps.health.Missed(p.key)
		ps.changed(p.key)
	}
}

// Confirm waits for the ping of a host that is said to be asleep, and reports whether it is.
func (ps *Peers) Confirm(ctx context.Context, key identity.Key) bool {
	for {
		if b := ps.Belief(key); b.Silent || !b.Hinted {
			return b.Silent
		}
		ps.Ping(key)
		if !wake.After(ctx, confirmPoll) {
			return false
		}
	}
}
