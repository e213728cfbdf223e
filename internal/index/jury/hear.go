package jury

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/presence"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// waveGap is how long a hearing waits for a few hosts before it asks more: two routed round trips.
	waveGap = 300 * time.Millisecond
	// A host is given answerPatience, or sleeperPatience if it is said to sleep, which may be slander.
	answerPatience  = 2500 * time.Millisecond
	sleeperPatience = 600 * time.Millisecond
	// callsAtOnce gets through a whole ranking in a second or two if its hosts answer.
	callsAtOnce = 4
	// extraRounds is how often a hearing that is left in doubt asks the seats that unranked hosts have named.
	extraRounds = 2
)

// Jury holds one node's hearings. It is safe for concurrent use.
type Jury struct {
	Endpoint rpc.Endpoint
	Ranking  *ranking.Ranking
	hints    presence.View
	// slots bound the calls that all hearings have out to hosts that no claim names. Each is likely a new session.
	// Where answers are slow, waves would otherwise go to the whole ranking of every partition, and make them slower.
	slots chan struct{}
}

// New makes a node's Jury. hints may be nil.
func New(endpoint rpc.Endpoint, ranks *ranking.Ranking, hints presence.View) Jury {
	return Jury{Endpoint: endpoint, Ranking: ranks, hints: hints, slots: make(chan struct{}, callsAtOnce)}
}

// Asleep reports whether presence says so of the host.
func (c Jury) Asleep(key identity.Key) bool { return c.hints != nil && c.hints.Asleep(key) }

// sleepsSoundly reports whether a host that is said to sleep has also lately failed to answer. One call then does for all
// hearings. A host that wakes at night has hundreds, and each would wait in turn for every sleeper.
func (c Jury) sleepsSoundly(key identity.Key) bool {
	return c.Asleep(key) && c.Endpoint.Health().Of(key).Silent(time.Now())
}

// Deserted reports whether all that a small cooperative's hearing has missed are said to sleep.
func (c Jury) Deserted(h Hearing) bool {
	return !(seat.Scene{Homes: h.List.Homes}).Large() && h.Count(h.Answered(), h.Homes) >= seat.WriteHomes && !slices.ContainsFunc(h.Hosts, func(key identity.Key) bool {
		_, spoken := h.Said[key]
		return !spoken && key != h.Host && !c.Asleep(key)
	})
}

// Open starts a hearing in which nobody has spoken.
func (c Jury) Open(p uint16, claims ...seat.Chain) Hearing {
	trust := c.Ranking.Trust(p)
	return Hearing{Panel: NewPanel(c.Ranking.Of(p)), Founding: trust.Founding, Cooperative: trust.Cooperative, Said: Testimony{}, Claims: claims}
}

// Hear asks hosts what they hold: the seats of the claims, then one laptop of each ranked home and the seats
// that those name, then the rest. It reports whether enough was satisfied before they had all had their time.
func (c Jury) Hear(ctx context.Context, h Hearing, enough func() bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		from  identity.Key
		chain seat.Chain
		err   error
	}
	trust := c.Ranking.Trust(h.Founding.Partition)
	answers, asked := make(chan answer), map[identity.Key]bool{}
	waiting, awake := 0, map[identity.Key]bool{}
	needless := func(key identity.Key) bool {
		_, spoken := h.Said[key]
		return spoken || asked[key] || c.sleepsSoundly(key)
	}
	call := func(key identity.Key, done func()) {
		patience := sleeperPatience
		if !c.Asleep(key) {
			patience, awake[key] = answerPatience, true
		}
		asked[key], waiting = true, waiting+1
		go func() {
			limited, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			chain, err := wire.Exchange.Call(limited, c.Endpoint, rpc.Call{To: key, Class: pace.Index}, wire.News{Partition: h.Founding.Partition})
			if done(); patience == sleeperPatience && errors.Is(limited.Err(), context.DeadlineExceeded) && ctx.Err() == nil {
				c.Endpoint.Health().Missed(key)
			}
			select {
			case answers <- answer{key, chain, err}:
			case <-ctx.Done():
			}
		}()
	}
	ask := func(keys []identity.Key) {
		for _, key := range keys {
			if !needless(key) {
				call(key, func() {})
			}
		}
	}
	for _, claim := range h.Claims {
		ask(claim.Head(h.Founding).Keys())
	}
	var queue []identity.Key // waiting for a slot, one at a time, so that hearings take turns
	waves := [][]identity.Key{h.Hosts[:h.Homes], h.Hosts[h.Homes:]}
	tick := time.NewTicker(waveGap)
	defer tick.Stop()
	extra := extraRounds
	for due, news := false, true; !news || !enough(); {
		news = false
		queue = slices.DeleteFunc(queue, needless)
		for len(waves) > 0 && (due || len(awake)+len(queue) == 0) {
			queue = append(queue, slices.DeleteFunc(slices.Clone(waves[0]), needless)...)
			waves, due = waves[1:], false
		}
		if waiting+len(queue) == 0 && extra > 0 {
			extra--
			ask(h.disputants())
		}
		if waiting+len(queue) == 0 {
			return false
		}
		var free chan struct{}
		if len(queue) > 0 {
			free = c.slots
		}
		select {
		case free <- struct{}{}:
			call(queue[max(slices.IndexFunc(queue, func(key identity.Key) bool { return !c.Asleep(key) }), 0)], func() { <-c.slots })
		case a := <-answers:
			waiting--
			delete(awake, a.from)
			if a.err == nil && a.chain.Verify(trust, h.nearest(a.chain)) == nil {
				h.Said[a.from], news = a.chain, true
				// Only the ranking's word is always followed up, or a liar could keep a hearing going for ever.
				if h.Has(a.from) {
					ask(a.chain.Head(h.Founding).Keys())
				}
			}
		case <-tick.C:
			due, news = true, true // presence may have some
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// disputants lists the seats of the tips, if there are several and none is backed. They may show that all but one have ended.
func (h Hearing) disputants() (keys []identity.Key) {
	tips := h.Tips()
	if len(tips) < 2 {
		return nil
	}
	for _, tip := range tips {
		head := tip.Head(h.Founding)
		if h.Backed(h.Holders(head)) {
			return nil
		}
		keys = append(keys, head.Keys()...)
	}
	return keys
}

// nearest picks a verified chain that is likely to share its links with the given one.
func (h Hearing) nearest(chain seat.Chain) seat.Chain {
	known := h.chains()
	if i := slices.IndexFunc(known, func(c seat.Chain) bool { return c.Epoch() <= chain.Epoch() }); i >= 0 {
		return known[i]
	}
	return nil
}
