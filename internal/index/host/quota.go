package host

import (
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// recordShare is the part of an average host that one owner's records may take: over 9 GB of 300.
	recordShare = 32
	// minRecordQuota keeps a tiny quota from leaving no room for the largest records.
	minRecordQuota = 8 * record.MaxSize
	// noteCost is about the bytes of one release note.
	noteCost = 64
	// quotaSteps: a seat asks its fellows about an owner each time that the owner's records have grown by one
	// such part of the quota, 290 MB of 9 GB. Most owners never come to the first.
	quotaSteps = 32
	// A write waits usagePatience for their answers. Those that refuse it are asked for again after usageLife.
	usagePatience, usageLife = time.Second, 5 * time.Second
	// watchedOwners bounds the answers that are remembered.
	watchedOwners = 256
)

// quotas is what a host remembers, for one run, to keep owners within their quotas.
type quotas struct {
	crowded atomic.Bool
	fellows *lru.Cache[ownerIn, fellowUsage]

	mu      sync.Mutex
	naming  map[identity.Key]*rate.Limiter // by owner; see mayName
	credits map[identity.Key]*rate.Limiter // by a source's keeper; see limit
}

type ownerIn struct {
	owner     identity.Key
	partition uint16
}

// fellowUsage is an owner's bytes here and at the other seats, as they were at one time.
type fellowUsage struct {
	here, elsewhere int64
	at              time.Time
}

func newQuotas() *quotas {
	q := &quotas{naming: map[identity.Key]*rate.Limiter{}, credits: map[identity.Key]*rate.Limiter{}}
	q.fellows, _ = lru.New[ownerIn, fellowUsage](watchedOwners) // fails only for a size below one
	return q
}

// spend takes n from a member's allowance, which holds size and refills in the given time.
func (q *quotas) spend(allowances map[identity.Key]*rate.Limiter, member identity.Key, n, size int64, refill time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	burst := int(min(size, math.MaxInt32))
	limit, allowance := rate.Limit(float64(burst)/refill.Seconds()), allowances[member]
	if allowance == nil {
		allowance = rate.NewLimiter(limit, burst)
		allowances[member] = allowance
	}
	allowance.SetLimit(limit)
	allowance.SetBurst(burst)
	return n <= int64(burst) && allowance.AllowN(time.Now(), int(n))
}

// SetCrowded says whether the host has all but used up the space that it offers. It then gives up its seats
// where others can take them, stops being a standby, and takes from gateways no record that needs more room.
func (s *Server) SetCrowded(crowded bool) {
	if s.quotas.crowded.Swap(crowded) != crowded {
		wake.Signal(s.recheck)
		s.poke()
	}
}

func (s *Server) handleUsage() {
	wire.Usage.Handle(s.Endpoint, func(_ context.Context, _, owner identity.Key) (usage int64, err error) {
		err = s.store.View(0, func(tx *store.Tx) error { usage = tx.Usage(owner); return nil })
		return usage, err
	})
}

// usageElsewhere estimates an owner's bytes at the second fullest of the other seats, given those here.
//
// Catch-up hands the others whatever one seat takes, so the emptiest must not decide alone. Nor may the
// fullest, which could be lying.
func (r *request) usageElsewhere(ctx context.Context, owner identity.Key, here int64) int64 {
	if here < minRecordQuota/quotaSteps {
		return 0
	}
	quota, key := recordQuota(r.Roster.Current()), ownerIn{owner, r.partition}
	last, _ := r.quotas.fellows.Get(key)
	estimate := last.elsewhere + here - last.here
	if max(here-last.here, last.here-here) < quota/quotaSteps && (estimate+record.MaxSize < quota || time.Since(last.at) < usageLife) {
		return estimate
	}
	ctx, cancel := context.WithTimeout(ctx, usagePatience)
	defer cancel()
	seats := r.store.Status(r.partition).Config.Keys()
	usages := make([]int64, max(len(seats), 2))
	var asking sync.WaitGroup
	for i, seat := range seats {
		if seat != r.self.Key {
			asking.Go(func() { usages[i], _ = call(ctx, r.Server, wire.Usage, rpc.Call{To: seat, Class: pace.Index}, owner) })
		}
	}
	asking.Wait()
	slices.Sort(usages)
	last = fellowUsage{here: here, elsewhere: min(usages[len(usages)-2], 2*quota), at: time.Now()}
	r.quotas.fellows.Add(key, last)
	return last.elsewhere
}

// recordQuota is the same on every host, so that the seats of a partition tend to agree.
func recordQuota(view roster.View) int64 {
	average := layout.Of(view).Weight() / int64(max(len(view.Hosts()), 1))
	return max(min(view.Quota(), average/recordShare), minRecordQuota)
}

// fits reports whether the bucket's owner has room, here and elsewhere, for a gateway's new record.
//
// A write that adds nothing always fits. A deletion, or a change of policy such as a revocation, can be a
// little larger than what it replaces, so those get twice the quota. They cannot be free, as seats cannot
// tell a true one from padding. A guest's get less, or it could use up the room for its own revocation.
func (r *request) fits(tx *store.Tx, item record.Item, signed record.Signed, elsewhere int64) bool {
	if !r.mayName(signed.Owner(), len(signed.Record.Uploads)) {
		return false
	}
	old := tx.Get(item.Key)
	growth := store.Cost(item) - store.Cost(old)
	if growth <= 0 || old.Version.Compare(item.Version) >= 0 {
		return true
	}
	quota := recordQuota(r.Roster.Current())
	switch deleted := signed.Record.Entry.Deleted; {
	case deleted && signed.Permit != nil:
		quota += quota / 2
	case deleted || item.Key.Name == record.PolicyName && !old.Version.IsZero():
		quota *= 2
	case r.quotas.crowded.Load():
		return false
	}
	return max(tx.Usage(signed.Owner()), elsewhere)+growth <= quota
}

// mayName spends part of an owner's allowance of uploads. Each may become a release note, which has no owner
// and lasts two generations. The allowance is a quota's worth of notes, and refills in that time.
func (s *Server) mayName(owner identity.Key, uploads int) bool {
	return uploads == 0 || s.quotas.spend(s.quotas.naming, owner, int64(uploads), recordQuota(s.Roster.Current())/noteCost, 2*s.Generation)
}
