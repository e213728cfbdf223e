package holder

import (
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
)

// A backup program must write before it can restore or delete: a lock first, and then an index and a few
// packs. So a member whose quota is full may still write a little. Each class of size has an allowance of its own,
// or the backup that filled the quota would go on to use up the room for its own locks.
var graceClasses = [...]struct {
	largest int64
	refill  time.Duration
}{{20 << 20, time.Hour}, {1 << 20, time.Hour}, {64 << 10, time.Hour}, {lockSize, time.Minute}}

const (
	// lockSize is more than a backup program's lock takes.
	lockSize = 2 << 10
	// A class's allowance is one graceShare of the member's part of the quota, within these bounds.
	graceShare, leastGrace, mostGrace = 25, 64 << 10, 64 << 20
	// graceSteps bounds a member who keeps writing: each smaller class stops that many allowances further on.
	graceSteps = 2
	// watchedMembers bounds the members at their quota that a host keeps track of.
	watchedMembers = 256
)

// grace rations writes past a quota.
type grace struct {
	mu      sync.Mutex
	members *simplelru.LRU[identity.Key, *[len(graceClasses)]budget.Retry]
}

func newGrace() *grace {
	members, _ := simplelru.NewLRU[identity.Key, *[len(graceClasses)]budget.Retry](watchedMembers, nil) // fails only for a size below one
	return &grace{members: members}
}

// allows spends size bytes of the allowance for uploads of total bytes. With a size of zero it only says whether
// all of the upload would fit. taken is what the member has here, less its overdraft.
func (g *grace) allows(member identity.Key, total int64, size int, part, taken float64) bool {
	allowance := min(max(part/graceShare, leastGrace), mostGrace)
	class := len(graceClasses) - 1
	for class >= 0 && total > graceClasses[class].largest {
		class--
	}
	ceiling := part + float64(graceSteps*(class+1))*allowance
	if class == len(graceClasses)-1 {
		ceiling += part // third copies can take a host past the others' ceilings, and a lock must still fit
	}
	if class < 0 || taken > ceiling {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	spent, ok := g.members.Get(member)
	if !ok {
		spent = &[len(graceClasses)]budget.Retry{}
		g.members.Add(member, spent)
	}
	left := &spent[class]
	left.Burst, left.PerSecond = allowance, allowance/graceClasses[class].refill.Seconds()
	if size == 0 {
		return left.Left(time.Now()) >= float64(store.Footprint(int(total)))
	}
	return left.Take(time.Now(), float64(store.Footprint(size)), 0)
}
