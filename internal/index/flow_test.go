package index_test

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	indexhost "keyroute.example/keyroute/internal/index/host"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

func TestStreamOfWritesPutsOffOnlySmallCatchUpsAndNotForEver(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 5}, func(s scene) {
		seats, round := s.Seats(), 0
		stream := func(length time.Duration) {
			for start := time.Now(); time.Since(start) < length; round++ {
				s.fill(fmt.Sprint(round, "/"), 1)
			}
		}
		miss := func(n int) {
			s.drop(func(_ identity.Key, call rpc.Call) bool {
				return call.Method == wire.Put.Method && call.To == seats[4].Key
			})
			s.fill(fmt.Sprint(round, " missed "), n)
			s.drop(nil)
		}
		expectLack := func(when string, want uint64) {
			t.Helper()
			synctest.Wait()
			whole, _ := seats[0].Seat()
			if short, _ := seats[4].Seat(); whole.Records-short.Records != want {
				t.Fatalf("%s, a seat has %d of %d records", when, short.Records, whole.Records)
			}
		}
		stream(time.Second)
		miss(1)
		stream(time.Minute)
		expectLack("a minute into the stream", 1)
		stream(5 * time.Minute)
		expectLack("after six", 0)
		miss(1)
		s.Await(30*time.Second, "catching up once it ends", s.Converged)
		stream(time.Second)
		miss(600)
		stream(30 * time.Second)
		expectLack("half a minute after missing many", 0)
	})
}

// It counts the process's goroutines, so it does not run in parallel.
func TestEmptyDiskLearnsItsEpochsAFewAtATime(t *testing.T) {
	long(t)
	synctest.Test(t, func(t *testing.T) {
		c := indextest.New(t, indextest.Options{Homes: 3, Delay: delay, Commit: 100 * time.Millisecond, AllPartitions: true})
		h := c.Hosts[0]
		learnt := func() bool {
			return !slices.ContainsFunc(h.Server.Seats(), func(s indexhost.SeatStatus) bool { return s.Epoch == 0 })
		}
		c.Await(time.Hour, "founding", learnt)
		h.Restore(nil)
		before, most := runtime.NumGoroutine(), 0
		h.Start()
		c.Await(time.Minute, "learning", func() bool {
			most = max(most, runtime.NumGoroutine()-before)
			return learnt()
		})
		if most > 600 {
			t.Errorf("%d goroutines more than before", most)
		}
	})
}
