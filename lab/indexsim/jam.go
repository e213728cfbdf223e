package indexsim

import (
	"context"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// sessionPackets is what it takes to find a host and open a session, which lasts until it has been idle for sessionIdle.
	sessionPackets, sessionIdle = 20, time.Minute
	// A message is sent once more for each resendAfter that it waits.
	resendAfter = time.Second
	// jamDepth is how much the queue holds. It drops the rest.
	jamDepth = 4 * time.Second
)

// jam is a mesh that carries only so many packets a second, all in one queue. It stands for relays or processors
// that are full. Its costs are rough guesses.
type jam struct {
	mu     sync.Mutex
	packet time.Duration // zero while there is no limit
	free   time.Time     // when the queue will be empty
	sent   int           // packets so far
	used   map[[2]identity.Key]time.Time
	away   map[identity.Key]bool
}

func newJam() *jam {
	return &jam{used: map[[2]identity.Key]time.Time{}, away: map[identity.Key]bool{}}
}

func (j *jam) limit(perSecond int) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.packet = time.Second / time.Duration(perSecond)
}

func (j *jam) carried() int {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.sent
}

// setAway stops charging for a sleeper's calls, which the simulator lets it make.
func (j *jam) setAway(key identity.Key, away bool) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.away[key] = away
}

// carry queues one message of a call, and reports whether it arrives.
func (j *jam) carry(ctx context.Context, from identity.Key, call rpc.Call, size int) bool {
	pair := [2]identity.Key{from, call.To}
	if from.Compare(call.To) > 0 {
		pair = [2]identity.Key{call.To, from}
	}
	j.mu.Lock()
	if j.away[from] {
		j.mu.Unlock()
		return true
	}
	now := time.Now()
	wait := max(j.free.Sub(now), 0)
	packets := (1 + size/mesh.MaxPayload) * int(1+wait/resendAfter)
	if now.Sub(j.used[pair]) > sessionIdle {
		packets += sessionPackets
	}
	if wait < jamDepth {
		j.sent += packets
		j.free, j.used[pair] = now.Add(wait+time.Duration(packets)*j.packet), now
	}
	j.mu.Unlock()
	if wait >= jamDepth {
		wake.After(ctx, rpctest.Silence)
		return false
	}
	return wake.After(ctx, wait)
}

func (j *jam) wrap(e rpc.Endpoint) rpc.Endpoint { return jammed{e, j} }

type jammed struct {
	rpc.Endpoint
	*jam
}

func (e jammed) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	if call.To == e.Self() {
		return e.Endpoint.Call(ctx, call)
	}
	if e.carry(ctx, e.Self(), call, call.Size()) {
		if reply, err := e.Endpoint.Call(ctx, call); err != nil || e.carry(ctx, e.Self(), call, len(reply)) {
			return reply, err
		}
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	return nil, rpc.ErrUnreachable
}
