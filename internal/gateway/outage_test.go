package gateway

import (
	"context"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
)

// sleepySeats is an index that may stop answering.
type sleepySeats struct {
	index.Index
	asleep atomic.Bool
}

func (s *sleepySeats) reach() error {
	if !s.asleep.Load() {
		return nil
	}
	time.Sleep(10 * time.Second)
	return context.DeadlineExceeded
}

func (s *sleepySeats) Get(ctx context.Context, b index.Bucket, name index.Name) (index.Lookup, error) {
	if err := s.reach(); err != nil {
		return index.Lookup{}, err
	}
	return s.Index.Get(ctx, b, name)
}

func (s *sleepySeats) Reserve(ctx context.Context, b index.Bucket, name index.Name) (index.Reservation, error) {
	if err := s.reach(); err != nil {
		return index.Reservation{}, err
	}
	return s.Index.Reserve(ctx, b, name)
}

func TestQueuedUploadsAllLearnOfAnOutageInTime(t *testing.T) {
	for _, header := range waysToSend {
		for _, asleep := range []struct{ holders, seats bool }{{true, false}, {false, true}, {true, true}} {
			withBackup(t, 1, 40, 20, 5, func(b backupRun) {
				seats := &sleepySeats{Index: b.gateways[0].Index}
				b.gateways[0].Index = seats
				try, cut := b.client(0, http.MethodPut, header), time.Now().Add(time.Second)
				var requests sync.WaitGroup
				for file := range b.files {
					requests.Go(func() {
						code, after := try(file).Code, time.Since(cut)
						// One that had its version before the cut may still be stored.
						if after > 45*time.Second || code != http.StatusServiceUnavailable && (asleep.holders || code != http.StatusOK) {
							b.Errorf("%v, asleep %+v: %d after %v", header, asleep, code, after)
						}
					})
				}
				time.Sleep(time.Until(cut))
				seats.asleep.Store(asleep.seats)
				b.network.Locked(func() {
					for _, host := range b.network.Neighbours[1:] {
						host.Asleep = asleep.holders
					}
				})
				requests.Wait()
			})
		}
	}
}
