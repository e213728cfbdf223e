package verdict

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// firstBeatWithin spreads the beats of hosts that start together, and lets the mesh form first.
	firstBeatWithin = 10 * time.Second
	// beatRetry follows a beat that nobody heard.
	beatRetry = 20 * time.Second
	// rollCallLead ends a roll call once answers lead silences by this many homes, or trail by it.
	// A host that reaches 30% of a large cooperative passes one roll call in 5,000.
	rollCallLead = 10
	// rollCallSpare more homes are asked than could settle it, so that one sleeper costs no timeout.
	rollCallSpare = 3
	// patience ends a call that a host takes and does not answer. A round of questions waits for all of them.
	patience = 15 * time.Second
)

var (
	beatMethod = rpc.Typed[beat, beatReply]{
		Method: rpc.Method{
			ID: 112, Name: "repair.beat", ReadOnly: true, MaxRequest: 256, MaxReply: 1 << 10, Patience: patience,
		},
	}
	testifyMethod = rpc.Typed[beat, record]{
		Method: rpc.Method{
			ID: 113, Name: "repair.testify", ReadOnly: true, MaxRequest: 256, MaxReply: 1 << 10, Patience: patience,
		},
	}
	rollMethod = rpc.Typed[struct{}, struct{}]{
		Method: rpc.Method{
			ID: 114, Name: "repair.roll", ReadOnly: true, MaxRequest: 256, MaxReply: 1 << 10, Patience: patience,
		},
	}

	errBadBeat = errors.New("that is no host's beat")
	errUnfit   = errors.New("this host has only just woken, or its disk does not work")
)

type beatReply struct {
	_      struct{} `cbor:",toarray"`
	Later  *beat    // one with a higher number, from before the host lost its disk
	Ledger uint64
}

func (c *Court) handle() {
	e := c.cfg.Endpoint
	rollMethod.Handle(e, func(context.Context, identity.Key, struct{}) (struct{}, error) { return struct{}{}, nil })
	beatMethod.Handle(e, func(_ context.Context, _ identity.Key, b beat) (reply beatReply, err error) {
		if !b.valid(c.cfg.Roster.Current()) {
			return reply, errBadBeat
		}
		reply.Ledger = c.Digest()
		c.mu.Lock()
		defer c.mu.Unlock()
		if w := c.watches[b.Host]; w != nil && w.Beat.Number >= b.Number {
			reply.Later = new(w.Beat)
		}
		c.hear(b)
		return reply, nil
	})
	testifyMethod.Handle(e, func(_ context.Context, _ identity.Key, b beat) (record, error) { return c.testify(b) })
	c.handleLedger()
}

// testify answers with the latest beat that this host knows, and its testimony if it has counted the
// whole wait since. Being asked makes it a monitor.
func (c *Court) testify(b beat) (record, error) {
	view := c.cfg.Roster.Current()
	if !b.valid(view) {
		return record{}, errBadBeat
	}
	c.Missed(b.Host)
	c.mu.Lock()
	defer c.mu.Unlock()
	if b.Host == c.self {
		if !c.fit() {
			return record{}, errUnfit
		}
		c.own = newBeat(c.cfg.Secret, view.Cooperative(), max(c.own.Number, b.Number)+1)
		return record{Beat: c.own}, nil
	}
	c.hear(b)
	w := c.watches[b.Host]
	switch {
	case w == nil:
		return record{Beat: c.ledger[b.Host].Beat}, nil
	case w.Ticks < goneTicks:
		return record{Beat: w.Beat}, nil
	}
	signature := c.cfg.Secret.Sign(silencePurpose, w.Beat.statement(view.Cooperative()))
	return record{Beat: w.Beat, Testimonies: []testimony{{Monitor: c.self, Signature: signature}}}, nil
}

func (c *Court) keepBeating(ctx context.Context) {
	period := beatTicks * c.tick()
	due := time.NewTimer(rand.N(min(period, firstBeatWithin)))
	defer due.Stop()
	var sickSince time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-due.C:
		case <-c.woke:
		}
		if wait := c.vigil.left(); c.sick() {
			due.Reset(c.mindSickness(&sickSince))
		} else if sickSince = (time.Time{}); wait > 0 {
			due.Reset(wait)
		} else if due.Reset(period); !c.beat(ctx) {
			due.Reset(min(period, beatRetry))
		}
	}
}

// beat reports whether a monitor took this host's next beat.
func (c *Court) beat(ctx context.Context) (heard bool) {
	view := c.cfg.Roster.Current()
	self, _ := view.Device(c.self)
	c.mu.Lock()
	judged := c.ledger[c.self]
	c.own = newBeat(c.cfg.Secret, view.Cooperative(), max(c.own.Number, judged.Beat.Number)+1)
	own := c.own
	c.mu.Unlock()
	if judged.gone() {
		c.learn([]record{{Beat: own}}, true)
	}
	monitors := monitorsOf(view, self, Monitors)
	if awake := slices.DeleteFunc(slices.Clone(monitors), c.cfg.Presence.Asleep); len(awake) > 0 {
		monitors = awake
	}
	synced := false
	for from, reply := range beatMethod.CallAll(ctx, c.cfg.Endpoint, pace.Index, monitors, own) {
		if b := reply.Later; b != nil && b.Host == c.self && b.valid(view) {
			c.mu.Lock()
			c.own.Number = max(c.own.Number, b.Number)
			c.mu.Unlock()
			continue
		}
		heard = true
		if !synced && reply.Ledger != c.Digest() {
			synced = true
			c.Sync(ctx, from, reply.Ledger)
		}
	}
	return heard || len(monitors) == 0
}

// inquire asks a host and its monitors for its latest beat, and makes a verdict if it can.
func (c *Court) inquire(ctx context.Context, key identity.Key) {
	view := c.cfg.Roster.Current()
	host, _ := view.Device(key)
	own, err := c.testify(beat{Host: key})
	if err != nil {
		return
	}
	monitors := monitorsOf(view, host, reserves)
	first := min(Monitors, len(monitors))
	answers := testifyMethod.CallAll(ctx, c.cfg.Endpoint, pace.Index, append(slices.Clone(monitors[:first]), key), own.Beat)
	if _, alive := answers[key]; !alive && len(answers) <= needed(view) {
		maps.Copy(answers, testifyMethod.CallAll(ctx, c.cfg.Endpoint, pace.Index, monitors[first:], own.Beat))
	}
	answers[c.self] = own
	maps.DeleteFunc(answers, func(_ identity.Key, r record) bool { return r.Beat.Host != key || !r.Beat.valid(view) })
	verdict := record{Beat: own.Beat}
	for _, r := range answers {
		if r.Beat.Number > verdict.Beat.Number {
			verdict.Beat = r.Beat
		}
	}
	homes := []roster.HomeID{host.Home}
	for from, r := range answers {
		monitor, _ := view.Device(from)
		if r.gone() && r.Testimonies[0].Monitor == from && r.Testimonies[0].valid(view, verdict.Beat) &&
			!slices.Contains(homes, monitor.Home) && len(verdict.Testimonies) < agreement {
			verdict.Testimonies, homes = append(verdict.Testimonies, r.Testimonies[0]), append(homes, monitor.Home)
		}
	}
	_, alive := answers[key]
	c.mu.Lock()
	c.hear(verdict.Beat)
	w := c.watches[key]
	if alive && w != nil && !w.Appointed {
		delete(c.watches, key)
	}
	current := w != nil && w.Beat.Number == verdict.Beat.Number
	c.mu.Unlock()
	if !alive && current && verdict.gone() {
		c.learn([]record{verdict}, true) // which checks that there are enough
	}
}

// reachesMostHomes calls the roll of homes, in random order, until it is clear whether most answer.
func (c *Court) reachesMostHomes(ctx context.Context) bool {
	view := c.cfg.Roster.Current()
	self, _ := view.Device(c.self)
	hosts, gone := slices.Clone(view.Hosts()), c.Gone()
	shuffle(hosts)
	speakers := map[roster.HomeID]identity.Key{}
	for _, host := range hosts {
		if old, ok := speakers[host.Home]; host.Home != self.Home && (!ok || gone[old] ||
			c.cfg.Presence.Asleep(old) && !gone[host.Key]) {
			speakers[host.Home] = host.Key
		}
	}
	unasked := slices.Collect(maps.Values(speakers))
	shuffle(unasked)

	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan bool, len(unasked))
	// lead counts every home that has been asked as silent until it answers, or quick answers would
	// decide before any silence was known. This host's own home has answered.
	lead, waiting := 1, 0
	for {
		switch {
		case lead >= rollCallLead || lead > len(unasked):
			return true
		case ctx.Err() != nil || lead+2*waiting <= -rollCallLead || lead+2*waiting+len(unasked) <= 0:
			return false
		}
		for ; len(unasked) > 0 && lead+2*waiting < rollCallLead+2*rollCallSpare; unasked = unasked[1:] {
			lead, waiting = lead-1, waiting+1
			go func(to identity.Key) {
				_, err := rollMethod.Call(ctx, c.cfg.Endpoint, rpc.Call{To: to, Class: pace.Index}, struct{}{})
				answers <- err == nil
			}(unasked[0])
		}
		waiting--
		if <-answers {
			lead += 2
		}
	}
}
