package nat

import (
	"net/netip"
	"slices"
	"time"
)

const (
	// A knock crosses three links. After knockWait, its absence says something.
	knockWait = 750 * time.Millisecond
	// The first rounds come quickly, because later a busy node has sent to nearly every address, and a
	// knock from one of those proves nothing.
	quickRounds = 12
	slowRound   = 2 * time.Minute
	// Knocks from two addresses make a port open, because a mapping left by an earlier run may let one in.
	// It counts as closed again after this many rounds without any.
	silentRounds = 4
	// A result of open falls when its credit, which is at most maxCredit, has sunk as far below zero.
	maxCredit = 8
	// So many neighbours that see one port rule out a symmetric NAT, whatever the others see.
	agreeing = 3
	// remapTests allows for two that come to nothing.
	remapTests = 3
)

// Detector classifies a node's NAT from what its neighbours see and from knocks that get through.
type Detector struct {
	public    netip.AddrPort
	varies    bool // neighbours see different ports
	agreed    bool // at least two neighbours see the same port
	filter    Kind // the most open behaviour proved so far; Unknown before the first round ends
	knocker   netip.Addr
	rounds    int
	silent    int
	next      time.Duration
	sent      sentSet
	mapped    netip.AddrPort
	earlier   Result
	deafUntil time.Duration
	remaps    bool
	streamed  bool
	testers   []netip.Addr // of whether it does
	testedAt  time.Duration
	otherPort netip.Addr // a peer that has seen another port than the public one
	credit    int        // for being open: first contacts that got in, less those that did not
}

// Sighting is a node's own endpoint as a neighbour outside its home sees it.
type Sighting struct{ By, Seen netip.AddrPort }

// Result is what a run has found out.
type Result struct {
	Public netip.AddrPort `json:"public"`
	Kind   Kind           `json:"kind"`
	Remaps bool           `json:"remaps,omitempty"`
}

// Recall gives the result of the run before. If the public endpoint turns out to be the same, that
// run's mappings are still there and would let knocks in, so its result stands until they lapse.
func (d *Detector) Recall(v Result) { d.earlier = v }

// SetMapped takes the router's word for an open port. It counts only if neighbours see the same
// address, which they do not behind a second NAT, and until peers fail to get in by it.
func (d *Detector) SetMapped(outside netip.AddrPort) {
	if outside != d.mapped {
		d.mapped, d.credit = outside, 0
	}
}

// SetStreamed says whether the node's packets leave by TCP. Nobody can then reach it unasked, whatever its NAT is.
func (d *Detector) SetStreamed(streamed bool) {
	d.streamed = streamed
	d.public, d.varies, d.agreed = netip.AddrPort{}, false, false // peers saw the other protocol's ports
	d.filter, d.knocker = Unknown, netip.Addr{}
}

func (d *Detector) forwarded() bool {
	return !d.streamed && d.mapped.IsValid() && d.mapped.Addr() == d.public.Addr() && d.credit > -maxCredit
}

// Public is the forwarded endpoint, or else the one that most neighbours see.
func (d *Detector) Public() netip.AddrPort {
	if d.forwarded() {
		return d.mapped
	}
	return d.public
}

// Kind is the result so far.
func (d *Detector) Kind() Kind {
	switch {
	case d.streamed:
		return Symmetric
	case d.public.Addr().IsLoopback() || d.forwarded():
		return Open
	case d.varies:
		return Symmetric
	case d.filter == Open || d.agreed:
		return d.filter
	default:
		return Unknown
	}
}

// Observe takes the sightings of all present neighbours. A majority decides, so one liar does not.
func (d *Detector) Observe(now time.Duration, sightings []Sighting) {
	addr, _ := commonest(sightings, d.public.Addr(), func(s Sighting) (netip.Addr, bool) { return s.Seen.Addr(), true })
	if !addr.IsValid() {
		return
	}
	total := 0
	best, votes := commonest(sightings, d.public, func(s Sighting) (netip.AddrPort, bool) {
		if s.Seen.Addr() == addr {
			total++
		}
		return s.Seen, s.Seen.Addr() == addr
	})
	moved := addr != d.public.Addr()
	if moved {
		d.rounds, d.next, d.deafUntil, d.testers = 0, 0, 0, nil
		if d.filter == AddressRestricted {
			d.filter = PortRestricted // it may be another router, and this is the safe guess
		}
		if d.earlier.Public == best && d.earlier.Kind > Unknown && d.earlier.Kind < Symmetric {
			d.filter, d.deafUntil = d.earlier.Kind, now+Memory
		}
		d.remaps = d.earlier.Remaps && d.earlier.Public.Addr() == addr
		d.earlier = Result{}
	}
	if total >= 2 {
		d.varies = 2*votes <= total && votes < agreeing
		d.agreed = !d.varies
	}
	if (moved || !d.varies) && d.public != best {
		d.public, d.otherPort = best, netip.Addr{}
	}
	for _, s := range sightings {
		d.Sighted(s)
	}
}

// Sighted takes one peer's view of this node, to find out whether its NAT remaps. That is so if most peers agree on
// one port, yet another port is seen in a test or by two different peers.
func (d *Detector) Sighted(s Sighting) {
	if !d.agreed || s.Seen.Addr() != d.public.Addr() || s.Seen == d.public {
		return
	}
	d.remaps = d.remaps || slices.Contains(d.testers, s.By.Addr()) ||
		d.otherPort.IsValid() && d.otherPort != s.By.Addr()
	d.otherPort = s.By.Addr()
}

// Untested reports that the NAT may remap, and that a further test of that is due.
func (d *Detector) Untested() bool {
	return d.Kind() == PortRestricted && !d.remaps && len(d.testers) < remapTests && d.rounds < quickRounds
}

// Tested counts such a test, made with the node at an address. Its result comes to Sighted.
func (d *Detector) Tested(now time.Duration, with netip.Addr) {
	d.testers, d.testedAt = append(d.testers, with), now
}

// Testing reports that it is too early to say that the NAT does not remap.
func (d *Detector) Testing(now time.Duration) bool {
	return d.Untested() || !d.remaps && now-d.testedAt < 2*knockWait
}

// Remaps reports a NAT that keeps one port for all destinations, except for one whose packet came unasked. Linux
// routers do that unless they filter their own input.
func (d *Detector) Remaps() bool { return d.remaps && d.Kind() == PortRestricted }

// commonest finds the value with most votes. The incumbent wins a tie, and IPv4, the family that has
// NATs, beats IPv6.
func commonest[T comparable](sightings []Sighting, incumbent T, vote func(Sighting) (T, bool)) (best T, most int) {
	counts := make(map[T]int, 4)
	bestIs4 := false
	for _, s := range sightings {
		v, ok := vote(s)
		is4 := s.Seen.Addr().Is4()
		if !ok || bestIs4 && !is4 {
			continue
		}
		counts[v]++
		if counts[v] > most || counts[v] == most && v == incumbent || is4 && !bestIs4 {
			best, most, bestIs4 = v, counts[v], is4
		}
	}
	return best, most
}

// Round reports whether it is time to ask for knocks, and if so closes the round before.
func (d *Detector) Round(now time.Duration) bool {
	if now < d.next || !d.public.IsValid() {
		return false
	}
	if d.filter == Unknown && d.rounds >= 2 || d.filter == Open && d.silent >= silentRounds {
		d.filter, d.knocker = PortRestricted, netip.Addr{}
	}
	d.rounds++
	if d.deafUntil != 0 && now > d.deafUntil {
		d.rounds, d.deafUntil = 2, 0
	}
	d.silent++
	d.next = now + knockWait*time.Duration(1+d.rounds/4)
	if d.Remaps() || d.rounds > quickRounds && (d.filter != Open || d.silent == 1) {
		d.next = now + slowRound
	}
	return true
}

// Sent must be told of every packet that leaves, since each may open the NAT to an answer.
func (d *Detector) Sent(now time.Duration, to netip.AddrPort) { d.sent.add(now, to) }

// Knocked records a knock.
func (d *Detector) Knocked(now time.Duration, from netip.AddrPort) {
	d.silent = 0
	switch {
	case d.sent.has(from.Addr(), from.Port()) || d.filter == Open || now < d.deafUntil || !d.public.IsValid():
	case d.sent.has(from.Addr(), 0):
		d.filter = AddressRestricted
	case d.knocker.IsValid() && d.knocker != from.Addr():
		d.filter, d.credit = Open, 0
	default:
		d.knocker = from.Addr()
	}
}

// Reached records that a peer has come straight to the public endpoint without being asked.
func (d *Detector) Reached() {
	if d.Kind() == Open {
		d.credit = min(d.credit+1, maxCredit)
	}
}

// Missed records that a peer took the port for open, and had to come another way. This is what
// corrects a result that rested on the mappings of an earlier run.
func (d *Detector) Missed() {
	d.credit -= 2
	if d.filter == Open && d.credit <= -maxCredit {
		d.filter, d.knocker = PortRestricted, netip.Addr{}
	}
}
