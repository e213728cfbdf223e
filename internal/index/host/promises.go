package host

import (
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/record"
)

// maxPromises bounds what failed writes leave in a host's memory, to about 3 MB.
const maxPromises = 32768

// promises holds the reservations and fences of a host's seats. They need no disk: each binds only within its
// epoch, and a host that restarts serves again only in a new one.
type promises struct {
	mu         sync.Mutex
	partitions map[uint16]*epochPromises
	count      int // of reservations and fences, in all partitions
}

type epochPromises struct {
	epoch    uint64
	reserved map[record.Key]record.Version // the highest, until the store has it
	fences   map[record.BucketID]*fence    // the latest attempt
}

func (e *epochPromises) size() int { return len(e.reserved) + len(e.fences) }

// fence stops a seat from serving a bucket. It stands until it is lifted, the seat has the policy that
// deletes the bucket, or the epoch ends.
type fence struct {
	deletion record.Version
	attempt  uint64
	raised   time.Time
	lifted   chan struct{} // nil once it has been closed
}

func (f *fence) lift() {
	if f != nil && f.lifted != nil {
		close(f.lifted)
		f.lifted = nil
	}
}

// with runs do on the promises of an epoch. It fails if this host has begun a later one.
func (ps *promises) with(p uint16, epoch uint64, do func(*epochPromises) error) error {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	e := ps.partitions[p]
	if e != nil && e.epoch > epoch {
		return errUnready
	}
	if e == nil || e.epoch < epoch {
		ps.forget(p)
		e = &epochPromises{epoch: epoch, reserved: map[record.Key]record.Version{}, fences: map[record.BucketID]*fence{}}
		ps.partitions[p] = e
	}
	ps.count -= e.size()
	defer func() { ps.count += e.size() }()
	return do(e)
}

// forget needs ps.mu.
func (ps *promises) forget(p uint16) {
	if e := ps.partitions[p]; e != nil {
		ps.count -= e.size()
		e.reserved, e.fences = map[record.Key]record.Version{}, map[record.BucketID]*fence{}
	}
}

// reservation is the highest version that has been reserved and is not known to be stored.
func (ps *promises) reservation(p uint16, key record.Key) record.Version {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if e := ps.partitions[p]; e != nil {
		return e.reserved[key]
	}
	return record.Version{}
}

// redeem forgets what a version that is now on disk makes needless.
func (ps *promises) redeem(p uint16, key record.Key, stored record.Version) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	e := ps.partitions[p]
	if e == nil {
		return
	}
	ps.count -= e.size()
	if e.reserved[key].Compare(stored) <= 0 {
		delete(e.reserved, key)
	}
	if f := e.fences[key.Bucket]; f != nil && key.Name == record.PolicyName && f.deletion.Compare(stored) <= 0 {
		f.lift()
		delete(e.fences, key.Bucket)
	}
	ps.count += e.size()
}

// overflow makes room by forgetting the epochs that have ended. If that is not enough, it names the partition
// with the most promises, whose epoch must end too.
func (ps *promises) overflow(epochOf func(uint16) uint64) (fullest uint16, over bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.count < maxPromises {
		return 0, false
	}
	most := 0
	for p, e := range ps.partitions {
		if epoch := epochOf(p); e.epoch < epoch {
			ps.forget(p)
			e.epoch = epoch
		} else if e.size() > most {
			fullest, most = p, e.size()
		}
	}
	return fullest, ps.count >= maxPromises
}
