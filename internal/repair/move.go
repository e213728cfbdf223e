package repair

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// An order is at most orderBlocks, and ends with the block that passes orderBytes.
	orderBlocks, orderBytes = 32, 256 << 10
	// orders is how many are placed with one source, so that its line never waits for the next.
	orders = 2
	// busyPause gives other sources the first claim on an order that a busy one has given back.
	busyPause = 200 * time.Millisecond
	// orderPatience takes an order away from a source that has all but stopped: a block at 30 kbit/s.
	orderPatience = 5 * time.Minute
	// A new block's first holder has sent it once already, so the second gets headStart on the third copy. It
	// loses the order if its queue is longer than that, or if it has not finished in urgentPatience.
	// The last source gets as much again for each megabyte, and then another host is tried.
	headStart, urgentPatience = time.Second, 10 * time.Second
	// After such a stall the other source has the head start for stallMemory.
	stallMemory = time.Minute
	// Third copies must keep up with their writer, however fast its line, so their orders are larger and more.
	urgentOrders, urgentBytes = 3, 2 << 20
)

// move is one plan being carried out.
type move struct {
	*fetcher
	job     *job
	changes uint64
	began   time.Time
	scarce  int          // as in a plan
	urgedBy identity.Key // the holder that asked for these third copies; zero for any other move

	lock    sync.Mutex
	settled sync.Cond // an order has ended
	wants   []*want   // not on order
	placed  []*order
	local   map[identity.Key]bool // for every source, whether it is in this home and so costs no uplink
	arrived int
	sole    int  // bytes of those that no other source had
	skipped int  // for their writer's quota
	refused bool // this host would not store one
}

// order is some blocks, all with the same number of copies, that one source is to send.
type order struct {
	source   identity.Key
	wants    []*want
	rivalled bool // another source could send them
	bytes    int
}

// carryOut fetches a plan's blocks, each from whichever of its sources is free first.
func (f *fetcher) carryOut(ctx context.Context, j *job) outcome {
	p := f.takePlan(j)
	if p.changes != f.changes.Load() {
		return advanced // a new plan may have another place in the queue
	}
	if time.Since(p.made) > planLife {
		if result := f.makePlan(ctx, j); result != advanced {
			return result
		}
		p = f.takePlan(j)
	}
	m := f.newMove(j, p.changes, f.withoutGarbage(ctx, j, p.wants))
	m.scarce = p.scarce
	wanted := len(m.wants)
	f.moving.Add(1)
	defer f.moving.Add(-1)
	m.run(ctx)
	if m.arrived+m.skipped == 0 && wanted > 0 && m.current() {
		f.forgetRemoved(j)
		return stuck
	}
	j.pause, j.fetched = 0, j.fetched || m.arrived > 0
	return advanced
}

func (f *fetcher) newMove(j *job, changes uint64, wants []*want) *move {
	m := &move{fetcher: f, job: j, changes: changes, began: time.Now(), wants: slices.Clone(wants), local: map[identity.Key]bool{}}
	m.settled.L = &m.lock
	for _, w := range wants {
		for _, source := range w.sources {
			if _, known := m.local[source]; !known {
				m.local[source] = f.cfg.Endpoint.Path(source).Kind == mesh.LAN
			}
		}
	}
	return m
}

// run keeps every source at work until none has anything more to send.
func (m *move) run(ctx context.Context) {
	perSource, _ := m.orders()
	lines, backlog := slices.Repeat(slices.Collect(maps.Keys(m.local)), perSource), len(m.wants) == orderBlocks
	stalledAt, _ := m.stalls.Get(m.urgedBy)
	stalled := time.Since(stalledAt) < stallMemory
	waiting, over := context.WithCancel(ctx)
	defer over()
	each(lines, len(lines), func(source identity.Key) {
		defer over()
		if m.urgent() && (source == m.urgedBy) == stalled && !backlog {
			wake.After(waiting, headStart)
		}
		for o := m.next(ctx, source); o != nil; o = m.next(ctx, source) {
			if busy := m.place(ctx, o); busy {
				wake.After(ctx, busyPause)
			}
		}
	})
}

// orders is how many are placed with each source, and the size past which one ends.
func (m *move) orders() (perSource, bytes int) {
	if m.urgent() {
		return urgentOrders, urgentBytes
	}
	return orders, orderBytes
}

func (m *move) urgent() bool { return !m.urgedBy.IsZero() }

func (f *fetcher) takePlan(j *job) (p *plan) {
	f.mu.Lock()
	defer f.mu.Unlock()
	p, j.plan = j.plan, nil
	return p
}

// current reports whether no host has been judged gone or has returned, and the roster is the same.
func (m *move) current() bool { return m.changes == m.Service.changes.Load() }

// withoutGarbage leaves out what the other holders have yet to collect. Without this, holders that
// collect at different times would hand a block back and forth for ever. If the index does not answer,
// the block is copied. Such a copy looks young, so where this host has collected any, it asks about the young too.
func (f *fetcher) withoutGarbage(ctx context.Context, j *job, wants []*want) []*want {
	var suspects []store.Info
	var suspected []*want
	for _, w := range wants {
		if w.Age == old || f.stock.collected[j.volume].Load() {
			suspects = append(suspects, store.Info{Ref: block.Ref{ID: w.ID, Volume: j.volume}, Generation: w.Generation})
			suspected = append(suspected, w)
		}
	}
	maps.Copy(j.garbage, f.garbageAmong(ctx, suspects, f.headersOf(ctx, j.volume, suspected)))
	return slices.DeleteFunc(wants, func(w *want) bool { return j.garbage.has(w.ID, w.Generation) })
}

// next makes an order for a source. While there is none it waits, as another source may give one back.
func (m *move) next(ctx context.Context, source identity.Key) *order {
	m.lock.Lock()
	defer m.lock.Unlock()
	for ctx.Err() == nil && m.current() && (m.scarce == 0 || m.sole < m.scarce) {
		if o := m.claim(source); len(o.wants) > 0 {
			m.placed = append(m.placed, o)
			return o
		}
		if len(m.placed) == 0 {
			break
		}
		m.settled.Wait()
	}
	return nil
}

// claim makes a source's next order, from the blocks that it has. A block that a host in this home has is left to
// that host. Blocks with more copies wait while the source is still sending some with fewer. A source behind a relay
// is used like any other, since avoiding those overloads the rest.
func (m *move) claim(source identity.Key) *order {
	o, size, copies := &order{source: source}, 0, math.MaxInt
	for _, other := range m.placed {
		if other.source == source {
			copies = min(copies, other.wants[0].copies)
		}
	}
	perSource, limit := m.orders()
	share := min(orderBlocks, 1+len(m.wants)/(perSource*len(m.local))) // the last few are shared out too
	m.wants = slices.DeleteFunc(m.wants, func(w *want) bool {
		if size >= limit || len(o.wants) == share || w.copies > copies || !slices.Contains(w.sources, source) ||
			!m.local[source] && slices.ContainsFunc(w.sources, func(other identity.Key) bool { return m.local[other] }) {
			return false
		}
		o.wants, size, copies = append(o.wants, w), size+int(w.Size), w.copies
		o.rivalled, o.bytes = len(w.sources) > 1, size
		return true
	})
	return o
}

// place has an order sent. Whatever does not arrive is not asked of that source again, unless it was busy.
func (m *move) place(ctx context.Context, o *order) (busy bool) {
	request := sendRequest{Volume: m.job.volume, Copies: uint8(o.wants[0].copies)}
	for _, w := range o.wants {
		request.IDs = append(request.IDs, w.ID)
	}
	patience := orderPatience
	if m.urgent() {
		request.Urgent = block.ToMillis(headStart + time.Since(m.began))
		if patience = urgentPatience; !o.rivalled {
			patience += urgentPatience * time.Duration(o.bytes) / (1 << 20)
		}
	}
	reply, err := m.order(ctx, o, request, patience)
	if errors.Is(err, context.DeadlineExceeded) {
		m.stalls.Add(o.source, time.Now())
	}
	var missing []*want
	for i, w := range o.wants {
		if sent := reply.Sent>>i&1 == 1 || err != nil && m.cameAnyway(w); !sent || !m.received(w) {
			missing = append(missing, w)
		}
	}
	excess := reply.Refused && m.stock.noteRefusal(m.job.volume)

	m.lock.Lock()
	defer m.lock.Unlock()
	defer m.settled.Broadcast()
	m.placed = slices.DeleteFunc(m.placed, func(other *order) bool { return other == o })
	m.refused = m.refused || reply.Refused
	m.arrived += len(o.wants) - len(missing)
	if !o.rivalled && len(missing) == 0 {
		m.sole += o.bytes
	}
	m.wants = slices.Concat(missing, m.wants)
	if err == nil && reply.Busy && time.Since(m.began) < planLife {
		return true
	}
	m.job.barren[o.source] = len(missing) > 0
	if err != nil || reply.Refused && !excess || reply.Busy {
		missing = m.wants
	}
	for _, w := range missing {
		w.sources = slices.DeleteFunc(w.sources, func(host identity.Key) bool { return host == o.source })
		if excess && len(w.sources) == 0 { // left to the next host, or it would head every later plan too
			m.job.excess[upload{w.ID.Partition, w.ID.Upload}] = w.Generation
			m.skipped++
		}
	}
	return false
}

// order has a source send blocks. A removed laptop may not, so its blocks are pulled. A source that has lately stalled
// a whole order is passed over while others, which have not, have the blocks.
func (m *move) order(ctx context.Context, o *order, request sendRequest, patience time.Duration) (sendReply, error) {
	if m.outlook().removed(o.source) {
		return m.pull(ctx, o.source, request)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	sends := func(source identity.Key) bool { return !m.muted(mute{source, sendMethod.ID}) }
	if !m.urgent() && !sends(o.source) && !slices.ContainsFunc(o.wants, func(w *want) bool { return !slices.ContainsFunc(w.sources, sends) }) {
		return sendReply{}, rpc.ErrStalled
	}
	reply, err := sendMethod.Call(ctx, m.cfg.Endpoint, rpc.Call{To: o.source, Class: pace.Copy, Punch: true}, request)
	if errors.Is(err, rpc.ErrStalled) && !slices.ContainsFunc(o.wants, m.stored) {
		m.noteMute(mute{o.source, sendMethod.ID}, sendPatience)
	}
	return reply, err
}

func (m *move) stored(w *want) bool {
	return !w.mending && m.cfg.Store.Has(block.Ref{ID: w.ID, Volume: m.job.volume}, 0)
}

// cameAnyway reports whether a block is safely here although its order failed, as a slow one does part of the way through.
// Third copies do not wait for the disk to say so.
func (m *move) cameAnyway(w *want) bool {
	if m.urgent() || !m.stored(w) {
		return false
	}
	h, err := m.cfg.Store.Header(block.Ref{ID: w.ID, Volume: m.job.volume})
	return err == nil && m.cfg.Store.Confirm(h) == nil
}

// received checks a source's word that a block has arrived.
func (m *move) received(w *want) bool {
	ref := block.Ref{ID: w.ID, Volume: m.job.volume}
	if h, err := m.cfg.Store.Header(ref); err != nil || h.Generation < w.Generation {
		return false
	}
	if w.mending {
		if _, err := m.read(ref); err != nil {
			return false
		}
	}
	if m.urgent() {
		return true
	}
	m.meters.received.add(int64(w.Size))
	m.mu.Lock()
	defer m.mu.Unlock()
	m.job.left.blocks--
	m.job.left.bytes -= int64(w.Size)
	return true
}
