package parity

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// A round puts new blocks into stripes, and replaces the stripes that have lost a block or a row. That costs far
	// less for many blocks together than for each alone. So there is one in each period, unless one roundShare of the
	// group is waiting. A group of under smallGroup bytes costs too little for any block to wait.
	roundShare, smallGroup = 16, 64 << 20
	// A round waits for its bearers to be awake together, but only for bearerPatience periods.
	bearerPatience = 4
	// maxBatches bounds what bearers can make a ledger remember. A group of 1 TB has half as many.
	maxBatches = 4096
)

// Ledger is what the maker of a group's parity knows, and decides what it makes and drops.
// It does no I/O, reads no clock and takes no lock.
type Ledger struct {
	period  time.Duration
	circle  []Host
	lists   map[block.Volume][]Part // the blocks to cover; those of a volume with no list count as listed
	batches []*entry                // the latest first
	byID    map[BatchID]*entry
	stocks  map[identity.Key]stock // of the hosts that have answered
	ignored map[BatchID]bool       // manifests that could not be had

	departures map[Part]departure

	roundAt  time.Time
	leftover int64 // bytes that the last round could not cover
	unspent  int64
	dueAt    time.Time // since when a round has waited for sleepers; zero if none does
	changed  bool      // something that bears on the next round, since the last review
}

// Host is one of a group's circle.
type Host struct {
	Key          identity.Key
	Asleep, Gone bool
}

type entry struct {
	Batch
	id       BatchID
	retired  Set // their blocks go to other stripes
	dropped  Set // those of the retired whose rows are needed no longer
	setAside Set // not to be made for now
}

type stock struct {
	have map[BatchID]Set
	full bool
}

// Task is some rows of one stripe that are to be made.
type Task struct {
	Batch  Batch
	Index  int
	Stripe Stripe
	Rows   []int

	of *entry
}

// NewLedger makes an empty ledger, whose rounds are a period apart.
func NewLedger(period time.Duration) *Ledger {
	return &Ledger{
		period: period, lists: map[block.Volume][]Part{}, byID: map[BatchID]*entry{}, stocks: map[identity.Key]stock{},
		ignored: map[BatchID]bool{}, departures: map[Part]departure{},
	}
}

// SetCircle says who may keep rows. Those of any other host are lost.
func (l *Ledger) SetCircle(circle []Host) {
	l.changed = l.changed || !slices.Equal(l.circle, circle)
	l.circle = circle
	maps.DeleteFunc(l.stocks, func(key identity.Key, _ stock) bool { return !l.InCircle(key) })
}

// InCircle reports whether a host is in the circle.
func (l *Ledger) InCircle(key identity.Key) bool { return l.host(key).Key == key }

func (l *Ledger) host(key identity.Key) Host {
	at := slices.IndexFunc(l.circle, func(h Host) bool { return h.Key == key })
	if at < 0 {
		return Host{Asleep: true, Gone: true}
	}
	return l.circle[at]
}

// SetList says which blocks of a volume should have parity.
func (l *Ledger) SetList(v block.Volume, parts []Part) {
	l.changed = true
	slices.SortFunc(parts, compareNames)
	l.lists[v] = slices.CompactFunc(parts, func(a, b Part) bool { return compareNames(a, b) == 0 })
}

// List is a copy of the latest list of a volume.
func (l *Ledger) List(v block.Volume) []Part { return slices.Clone(l.lists[v]) }

func (l *Ledger) listed(part Part) bool {
	list, known := l.lists[part.Ref.Volume]
	at, found := slices.BinarySearchFunc(list, part, compareNames)
	return !known || found && list[at] == part
}

// Unlisted is the volumes that have blocks in stripes, and no list.
func (l *Ledger) Unlisted() []block.Volume {
	volumes := map[block.Volume]bool{}
	for e, i := range l.kept {
		for _, part := range e.Stripes[i].Parts {
			volumes[part.Ref.Volume] = true
		}
	}
	for v := range l.lists {
		delete(volumes, v)
	}
	return slices.Collect(maps.Keys(volumes))
}

// stripes yields those that have not been retired, the latest first.
func (l *Ledger) stripes(yield func(*entry, int) bool) {
	for e, i := range l.kept {
		if !e.retired.Has(i) && !yield(e, i) {
			return
		}
	}
}

// kept yields the stripes that have not been dropped, the latest first.
func (l *Ledger) kept(yield func(*entry, int) bool) {
	for _, e := range l.batches {
		for i := range e.Stripes {
			if !e.dropped.Has(i) && !yield(e, i) {
				return
			}
		}
	}
}

// Heard takes a host's word for the stripes of which it has a row, and for whether it would take more.
func (l *Ledger) Heard(host identity.Key, have map[BatchID]Set, full bool) {
	before, heard := l.stocks[host]
	l.changed = l.changed || !heard || before.full || full
	l.stocks[host] = stock{have: have, full: full}
}

// Unknown lists the batches whose manifests the ledger lacks, each with the awake hosts that have it.
func (l *Ledger) Unknown() map[BatchID][]identity.Key {
	unknown := map[BatchID][]identity.Key{}
	if len(l.batches) >= maxBatches {
		return unknown
	}
	for host, s := range l.stocks {
		for id := range s.have {
			if l.byID[id] == nil && !l.ignored[id] && !l.host(host).Asleep {
				unknown[id] = append(unknown[id], host)
			}
		}
	}
	return unknown
}

// Adopt adds a batch.
func (l *Ledger) Adopt(id BatchID, batch Batch) {
	if l.byID[id] != nil {
		return
	}
	e := &entry{Batch: batch, id: id}
	at, _ := slices.BinarySearchFunc(l.batches, e, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(b.Serial, a.Serial), bytes.Compare(a.id[:], b.id[:]))
	})
	l.batches = slices.Insert(l.batches, at, e)
	l.byID[id] = e
	l.changed = true
}

// SetAside leaves some tasks, and the manifests that are still unknown, until Retry.
func (l *Ledger) SetAside(tasks []Task) {
	for _, task := range tasks {
		task.of.setAside |= 1 << task.Index
	}
	for id := range l.Unknown() {
		l.ignored[id] = true
	}
}

// Retry undoes SetAside and Tried.
func (l *Ledger) Retry() {
	clear(l.ignored)
	for part, d := range l.departures {
		d.tried = false
		l.departures[part] = d
	}
	for _, e := range l.batches {
		e.setAside = 0
	}
}

// lacking lists the rows of a stripe that their bearers have said they lack.
func (l *Ledger) lacking(e *entry, stripe int) (rows []int) {
	for row, bearer := range e.Bearers[:e.Stripes[stripe].Rows] {
		s, heard := l.stocks[bearer]
		if heard && !s.have[e.id].Has(stripe) {
			rows = append(rows, row)
		}
	}
	return rows
}

// sound reports whether all of a stripe's blocks are still to be covered, and each of its rows is kept or can be.
// One that may be all that is left of a block counts as sound, whatever else is wrong with it.
func (l *Ledger) sound(e *entry, stripe int) bool {
	s := e.Stripes[stripe]
	if slices.ContainsFunc(s.Parts, l.inDoubt) {
		return true
	}
	for _, part := range s.Parts {
		if !l.wanted(part) {
			return false
		}
	}
	for _, bearer := range e.Bearers[:s.Rows] {
		if !l.InCircle(bearer) {
			return false
		}
	}
	return !slices.ContainsFunc(l.lacking(e, stripe), func(row int) bool { return !l.takes(e.Bearers[row]) })
}

func (l *Ledger) takes(host identity.Key) bool {
	s, heard := l.stocks[host]
	return heard && !s.full && !l.host(host).Gone
}

// Review holds a round if one is due, and reports whether it did. Until then a stripe that has lost a block stays:
// a deleted block is on its holders' disks for days, and the rows still serve the others.
func (l *Ledger) Review(now time.Time) (held bool) {
	defer l.dropReplaced()
	periodOver := now.Sub(l.roundAt) >= l.period
	if !l.changed && !periodOver && l.dueAt.IsZero() {
		return false
	}
	s := l.survey()
	waiting := s.unsound + max(sizeOf(s.loose)-l.leftover, 0)
	due := waiting > s.covered/roundShare || waiting > 0 && (periodOver || s.covered < smallGroup)
	if l.dueAt.IsZero() {
		l.dueAt = now
	}
	bearers, ready := l.chooseBearers(now.Sub(l.dueAt) < bearerPatience*l.period)
	held = due && ready
	if held {
		l.round(bearers)
		s = l.survey()
		l.roundAt, l.leftover = now, sizeOf(s.loose)
	}
	if held || !due {
		l.dueAt = time.Time{}
	}
	l.changed = false
	allowed := placement.ParityShare * float64(s.covered+min(sizeOf(s.loose), l.leftover))
	l.unspent = int64(allowed) - s.spent
	return held
}

// survey is how the stripes and the lists stand to each other, in bytes.
type survey struct {
	loose   []Part // listed, and in no stripe
	covered int64  // listed, and in one
	unsound int64  // in stripes that are not sound
	spent   int64  // on rows
}

// survey also retires the stripes that later ones have replaced, and forgets the batches that nobody has any more.
func (l *Ledger) survey() (s survey) {
	striped := map[Part]bool{}
	for e, i := range l.stripes {
		stripe := e.Stripes[i]
		if slices.ContainsFunc(stripe.Parts, func(part Part) bool { return striped[part] }) {
			e.retired |= 1 << i
			continue
		}
		for _, part := range stripe.Parts {
			striped[part] = true
			if l.wanted(part) {
				s.covered += int64(part.Size)
			}
		}
		if !l.sound(e, i) {
			s.unsound += stripe.Bytes()
		}
		s.spent += int64(stripe.Rows * stripe.RowSize())
	}
	for v := range l.lists {
		s.loose = append(s.loose, slices.DeleteFunc(l.List(v), func(part Part) bool { return striped[part] })...)
	}
	l.batches = slices.DeleteFunc(l.batches, func(e *entry) bool {
		kept := func(bearer identity.Key) bool { return l.stocks[bearer].have[e.id] != 0 }
		if e.dropped != All(len(e.Stripes)) || slices.ContainsFunc(e.Bearers, kept) {
			return false
		}
		delete(l.byID, e.id)
		l.ignored[e.id] = l.claimed(e.id) // by a host that is not its bearer, which would have it fetched for ever
		return true
	})
	return s
}

// dropReplaced drops the retired stripes that no block relies on. Making a round's stripes can take days, so a block
// keeps its old rows until it has all its new ones. One that may be lost keeps them unless it already has.
func (l *Ledger) dropReplaced() {
	if !slices.ContainsFunc(l.batches, func(e *entry) bool { return e.retired != e.dropped }) {
		return
	}
	finished := map[Part]bool{} // has every block that is in a stripe
	for e, i := range l.stripes {
		whole := l.whole(e, i)
		for _, part := range e.Stripes[i].Parts {
			finished[part] = whole
		}
	}
	relies := func(part Part) bool {
		whole, striped := finished[part]
		return !whole && (striped || l.inDoubt(part))
	}
	for e, i := range l.kept {
		if e.retired.Has(i) && (l.rowless(e, i) || !slices.ContainsFunc(e.Stripes[i].Parts, relies)) {
			e.dropped |= 1 << i
		}
	}
}

// whole reports whether every bearer of a stripe has said that it has its row.
func (l *Ledger) whole(e *entry, stripe int) bool {
	lacks := func(bearer identity.Key) bool { return !l.stocks[bearer].have[e.id].Has(stripe) }
	return !slices.ContainsFunc(e.Bearers[:e.Stripes[stripe].Rows], lacks)
}

// rowless reports whether every bearer of a stripe has said that it lacks its row.
func (l *Ledger) rowless(e *entry, stripe int) bool {
	return len(l.lacking(e, stripe)) == e.Stripes[stripe].Rows
}

func (l *Ledger) claimed(id BatchID) bool {
	return slices.ContainsFunc(l.circle, func(h Host) bool {
		_, has := l.stocks[h.Key].have[id]
		return has
	})
}

func sizeOf(parts []Part) int64 { return Stripe{Parts: parts}.Bytes() }

// chooseBearers picks the first hosts of the circle that have room. A restore needs every one of its stripes, so
// the fewer different bearers those have the better: hosts that keep rows already come first, and are waited for.
func (l *Ledger) chooseBearers(patient bool) (bearers []identity.Key, ready bool) {
	if 2*len(l.stocks) <= len(l.circle) { // the rest may have the parity that seems to be missing
		return nil, false
	}
	var awake, asleep []identity.Key
	for _, host := range l.circle {
		switch {
		case !l.takes(host.Key), host.Asleep && !patient:
		case len(l.stocks[host.Key].have) > 0:
			bearers = append(bearers, host.Key)
		case host.Asleep:
			asleep = append(asleep, host.Key)
		default:
			awake = append(awake, host.Key)
		}
	}
	bearers = slices.Concat(bearers, awake, asleep)
	bearers = bearers[:min(len(bearers), MaxRows)]
	return bearers, !slices.ContainsFunc(bearers, func(key identity.Key) bool { return l.host(key).Asleep })
}

// round retires the stripes that are not sound or have no row yet, and puts every loose block into a new one.
func (l *Ledger) round(bearers []identity.Key) {
	var stand []Task
	var stripes []Stripe
	for e, i := range l.stripes {
		if !l.sound(e, i) || l.rowless(e, i) {
			e.retired |= 1 << i
			continue
		}
		if slices.ContainsFunc(e.Stripes[i].Parts, l.inDoubt) {
			continue // it could not be made again
		}
		stand = append(stand, Task{of: e, Index: i})
		stripes = append(stripes, e.Stripes[i])
	}
	if len(bearers) == 0 {
		return
	}
	var serial uint64
	if len(l.batches) > 0 {
		serial = l.batches[0].Serial
	}
	loose := l.survey().loose
	for _, i := range Borrow(loose, stripes, len(bearers)) {
		stand[i].of.retired |= 1 << stand[i].Index
		loose = append(loose, stripes[i].Parts...)
	}
	for some := range slices.Chunk(Arrange(loose, len(bearers)), BatchSize) {
		serial++
		batch := Batch{Serial: serial, Bearers: bearers, Stripes: some}
		id, _ := batch.Manifest()
		l.Adopt(id, batch)
	}
}

// Unspent is placement.Stock.Unspent for this group, as of the last review.
func (l *Ledger) Unspent() int64 { return l.unspent }

// Unfinished reports whether a round is due, or a row has yet to reach its bearer.
func (l *Ledger) Unfinished() bool {
	for e, i := range l.stripes {
		if len(l.lacking(e, i)) > 0 {
			return true
		}
	}
	return !l.dueAt.IsZero()
}

// Surplus is the rows that each host should drop.
func (l *Ledger) Surplus() map[identity.Key]map[BatchID]Set {
	surplus := map[identity.Key]map[BatchID]Set{}
	for host, s := range l.stocks {
		drop := map[BatchID]Set{}
		for id, have := range s.have {
			e := l.byID[id]
			if e != nil && have&e.dropped != 0 {
				drop[id] = have & e.dropped
			}
		}
		if len(drop) > 0 {
			surplus[host] = drop
		}
	}
	return surplus
}

// Awaits reports whether a block is a row that its bearer lacks and would take.
func (l *Ledger) Awaits(id block.ID) bool {
	stripe, row, isRow := RowOf(id)
	e := l.byID[id.Upload]
	if !isRow || e == nil || e.retired.Has(stripe) {
		return false
	}
	return slices.Contains(l.lacking(e, stripe), row) && l.takes(e.Bearers[row])
}

// Bearer is the host that a row is for. The ledger must await the row.
func (l *Ledger) Bearer(id block.ID) identity.Key {
	_, row, _ := RowOf(id)
	return l.byID[id.Upload].Bearers[row]
}

// Tasks picks the next stripes to make, up to the one whose blocks pass so many bytes. It leaves out the rows that
// have been made already. Each making costs the whole stripe, so it waits until all who lack a row are awake.
func (l *Ledger) Tasks(bytes int64, made []block.ID, reachable func(block.Volume) bool) (tasks []Task) {
	for e, i := range l.stripes {
		isMade := func(row int) bool { return slices.Contains(made, RowID(e.id, i, row)) }
		rows := slices.DeleteFunc(l.lacking(e, i), isMade)
		if len(rows) == 0 || e.setAside.Has(i) {
			continue
		}
		asleep := slices.ContainsFunc(rows, func(row int) bool { return l.host(e.Bearers[row]).Asleep })
		dark := slices.ContainsFunc(e.Stripes[i].Parts, func(part Part) bool { return !reachable(part.Ref.Volume) })
		if asleep || dark || !l.sound(e, i) {
			continue
		}
		tasks = append(tasks, Task{Batch: e.Batch, Index: i, Stripe: e.Stripes[i], Rows: rows, of: e})
		bytes -= e.Stripes[i].Bytes()
		if bytes <= 0 || len(tasks) == BatchSize {
			break
		}
	}
	return tasks
}
