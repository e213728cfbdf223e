package quota

import (
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// share is the part of an average host that one owner's records may take: over 9 GB of 300.
	share = 32
	// Least keeps a tiny quota from leaving no room for the largest records.
	Least = 8 * record.MaxSize
	// Smallest takes its place on tiny disks. With their past, one member's records can take eight times the bound.
	Smallest = 2 * record.MaxSize
	// Steps: a seat asks its fellows about an owner each time that the owner's records have grown by one
	// such part of the quota, 290 MB of 9 GB. Most owners never come to the first.
	Steps = 32
)

// Records is the same on every host, so that the seats of a partition tend to agree.
func Records(view roster.View) int64 {
	average := layout.Of(view).Weight() / int64(max(len(view.Hosts()), 1))
	return min(max(view.Quota(), Least), max(average/share, Smallest))
}

// Fitting is Records, but no more than the smallest of the hosts could give one owner. A seat must copy whatever the others take.
func Fitting(view roster.View, hosts []identity.Key) int64 {
	bound := Records(view)
	for _, key := range hosts {
		if host, admitted := view.Device(key); admitted && !host.Retiring {
			bound = min(bound, max(host.Capacity/share, Smallest))
		}
	}
	return bound
}

// Allowances holds one allowance for each member. The zero value is ready.
type Allowances struct {
	mu sync.Mutex
	of map[identity.Key]*rate.Limiter
}

// Spend takes n from a member's allowance, which holds size and refills in the given time.
func (a *Allowances) Spend(member identity.Key, n, size int64, refill time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.of == nil {
		a.of = map[identity.Key]*rate.Limiter{}
	}
	burst := int(min(size, math.MaxInt32))
	limit, allowance := rate.Limit(float64(burst)/refill.Seconds()), a.of[member]
	if allowance == nil {
		allowance = rate.NewLimiter(limit, burst)
		a.of[member] = allowance
	}
	allowance.SetLimit(limit)
	allowance.SetBurst(burst)
	return n <= int64(burst) && allowance.AllowN(time.Now(), int(n))
}
