// Package quorum gets a request answered by a majority of one epoch's seats, wherever they have moved.
package quorum

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// firstRTT stands for the usual round trip until one has been measured.
	firstRTT = 125 * time.Millisecond
	// minSuspicion is the least time for which a seat is silent before it is asked last and reported.
	minSuspicion = 700 * time.Millisecond
	reportGap    = 2 * time.Second
	// unknownRTT ranks a seat that would need a new session behind those that have one.
	unknownRTT = time.Second
	// A seat that says it is busy is asked last for busyFor, or up to twice that, so that gateways return one by one.
	busyFor = 4 * time.Second
	// searchWidth is how many candidates are asked at once where the seats have gone. Each is a new session,
	// so all partitions together get only searchesPerSecond, beyond the first search after each epoch. A device that
	// has just started may need that one for every bucket.
	searchWidth       = 3
	searchGap         = 500 * time.Millisecond
	searchesPerSecond = 0.5
	searchBurst       = 8
	// A seat that has failed a round is asked again from a budget for all rounds. When most are held up, as
	// after a power cut, repeats would be three calls in four, and keep the hosts from mending anything.
	// Each answer earns a part of one, so a busy gateway has more.
	repeatsPerSecond, repeatShare, repeatBurst = 4, 0.25, 64
	// Reports of silent seats have one too. Many at once tell the hosts nothing that presence does not.
	reportsPerSecond = 0.5
	reportBurst      = 8
)

// Directory remembers each partition's latest known epoch. It is safe for concurrent use.
type Directory struct {
	endpoint       rpc.Endpoint
	ranking        *ranking.Ranking
	jury           jury.Jury
	rounds, events *prometheus.CounterVec
	repeats        *budget.Retry
	rescues        map[uint16]*pastRescue // fixed before the first request

	mu                sync.Mutex
	partitions        map[uint16]*epoch
	beliefs           map[uint16]*belief
	busy              map[identity.Key]time.Time // until when
	timetables        map[uint16]*timetable
	rtt               time.Duration
	searches, reports *rate.Limiter
}

// epoch is immutable but for the fields that Directory.mu guards.
type epoch struct {
	seat.Config
	chain seat.Chain
	ended chan struct{} // closed when a later one is known

	reported, searched time.Time
	searchFrom         int
	summoned           map[identity.Key]time.Time // by removed seat
	taught             map[identity.Key]time.Time // by seat that was behind
}

// NewDirectory starts from the founding epochs. hints and metrics may be nil.
func NewDirectory(endpoint rpc.Endpoint, source roster.Source, hints presence.View, metrics prometheus.Registerer) *Directory {
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{Name: "keyroute_index_" + name, Help: help}, labels)
	}
	ranks := ranking.New(source)
	d := &Directory{
		rounds:   counters("rounds_total", "Quorum rounds, by how long they took.", "method", "took"),
		events:   counters("setbacks_total", "What held rounds up.", "kind"),
		endpoint: endpoint, ranking: ranks, jury: jury.New(endpoint, ranks, hints), rtt: firstRTT,
		searches:   rate.NewLimiter(searchesPerSecond, searchBurst),
		reports:    rate.NewLimiter(reportsPerSecond, reportBurst),
		partitions: map[uint16]*epoch{}, beliefs: map[uint16]*belief{}, busy: map[identity.Key]time.Time{},
		timetables: map[uint16]*timetable{},
		repeats:    &budget.Retry{Share: repeatShare, PerSecond: repeatsPerSecond, Burst: repeatBurst},
	}
	return d
}

func (d *Directory) epoch(p uint16) *epoch {
	d.mu.Lock()
	defer d.mu.Unlock()
	e := d.partitions[p]
	if e == nil || len(e.Seats) == 0 {
		e = &epoch{Config: d.ranking.Founding(p), ended: make(chan struct{})}
		d.partitions[p] = e
	}
	return e
}

// order lists the seats by how soon they are likely to answer, and says how many seem awake, and how many of those are busy.
func (d *Directory) order(e *epoch) (keys []identity.Key, awake, busy int) {
	keys = e.Keys()
	self, cost := d.endpoint.Self(), make(map[identity.Key]time.Duration, len(keys))
	for _, key := range keys {
		switch {
		case key == self:
			awake++
		case d.doubted(key):
			cost[key] = time.Hour
		case d.isBusy(key):
			cost[key] = time.Minute
			awake, busy = awake+1, busy+1
		default:
			cost[key] = cmp.Or(d.endpoint.Path(key).RTT, unknownRTT)
			awake++
		}
	}
	// Gateways start from different seats, so that those with no sessions yet share the load.
	turn := int(self[0]) % len(keys)
	keys = append(keys[turn:], keys[:turn]...)
	slices.SortStableFunc(keys, func(a, b identity.Key) int { return cmp.Compare(cost[a], cost[b]) })
	return keys, awake, busy
}

func (d *Directory) noteBusy(key identity.Key) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(d.busy, func(_ identity.Key, until time.Time) bool { return now.After(until) })
	d.busy[key] = now.Add(busyFor + rand.N(busyFor))
}

func (d *Directory) isBusy(key identity.Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Now().Before(d.busy[key])
}

func (d *Directory) doubted(key identity.Key) bool {
	return d.jury.Asleep(key) || d.endpoint.Health().Doubted(key)
}

// measure takes the round trip of a typical answer, one that was neither held nor large.
func (d *Directory) measure(took time.Duration) {
	d.repeats.Earn()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rtt += (min(took, 3*d.rtt+firstRetry) - d.rtt) / 8
}

// RoundTrip is how long a seat usually takes to answer.
func (d *Directory) RoundTrip() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.rtt
}

// suspect notes that a seat is silent, and tells the two that are most likely to replace it.
func (d *Directory) suspect(e *epoch, key identity.Key) {
	d.note("suspect")
	d.endpoint.Health().Missed(key)
	d.mu.Lock()
	report := time.Since(e.reported) >= reportGap && d.reports.Allow()
	if report {
		e.reported = time.Now()
	}
	d.mu.Unlock()
	if report {
		d.report(e.Keys(), key)
	}
}

// search asks the next few hosts down the ranking, awake ones first, whether they know a later epoch. If most seats
// sleep, the searches that a refusal needs do not wait for those of other partitions.
func (d *Directory) search(ctx context.Context, e *epoch, asleep bool) {
	d.mu.Lock()
	due, from := time.Since(e.searched) >= searchGap*time.Duration(1+min(e.searchFrom/searchWidth/2, 4)), e.searchFrom
	if due = due && (from == 0 || asleep && !e.searchedSince(time.Now().Add(-Patience)) || d.searches.Allow()); due {
		e.searched, e.searchFrom = time.Now(), from+searchWidth
		if e.Epoch > 0 && !d.believes(e) {
			d.hear(e.Partition, e.chain) // it may be a lie, whose seats need not answer
		}
	}
	d.mu.Unlock()
	if !due {
		return
	}
	d.note("search")
	var awake, doubted []identity.Key
	for key := range d.ranking.Of(e.Partition).Line() {
		switch {
		case e.Has(key):
		case d.doubted(key):
			doubted = append(doubted, key)
		default:
			awake = append(awake, key)
		}
	}
	keys := slices.Concat(awake, doubted)
	for i := range min(len(keys), searchWidth) {
		go d.exchange(ctx, keys[(from+i)%len(keys)], wire.News{Partition: e.Partition, Epoch: e.Epoch})
	}
}

// mayTeach reports whether a seat that is behind should be sent the epoch. Many rounds may find that at once.
func (d *Directory) mayTeach(e *epoch, seat identity.Key) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(e.taught[seat]) < searchGap {
		return false
	}
	if e.taught == nil {
		e.taught = map[identity.Key]time.Time{}
	}
	e.taught[seat] = time.Now()
	return true
}

func (d *Directory) exchange(ctx context.Context, to identity.Key, news wire.News) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), Patience)
	defer cancel()
	if chain, err := wire.Exchange.Call(ctx, d.endpoint, rpc.Call{To: to, Class: pace.Index}, news); err == nil {
		d.learn(news.Partition, to, chain)
	}
}

func (d *Directory) note(setback string) { d.events.WithLabelValues(setback).Inc() }

func (d *Directory) count(method string, took time.Duration, err error) {
	label := "over 1s"
	switch {
	case err != nil:
		label = "failed"
	case took <= 250*time.Millisecond:
		label = "to 250ms"
	case took <= 500*time.Millisecond:
		label = "to 500ms"
	case took <= time.Second:
		label = "to 1s"
	}
	d.rounds.WithLabelValues(method, label).Inc()
}
