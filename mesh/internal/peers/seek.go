package peers

import (
	"slices"
	"time"

	"keyroute.example/keyroute/mesh/nat"
)

// FitUsualTrip takes the median of the neighbours' round trips for that to a peer that has not been measured.
func (tb *Table) FitUsualTrip() {
	trips := make([]time.Duration, 0, 2*DefaultDegree)
	for _, p := range tb.Links {
		if p.Link.Usable() && !nat.Private(p.Addr) {
			trips = append(trips, p.Link.RTT())
		}
	}
	slices.Sort(trips)
	if len(trips) > 0 {
		tb.Limits.UsualTrip = trips[len(trips)/2]
	}
}

// Seeking a peer that has stopped answering is work for others: a lookup climbs two trees, and a packet
// routed to nobody wanders until its detours run out. Either costs a dozen packets. For one closed lid
// that is cheap. In a partition every node seeks hundreds of peers at once, and the work would make
// those that are still there look silent too. So all of a node's seeking draws on one budget.
const (
	// A peer that has been silent through silentLookups is asleep, most likely. Packets for it wander
	// before they die, so only one in each sleeperGap goes over the trees.
	silentLookups = 5
	sleeperGap    = 900 * time.Millisecond
	// Silence is how long a suspected peer has said nothing before its locator is doubted as well.
	Silence     = 700 * time.Millisecond
	seekTrickle = 4 // a second
	seekBurst   = 48
	// A search for a peer needs some budget to be left, and each try raises that amount by seekStep, up to SeekReserve.
	// So repeated searches for peers that are gone, and strangers' searches, leave room for the first search for a peer
	// that has only moved.
	seekStep    = 3
	SeekReserve = seekBurst / 2
	// seekRefund tries are given back when the peer answers, so the search speeds up as it succeeds.
	seekRefund = 2
	// A peer that is thought to sleep gets one search in each unlikelyGap, in case it has only moved. That belief
	// lapses after UnlikelyLife unless it is stated again.
	unlikelyGap, UnlikelyLife = 30 * time.Second, 4 * time.Second
)

// Testing a path costs little, but it falls on the public relays, which are the first nodes to be overloaded. And
// where many peers are silent at once, their paths are not at fault: giving those up would only send more
// through the public relays. So probes of doubted paths and repeats of Inits have a budget too.
const (
	doubtTrickle = 4 // a second
	DoubtBurst   = 32
)

// When most neighbours answer late, so will everyone, and silence says little. Every wait for an answer is
// then longer by a leeway: the lateness beyond usualLateness, for each of a routed call's eight hops. A
// second copy would mostly arrive behind the first, so each leewayPerRetry of it makes one cost a token more.
const (
	usualLateness  = 30 * time.Millisecond
	leewayFactor   = 8
	maxLeeway      = 2 * time.Second
	leewayPerRetry = 200 * time.Millisecond
)

// FitLeeway sets how much longer every wait is, from how late the neighbours answer.
func (tb *Table) FitLeeway() {
	late := make([]time.Duration, 0, 2*DefaultDegree)
	for _, p := range tb.Links {
		if p.Link.Usable() && p.Standing.Admitted && !nat.Private(p.Addr) {
			late = append(late, p.Link.Excess())
		}
	}
	slices.Sort(late)
	tb.Limits.Leeway = 0
	if len(late) > 0 {
		tb.Limits.Leeway = min(leewayFactor*max(late[(len(late)-1)/2]-usualLateness, 0), maxLeeway)
	}
}

// MayDoubt draws on that budget. Strangers' keys are free, so they leave half of it to members.
func (tb *Table) MayDoubt(p *Peer) bool {
	if tb.Now < max(p.UnlikelyUntil, p.OptionalUntil) {
		return false
	}
	reserve := 0.0
	if !p.Standing.Admitted {
		reserve = DoubtBurst / 2
	}
	return tb.Limits.Doubts.Take(tb.Clock(), 1, reserve)
}

// MaySeek draws on the budget for one try at a silent peer.
func (tb *Table) MaySeek(p *Peer) bool {
	if tb.Now < p.OptionalUntil {
		return false
	}
	if tb.Now < p.UnlikelyUntil && tb.Now > p.soughtAt && tb.Now-p.soughtAt < unlikelyGap {
		return false
	}
	reserve := SeekReserve
	if p.Standing.Admitted {
		reserve = min(p.sought*seekStep, SeekReserve)
	}
	if !tb.Limits.Seeks.Take(tb.Clock(), 1, float64(reserve)) {
		return false
	}
	p.sought, p.soughtAt = p.sought+1, tb.Now
	return true
}

// Found ends the search for a peer that has been heard.
func (tb *Table) Found(p *Peer) {
	if p.sought > 0 {
		tb.Limits.Seeks.Refund(float64(min(p.sought, seekRefund)))
	}
	p.Lookups, p.sought, p.UnlikelyUntil = 0, 0, 0
	p.OptionalUntil = 0
}

// MayRoute decides whether a packet for p goes over the trees.
func (tb *Table) MayRoute(p *Peer) bool {
	if tb.Now < p.OptionalUntil {
		return tb.Now-p.RoutedAt > UnlikelyLife // one packet for each attempt
	}
	if p.Lookups == 0 || tb.Now-p.Heard <= Silence {
		return true
	}
	return (p.Lookups < silentLookups || tb.Now-p.RoutedAt >= sleeperGap) && tb.MaySeek(p)
}
