package rpc

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"keyroute.example/keyroute/mesh/identity"
)

// A write runs, its answer is lost as the caller's lid closes, and the server has forgotten it by morning.
func TestAWriteIsNotRepeatedAfterASleep(t *testing.T) {
	for _, size := range []int{10, 3000} {
		for _, thoughtAsleep := range []bool{false, true} { // the first timeout after waking then only waits on
			scenario(t, fmt.Sprint(size, thoughtAsleep), func(s *sim) {
				a, b := s.pair()
				var runs atomic.Int32
				b.Handle(countedMethod, func(_ context.Context, from identity.Key, _ []byte) ([]byte, error) {
					if from == a.Key {
						runs.Add(1)
					}
					return nil, nil
				})
				write := Call{To: b.Key, Method: countedMethod, Body: make([]byte, size)}
				s.Locked(func() { a.Deaf = true })
				done := make(chan error)
				go func() {
					_, err := a.Call(s.t.Context(), write)
					done <- err
				}()
				time.Sleep(ms)
				a.mu.Lock()
				for _, c := range a.calls {
					a.postpone(c, time.Hour)
				}
				a.mu.Unlock()
				time.Sleep(time.Hour - time.Minute)
				_, _ = s.fresh().Call(s.t.Context(), write) // which pushes the old outcome out
				s.Locked(func() { a.Deaf = false })
				if thoughtAsleep {
					a.Health().Hint(b.Key, true)
					a.mu.Lock()
					for _, c := range a.calls {
						c.asked = c.asked.Add(time.Hour) // the monotonic clock stood still
					}
					a.mu.Unlock()
				}
				err := <-done
				s.expect(runs.Load() == 1 && errors.Is(err, ErrUnreachable), "it ran %d times, and ended with %v", runs.Load(), err)
			})
		}
	}
}

// A virtual clock has no monotonic reading, so this takes a real one and moves its wall reading alone.
func TestACallsAgeCountsASuspend(t *testing.T) {
	const secondsShift = 30 // in the first word of a time.Time that has a monotonic reading
	sent := time.Now()
	woken := sent
	*(*uint64)(unsafe.Pointer(&woken)) += 3600 << secondsShift //nolint:gosec // checked below
	if woken.Sub(sent) != 0 || woken.Unix()-sent.Unix() != 3600 {
		t.Fatal("the layout of time.Time has changed")
	}
	c := &call{Call: Call{Method: countedMethod}, copies: []time.Time{sent}}
	if c.mayBeForgotten(sent) || !c.mayBeForgotten(woken) {
		t.Error("only the call that spans the suspend may have been forgotten")
	}
}

// postpone makes a call's deadline come late, as it does in a process that was stopped. The lock must be held.
func (n *Node) postpone(c *call, by time.Duration) {
	c.deadline = time.Now().Add(by)
	n.alarms.set(time.Now(), &c.exchange)
}
