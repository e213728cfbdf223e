package host

import (
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// maxPromises bounds what failed writes leave in a host's memory, to about 12 MB.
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
	barriers map[record.Key][]barrier // the oldest first
}

// size counts the promises and the barriers.
func (e epochPromises) size() int {
	size := 0
	for _, reserved := range e.reserved {
		size += reserved.size()
	}
	for _, barriers := range e.barriers {
		size += len(barriers)
	}
	return size
}

// promise is the highest stamp of a key that has been reserved, and that a record may have.
type promise struct {
	stamp, written record.Stamp
	// signers have reserved those records. Each is a device that will countersign, or the member of one that will not.
	signers []identity.Key
	// seen is what the seat signed with stamp.
	seen wire.Seen
	// guard is what it signed with the latest promise, and unguarded the highest stamp that it promised with another.
	guard     record.Guard
	unguarded record.Stamp
}

// without is the highest stamp that a record may have whose promise does not show the guard.
func (p promise) without(guard record.Guard) record.Stamp {
	if guard == p.guard {
		return p.unguarded
	}
	return p.written
}

// admits reports whether whoever signed the doubted record has been promised one.
func (p promise) admits(d wire.Doubt) bool {
	return slices.Contains(p.signers, d.Writer) || d.Device != nil && slices.Contains(p.signers, *d.Device)
}

// size is what the promise counts towards maxPromises.
func (p promise) size() int { return len(p.signers) }

// with adds a reservation to the promise.
func (p promise) with(next promise) promise {
	if next.stamp.Compare(p.stamp) > 0 {
		p.stamp, p.seen = next.stamp, next.seen
	}
	p.guard, p.unguarded = next.guard, p.without(next.guard)
	p.written = higher(p.written, next.written)
	for _, signer := range next.signers {
		if !slices.Contains(p.signers, signer) {
			p.signers = append(p.signers, signer)
		}
	}
	return p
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
	last := reserved[key]
	next, err := choose(last)
	if err != nil || next.size() == 0 {
		return err
	}
	reserved[key] = last.with(next)
	ps.count += reserved[key].size() - last.size()
	return nil
}

// advance forgets the promises of an earlier epoch. It needs ps.mu.
func (ps *promises) advance(p uint16, epoch uint64) {
	if e := ps.partitions[p]; e.reserved == nil || e.epoch < epoch {
		ps.count -= e.size()
		ps.partitions[p] = epochPromises{epoch: epoch, reserved: map[record.Key]promise{}, barriers: map[record.Key][]barrier{}}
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
		ps.count -= reserved.size()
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
