package netem

import (
	"math/rand/v2"
	"time"
)

// Cut separates the homes marked Inside from the rest.
type Cut struct {
	Inside map[int]bool
	// OneWay loses only what the inside sends out; it still hears the rest.
	OneWay bool
}

func (c *Cut) blocks(from, to int) bool {
	return c.Inside[from] != c.Inside[to] && (!c.OneWay || c.Inside[from])
}

type device struct {
	closed  bool
	traffic Traffic
}

type home struct {
	Home
	index    int
	devices  []device
	nat      *nat // nil without NAT
	firewall firewall
	resets   int
	up, down line
	lastOut  time.Duration // when the latest train left, jitter included
	rng      *rand.Rand

	crossGap, crossNext time.Duration // between the household's packets, and when the next is due
}

// router emulates some of the homes. A packet is translated, queued, delayed
// and perhaps lost by the router of the home that it leaves, then waits in
// the wheel of the router of the home that it enters.
type router struct {
	cfg       *Config
	homes     []*home // by index; nil for other routers' homes
	shaped    bool
	cuts      []*Cut
	wheel     wheel
	sweepAt   int
	mostPorts int

	// forward hands a train to the router of t.home, for its wheel.
	forward func(t *train)
	// deliver writes a frame to a device.
	deliver func(id ID, frame []byte) bool

	drops        [dropKinds]int64
	late, queued Histogram
}

func newRouter(cfg *Config) *router {
	return &router{cfg: cfg, homes: make([]*home, len(cfg.Homes))}
}

func (r *router) adopt(index int) {
	spec := r.cfg.Homes[index]
	h := &home{
		Home: spec, index: index, devices: make([]device, len(spec.Ports)),
		up: newLine(spec.UpMbit, spec.Buffer), down: newLine(spec.DownMbit, spec.Buffer),
		rng: rand.New(rand.NewPCG(r.cfg.Seed, uint64(index))),
	}
	if spec.NAT != None {
		h.nat, h.firewall = newNAT(spec, h.rng), firewall{}
	}
	r.homes[index] = h
}

func (r *router) drop(why drop, p packet) { r.drops[why] += int64(p.count()) }

// send takes a frame that a device has sent. It may change the frame, and does not keep it.
func (r *router) send(now time.Duration, from ID, frame []byte) {
	p, ok := parseFrame(frame)
	if !ok {
		r.drops[dropUnsupported]++
		return
	}
	h, dst := r.homes[from.Home], p.dst()
	to := r.cfg.destination(p)
	switch {
	case h.devices[from.Device].closed:
		r.drop(dropLid, p)
	case p.size(0) > h.MTU || to >= 0 && p.size(0) > r.cfg.Homes[to].MTU:
		r.drop(dropMTU, p)
	case p.src().ip != r.cfg.ownIP(from, p) || p.is6() && !h.IPv6:
		r.drop(dropSource, p)
	case h.PortMapping && dst == mapperAddr && p.proto() == protoUDP:
		r.serveMapping(now, h, from, p)
	case to < 0 || to == h.index && (h.nat == nil || p.is6()):
		r.switchLAN(h, from.Device, p)
	case to == h.index:
		r.drop(dropHairpin, p)
	case h.NAT == NoUDP && p.proto() == protoUDP:
		r.drop(dropNAT, p)
	default:
		if p.is6() {
			h.firewall.outbound(now, p)
		} else if h.nat != nil {
			port, ok := h.nat.outbound(now, p.proto(), p.src(), dst)
			if !ok {
				r.drop(dropNAT, p)
				return
			}
			p.setSrc(endpoint{publicIP(h.index, h.resets), port})
		}
		r.sendUp(now, h, &h.devices[from.Device], to, p)
	}
}

// switchLAN delivers inside a home, at once and for free.
func (r *router) switchLAN(h *home, from int, p packet) {
	dst := p.dst().ip
	everyone := dst>>28 == 0xe || dst == 0xffffffff || dst == lanBroadcast
	routed := everyone
	for i := range h.devices {
		id := ID{h.index, i}
		if i == from || !everyone && dst != r.cfg.ownIP(id, p) {
			continue
		}
		routed = true
		h.devices[from].traffic.LANBytes += int64(p.wireBytes())
		r.write(id, p.cut(0, p.count()))
	}
	if !routed {
		r.drop(dropNoRoute, p)
	}
}

// sendUp queues, charges and loses each wire packet on its own. Survivors
// that leave within one jitter of each other form a train. Waiting for the
// train's last packet is their jitter, so travelling together adds no delay
// beyond what the home's description allows.
func (r *router) sendUp(now time.Duration, h *home, d *device, to int, p packet) {
	far := &r.cfg.Homes[to]
	cut := false
	for _, c := range r.cuts {
		cut = cut || c.blocks(h.index, to)
	}
	h.offerCrossTraffic(now)

	start := 0
	var first, last time.Duration // when the train's first and last packets leave
	dispatch := func(end int) {
		if end > start {
			spare := max(0, h.Jitter-(last-first))
			h.lastOut = max(h.lastOut, last+time.Duration(h.rng.Float64()*float64(spare)))
			t := p.cut(start, end)
			t.home, t.due = to, h.lastOut+(h.AccessRTT+far.AccessRTT)/2
			r.forward(t)
		}
		start = end
	}
	count := p.count()
	for i := range count {
		left, fits := now, true
		if r.shaped {
			wait := h.up.free - now
			if left, fits = h.up.enqueue(now, p.size(i)); fits {
				r.queued.record(wait, 1)
			}
		}
		if fits {
			d.traffic.UpBytes += int64(p.size(i))
			d.traffic.UpPackets++
		}
		switch {
		case !fits:
			r.drops[dropUpQueue]++
		case cut:
			r.drops[dropPartition]++
		case r.shaped && h.rng.Float64() >= (1-h.Loss)*(1-far.Loss):
			r.drops[dropLoss]++
		default:
			if left-first > max(h.Jitter, tick) {
				dispatch(i)
			}
			if i == start {
				first = left
			}
			last = left
			continue
		}
		dispatch(i)
		start = i + 1
	}
	dispatch(count)
}

// offerCrossTraffic queues the household's packets that were due by now.
func (h *home) offerCrossTraffic(now time.Duration) {
	for ; h.crossGap > 0 && h.crossNext <= now; h.crossNext += h.crossGap {
		h.up.enqueue(h.crossNext, h.MTU)
	}
}

func (h *home) setCrossTraffic(now time.Duration, mbit float64) {
	h.offerCrossTraffic(now)
	h.crossGap, h.crossNext = 0, now
	if mbit > 0 {
		h.crossGap = max(time.Microsecond, time.Duration(float64(h.MTU)*nsPerByte(mbit)))
	}
}

func (h *home) resetNAT() {
	if h.nat != nil {
		h.nat.reset()
		clear(h.firewall)
		h.resets++
	}
}

// advance moves on every train that is due, and tidies one home's NAT now and then.
func (r *router) advance(now time.Duration) {
	const sweepEvery = 32 // ticks; a thousand homes take 16 s
	if r.wheel.now%sweepEvery == 0 && len(r.homes) > 0 {
		r.sweepAt = (r.sweepAt + 1) % len(r.homes)
		if h := r.homes[r.sweepAt]; h != nil && h.nat != nil {
			h.nat.sweep(now)
			r.mostPorts = max(r.mostPorts, len(h.nat.outside))
			h.firewall.sweep(now, h.NATTimeout)
		}
	}
	r.wheel.advance(now, func(t *train) {
		if t.device < 0 {
			r.arrive(t)
			return
		}
		count, bytes, id := t.count(), t.wireBytes(), ID{t.home, t.device}
		r.late.record(now-t.due, count)
		if r.write(id, t) {
			traffic := &r.homes[id.Home].devices[id.Device].traffic
			traffic.DownBytes += int64(bytes)
			traffic.DownPackets += int64(count)
		}
	})
}

// arrive passes a train through its destination's downlink and NAT. What the
// NAT refuses has used the line all the same.
func (r *router) arrive(t *train) {
	h, arrived := r.homes[t.home], t.due
	if r.shaped {
		// The train is due when its last packet is; the others came earlier.
		count := t.count()
		offered := t.due - h.down.duration(t.wireBytes()-t.size(count-1))
		fit := 0
		for ; fit < count && h.down.free-arrived <= h.down.buffer; fit++ {
			h.down.free = max(h.down.free, offered) + h.down.duration(t.size(fit))
		}
		if fit < count {
			r.drops[dropDownQueue] += int64(count - fit)
			whole := t
			defer whole.free()
			if fit == 0 {
				return
			}
			t = whole.cut(0, fit)
			t.home = h.index
		}
	}
	t.due = max(arrived, h.down.free)
	if t.device = h.admit(arrived, t.packet); t.device < 0 {
		r.drop(dropNAT, t.packet)
		t.free()
		return
	}
	r.wheel.add(t)
}

// admit translates an incoming packet and returns its device, or -1.
func (h *home) admit(now time.Duration, p packet) int {
	dst := p.dst()
	if p.is6() {
		if !h.firewall.inbound(now, h.NATTimeout, p) {
			return -1
		}
		return int(byte(dst.ip))
	}
	if h.nat == nil {
		if i := dst.ip - publicIP(h.index, 0); i < uint32(len(h.devices)) {
			return int(i)
		}
		return -1
	}
	if dst.ip != publicIP(h.index, h.resets) {
		return -1
	}
	local, ok := h.nat.inbound(now, p.proto(), p.src(), dst.port)
	if !ok {
		return -1
	}
	p.setDst(local)
	return int(local.ip - lanFirst)
}

// write delivers a train unless the device's lid is closed, and frees it.
func (r *router) write(id ID, t *train) bool {
	defer t.free()
	switch {
	case r.homes[id.Home].devices[id.Device].closed:
		r.drop(dropLid, t.packet)
	case !r.deliver(id, t.frame()):
		r.drop(dropStray, t.packet)
	default:
		return true
	}
	return false
}

func (r *router) addStats(s *Stats) {
	s.MostPorts = max(s.MostPorts, r.mostPorts)
	for _, h := range r.homes {
		if h == nil {
			continue
		}
		for i, d := range h.devices {
			s.Devices[ID{h.index, i}] = d.traffic
			s.Total.Add(d.traffic)
		}
	}
	for why, n := range r.drops {
		if n > 0 {
			s.Drops[dropNames[why]] += n
		}
	}
	s.Late.Add(&r.late, 1)
	s.Queued.Add(&r.queued, 1)
}
