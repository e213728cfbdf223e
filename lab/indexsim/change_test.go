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

// timeChanges puts one seat after another to sleep, while the bucket gets a stream of writes and some reads.
func (f *festival) timeChanges(writes float64, changes int) (d delays) {
	const objects, settling = 4200, 6 * time.Second
	f.each(objects, 64, func(key string) error { return f.members[0].put(f.t.Context(), key) })
	time.Sleep(time.Minute)
	f.limitMachines()
	puts := &stream{name: "PUT", rate: writes, do: func(ctx context.Context, m member) error { return m.put(ctx, photo(objects+rand.N(1<<30))) }}
	heads := &stream{name: "HEAD", rate: 50, do: func(ctx context.Context, m member) error { return m.head(ctx, photo(rand.N(objects))) }}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(f.t.Context())
	defer stop()
	running.Go(func() { puts.run(ctx, f) })
	running.Go(func() { heads.run(ctx, f) })
	time.Sleep(settling)
	puts.take()
	heads.take()
	time.Sleep(settling)
	usualWrite, usualRead := median(puts.take()), median(heads.take())
	for range changes {
		seats, epoch := f.Seats(), f.Latest().Epoch
		sleeper := seats[rand.N(len(seats))]
		sleeper.Sleep()
		f.Await(2*time.Minute, "the next epoch", func() bool { return f.Latest().Epoch > epoch })
		time.Sleep(settling)
		write, read := slices.Max(puts.take())-usualWrite, slices.Max(heads.take())-usualRead
		f.t.Logf("%d epochs, to %d seats: a write of %v was delayed by %v, and a read by %v",
			f.Latest().Epoch-epoch, len(f.Seats()), usualWrite, write, read)
		d.writes, d.reads = append(d.writes, write), append(d.reads, read)
		sleeper.Wake()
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
		d := newFestival(t, *hotHomes, *hotGateways).timeChanges(*hotWrites, *hotChanges)
		t.Logf("median and worst: writes %v, %v; reads %v, %v", median(d.writes), slices.Max(d.writes), median(d.reads), slices.Max(d.reads))
	})
}
