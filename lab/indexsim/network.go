package indexsim

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// network delays, drops and duplicates calls during a storm.
type network struct {
	stormy atomic.Bool
	// steps gets the two ends of some steps of seat changes, for a fault to strike at the worst moment.
	steps  chan [2]identity.Key
	starts *starts

	mu     sync.Mutex
	random *rand.Rand
}

func newNetwork(seed uint64) *network {
	return &network{random: rand.New(rand.NewPCG(seed, 1<<32)), steps: make(chan [2]identity.Key), starts: newStarts()}
}

func (n *network) chance(oneIn int) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.random.IntN(oneIn) == 0 && n.stormy.Load()
}

func (n *network) upTo(limit time.Duration) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return upTo(n.random, limit)
}

func (n *network) delay(_, _ identity.Key) time.Duration {
	switch {
	case n.chance(60):
		return n.upTo(3 * time.Second)
	case n.chance(8):
		return n.upTo(500 * time.Millisecond)
	}
	return 5*time.Millisecond + n.upTo(80*time.Millisecond)
}

func (n *network) wrap(e rpc.Endpoint) rpc.Endpoint { return unreliable{Endpoint: e, network: n} }

type unreliable struct {
	rpc.Endpoint
	*network
}

func (u unreliable) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	if call.To == u.Self() {
		return u.Endpoint.Call(ctx, call)
	}
	u.starts.sent(call)
	switch call.Method {
	case wire.Freeze.Method, wire.Install.Method, wire.Accept.Method, wire.Exchange.Method:
		if u.chance(50) {
			select {
			case u.steps <- [2]identity.Key{u.Self(), call.To}:
			default:
			}
		}
	}
	if u.chance(25) {
		again := call
		again.Progress = nil
		time.AfterFunc(u.upTo(10*time.Second), func() { _, _ = u.Endpoint.Call(context.Background(), again) })
	}
	// Writes and copies are dropped most, as the hosts that miss them are what the protocol must cope with.
	background := call.Method == wire.Survey.Method && call.Class != pace.Index
	if u.chance(40) || call.Method == wire.Put.Method && u.chance(3) || background && u.chance(2) {
		return nil, rpc.ErrUnreachable
	}
	reply, err := u.Endpoint.Call(ctx, call)
	u.starts.answered(call, reply)
	if u.chance(40) {
		return nil, rpc.ErrUnreachable
	}
	return u.heated(call, reply), err
}

// Backlog makes a third of the lines seem busy, so that those gateways send parcels.
func (u unreliable) Backlog(class pace.Class, size int) time.Duration {
	if u.Self()[0]%3 == 0 {
		return 50 * time.Millisecond
	}
	return u.Endpoint.Backlog(class, size)
}

// heated tells a third of the gateways that their partition is hot, so that their reads wait to share rounds.
func (u unreliable) heated(call rpc.Call, reply []byte) []byte {
	var a wire.Reply[wire.GetReply]
	if u.Self()[1]%3 != 0 || call.Method != wire.Get.Method || codec.Unmarshal(reply, &a) != nil {
		return reply
	}
	a.Header.Hot = true
	return codec.Marshal(a)
}
