package cache

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/mesh/identity"
)

// reviewEvery is how often a cache looks whether the hosts that know of its blocks have gone to sleep.
const reviewEvery = 4 * time.Second

// trackers is the awake hosts that a block's readers ask first, and how many of those are required hosts.
// When the holders sleep, readers go further down the plan, and so does this.
func (c *Cache) trackers(e *entry) (hosts []identity.Key, required int) {
	asked := placement.Copies
	if e.small {
		asked += placement.LikelySpares(int64(len(e.data)))
	}
	for place, slot := range placement.Plan(c.roster.Current(), uint16(e.ref.Volume), nil) {
		if place >= asked && len(hosts) >= placement.Copies {
			break
		}
		if c.endpoint.Health().Of(slot.Host.Key).Asleep {
			continue
		}
		hosts = append(hosts, slot.Host.Key)
		if slot.Role == placement.Required {
			required++
		}
	}
	return hosts, required
}

// announce tells a shared entry's trackers that do not know of it yet, or with renew all of them.
func (c *Cache) announce(now time.Time, e *entry, renew bool) {
	hosts, awake := c.trackers(e)
	news := hosts
	if renew {
		e.toldAt = now
	} else {
		news = slices.DeleteFunc(slices.Clone(hosts), func(host identity.Key) bool {
			return slices.Contains(e.told, host)
		})
	}
	c.tell(e, news, serve.ChunksOf(e.offset, len(e.data), e.chunk))
	e.told, e.awake = hosts, awake
	if c.review == nil {
		c.review = time.AfterFunc(reviewEvery, c.reviewShared)
	}
}

func (c *Cache) tell(e *entry, hosts []identity.Key, has serve.Chunks) {
	for _, host := range hosts {
		serve.KeepMethod.Notify(c.endpoint, host, serve.Notice{
			Block: e.ref.ID, Lender: serve.Lender{Key: c.endpoint.Self(), Has: has, Cost: c.cost},
		})
	}
}

// reviewShared renews the leases of entries that are being read, or that no required host could replace.
// The others stop being shared when their leases end.
func (c *Cache) reviewShared() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.review = nil
	for _, e := range c.entries {
		switch lease := now.Sub(e.toldAt); {
		case !e.shared:
		case lease > serve.KeepLease:
			e.shared, e.told = false, nil
		default:
			c.announce(now, e, lease > serve.KeepLease*3/4 && (e.used.After(e.toldAt) || e.awake == 0))
		}
	}
}
