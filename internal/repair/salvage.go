package repair

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/bits"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// A removed laptop that has missed giveUpCalls in a row, which takes a month, is given up. It is still called once
	// in lastResort, as it may have been admitted and removed again while this host was away.
	giveUpCalls, lastResort = 720, 24 * time.Hour
	// salvageCalls is how many removed laptops are called at once.
	salvageCalls = 4
	// holdingsLife lets one pass over a removed laptop's store answer every host.
	holdingsLife = time.Minute
	// One that cannot show all its blocks is called that often, to learn when it can. Meanwhile the pass is made only
	// once in partLife, and the same answer is acted on only once in an hour.
	partLife = 5 * time.Minute
	// maxOwing calls, one in each holdingsLife, outlast most repairs of a laptop.
	maxOwing = 240
)

var errAdmitted = errors.New("this laptop is still admitted")

// salvageRetry spaces the calls to a removed laptop. Presence says nothing of it, so only a call finds it awake.
var salvageRetry = budget.Backoff{First: 5 * time.Second, Max: time.Hour}

// salvageFile counts the calls in a row that each removed laptop has missed.
type salvageFile struct {
	Missed map[identity.Key]int `cbor:"1,keyasint,omitempty"`
}

type lastHoldings struct {
	sync.Mutex
	holdings
	shown atomic.Pointer[holdings] // the same, for those who cannot wait for a pass
	at    time.Time
	why   string // it could not show everything; a disk that is put back may only change this
}

// turn is when to call a removed laptop next.
type turn struct {
	at    time.Time
	pause time.Duration
	// part is the latest answer that was acted on, if that was not whole.
	part   holdings
	partAt time.Time
	// owed means that the laptop has yet to be told that this host needs nothing more of it. That is tried again soon, up
	// to maxOwing times in a row.
	owed  bool
	owing int
	// whole is how many of its volumes it was last told that this host has.
	whole int
}

// salvage re-makes copies from removed laptops that still run. They cannot call to offer their blocks, and if
// a volume's holders were all removed together, nobody else knows that it has any. So every host asks them.
func (s *Service) salvage(ctx context.Context) {
	path, file := filepath.Join(s.cfg.Dir, "removed.v1"), salvageFile{}
	if statefile.Recall(s.cfg.Log, path, &file); file.Missed == nil {
		file.Missed = map[identity.Key]int{}
	}
	turns, rosters := map[identity.Key]turn{}, s.rosters.Load()
	for wake.After(ctx, changeWait) {
		o, next := s.outlook(), time.Now().Add(salvageRetry.Max)
		var due []identity.Key
		known := len(file.Missed)
		maps.DeleteFunc(file.Missed, func(laptop identity.Key, _ int) bool { return !o.removed(laptop) })
		maps.DeleteFunc(turns, func(laptop identity.Key, _ turn) bool { return !o.removed(laptop) })
		for _, laptop := range o.view.Removed() {
			missed := file.Missed[laptop.Key]
			if o.rosters != rosters && missed == 0 { // other volumes may belong here now
				delete(turns, laptop.Key)
			}
			if t := turns[laptop.Key]; missed == 0 && !s.short.wasAsked(laptop.Key) && time.Until(t.at) > holdingsLife {
				turns[laptop.Key] = turn{at: time.Now().Add(holdingsLife)}
			}
			if missed >= giveUpCalls {
				s.short.settled(laptop.Key, func(block.Volume) bool { return true })
			}
			if !o.removed(s.self) && !turns[laptop.Key].at.After(time.Now()) {
				due = append(due, laptop.Key)
			}
		}
		rosters = o.rosters
		var mu sync.Mutex
		each(due, salvageCalls, func(laptop identity.Key) {
			mu.Lock()
			t := turns[laptop]
			mu.Unlock()
			answered := s.salvageFrom(ctx, o, laptop, &t)
			mu.Lock()
			defer mu.Unlock()
			if file.Missed[laptop]++; answered {
				delete(file.Missed, laptop)
			}
			pause := salvageRetry.After(file.Missed[laptop])
			if t.owing++; !answered || !t.owed {
				t.owing = 0
			}
			if answered && (t.part.Sight != whole || t.owed && t.owing < maxOwing) {
				pause = holdingsLife
			} else if answered {
				pause = min(max(4*t.pause, time.Minute), time.Duration(s.cfg.Timers.Reconcile))
			} else if file.Missed[laptop] >= giveUpCalls {
				pause = lastResort
			}
			t.at, t.pause = time.Now().Add(pause), pause
			turns[laptop] = t
		})
		if s.short.calledAll(o); len(due) > 0 || len(file.Missed) != known {
			statefile.Keep(s.cfg.Log, path, file)
		}
		for _, t := range turns {
			if t.at.After(time.Now()) && t.at.Before(next) {
				next = t.at
			}
		}
		wake.AfterOr(ctx, time.Until(next), s.removals)
	}
}

// salvageFrom makes jobs of the volumes in which a removed laptop may have something for this host.
func (s *Service) salvageFrom(ctx context.Context, o outlook, laptop identity.Key, t *turn) (answered bool) {
	theirs, err := ask(ctx, s, holdingsMethod, rpc.Call{To: laptop, Class: pace.Copy}, struct{}{})
	if err != nil || len(theirs.Digests) > layout.Volumes {
		s.short.missed(laptop)
		return false
	}
	if theirs.Sight == t.part.Sight && s.short.wasAskedInPart(laptop) && slices.Equal(theirs.Digests, t.part.Digests) && time.Since(t.partAt) < salvageRetry.Max {
		return true
	}
	if t.part, t.partAt = (holdings{}), (time.Time{}); theirs.Sight != whole {
		t.part, t.partAt = holdings{slices.Clone(theirs.Digests), theirs.Sight}, time.Now()
	}
	// The next two hosts look as well, in case a required one is full.
	digests := slices.DeleteFunc(theirs.Digests, func(d digest) bool {
		place := slices.Index(o.succession(d.Volume), s.self)
		return d.Volume >= layout.Volumes || place < 0 || place >= placement.Copies+2 && !o.holds(d.Volume, s.self)
	})
	volumes := make([]block.Volume, len(digests))
	for i, d := range digests {
		volumes[i] = d.Volume
	}
	mine := s.stock.summarise(volumes)
	differ := map[block.Volume]bool{}
	for _, d := range digests {
		differ[d.Volume] = d.Sum != mine[d.Volume].sum
	}
	if theirs.Sight < blind {
		s.short.settled(laptop, func(v block.Volume) bool { return !differ[v] })
	}
	// Each job lists its volume anew, so the calls that are only owed make new ones at growing intervals.
	askedBefore := s.short.wasAsked(laptop)
	anew := !askedBefore || bits.OnesCount(uint(t.owing)) <= 1
	made, fetching := s.short.answered(laptop, theirs.Sight), false
	for _, d := range digests {
		fetching = fetching || s.fetcher.isFetchingFrom(d.Volume, laptop)
		if differ[d.Volume] && anew {
			s.fetcher.add(d.Volume, laptop, nil, false)
		}
	}
	made()
	if o.view.Level() >= level.Fourth {
		has := s.hasAllOf(laptop, digests, mine)
		lapsed := len(has) < t.whole // as after a collection, and the new jobs will soon tell
		t.whole = len(has)
		// The first call may come just after the removal, before the seats have looked at what follows from it.
		t.owed = !s.relieve(ctx, laptop, has, askedBefore && t.pause > 0) || fetching || lapsed
	}
	return true
}

func (s *Service) serveHoldings(context.Context, identity.Key, struct{}) (holdings, error) {
	if !s.outlook().removed(s.self) { // an admitted host offers its blocks itself, and this costs a pass over the store
		return holdings{}, errAdmitted
	}
	h := &s.lastHoldings
	h.Lock()
	defer h.Unlock()
	before, unseen := s.sight()
	why := fmt.Sprint(unseen)
	if age := time.Since(h.at); before != h.Sight || why != h.why || age > partLife || age > holdingsLife && (before == whole || s.stock.failure() != nil) {
		h.at, h.why, h.holdings = time.Now(), why, holdings{}
		all, err := s.stock.scan()
		s.stock.noteVolumes(all)
		for _, v := range slices.Sorted(maps.Keys(all)) {
			h.Digests = append(h.Digests, digest{Volume: v, Sum: all[v].sum})
		}
		after, _ := s.sight()
		if h.Sight = max(before, after); err != nil {
			h.Sight = blind
		}
		h.shown.Store(new(h.holdings))
	}
	return h.holdings, nil
}
