package read_test

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/health"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// train is what one device sends in its turn at a line, and standingQueue what a pacer leaves on a busy one.
	train, standingQueue = 24 << 10, 12 * ms
	// A relayed reply has at most relayWindow on its way.
	relayWindow = 4 * train
	wireShare   = 1.07
)

// city models whole replies on shared uplinks, and public relays that relay them. It has no packets and no loss, so it
// runs hundreds of homes with the real readers, caches and sources.
type city struct {
	mu              sync.Mutex
	random          *rand.Rand
	byKey           map[identity.Key]*device
	talked          map[[2]*device]time.Time
	calls           int
	publicRelayLoad float64 // the mean
}

// uplink is a home's line. Its devices, and what it relays, take turns.
type uplink struct {
	*city
	nat     nat.Kind
	rate    float64 // bytes a second, less what writes and the index take
	trip    time.Duration
	devices []*device

	transit       []piece
	transitBytes  int
	busy          bool
	turn          int
	sent, relayed int
	meter         float64
	meterAt       time.Time
}

// flow is a reply that is leaving.
type flow struct {
	from, to                 *device
	via                      *uplink
	queued                   time.Time
	size, left, flying, have int
	progress                 func(sent, received int)
	done                     chan struct{}
}

type piece struct {
	*flow
	bytes int
}

// device is an rpc.Endpoint, and for a host the shelf of its blocks.
type device struct {
	*uplink
	key          identity.Key
	health       health.Table
	handlers     map[uint8]rpc.Handler
	publicRelays []*uplink
	blocks       map[block.Ref]int // sizes; nil in a gateway
	asleep       bool
	queue        []*flow
	sentAt       time.Time
}

func (d *device) Has(ref block.Ref, end int) bool     { return d.blocks[ref] >= end }
func (d *device) Delay() time.Duration                { return 0 }
func (d *device) ReadAt(block.Ref, []byte, int) error { return nil }
func (d *device) Self() identity.Key                  { return d.key }
func (d *device) Health() *health.Table               { return &d.health }
func (d *device) Handle(m rpc.Method, h rpc.Handler)  { d.handlers[m.ID] = h }

func (d *device) needsRelay(to *device) bool {
	return d.uplink != to.uplink && !nat.Punchable(d.nat, to.nat)
}

// cold reports a first contact. Gateways call hosts for the index too, so only lenders are.
func (d *device) cold(to *device) bool {
	return to.blocks == nil && to.nat != nat.Open && time.Since(d.talked[[2]*device{d, to}]) > time.Minute
}

func (u *uplink) takes(bytes float64) time.Duration {
	return time.Duration(bytes * wireShare / u.rate * 1e9)
}

func (u *uplink) lately() float64 { return u.meter * math.Exp(-time.Since(u.meterAt).Seconds()) }

func (u *uplink) load() float64 {
	return min(1, max(u.lately(), 10*float64(u.transitBytes))/u.rate)
}

func (u *uplink) standing() time.Duration {
	if u.busy {
		return standingQueue
	}
	return 0
}

// rank orders a device's replies as rpc does.
func (f *flow) rank() time.Time {
	return f.queued.Add(10 * time.Duration(f.left) * block.UsualByteTime)
}

// publicRelay is the emptiest of both ends' public relays, as far as stale news shows that.
func (d *device) publicRelay(to *device) (best *uplink) {
	least := math.Inf(1)
	for _, u := range slices.Concat(d.publicRelays, to.publicRelays) {
		if load := u.load() + d.random.Float64()*0.7; load < least {
			best, least = u, load
		}
	}
	return best
}

func (d *device) Path(key identity.Key) mesh.Path {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch to := d.byKey[key]; {
	case to.uplink == d.uplink:
		return mesh.Path{Kind: mesh.LAN, Best: mesh.LAN, Delay: 2 * ms}
	case d.needsRelay(to):
		load := min(d.publicRelayLoad+0.1, 0.9)
		return mesh.Path{Kind: mesh.Relayed, Best: mesh.Relayed, Load: load, Delay: 90*ms + time.Duration(45e6*load/(1-load))}
	case d.cold(to):
		return mesh.Path{Best: mesh.Direct, Delay: 67 * ms}
	default:
		return mesh.Path{Kind: mesh.Direct, Best: mesh.Direct, Delay: d.trip + to.trip}
	}
}

func (d *device) Backlog(class pace.Class, size int) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	crowd, ahead, rank := 1+min(d.transitBytes, 1), size, (&flow{queued: time.Now(), left: size}).rank()
	for _, other := range d.devices {
		if other != d && time.Since(other.sentAt) < 50*ms {
			crowd++
		}
	}
	for _, f := range d.queue {
		if class >= pace.Live && (size == 0 || !f.rank().After(rank)) {
			ahead += f.left
		}
	}
	return d.takes(float64(ahead*crowd)) + d.standing()
}

func (d *device) Refer(_, _ identity.Key) {}

func (d *device) SiblingBacklog() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	queued := 0
	for _, other := range d.devices {
		for _, f := range other.queue {
			if other != d && other.blocks != nil {
				queued += f.left
			}
		}
	}
	return d.takes(float64(queued))
}

func (d *device) oneWay(to *device) time.Duration {
	switch t := (d.trip+to.trip)/2 + d.standing(); {
	case d.uplink == to.uplink:
		return ms
	case d.needsRelay(to):
		return t + 22*ms + time.Duration(d.publicRelayLoad*20e6)
	default:
		return t
	}
}

func (d *device) Notify(key identity.Key, m rpc.Method, body []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if to := d.byKey[key]; !to.asleep {
		time.AfterFunc(d.oneWay(to), func() { _, _ = to.handlers[m.ID](context.Background(), d.key, body) })
	}
}

func outlasts(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

func (d *device) Call(ctx context.Context, call rpc.Call) ([]byte, error) {
	d.mu.Lock()
	if call.Progress == nil {
		call.Progress = func(int, int) {}
	}
	to := d.byKey[call.To]
	there := d.oneWay(to)
	if d.calls++; d.cold(to) {
		there += 45 * ms
	}
	d.talked[[2]*device{d, to}] = time.Now()
	d.mu.Unlock()
	if to.asleep {
		there = 4 * time.Second
	}
	if !outlasts(ctx, there) || to.asleep {
		return nil, rpc.ErrUnreachable
	}
	reply, err := to.handlers[call.Method.ID](ctx, d.key, call.Body)
	d.mu.Lock()
	back := to.oneWay(d)
	if len(reply) < mesh.MaxPayload || to.uplink == d.uplink {
		d.mu.Unlock()
		outlasts(ctx, back+time.Duration(len(reply))*30)
		return reply, err
	}
	f := &flow{from: to, to: d, queued: time.Now(), size: len(reply), left: len(reply), progress: call.Progress, done: make(chan struct{})}
	if d.needsRelay(to) {
		f.via = d.publicRelay(to)
	}
	to.queue = append(to.queue, f)
	to.pump()
	d.mu.Unlock()
	time.AfterFunc(back, func() { call.Progress(1, 0) })
	select {
	case <-f.done:
		d.health.Heard(call.To)
		return reply, err
	case <-ctx.Done():
		d.after(there, func() { f.left = 0 })
		return nil, ctx.Err()
	}
}

// after runs f later, with the lock.
func (c *city) after(d time.Duration, f func()) {
	time.AfterFunc(d, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		f()
	})
}

func (d *device) next() (p piece) {
	d.queue = slices.DeleteFunc(d.queue, func(f *flow) bool { return f.left == 0 })
	for _, f := range d.queue {
		if f.flying < relayWindow && (p.flow == nil || f.rank().Before(p.rank())) {
			p = piece{f, min(train, f.left)}
		}
	}
	if p.flow != nil {
		if p.left, d.sentAt = p.left-p.bytes, time.Now(); p.via != nil {
			p.flying += p.bytes
		}
	}
	return p
}

// pump sends the next train, if the line is free.
func (u *uplink) pump() {
	var p piece
	for turns := len(u.devices) + 1; turns > 0 && p.flow == nil && !u.busy; turns-- {
		if u.turn = (u.turn + 1) % (len(u.devices) + 1); u.turn < len(u.devices) {
			p = u.devices[u.turn].next()
		} else if len(u.transit) > 0 {
			p, u.transit = u.transit[0], u.transit[1:]
			u.transitBytes, u.relayed = u.transitBytes-p.bytes, u.relayed+p.bytes
			u.publicRelayLoad += (u.load() - u.publicRelayLoad) / 500
		}
	}
	if p.flow == nil {
		return
	}
	u.busy, u.sent = true, u.sent+p.bytes
	u.meter, u.meterAt = u.lately()+float64(p.bytes)*wireShare, time.Now()
	takes := u.takes(float64(p.bytes))
	u.after(takes, func() { u.busy = false; u.pump() })
	if publicRelay := p.via; publicRelay != nil && u.turn < len(u.devices) {
		u.after(takes+(u.trip+publicRelay.trip+standingQueue)/2, func() {
			publicRelay.transit, publicRelay.transitBytes = append(publicRelay.transit, p), publicRelay.transitBytes+p.bytes
			publicRelay.pump()
		})
		return
	}
	time.AfterFunc(takes+(u.trip+p.to.trip+standingQueue)/2, p.arrive)
}

func (p piece) arrive() {
	p.to.mu.Lock()
	p.have += p.bytes
	have := p.have
	if p.via != nil {
		p.flying -= p.bytes
		p.from.pump()
	}
	p.to.mu.Unlock()
	if p.progress(1, have); have == p.size {
		close(p.done)
	}
}
