package lend

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/spare"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// followEvery is how often a lender asks its sponsors what has changed.
	followEvery = 2 * time.Minute
	// shopSample is how many sponsors it compares before it takes lots of one.
	shopSample = 8
	// calls is how many sponsors it asks at once.
	calls = 8
	// stockPatience bounds one such question.
	stockPatience = 10 * time.Second
	// mostLotBytes is more than a volume has. It keeps a liar's numbers from overflowing.
	mostLotBytes = 1 << 44
)

// shopPause spaces the searches that find nothing to take.
var shopPause = budget.Backoff{First: 30 * time.Second, Max: time.Hour}

// market is what a lender knows of the sponsors.
type market struct {
	digests  map[identity.Key]uint64 // of the latest answers of those that it follows
	followAt time.Time
	shopAt   time.Time
	pause    time.Duration
	swapped  clock.Instant // or when the lender began
}

// stocks asks sponsors for their lots. It leaves out those that do not answer.
func (l *Lender) stocks(
	ctx context.Context, sponsors []identity.Key, known map[identity.Key]uint64,
) map[identity.Key]spare.StockReply {
	var (
		group   errgroup.Group
		mu      sync.Mutex
		replies = map[identity.Key]spare.StockReply{}
	)
	group.SetLimit(calls)
	for _, sponsor := range sponsors {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, stockPatience)
			defer cancel()
			reply, err := spare.StockMethod.Call(ctx, l.cfg.Endpoint, rpc.Call{To: sponsor, Class: pace.Copy}, known[sponsor])
			if err != nil {
				return err
			}
			reply.Lots = slices.DeleteFunc(reply.Lots, func(one spare.Lot) bool { return !l.isOf(sponsor, one) })
			mu.Lock()
			defer mu.Unlock()
			replies[sponsor] = reply
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		l.cfg.Log.Debug("a laptop does not say what this device could keep", "err", err)
	}
	return replies
}

// isOf reports whether a lot can be true. A host must not fill lenders with volumes that are not its own.
func (l *Lender) isOf(sponsor identity.Key, one spare.Lot) bool {
	sound := one.Volume < layout.Volumes && one.Lenders >= 0 && one.Bytes > 0 && one.Bytes < mostLotBytes
	return sound && l.brokerOf(l.hosts(one.Volume)) == sponsor
}

// follow brings up to date the loans whose volumes have changed.
func (l *Lender) follow(ctx context.Context) {
	m := &l.market
	if time.Now().Before(m.followAt) {
		return
	}
	m.followAt = time.Now().Add(followEvery)
	volumes := l.bySponsor()
	replies := l.stocks(ctx, slices.Collect(maps.Keys(volumes)), m.digests)

	digests := map[identity.Key]uint64{}
	for sponsor, reply := range replies {
		var changed []block.Volume
		if reply.Digest != m.digests[sponsor] {
			changed = l.revalue(volumes[sponsor], reply.Lots)
		}
		l.update(changed...)
		if len(changed) == 0 && l.Pending() == 0 { // an update that fails shows only against a whole answer
			digests[sponsor] = reply.Digest
		}
	}
	m.digests = digests
}

// bySponsor ranks each loan's hosts anew, and sorts the volumes by the first holder that is awake. A gateway knows of
// no verdicts, so only that one's answer shows whether it is the sponsor.
func (l *Lender) bySponsor() map[identity.Key][]block.Volume {
	volumes := map[identity.Key][]block.Volume{}
	l.mu.Lock()
	defer l.mu.Unlock()
	for v, lent := range l.loans {
		lent.hosts = l.hosts(v)
		sponsor := l.brokerOf(lent.hosts[:min(len(lent.hosts), placement.Copies)])
		if !sponsor.IsZero() && (volumes[sponsor] != nil || len(volumes) < maxBrokers) {
			volumes[sponsor] = append(volumes[sponsor], v)
		}
	}
	return volumes
}

// revalue takes a host's lots, and returns those of the volumes that have changed.
func (l *Lender) revalue(volumes []block.Volume, lots []spare.Lot) (changed []block.Volume) {
	listed := map[block.Volume]spare.Lot{}
	for _, one := range lots {
		listed[one.Volume] = one
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, v := range volumes {
		lent := l.loans[v]
		now, isListed := listed[v]
		switch {
		case isListed:
			if now.Sum != lent.Sum {
				changed = append(changed, v)
			}
			lent.Lot = now
		case !l.cfg.Presence.Asleep(spare.Sponsor(lent.hosts)): // it may be empty, which only its list shows for sure
			changed = append(changed, v)
		}
	}
	return changed
}

// shop takes lots until there are none that it should have.
func (l *Lender) shop(ctx context.Context, room int64) {
	m := &l.market
	l.mu.Lock()
	unsettled, offer := l.unsettled, l.offer
	l.mu.Unlock()
	if !unsettled && time.Now().Before(m.shopAt) {
		return
	}
	for range maxSponsors {
		if !l.takeLots(ctx, room) {
			break
		}
		l.tellBrokers(ctx, true) // so that other lenders take other lots
		m.pause = 0
		clear(m.digests)
	}
	m.pause = shopPause.Next(m.pause)
	m.shopAt = time.Now().Add(m.pause)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.unsettled = l.offer > offer
}

// takeLots takes the most needed lots of one sponsor, and reports whether there were any.
func (l *Lender) takeLots(ctx context.Context, room int64) bool {
	var sample []identity.Key
	hosts := l.cfg.Roster.Current().Hosts()
	l.mu.Lock()
	for _, i := range rand.Perm(len(hosts)) {
		host := hosts[i].Key
		if len(sample) < shopSample && !l.cfg.Presence.Asleep(host) && l.loans.admits(host) {
			sample = append(sample, host)
		}
	}
	l.mu.Unlock()
	replies := l.stocks(ctx, sample, nil)

	l.mu.Lock()
	var best []spare.Lot
	for _, reply := range replies {
		chosen := l.loans.choose(reply.Lots, room, reply.Sure && l.market.swapped.Awake() > spare.SwapEvery)
		if better(chosen, best) {
			best = chosen
		}
	}
	var changed []block.Volume
	for _, one := range best {
		l.loans[one.Volume] = &loan{Lot: one, hosts: l.hosts(one.Volume)}
		changed = append(changed, one.Volume)
	}
	dropped := l.loans.shrink(room)
	l.mu.Unlock()
	if len(dropped) > 0 {
		l.market.swapped = clock.Now()
	}
	l.update(append(dropped, changed...)...)
	return len(best) > 0
}
