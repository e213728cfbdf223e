package host

import (
	"sync"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// maxPromises bounds what failed writes leave in a host's memory, to about 9 MB.
const maxPromises = 32768

// promises holds the stamps that a host's seats have reserved and not yet stored. They need no disk: each
// binds only within its epoch, and a host that restarts serves again only in a new one.
type promises struct {
	mu         sync.Mutex
	partitions map[uint16]epochPromises
	count      int // in all partitions
}

type epochPromises struct {
	epoch    uint64
	reserved map[record.Key]promise
	bars     map[record.Key][]bar // the oldest first
}

// size counts the promises and the bars.
func (e epochPromises) size() int {
	size := len(e.reserved)
	for _, bars := range e.bars {
		size += len(bars)
	}
	return size
}

// promise is the highest stamp of a key that has been reserved, and that a record may have.
type promise struct {
	stamp, written record.Stamp
	// by is the device that has reserved all those records, if there is one and it will countersign them.
	by identity.Key
	// seen is what the seat signed with stamp.
	seen wire.Seen
}

// admits reports whether one of the promised records can have that countersignature, which may be nil.
func (p promise) admits(device *identity.Key) bool {
	return p.by == identity.Key{} || device != nil && *device == p.by
}

// raise replaces a key's reservation by what choose makes of it, if that is higher. It fails if this host has
// begun a later epoch.
func (ps *promises) raise(p uint16, epoch uint64, key record.Key, choose func(promise) (promise, error)) error {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.advance(p, epoch); ps.partitions[p].epoch != epoch {
		return errUnready
	}
	reserved := ps.partitions[p].reserved
	last, again := reserved[key]
	next, err := choose(last)
	if next.written.IsZero() {
		next.by = last.by
	} else if !last.written.IsZero() && last.by != next.by {
		next.by = identity.Key{}
	}
	if next.stamp.Compare(last.stamp) <= 0 {
		next.seen = last.seen
	}
	next = promise{higher(last.stamp, next.stamp), higher(last.written, next.written), next.by, next.seen}
	if err == nil && next != last {
		if reserved[key] = next; !again {
			ps.count++
		}
	}
	return err
}

// advance forgets the promises of an earlier epoch. It needs ps.mu.
func (ps *promises) advance(p uint16, epoch uint64) {
	if e := ps.partitions[p]; e.reserved == nil || e.epoch < epoch {
		ps.count -= e.size()
		ps.partitions[p] = epochPromises{epoch: epoch, reserved: map[record.Key]promise{}, bars: map[record.Key][]bar{}}
	}
}

func (ps *promises) reservation(p uint16, epoch uint64, key record.Key) promise {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.partitions[p].epoch < epoch {
		return promise{}
	}
	return ps.partitions[p].reserved[key]
}

// redeem forgets a reservation that a stamp on disk makes needless.
func (ps *promises) redeem(p uint16, key record.Key, stored record.Stamp) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if reserved, ok := ps.partitions[p].reserved[key]; ok && higher(reserved.stamp, reserved.written).Compare(stored) <= 0 {
		delete(ps.partitions[p].reserved, key)
		ps.count--
	}
}

// overflow makes room by forgetting the epochs that have ended. If that is not enough, it names the partition
// with the most promises, whose epoch must end too.
func (ps *promises) overflow(epochOf func(uint16) uint64) (fullest uint16, over bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.count < maxPromises {
		return 0, false
	}
	for p := range ps.partitions {
		ps.advance(p, epochOf(p))
	}
	most := 0
	for p, e := range ps.partitions {
		if size := e.size(); size > most {
			fullest, most = p, size
		}
	}
	return fullest, ps.count >= maxPromises
}
