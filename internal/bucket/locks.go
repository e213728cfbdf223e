package bucket

import (
	"context"

	"keyroute.example/keyroute/internal/index"
)

// Earliest is the present in Unix milliseconds, by the seats' clocks or this device's. A fast one so shortens no lock.
func (s *Slot) Earliest() int64 { return min(s.Taken.UnixMilli(), s.bucket.set.Now().UnixMilli()) }

// Timed has a retention last for as much uptime as lies between from and its date.
func (s *Slot) Timed(lock index.Lock, from int64) index.Lock {
	if lock.Mode == index.NoRetention {
		return lock
	}
	left := lock.Until - from
	if lock.Mode == index.Compliance { // a slow clock must not have it refused
		left = min(left, int64(s.bucket.LockYears())*index.LockYear.Milliseconds())
	}
	lock.Due = index.Uptime{}
	if left > 0 {
		lock.Due = s.Uptime.Add(left)
	}
	return lock
}

// Timer returns what gives a found lock an uptime of the new bucket's partition. It gives equal locks the same, as a
// version's head and its own record must agree.
func (r *Restore) Timer(ctx context.Context) (func(index.Lock) index.Lock, error) {
	b := r.bucket
	name := index.Name(b.ownKeys.Name("the uptime")).Lockable() // seats tell the uptime only for such names
	s, err := b.promise(ctx, "", name)
	if err != nil {
		return nil, err
	}
	from := s.Earliest()
	return func(lock index.Lock) index.Lock { return s.Timed(lock, from) }, nil
}
