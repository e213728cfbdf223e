package indexsim

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

var hotChanges = flag.Int("hot-changes", 10, "how many changes of seats TestScaleChangeUnderWrites times")

// delays is by how much each change of seats has held up the unluckiest request, beyond the median before any change.
type delays struct{ writes, reads []time.Duration }

// timeChanges has one seat after another hand over, while the bucket gets a stream of writes and some reads.
func (f *festival) timeChanges(objects int, writes float64, changes int) (d delays) {
	f.each(objects, 256, func(key string) error { return f.members[0].put(f.t.Context(), key) })
	f.limitMachines()
	puts := &stream{name: "PUT", rate: writes, do: func(ctx context.Context, m member) error { return m.put(ctx, photo(objects+rand.N(1<<30))) }}
	heads := &stream{name: "HEAD", rate: 50, do: func(ctx context.Context, m member) error { return m.head(ctx, photo(rand.N(objects))) }}
	streaming := func(do func()) (writes, reads []time.Duration) {
		time.Sleep(65 * time.Second) // after which the last seat to leave is a standby
		var running sync.WaitGroup
		ctx, stop := context.WithCancel(f.t.Context())
		running.Go(func() { puts.run(ctx, f) })
		running.Go(func() { heads.run(ctx, f) })
		time.Sleep(1500 * time.Millisecond)
		do()
		time.Sleep(1500 * time.Millisecond)
		stop()
		running.Wait()
		return puts.take(), heads.take()
	}
	usualWrites, usualReads := streaming(func() {})
	for range changes {
		seats, epoch := f.Seats(), f.Latest().Epoch
		writes, reads := streaming(func() { f.check(seats[rand.N(len(seats))].Server.Handover(f.t.Context())) })
		write, read := slices.Max(writes)-median(usualWrites), slices.Max(reads)-median(usualReads)
		f.t.Logf("%d epochs, to %d seats: a write of %v was delayed by %v, and a read by %v",
			f.Latest().Epoch-epoch, len(f.Seats()), median(usualWrites), write, read)
		d.writes, d.reads = append(d.writes, write), append(d.reads, read)
	}
	return d
}

func median(times []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(times))[len(times)/2]
}

// By how much does a change of seats delay the requests of a hot bucket? It takes the flags of TestScaleHotBucket.
func TestScaleChangeUnderWrites(t *testing.T) {
	needScale(t)
	synctest.Test(t, func(t *testing.T) {
		d := newFestival(t, *hotHomes, *hotGateways).timeChanges(4200, *hotWrites, *hotChanges)
		t.Logf("median and worst: writes %v, %v; reads %v, %v", median(d.writes), slices.Max(d.writes), median(d.reads), slices.Max(d.reads))
	})
}

// Without a drain, the seats are frozen with different records, and the change takes four more commits.
func TestAChangeOfSeatsHoldsAStreamOfWritesUpBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newFestival(t, 12, 12).timeChanges(64, 60, 3)
		if delay := median(d.writes); delay > 1400*time.Millisecond {
			t.Errorf("a change delays a write by %v", delay)
		}
	})
}
