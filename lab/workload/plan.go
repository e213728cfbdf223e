package workload

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Marker is part of every bucket name, key and metadata value in a plan, so that one search of a host's
// disk finds any that leaked. It is too long to turn up in ciphertext by chance.
const Marker = "krlab-clear"

// Plan is a workload with every draw made. It depends on nothing but the workload, so each shard of a run
// derives the same one. Homes, devices, buckets, keys and requests are named by their index.
type Plan struct {
	Workload *Workload
	Homes    []Home   // host homes first
	Devices  []Device // laptops first
	Laptops  []int
	Gateways []int
	Buckets  []Bucket
	Keys     []Key     // every key that the run can name, preloaded ones first
	Objects  []Object  // Objects[i] is preloaded under Keys[i]
	Streams  []Source  // beside Workload.Streams
	Requests []Request // by time
	Jobs     []Job     // by time
	Events   []Event   // by time

	naps      Absences // of gateways
	jobWrites []int64  // the size of each
	roomPerGB float64
}

// Home is one line and one NAT.
type Home struct {
	Name             string
	Group            string // of host homes; empty for a gateway's own home
	NAT              NAT
	NATTimeout       time.Duration
	UpMbit, DownMbit float64
	AccessRTT        time.Duration
	Jitter           time.Duration
	Loss             float64 // 0 to 1, each way
	Buffer           time.Duration
	MTU              int
	IPv6             bool // behind a stateful firewall
	PortMapping      bool // its router opens ports on request
	Devices          []int

	knownPeers int
	maxSkew    time.Duration
}

// Role is what a device does.
type Role string

// The roles.
const (
	Laptop  Role = "laptop"
	Gateway Role = "gateway"
)

// Device is one process.
type Device struct {
	Name   string
	Role   Role
	Group  string // the home group of a laptop, the gateway group of a gateway
	Home   int
	DiskGB float64
	Busy   int           // how many times the usual share of requests a gateway sends
	Skew   time.Duration // added to the true time
	Peers  []int         // laptops whose addresses it starts with; the first is in a forwarded home
}

// NewPlan expands a valid workload.
func NewPlan(w *Workload) (*Plan, error) {
	p := &Plan{Workload: w, naps: Absences{}}
	p.planDevices()
	p.planPeers()
	p.planData()
	if err := p.planRequests(); err != nil {
		return nil, err
	}
	if err := p.planJobs(); err != nil {
		return nil, err
	}
	p.planEvents()
	p.planRoom()
	return p, nil
}

// Secret derives 32 bytes from the seed. Each purpose has its own, so that a change to one part of a
// workload, such as a rate, leaves the draws for the other parts as they were.
func (p *Plan) Secret(purpose ...any) [32]byte {
	return sha256.Sum256(fmt.Appendln(nil, p.Workload.Seed, purpose))
}

// Rand returns a generator seeded with Secret(purpose...).
func (p *Plan) Rand(purpose ...any) *rand.Rand {
	return rand.New(rand.NewChaCha8(p.Secret(purpose...)))
}

func shuffled[T any](r *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	r.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

func (p *Plan) addHome(r *rand.Rand, group string) int {
	n := p.Workload.Network
	ms := func(s Span) time.Duration { return Seconds(s.draw(r) / 1000).Duration() }
	p.Homes = append(p.Homes, Home{
		Name: fmt.Sprintf("h%d", len(p.Homes)), Group: group,
		NATTimeout: Seconds(n.NATTimeout.draw(r)).Duration(),
		UpMbit:     n.UpMbit.draw(r), DownMbit: n.DownMbit.draw(r),
		AccessRTT: ms(n.AccessRTT), Jitter: ms(n.Jitter), Buffer: ms(n.Buffer),
		Loss: n.LossPct.draw(r) / 100, MTU: round(n.MTU.draw(r)),
		knownPeers: round(n.KnownPeers.draw(r)), maxSkew: Seconds(n.ClockSkew.draw(r)).Duration(),
	})
	return len(p.Homes) - 1
}

func (p *Plan) addDevice(r *rand.Rand, d Device) int {
	i, home := len(p.Devices), &p.Homes[d.Home]
	d.Name = fmt.Sprintf("%c%d", d.Role[0], i)
	d.Skew = time.Duration(Span{-1, 1}.draw(r) * float64(home.maxSkew))
	p.Devices = append(p.Devices, d)
	home.Devices = append(home.Devices, i)
	return i
}

func (p *Plan) planDevices() {
	r := p.Rand("homes")
	places := map[string][]int{}
	for _, g := range p.Workload.Homes {
		for range g.Count {
			home := p.addHome(r, g.Name)
			places[g.Name] = append(places[g.Name], home)
			places[InHost] = append(places[InHost], home)
			for range g.Laptops {
				p.Laptops = append(p.Laptops, p.addDevice(r, Device{Role: Laptop, Group: g.Name, Home: home, DiskGB: g.DiskGB}))
			}
		}
	}
	places[InHost] = shuffled(r, places[InHost])
	dealt := map[string]int{}
	for _, g := range p.Workload.Gateways {
		for range g.Count {
			var home int
			if g.In == InOwn {
				home = p.addHome(r, "")
			} else {
				home = places[g.In][dealt[g.In]%len(places[g.In])]
				dealt[g.In]++
			}
			p.Gateways = append(p.Gateways, p.addDevice(r, Device{Role: Gateway, Group: g.Name, Home: home, Busy: max(g.Busy, 1)}))
		}
	}
	hosts := len(places[InHost])
	p.dealNATs(p.Homes[:hosts], true)
	p.dealNATs(p.Homes[hosts:], false)
	for _, g := range p.Workload.Gateways {
		p.giveOwnLines(g)
	}
}

// giveOwnLines replaces what the homes of a group's gateways drew by what the group says.
func (p *Plan) giveOwnLines(g GatewayGroup) {
	r := p.Rand("own lines", g.Name)
	for _, gateway := range p.Gateways {
		if d := p.Devices[gateway]; d.Group == g.Name {
			h := &p.Homes[d.Home]
			h.UpMbit = cmp.Or(g.UpMbit.draw(r), h.UpMbit)
			h.DownMbit = cmp.Or(g.DownMbit.draw(r), h.DownMbit)
			h.AccessRTT = cmp.Or(Seconds(g.AccessRTT.draw(r)/1000).Duration(), h.AccessRTT)
			h.NAT = cmp.Or(g.NAT, h.NAT)
		}
	}
}

// turns lists the places in gateways, each as often as its gateway is busy.
func (p *Plan) turns(gateways []int) (places []int) {
	for i, gateway := range gateways {
		places = append(places, slices.Repeat([]int{i}, p.Devices[gateway].Busy)...)
	}
	return places
}

// among keeps the gateways of some groups.
func (p *Plan) among(gateways []int, groups Names) []int {
	return slices.DeleteFunc(gateways, func(g int) bool { return !groups.allows(p.Devices[g].Group) })
}

func (p *Plan) dealNATs(homes []Home, hosts bool) {
	shares := make([]float64, len(natKinds))
	for i, kind := range natKinds {
		shares[i] = p.Workload.Network.NAT[kind]
	}
	var deck []NAT
	for i, n := range apportion(len(homes), shares) {
		deck = append(deck, slices.Repeat(natKinds[i:i+1], n)...)
	}
	if hosts && !slices.Contains(deck, Forwarded) { // rounding must not remove the only way in
		deck[len(deck)/2] = Forwarded
	}
	for i, kind := range shuffled(p.Rand("nat", hosts), deck) {
		homes[i].NAT = kind
	}
	for _, i := range p.Rand("ipv6", hosts).Perm(len(homes))[:round(p.Workload.Network.IPv6*float64(len(homes)))] {
		homes[i].IPv6 = true
	}
	for _, i := range p.Rand("port mapping", hosts).Perm(len(homes))[:round(p.Workload.Network.PortMapping*float64(len(homes)))] {
		homes[i].PortMapping = true
	}
}

// planPeers takes the forwarded peer from another home where there is one, as no NAT hairpins.
func (p *Plan) planPeers() {
	r := p.Rand("peers")
	open := slices.DeleteFunc(slices.Clone(p.Laptops), func(l int) bool { return p.Homes[p.Devices[l].Home].NAT != Forwarded })
	for i := range p.Devices {
		d := &p.Devices[i]
		choices := slices.DeleteFunc(slices.Clone(open), func(l int) bool { return p.Devices[l].Home == d.Home })
		if len(choices) == 0 {
			choices = slices.DeleteFunc(slices.Clone(open), func(l int) bool { return l == i })
		}
		if len(choices) > 0 {
			d.Peers = []int{choices[r.IntN(len(choices))]}
		}
		for len(d.Peers) < min(p.Homes[d.Home].knownPeers, len(p.Laptops)-1) {
			if l := p.Laptops[r.IntN(len(p.Laptops))]; l != i && !slices.Contains(d.Peers, l) {
				d.Peers = append(d.Peers, l)
			}
		}
	}
}
