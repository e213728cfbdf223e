package read

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/contact"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// widenAfter is how long a read has no offer before it asks the holders that it had passed over.
	widenAfter = 300 * time.Millisecond
	// overdueAfter is when an ask stops being waited for, though its answer still counts.
	overdueAfter = 700 * time.Millisecond
	// askAgainAfter spaces the asks to a source that was busy or unreachable.
	askAgainAfter = 500 * time.Millisecond
	// A read gives up after giveUpAfter without a source if presence agrees that the holders sleep, and
	// after swampedGiveUpAfter if not: they may be swamped with first contacts. Once its answer has begun
	// it waits patientGiveUpAfter, long enough for a changed address or a restart, and ridingGiveUpAfter,
	// most of clients' own limit, while presence calls a holder awake.
	giveUpAfter, swampedGiveUpAfter       = 2500 * time.Millisecond, 12 * time.Second
	patientGiveUpAfter, ridingGiveUpAfter = 20 * time.Second, 45 * time.Second
	// helpPatience is how long a large read of a hot block waits for other gateways to get it. Their
	// number doubles about every second. It leaves a holder time to answer before the S3 request is overdue.
	helpPatience = 35 * time.Second
	// firstHelpPatience is how long a read of part of a block waits while no gateway is known to share it.
	// The others may all be reading parts too, and only a whole block is passed on.
	firstHelpPatience = 10 * time.Second
	// smallHelpPatience is how long a small read of a hot block waits for them, if it would otherwise be shed.
	smallHelpPatience = 3 * time.Second
	// tinyRead is a read that costs a host too little to spend a round trip on sparing it.
	tinyRead = 3 * block.ChunkSize
	// A search asks firstWave hosts at once, then twice as many, up to maxWave.
	firstWave, maxWave = 6, 96
)

// role is why a node might have a block.
type role uint8

const (
	holder   role = iota
	searched      // a host further down the ranking
	cacher        // the gateway that the block hashes to
	sharer        // a gateway that read it lately
)

func (r role) String() string { return [...]string{"holder", "other_host", "cache", "sharer"}[r] }

func (r role) isHost() bool { return r <= searched }

func (r role) methods() serve.SourceMethods {
	if r.isHost() {
		return serve.HostSource
	}
	return serve.CacheSource
}

type candidateState uint8

const (
	unasked candidateState = iota
	asking
	unreachable
	offering
	busy
	absent
	bad
)

// candidate is what one read knows of one source.
type candidate struct {
	key        identity.Key
	role       role
	contact    *contact.Contact
	state      candidateState
	at         time.Time     // of the last change of state
	ahead      bool          // it served an earlier block of this upload, so it will probably get this one
	known      bool          // it has offered this block, or served another of its volume
	again      bool          // it has been asked again, and state is from before that
	queue      time.Duration // beyond the usual time for a piece and this gateway's other orders, as of at
	roundTrip  time.Duration
	overloaded bool
	spare      bool        // a host that need not be spared
	pulls      int         // in progress
	serving    atomic.Bool // it has sent this read bytes
}

func (c *candidate) answered() bool { return c.state >= offering }

// has reports whether the source could serve the block, now or after its queue.
func (c *candidate) has() bool { return c.state == busy || c.state == offering && !c.contact.Stalled() }

// expected reports whether the source is a host that should have the block, and so is worth asking until it answers.
func (c *candidate) expected() bool { return c.role == holder || c.role == searched && c.known }

func (c *candidate) queueAt(now time.Time) time.Duration { return max(0, c.queue-now.Sub(c.at)) }

// search is a read's progress down the ranking.
type search struct {
	begun     bool
	rest      []roster.Device
	wave      int
	starvedAt time.Time
	polledAt  time.Time
}

// candidate adds a source. It returns nil if the read knows it already.
func (f *fetch) candidate(key identity.Key, r role) *candidate {
	if slices.ContainsFunc(f.candidates, func(c *candidate) bool { return c.key == key && c.role.isHost() == r.isHost() }) {
		return nil
	}
	c := &candidate{key: key, role: r, contact: f.client.contacts.Of(key)}
	f.candidates = append(f.candidates, c)
	return c
}

// begin asks the block's cache and its holders, all at once.
func (f *fetch) begin() {
	client := f.client
	if key, ok := cacheOf(f.view, f.read); ok && key == client.cfg.Endpoint.Self() {
		f.ownCache = true
		client.cache.Demand.Asked(f.ref.ID, key)
	} else if ok && !client.contacts.Asleep(key) && (!f.inCrowd() || client.sleepers(f.ref.Volume) >= layout.Copies-1) {
		f.candidate(key, cacher)
	}
	holders := layout.Of(f.view).Volume(uint16(f.ref.Volume), layout.Copies)
	for _, i := range rand.Perm(len(holders)) {
		f.candidate(holders[i].Key, holder)
	}
	if key, ok := client.strays.Get(f.ref.Volume); ok {
		if c := f.candidate(key, searched); c != nil {
			c.known = true
		}
	}
	if f.askLeaders() {
		return // seek turns to the holders if the leaders fail
	}
	// A source that is connected already is asked for the bytes themselves, which saves a round trip.
	// A host's uplink is not spent that way on what a cache may have, unless it has some to spare.
	eager := !f.striped()
	for _, c := range f.candidates {
		kind, patience := client.cfg.Endpoint.Path(c.key).Kind, serve.IdleQueue
		if c.role.isHost() && f.cached() && f.read.Length > tinyRead && kind != mesh.LAN {
			patience = serve.OnlyIfSpare
		}
		switch {
		case c.role.isHost() && client.contacts.Asleep(c.key):
		case c.role == cacher && f.read.Length <= tinyRead:
			f.ask(c, true)
		case eager && kind >= mesh.Direct && (patience != serve.OnlyIfSpare || !client.hostsInDemand()):
			c.state, c.at, eager = asking, f.start, false
			f.pull(f.pieces[0], c, patience)
		default:
			f.ask(c, true)
		}
	}
}

func (f *fetch) inCrowd() bool {
	if !f.striped() {
		return false
	}
	_, hot := f.download.crowd()
	return hot
}

// askLeaders asks the gateways that this one follows in a crowd, and reports whether there were new ones.
func (f *fetch) askLeaders() (asked bool) {
	if !f.striped() {
		return false
	}
	leaders, hot := f.download.crowd()
	f.hot = f.hot || hot
	for _, key := range leaders {
		if c := f.candidate(key, sharer); c != nil {
			c.ahead, asked = true, true
			f.ask(c, true)
		}
	}
	return asked
}

// cached reports whether the read has a cache to ask, which may turn out to have the block.
func (f *fetch) cached() bool {
	return len(f.candidates) > 0 && f.candidates[0].role == cacher && f.candidates[0].state <= offering && f.candidates[0].state != unreachable
}

func (f *fetch) ask(c *candidate, punch bool) {
	if c == nil {
		return
	}
	f.note("ask", c)
	if c.again = c.state != unasked; !c.again {
		c.state, c.at = asking, time.Now()
	}
	// The length is that of one piece, and the offset such that the run ends where the read does.
	length := f.pieces[0].length
	call := rpc.Call{
		To: c.key, Method: c.role.methods().Ask, Class: pace.Index, Punch: punch,
		Body: f.query(f.read.Offset+f.read.Length-length, length, f.patience()),
	}
	go func() {
		o, _, err := f.call(f.ctx, c, call)
		if f.ctx.Err() == nil {
			post(f.ctx, f.news)(func() { c.again = false; f.offered(c, o, err) })
		}
	}()
}

// offered records a source's answer.
func (f *fetch) offered(c *candidate, o serve.Offer, err error) {
	if c.state == bad {
		return
	}
	c.at = time.Now()
	ahead, _ := f.client.lanes.load(c.key, 0)
	c.queue = max(0, o.Wait.Duration()-ahead-time.Duration(f.pieces[0].length)*block.UsualByteTime)
	if c.overloaded = o.Overloaded; o.Overloaded {
		f.client.detours.heardOverload(c.at)
	}
	switch {
	case errors.Is(err, rpc.ErrBusy):
		c.state, c.queue, c.overloaded = busy, f.patience(), true
		f.note("busy", c)
	case err != nil:
		c.state = unreachable
		f.note("unreachable", c)
	case o.Status == block.StatusOK:
		if c.state = offering; f.firstOffer.IsZero() {
			f.firstOffer = c.at
		}
		if c.spare = c.role.isHost() && o.Wanted; c.role.isHost() && !c.spare {
			f.client.demandSeen.Store(new(c.at))
		}
		f.note("offer", c)
	case o.Status == block.StatusBusy:
		c.state = busy
		f.note("busy", c)
	default:
		if c.state = absent; o.Wanted && c.role == cacher {
			f.fill = c.key
		}
		f.note("absent", c)
	}
	f.hot, c.known = f.hot || o.Hot, c.known || c.has()
	if f.striped() && c.role != cacher && (c.state == offering || c.state == busy) {
		f.download.answered(o.Hot)
	}
	// A small read that has an offer would be done before a new contact had answered.
	if f.striped() || c.state == busy {
		for _, key := range o.Peers[:min(len(o.Peers), serve.Referrals)] {
			if _, admitted := f.view.Device(key); admitted && c.role.isHost() && !f.spoiltForChoice() {
				f.ask(f.candidate(key, sharer), true)
			}
		}
	}
}

// spoiltForChoice reports whether enough sharers are in play that asking more would be waste.
func (f *fetch) spoiltForChoice() bool {
	n := 0
	for _, c := range f.candidates {
		n += boolInt(c.role == sharer && (c.state == offering || c.state == asking && time.Since(c.at) < overdueAfter))
	}
	return n >= serve.Referrals
}

// awaiting reports whether an answer is still expected.
func (f *fetch) awaiting(now time.Time) bool {
	return slices.ContainsFunc(f.candidates, func(c *candidate) bool { return c.state == asking && now.Sub(c.at) < overdueAfter })
}

// expectsHelp reports whether the block is hot, so that other gateways will soon be able to serve it.
func (f *fetch) expectsHelp(now time.Time) bool {
	switch waited := now.Sub(f.start); {
	case !f.hot || waited >= helpPatience:
		return false
	case !f.striped() && !f.read.Patient:
		return waited < smallHelpPatience && f.sheddable(now) && f.longestWait() <= hotSpotQueue
	case waited < firstHelpPatience || f.read.Length == f.read.BlockSize:
		return true
	}
	return slices.ContainsFunc(f.candidates, func(c *candidate) bool { return c.role == sharer })
}

// hostHasIt reports whether a host has said that it has the block, and is still heard from.
func (f *fetch) hostHasIt() bool {
	return slices.ContainsFunc(f.candidates, func(c *candidate) bool { return c.role.isHost() && c.has() })
}

// askOthers asks the sources that were passed over, and again those whose answer may have changed.
func (f *fetch) askOthers(now time.Time) {
	helped := f.expectsHelp(now)
	widen := now.Sub(f.start) > widenAfter || !f.awaiting(now) || len(f.pieces[0].pulls) > 0
	for _, c := range f.candidates {
		retry := c.state == unreachable && c.expected() || helped && c.role == sharer && (c.state == busy || c.state == absent && c.ahead)
		if c.state == unasked && widen || retry && !c.again && now.Sub(c.at) > askAgainAfter {
			f.ask(c, true)
		}
	}
}

// starved is how long the read has had no source. Time in which its volume served other blocks does not count.
func (f *fetch) starved(now time.Time) time.Duration {
	if f.striped() {
		return now.Sub(latest(f.search.starvedAt, f.download.lastServed(f.ref.Volume)))
	}
	return now.Sub(f.search.starvedAt)
}

// seek looks further afield, when a piece has no source. It returns an error once the read should end.
func (f *fetch) seek(now time.Time) error {
	var anyBusy, holderLacks, holderSilent, holderSwamped, anyHas bool
	hints, helped := f.client.cfg.Presence, f.expectsHelp(now)
	f.askOthers(now)
	for _, c := range f.candidates {
		holderSwamped = holderSwamped || c.expected() && !c.answered() && hints != nil && !hints.Asleep(c.key)
		anyBusy = anyBusy || c.state == busy || c.has() && f.turnsAway(c, now)
		anyHas = anyHas || c.has()
		holderLacks = holderLacks || c.role == holder && c.state >= absent
		holderSilent = holderSilent || c.expected() && !c.answered()
	}
	if helped {
		f.pollHolders(now)
		f.askLeaders()
	}
	if f.search.starvedAt.IsZero() {
		f.search.starvedAt = now
	}
	if f.pulling > 0 {
		return nil
	}
	searching := !anyHas && !helped && (f.awaiting(now) || f.nextWave(holderLacks))
	limit := giveUpAfter
	switch {
	case helped && (anyBusy || holderSwamped):
		limit = helpPatience
	case f.read.Patient && holderSwamped:
		limit = ridingGiveUpAfter
	case f.read.Patient:
		limit = patientGiveUpAfter
	case holderSwamped:
		limit = swampedGiveUpAfter
	}
	switch starved := f.starved(now); {
	case anyBusy && (f.expectsHelp(now) || f.awaiting(now)), searching && !anyBusy:
		return nil
	case anyBusy && (f.read.Refusable() || starved > limit):
		f.client.count("busy")
		return block.ErrBusy
	case starved < limit && (anyBusy || holderSilent || f.unanswered()):
		return nil
	case holderSilent:
		f.client.count("asleep")
		return block.ErrAsleep
	}
	f.client.count("missing")
	return block.ErrMissing
}

// pollHolders asks a busy holder again for room or for referrals. A whole crowd does this, and the
// answers take from the holders' uplinks, so it asks one at a time.
func (f *fetch) pollHolders(now time.Time) {
	var stalest *candidate
	var newest time.Time
	for _, c := range f.candidates {
		if c.role.isHost() && c.state == busy {
			if newest = latest(newest, c.at); !c.again && (stalest == nil || c.at.Before(stalest.at)) {
				stalest = c
			}
		}
	}
	if stalest != nil && now.Sub(latest(newest, f.search.polledAt)) > askAgainAfter {
		f.search.polledAt = now
		f.ask(stalest, true)
	}
}

func (f *fetch) unanswered() bool {
	return slices.ContainsFunc(f.candidates, func(c *candidate) bool { return c.state == asking })
}

// nextWave asks more hosts, and reports whether there were any. The hosts below the holders stand in
// for those that are gone, so it goes down the ranking until three have answered. The rest are asked only if a holder is awake and lacks the block, as after
// the cooperative has grown: sleepers alone never set off a search of everyone.
func (f *fetch) nextWave(holderLacks bool) bool {
	s, ranks, asked := &f.search, layout.Of(f.view), 0
	try := func(host roster.Device) {
		if c := f.candidate(host.Key, searched); c != nil {
			f.ask(c, false)
			asked++
		}
	}
	wanted := block.StandIns
	for _, c := range f.candidates {
		wanted -= boolInt(c.role == searched && c.answered())
	}
	if wanted > 0 {
		for _, host := range ranks.Volume(uint16(f.ref.Volume), block.Reach) {
			before := asked
			if try(host); asked > before && !f.client.contacts.Asleep(host.Key) {
				if wanted--; wanted == 0 {
					break
				}
			}
		}
	}
	if !holderLacks && ranks.Homes() >= layout.Copies {
		return asked > 0
	}
	if !s.begun {
		s.begun, s.rest, s.wave = true, ranks.Search(uint16(f.ref.Volume)), firstWave
		f.client.count("search")
	}
	for ; len(s.rest) > 0 && asked < s.wave; s.rest = s.rest[1:] {
		try(s.rest[0])
	}
	s.wave = min(2*s.wave, maxWave)
	return asked > 0
}
