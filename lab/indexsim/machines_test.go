package indexsim

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/parcel"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// These follow the transport, and the processor time that the lab's nodes take. They are rough.
const (
	packetHeader           = 100
	urgentBytes, trainSize = 16 << 10, 8 << 10
	routerBuffer           = 200 * time.Millisecond
	pacedQueue             = 25 * time.Millisecond
	messageTime            = 140 * time.Microsecond
	packetTime             = 30 * time.Microsecond
	checkingTime           = 500 * time.Nanosecond // for each byte of a request that is full of signatures
	callsServed            = 2048
)

// machines gives each node one processor and one uplink. Urgent messages are dropped by a full router, and the others wait.
type machines struct {
	mu      sync.Mutex
	all     map[identity.Key]*machine // those that are missing cost nothing
	methods map[string]*traffic
}

type machine struct {
	rate            float64 // bytes a second
	slowness        int     // how many times as long its processor takes
	line, processor resource
	serving         int
	paced           [pace.Classes]int // bytes that wait for the line
	sent            int
}

type resource struct {
	free time.Time
	used time.Duration
}

func (r *resource) queue() time.Duration { return max(time.Until(r.free), 0) }

// use returns how long it is until the work is done.
func (r *resource) use(work time.Duration) time.Duration {
	wait := r.queue() + work
	r.free, r.used = time.Now().Add(wait), r.used+work
	return wait
}

type traffic struct{ calls, asked, answered int }

func newMachines() *machines {
	return &machines{all: map[identity.Key]*machine{}, methods: map[string]*traffic{}}
}

func (ms *machines) add(key identity.Key, mbit float64) {
	ms.locked(func() { ms.all[key] = &machine{rate: mbit * 1e6 / 8, slowness: 1} })
}

func (ms *machines) locked(do func()) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	do()
}

func packets(size int) int { return 1 + size/mesh.MaxPayload }

func onWire(size int) int { return size + packets(size)*packetHeader }

func handling(size int) time.Duration { return messageTime + time.Duration(packets(size))*packetTime }

func (ms *machines) compute(m *machine, work time.Duration) {
	ms.locked(func() { work = m.processor.use(work * time.Duration(m.slowness)) })
	time.Sleep(work)
}

// offer puts bytes on the line, unless its queue is longer than most or a higher class is waiting.
func (ms *machines) offer(m *machine, size int, class pace.Class, most time.Duration) (wait time.Duration, taken bool) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if m.line.queue() > most || slices.ContainsFunc(m.paced[:class], func(n int) bool { return n > 0 }) {
		return max(m.line.queue()-most, 10*time.Millisecond), false
	}
	m.sent += onWire(size)
	return m.line.use(time.Duration(float64(onWire(size)) / m.rate * float64(time.Second))), true
}

// send reports whether the message has left its home.
func (ms *machines) send(ctx context.Context, m *machine, class pace.Class, size int, progress func(int)) bool {
	if class > pace.Index || size > urgentBytes {
		return ms.pace(ctx, m, class, size, progress)
	}
	for again := rpctest.Retransmit; again < rpctest.Silence; again *= 2 {
		if wait, taken := ms.offer(m, size, 0, routerBuffer); taken {
			return wake.After(ctx, wait)
		}
		if !wake.After(ctx, again) {
			break
		}
	}
	return false
}

func (ms *machines) pace(ctx context.Context, m *machine, class pace.Class, size int, progress func(int)) bool {
	ms.locked(func() { m.paced[class] += size })
	sent, wait := 0, time.Duration(0)
	for sent < size && ctx.Err() == nil {
		var taken bool
		train := min(size-sent, trainSize)
		wait, taken = ms.offer(m, train, class, pacedQueue)
		if taken {
			sent += train
			ms.locked(func() { m.paced[class] -= train })
			progress(sent)
		} else {
			time.Sleep(wait)
		}
	}
	ms.locked(func() { m.paced[class] -= size - sent })
	return wake.After(ctx, wait)
}

func (ms *machines) wrap(e rpc.Endpoint) rpc.Endpoint { return onMachine{e, ms} }

type onMachine struct {
	rpc.Endpoint
	*machines
}

func (e onMachine) Backlog(class pace.Class, size int) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	m := e.all[e.Self()]
	if m == nil {
		return 0
	}
	for _, waiting := range m.paced[:class+1] {
		size += waiting
	}
	return m.line.queue() + time.Duration(float64(size)/m.rate*float64(time.Second))
}

func (e onMachine) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	var caller, server *machine
	e.locked(func() { caller, server = e.all[e.Self()], e.all[call.To] })
	if caller == nil || server == nil || caller == server {
		return e.Endpoint.Call(ctx, call)
	}
	progress := call.Progress
	if progress == nil {
		progress = func(_, _ int) {}
	}
	call.Progress = nil
	e.compute(caller, handling(call.Size()))
	if !e.send(ctx, caller, call.Class, call.Size(), func(sent int) { progress(sent, 0) }) {
		return nil, cmp.Or(ctx.Err(), rpc.ErrUnreachable)
	}
	reply, err := e.serve(ctx, server, call)
	if err != nil {
		return nil, err
	}
	if !e.send(ctx, server, call.Class, len(reply), func(sent int) { progress(call.Size(), sent) }) {
		return nil, cmp.Or(ctx.Err(), rpc.ErrUnreachable)
	}
	progress(call.Size(), len(reply))
	e.compute(caller, handling(len(reply)))
	return reply, nil
}

func (e onMachine) serve(ctx context.Context, server *machine, call rpc.Call) ([]byte, error) {
	full := false
	e.locked(func() { server.serving++; full = server.serving > callsServed })
	defer e.locked(func() { server.serving-- })
	if full {
		return nil, rpc.ErrBusy
	}
	work := handling(call.Size()) + handling(0)
	if slices.Contains([]uint8{wire.Put.ID, wire.PutBatch.ID, parcel.Hand.ID, parcel.Pass.ID}, call.Method.ID) {
		work += time.Duration(call.Size()) * checkingTime
	}
	e.compute(server, work)
	reply, err := e.Endpoint.Call(ctx, call)
	e.locked(func() {
		server.processor.use((handling(len(reply)) - handling(0)) * time.Duration(server.slowness))
		sum := cmp.Or(e.methods[call.Method.Name], &traffic{})
		e.methods[call.Method.Name] = &traffic{sum.calls + 1, sum.asked + onWire(call.Size()), sum.answered + onWire(len(reply))}
	})
	return reply, err
}

// busiest returns the shares of a period for which the fullest line and processor of these nodes were in use. It starts afresh.
func (ms *machines) busiest(keys []identity.Key, period time.Duration) (line, processor float64) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	for _, key := range keys {
		m := ms.all[key]
		line = max(line, float64(m.line.used)/float64(period))
		processor = max(processor, float64(m.processor.used)/float64(period))
		m.line.used, m.processor.used = 0, 0
	}
	return line, processor
}

// table lists each method's traffic, divided by per, and starts afresh.
func (ms *machines) table(per float64) string {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	var lines strings.Builder
	for _, name := range slices.Sorted(maps.Keys(ms.methods)) {
		t := ms.methods[name]
		fmt.Fprintf(&lines, "\n%22s %9.2f calls, %9.0f bytes asked, %9.0f answered",
			name, float64(t.calls)/per, float64(t.asked)/per, float64(t.answered)/per)
	}
	clear(ms.methods)
	return lines.String()
}
