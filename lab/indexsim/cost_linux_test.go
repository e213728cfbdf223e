package indexsim

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// headerBytes is about what the mesh and IP add to a message.
const headerBytes = 100

// meter counts one gateway's calls, and makes its requests wait their turn on its uplink.
type meter struct {
	mu                    sync.Mutex
	gateway               identity.Key
	free                  time.Time
	calls, sent, received int
}

type metered struct {
	rpc.Endpoint
	*meter
}

func (m metered) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	m.mu.Lock()
	if m.Self() != m.gateway {
		m.mu.Unlock()
		return m.Endpoint.Call(ctx, call)
	}
	size := len(call.Body) + headerBytes
	m.calls++
	m.sent += size
	wait := max(time.Until(m.free), 0) + time.Duration(float64(size)/uplink*float64(time.Second))
	m.free = time.Now().Add(wait)
	m.mu.Unlock()
	time.Sleep(wait)
	reply, err := m.Endpoint.Call(ctx, call)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.received += len(reply) + headerBytes
	return reply, err
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Each line adds 5 to 18 ms, and one message in twenty waits up to 200 ms in a buffer.
func unevenDelay(from, to identity.Key) time.Duration {
	delay := 10*time.Millisecond + (time.Duration(from[0])+time.Duration(to[0]))*50*time.Microsecond
	if rand.N(20) == 0 {
		delay += rand.N(200 * time.Millisecond)
	}
	return delay
}

// What does one request cost, with as many seats as each size of cooperative has?
func TestScaleRequestCost(t *testing.T) {
	needScale(t)
	const requests = 500
	for _, homes := range []int{19, 40, 150} {
		synctest.Test(t, func(t *testing.T) {
			m := &meter{}
			wrap := func(e rpc.Endpoint) rpc.Endpoint { return metered{e, m} }
			c := indextest.New(t, indextest.Options{Homes: homes, Delay: townDelay, Commit: 5 * time.Millisecond, Wrap: wrap})
			gw := c.Gateway("owner")
			write := func(i int) error {
				r := sample(i, 0)
				reserved, err := gw.Reserve(t.Context(), c.Bucket, r.Entry.Name)
				if err != nil {
					return err
				}
				r.Entry.Stamp = reserved.Stamp
				_, err = gw.Put(t.Context(), c.Bucket, r, reserved.Generation)
				return err
			}
			read := func(i int) error {
				_, err := gw.Get(t.Context(), c.Bucket, sample(i, 0).Entry.Name)
				return err
			}
			c.Await(time.Minute, "a write", func() bool { return write(requests) == nil })
			time.Sleep(time.Minute)
			c.Net.SetDelayFunc(unevenDelay)
			measure := func(what string, request func(int) error) {
				m.mu.Lock()
				m.gateway, m.calls, m.sent, m.received = gw.Key, 0, 0, 0
				m.mu.Unlock()
				before := processorTime()
				var took []time.Duration
				for i := range requests {
					began := time.Now()
					if err := request(i); err != nil {
						t.Fatal(err)
					}
					took = append(took, time.Since(began))
				}
				time.Sleep(time.Second)
				slices.Sort(took)
				m.mu.Lock()
				defer m.mu.Unlock()
				t.Logf("%d seats, a %s: %.1f calls, %d bytes sent, %d received; p50 %d ms, p99 %d ms; %s of all processors",
					len(c.Seats()), what, float64(m.calls)/requests, m.sent/requests, m.received/requests,
					took[requests/2].Milliseconds(), took[requests*99/100].Milliseconds(), (processorTime()-before)/requests)
			}
			measure("write", write)
			measure("read", read)
		})
	}
}
