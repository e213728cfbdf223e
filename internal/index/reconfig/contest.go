package reconfig

import (
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// contest is what a run remembers of the attempts to end a partition's epoch, its own and others'.
type contest struct {
	epoch     uint64
	frozen    time.Time // when this run, frozen, first took part in ending the epoch
	doubted   time.Time // see doubtedFor
	draining  time.Time // when it began to hold new writes up for the change
	summoned  time.Time // when this run first sent a summons
	overruled bool      // see wasOverruled
	stall     stall
	marks     map[identity.Key][]wire.Mark // by device, those that this host was found to lack

	// These outlast the epoch.
	opened        opening
	uptime        uptimeLimit
	awaitsSkipped time.Time // since when plans have waited for silent candidates
}

// contests is safe for concurrent use.
type contests struct {
	store *store.Store

	mu sync.Mutex
	of map[uint16]*contest
}

// lock returns the contest of a partition's latest epoch, which is the caller's until unlock.
func (cs *contests) lock(p uint16) *contest {
	cs.mu.Lock()
	if cs.of[p] == nil {
		cs.of[p] = &contest{}
	}
	c := cs.of[p]
	if epoch := cs.store.Status(p).Config.Epoch; epoch != c.epoch {
		*c = contest{epoch: epoch, opened: c.opened, uptime: c.uptime, awaitsSkipped: c.awaitsSkipped}
	}
	return c
}

func (cs *contests) unlock() { cs.mu.Unlock() }

// frozenFor is how long ago this run, frozen, first took part in ending the epoch, or zero.
func (cs *contests) frozenFor(p uint16) time.Duration {
	c := cs.lock(p)
	defer cs.unlock()
	if c.frozen.IsZero() {
		return 0
	}
	return time.Since(c.frozen)
}
