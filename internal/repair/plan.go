package repair

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/risk"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// settleTime leaves a new block to its first holders, who see to its third copy.
	settleTime = 35 * time.Second
	// A plan covers at most this much of a volume, so that a more urgent one soon gets a turn.
	planBlocks, planBytes = 2048, 256 << 20
	// Hosts that lack blocks which only one has each take them in an order of their own, and plan afresh after
	// shareBytes to get the rest from each other. So that the lists stay a small part of the traffic, it is at least
	// shareEach for each block.
	shareBytes, shareEach = 8 << 20, 1 << 10
	// maxUnheard is how many plans in a row may find no host that answers. That takes twenty minutes.
	maxUnheard = 8
)

// want is a block that this host should have.
type want struct {
	entry
	rank    queue.Rank
	sources []identity.Key
	mending bool
	// homesAbove count before this host: each has the block, has room for it, or does not answer.
	homesAbove int
	// fetchingAbove means that one of those has answered, and lacks it so far.
	fetchingAbove bool
}

// draft is a plan in the making. Its methods are the steps of makePlan, in their order.
type draft struct {
	*fetcher
	job             *job
	o               outlook
	offerers, liars []identity.Key
	higher          []identity.Key // the hosts that rank above this one

	held  []store.Info
	lists map[identity.Key]listing

	terms    risk.Wait
	deferred map[*want]bool // they wait for an absent holder, on those terms
	hasYoung bool           // some are left to their first holders for now
	left     summary        // of the blocks to fetch, other than moves
}

// makePlan finds what this host lacks and should have. It should have a block unless hosts above it count in
// three homes, or in its own. One counts if it has the block, has room for it, or does not answer.
func (f *fetcher) makePlan(ctx context.Context, j *job) queue.Plan {
	f.mu.Lock()
	d, asked := &draft{fetcher: f, job: j, offerers: j.offerers, liars: slices.Concat(j.liars, f.uncounted())}, j.asked
	j.again = false
	f.mu.Unlock()

	d.o = f.outlook()
	ranking := d.o.succession(j.volume)
	place := slices.Index(ranking, f.self)
	if place < 0 {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.finish(j)
		return queue.Plan{}
	}
	d.higher = ranking[:place]
	var patient bool
	d.terms, patient = f.waitTerms(d.o, j.volume, d.liars)
	if !patient && d.o.holds(j.volume, f.self) {
		f.spares.Promote(ctx, j.volume)
	}
	if !d.gatherLists(ctx, ranking[:min(len(ranking), max(place, placement.Copies))]) {
		return queue.Plan{Failed: true}
	}

	wants, full := lacking(d.held, d.lists), f.stock.full()
	ranker := f.newRanker(d.o, j.volume, d.lists, d.liars)
	supplied := j.supplied(d.lists, wants)
	wants, due := d.keepOwn(wants, full)
	if patient {
		d.deferred = f.mayWait(ctx, d.o, j.volume, d.terms, wants)
	}
	wants = d.keepRipe(wants, ranker)
	f.short.planned(j.volume, d.o, d.held, d.lists, due)

	var plan queue.Plan
	if len(d.lists) > 1 {
		plan.Scarce = max(shareBytes, shareEach*len(wants))
	}
	wants = j.choose(d.order(wants))
	f.noticeLoss(d.o, j.volume, wants, asked && len(d.held) == 0 && d.left.blocks > 0)
	anyChosen := len(wants) > 0
	if !anyChosen {
		j.fetched = j.fetched || len(d.deferred) > 0 // that is news to them too
		defer f.tellOfferers(j, d.offerers)
	}
	for _, w := range f.withoutGarbage(ctx, j, wants) {
		plan.Wants = append(plan.Wants, w.in(j.volume, w.rank, w.sources))
	}
	return d.conclude(plan, supplied, anyChosen)
}

// gatherLists lists the volume here and on other hosts, and reports whether this host's own disk has answered.
// A removed laptop cannot offer its blocks again, so one whose list has not been seen is asked later.
func (d *draft) gatherLists(ctx context.Context, ranked []identity.Key) bool {
	v := d.job.volume
	held, err := d.stock.list(v)
	if err == nil {
		d.held, d.lists = held, d.askLists(ctx, d.listers(d.o, v, ranked, d.offerers), v, held, len(held) == 0)
	}
	for _, offerer := range d.offerers {
		if l, listed := d.lists[offerer]; !listed && d.o.removed(offerer) {
			d.askAgain(offerer)
		} else if l.sight != whole {
			d.askForTheRest(offerer, l.sight)
		}
	}
	return err == nil
}

// keepOwn keeps the blocks that this host should fetch or mend. due is those that belong here, whether or not there is room.
func (d *draft) keepOwn(wants []*want, full bool) (own, due []*want) {
	for _, w := range wants {
		above := d.countedAbove(w)
		belongs := !d.o.displace(above, d.self)
		w.homesAbove = d.o.homes(above)
		w.fetchingAbove = slices.ContainsFunc(above, func(host identity.Key) bool {
			_, answered := d.lists[host]
			return answered && !slices.Contains(w.sources, host)
		})
		w.mending = d.stock.isDamaged(block.Ref{ID: w.ID, Volume: d.job.volume})
		if d.job.garbage.Has(w.ID, w.Generation) {
			continue
		}
		if belongs {
			due = append(due, w)
		}
		if (w.mending || belongs && !full) && !d.job.excess.Has(w.ID, w.Generation) {
			own = append(own, w)
		}
	}
	return own, due
}

// countedAbove lists the higher hosts that count for a block, until they are enough to displace this one.
func (d *draft) countedAbove(w *want) (above []identity.Key) {
	for _, host := range d.higher {
		if slices.Contains(d.liars, host) || d.lists[host].full && !slices.Contains(w.sources, host) {
			continue
		}
		above = append(above, host)
		if d.o.displace(above, d.self) {
			break
		}
	}
	return above
}

// keepRipe ranks the blocks, and leaves out those that are deferred or too young.
func (d *draft) keepRipe(wants []*want, ranker ranker) []*want {
	return slices.DeleteFunc(wants, func(w *want) bool {
		if d.deferred[w] {
			return true
		}
		w.rank = ranker.rank(w)
		if w.rank != queue.Move {
			d.left.blocks, d.left.bytes = d.left.blocks+1, d.left.bytes+int64(w.Size)
		}
		young := w.Age == fresh && !w.mending
		d.hasYoung = d.hasYoung || young
		return young
	})
}

// order settles each block's sources, and puts the most urgent first. Equals come by partition, in an order of this plan's own.
func (d *draft) order(wants []*want) []*want {
	for _, w := range wants {
		// A removed laptop may have been removed for misbehaving, so it is the last resort.
		if admitted := slices.DeleteFunc(slices.Clone(w.sources), d.o.removed); len(admitted) > 0 {
			w.sources = admitted
		}
	}
	first := uint16(rand.Uint32())
	rand.Shuffle(len(wants), func(a, b int) { wants[a], wants[b] = wants[b], wants[a] })
	slices.SortStableFunc(wants, func(a, b *want) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.ID.Partition^first, b.ID.Partition^first))
	})
	if d.left.blocks > 0 { // a plan of moves may stand for hours, and young blocks would wait that long
		wants = slices.DeleteFunc(wants, func(w *want) bool { return w.rank == queue.Move })
	}
	return wants
}

// conclude records what the plan has found. If it has nothing to fetch, it says when to plan again, or ends the job.
func (d *draft) conclude(plan queue.Plan, supplied []uint64, anyChosen bool) queue.Plan {
	j := d.job
	if len(d.lists) > 0 {
		j.unheard = 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	j.left, d.supplied[j.volume] = d.left, supplied
	d.noteSalvaged(d.o, j.volume, d.lists, supplied, len(d.held))
	d.noteWait(j.volume, d.terms, d.deferred, d.lists, anyChosen || d.hasYoung || len(j.excess) > 0)
	j.moving = map[identity.Key]uint64{}
	if len(plan.Wants) > 0 && d.left.blocks == 0 {
		for host, l := range d.lists {
			j.moving[host] = l.sum
		}
	}
	switch {
	case len(plan.Wants) > 0:
	case anyChosen: // those were garbage, and the next may not be
		plan.Wait = time.Millisecond
	case d.hasYoung: // nothing has failed, and the blocks will soon have settled
		plan.Wait = settleTime / 4
	case len(d.lists) == 0 && j.unheard < maxUnheard:
		j.unheard++
		plan.Failed = true
	default:
		d.finish(j)
	}
	return plan
}

// listers is the hosts to ask for their lists of a volume.
func (f *fetcher) listers(o outlook, v block.Volume, ranked, offerers []identity.Key) []identity.Key {
	hosts := slices.Concat(ranked, offerers, o.displaced(v))
	slices.SortFunc(hosts, identity.Key.Compare)
	return slices.DeleteFunc(slices.Compact(hosts), func(host identity.Key) bool {
		// Another host's accusation only stops a host from counting. What it sends is verified anyway.
		return host == f.self || f.liars.has(host) || f.cfg.Presence.Asleep(host) && !slices.Contains(offerers, host)
	})
}

// noticeLoss has every volume compared if this one suggests that the disk has lost blocks. lacksAll says that this
// host has itself found the volume empty, though it should have blocks.
func (f *fetcher) noticeLoss(o outlook, v block.Volume, wants []*want, lacksAll bool) {
	// Another host's offer is usually news of a recent write or a new holder, and no sign of loss. An old
	// block offered to a blank disk is one.
	wiped := f.schedule.blank.Load() && slices.ContainsFunc(wants, func(w *want) bool { return w.Age == old })
	if wiped {
		f.losses.wiped.Store(true)
	}
	if (lacksAll && len(wants) > 0 || wiped) && !o.lostAHolder(v) {
		f.schedule.blank.Store(false)
		f.schedule.sweep.Store(true)
		wake.Signal(f.schedule.wake)
	}
}

// in makes a listed block of a volume into one for the replicator to fetch.
func (e entry) in(v block.Volume, rank queue.Rank, sources []identity.Key) *queue.Want {
	ref := block.Ref{ID: e.ID, Volume: v}
	return &queue.Want{Ref: ref, Generation: e.Generation, Size: int(e.Size), Rank: rank, Sources: sources}
}

// choose keeps as many of the first blocks as one plan takes. Those that only barren sources list go in last, or one
// host could fill every plan with blocks that it has made up.
func (j *job) choose(wants []*want) []*want {
	chosen, size := map[*want]bool{}, 0
	for _, barren := range []bool{false, true} {
		for _, w := range wants {
			if slices.ContainsFunc(w.sources, func(host identity.Key) bool { return !j.barren[host] }) == barren {
				continue
			}
			size += int(w.Size)
			if len(chosen) == planBlocks || size > planBytes {
				break
			}
			chosen[w] = true
		}
	}
	return slices.Clone(slices.DeleteFunc(wants, func(w *want) bool { return !chosen[w] }))
}

// supplied is the digests of the lists that have nothing but garbage among the blocks that this host lacks.
func (j *job) supplied(lists map[identity.Key]listing, lacked []*want) (sums []uint64) {
	for host, l := range lists {
		if !l.partial && !slices.ContainsFunc(lacked, func(w *want) bool {
			return slices.Contains(w.sources, host) && !j.garbage.Has(w.ID, w.Generation)
		}) {
			sums = append(sums, l.sum)
		}
	}
	return sums
}

// lacking is every block that a list has and held lacks, or has only with an earlier generation.
func lacking(held []store.Info, lists map[identity.Key]listing) []*want {
	have := make(map[block.ID]uint64, len(held))
	for _, info := range held {
		have[info.ID] = info.Generation
	}
	wants := map[block.ID]*want{}
	for host, l := range lists {
		for id, e := range l.entries {
			generation, isHeld := have[id]
			switch w := wants[id]; {
			case isHeld && generation >= e.Generation:
			case w == nil:
				wants[id] = &want{entry: e, sources: []identity.Key{host}}
			default:
				// Any source will do, so that a false generation cannot hide the true ones.
				w.sources, w.Age, w.Generation = append(w.sources, host), max(w.Age, e.Age), max(w.Generation, e.Generation)
			}
		}
	}
	return slices.Collect(maps.Values(wants))
}
