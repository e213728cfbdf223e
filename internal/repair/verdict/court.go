// Package verdict decides which hosts are gone, as opposed to asleep.
//
// Each host sends numbered beats to a few monitors in other homes. A monitor counts the time since
// the last beat, but only while it is awake and can reach most homes. Once three have counted the
// whole wait since the same beat, their signatures are a verdict, which every host can check and
// passes on. Any later beat overturns it. A host whose disk does not work stops beating, and signs the
// verdict on itself.
//
// A wrong verdict costs a needless copy and nothing else: no deletion relies on one.
package verdict

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// The wait is counted in ticks, two hours each by default. The rest are numbers of ticks.
	ticksPerWait = 24
	beatTicks    = 2
	// overdueTicks have been counted once a beat is certainly missing. Only from then on does counting
	// cost any packets.
	overdueTicks = beatTicks + 2
	// goneTicks allows for the time between a host's last beat and its going, and for a first tick just after that
	// beat.
	goneTicks = ticksPerWait + beatTicks + 1
	// inquireTicks spaces a monitor's checks that it has not slept through a beat.
	inquireTicks = 8

	// saveEvery bounds the count that a crash loses while nobody is overdue.
	saveEvery = 10 * time.Minute
)

// Config is what a Court is built from.
type Config struct {
	Path     string // of the file that keeps counts and verdicts
	TickPath string // and of the one that keeps the part of a tick that has passed
	Wait     time.Duration
	Endpoint rpc.Endpoint
	Roster   roster.Source
	Presence presence.View
	Secret   identity.Secret
	Log      *slog.Logger
	Sick     func() bool // whether this host's disk does not work; may be nil
	Changed  func()      // called, and must not block, when a host is judged gone or returns
	Wall     clock.Wall  // shows a sleep; nil is the system's
}

// Court is one host's part in all verdicts. It is safe for concurrent use.
type Court struct {
	cfg            Config
	self           identity.Key
	woke, hasNews  chan struct{}
	savedAt        time.Time // these two belong to the counting goroutine
	knownPlacement roster.Hash
	vigil          vigil

	mu      sync.Mutex
	own     beat
	watches map[identity.Key]*watch
	ledger  map[identity.Key]record
	news    []record
	dirty   bool // worth saving at once
}

// watch is a monitor's count of one host's silence.
type watch struct {
	_         struct{} `cbor:",toarray"`
	Beat      beat
	Ticks     int
	Appointed bool // by the ranking; any other watch ends when the host is heard or judged
}

// saved is the file. Its name carries its version.
type saved struct {
	_       struct{} `cbor:",toarray"`
	Number  uint64
	Watches []watch
	Ledger  []record
}

// Open reads the saved counts and registers the handlers. Without a readable file, counts start at zero.
func Open(cfg Config) *Court {
	c := &Court{
		cfg: cfg, self: cfg.Secret.Key(), woke: make(chan struct{}, 1), hasNews: make(chan struct{}, 1),
		savedAt: time.Now(), watches: map[identity.Key]*watch{}, ledger: map[identity.Key]record{},
	}
	c.vigil = newVigil(c.cfg.Wall, min(longestStir, stirTicks*c.tick()))
	var state saved
	statefile.Recall(cfg.Log, cfg.Path, &state) // or other hosts' silence counts from zero
	for _, w := range state.Watches {
		c.watches[w.Beat.Host] = &w
	}
	for _, r := range state.Ledger {
		c.ledger[r.Beat.Host] = r
	}
	c.own = newBeat(cfg.Secret, cfg.Roster.Current().Cooperative(), state.Number+1)
	c.appoint()
	c.handle()
	return c
}

// Gone is the set of hosts that are judged gone. It never has this host.
func (c *Court) Gone() map[identity.Key]bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	gone := map[identity.Key]bool{}
	for host, r := range c.ledger {
		if r.gone() && host != c.self {
			gone[host] = true
		}
	}
	return gone
}

// Resigned lists the hosts that signed the verdict on themselves, because their disks do not work.
func (c *Court) Resigned() (hosts []identity.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for host, r := range c.ledger {
		if r.resigned() {
			hosts = append(hosts, host)
		}
	}
	slices.SortFunc(hosts, identity.Key.Compare)
	return hosts
}

// Missed says that a host did not answer. This host then watches it too, in case its monitors are dead.
func (c *Court) Missed(host identity.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watches[host] == nil && host != c.self && !c.ledger[host].gone() {
		c.watches[host] = &watch{Beat: beat{Host: host}}
	}
}

// Woke says that this host may have been asleep, or that its disk has fallen sick or recovered.
func (c *Court) Woke() { wake.Signal(c.woke) }

// Run beats, counts and passes verdicts on until ctx ends.
func (c *Court) Run(ctx context.Context) {
	var work sync.WaitGroup
	work.Go(func() { c.keepBeating(ctx) })
	work.Go(func() { c.keepSpreading(ctx) })
	work.Go(func() { c.vigil.watch.Run(ctx, nil) })
	ticks := make(chan struct{}, 1)
	work.Go(func() {
		for timer := clock.OpenTimer(c.cfg.TickPath); timer.Wait(ctx, 0, c.tick()); {
			wake.Signal(ticks)
		}
	})
	for {
		select {
		case <-ctx.Done():
			work.Wait()
			c.save()
			return
		case <-ticks:
			c.appoint()
			c.count(ctx, &work)
		}
	}
}

func (c *Court) tick() time.Duration { return max(c.cfg.Wait/ticksPerWait, time.Millisecond) }

// appoint brings the watches and the ledger into line with the roster.
func (c *Court) appoint() {
	view := c.cfg.Roster.Current()
	if view.Placement() == c.knownPlacement {
		return
	}
	c.knownPlacement = view.Placement()
	wards := map[identity.Key]bool{}
	for _, host := range view.Hosts() {
		wards[host.Key] = slices.Contains(monitorsOf(view, host, Monitors), c.self)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.watches, func(host identity.Key, _ *watch) bool { _, isHost := wards[host]; return !isHost })
	for host, appointed := range wards {
		if w := c.watches[host]; w != nil {
			w.Appointed = appointed
		} else if appointed {
			c.watches[host] = &watch{Beat: beat{Host: host}, Appointed: true}
		}
	}
	// A verdict whose monitor has left can no longer be checked. The others soon make it again.
	before := len(c.ledger)
	maps.DeleteFunc(c.ledger, func(_ identity.Key, r record) bool { return !r.valid(view) })
	if len(c.ledger) < before {
		c.cfg.Changed()
	}
}

// count adds a tick to every watch, and starts the inquiries that are due.
func (c *Court) count(ctx context.Context, work *sync.WaitGroup) {
	overdue := map[identity.Key]uint64{}
	c.mu.Lock()
	for host, w := range c.watches {
		if w.Ticks < overdueTicks {
			w.Ticks++
		} else if !c.ledger[host].gone() {
			overdue[host] = w.Beat.Number
		}
	}
	c.mu.Unlock()
	if len(overdue) > 0 && c.reachesMostHomes(ctx) {
		c.mu.Lock()
		for host, number := range overdue {
			w := c.watches[host]
			if w == nil || w.Beat.Number != number {
				continue
			}
			if (w.Ticks-overdueTicks)%inquireTicks == 0 || w.Ticks+1 >= goneTicks {
				work.Go(func() { c.inquire(ctx, host) })
			}
			w.Ticks, c.dirty = w.Ticks+1, true
		}
		c.mu.Unlock()
	}
	c.mu.Lock()
	dirty := c.dirty
	c.mu.Unlock()
	if dirty || time.Since(c.savedAt) > saveEvery {
		c.save()
	}
}

// hear takes a valid beat, which restarts the count if it is news. The caller holds mu.
func (c *Court) hear(b beat) {
	if w := c.watches[b.Host]; w != nil && b.Number > w.Beat.Number {
		c.dirty = c.dirty || w.Ticks > overdueTicks
		w.Beat, w.Ticks = b, 0
	}
}

func (c *Court) save() {
	c.mu.Lock()
	state := saved{Number: c.own.Number, Ledger: slices.Collect(maps.Values(c.ledger))}
	for _, w := range c.watches {
		state.Watches = append(state.Watches, *w)
	}
	c.dirty, c.savedAt = false, time.Now()
	c.mu.Unlock()
	if err := statefile.Save(c.cfg.Path, state); err != nil {
		c.cfg.Log.Warn("cannot save the counts of other hosts' silence", "err", err)
	}
}

func shuffle[T any](s []T) { rand.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] }) }
