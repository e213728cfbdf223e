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

// makePlan finds what this host lacks and should have. It should have a block unless hosts above it count in
// three homes, or in its own. One counts if it has the block, has room for it, or does not answer.
func (f *fetcher) makePlan(ctx context.Context, j *job) queue.Plan {
	f.mu.Lock()
	offerers, liars, asked := j.offerers, slices.Concat(j.liars, f.uncounted()), j.asked
	j.again = false
	f.mu.Unlock()

	o := f.outlook()
	ranking := o.succession(j.volume)
	place := slices.Index(ranking, f.self)
	if place < 0 {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.finish(j)
		return queue.Plan{}
	}
	terms, patient := f.waitTerms(o, j.volume, liars)
	if !patient && o.holds(j.volume, f.self) {
		f.spares.Promote(ctx, j.volume)
	}
	held, err := f.stock.list(j.volume)
	if err != nil {
		for _, offerer := range offerers {
			if o.removed(offerer) {
				f.askAgain(offerer)
			}
		}
		return queue.Plan{Failed: true}
	}
	hosts := f.listers(o, j.volume, ranking[:min(len(ranking), max(place, placement.Copies))], offerers)
	lists := f.askLists(ctx, hosts, j.volume, held, len(held) == 0)

	for _, offerer := range offerers {
		if l, listed := lists[offerer]; !listed && o.removed(offerer) {
			f.askAgain(offerer)
		} else if l.sight != whole {
			f.askForTheRest(offerer, l.sight)
		}
	}
	wants, full := lacking(held, lists), f.stock.full()
	ranker := f.newRanker(o, j.volume, lists, liars)
	var left summary
	waiting := false
	supplied := j.supplied(lists, wants)
	var due []*want // here, whether or not there is room
	wants = slices.DeleteFunc(wants, func(w *want) bool {
		var above []identity.Key
		for _, host := range ranking[:place] {
			if !slices.Contains(liars, host) && (!lists[host].full || slices.Contains(w.sources, host)) {
				above = append(above, host)
				if o.displace(above, f.self) {
					break
				}
			}
		}
		belongs := !o.displace(above, f.self)
		w.homesAbove = o.homes(above)
		w.fetchingAbove = slices.ContainsFunc(above, func(host identity.Key) bool {
			_, answered := lists[host]
			return answered && !slices.Contains(w.sources, host)
		})
		w.mending = f.stock.isDamaged(block.Ref{ID: w.ID, Volume: j.volume})
		if belongs && !j.garbage.Has(w.ID, w.Generation) {
			due = append(due, w)
		}
		return !w.mending && (!belongs || full) || j.garbage.Has(w.ID, w.Generation) || j.excess.Has(w.ID, w.Generation)
	})
	var deferred map[*want]bool
	if patient {
		deferred = f.mayWait(ctx, o, j.volume, terms, wants)
	}
	wants = slices.DeleteFunc(wants, func(w *want) bool {
		if deferred[w] {
			return true
		}
		w.rank = ranker.rank(w)
		if w.rank != queue.Move {
			left.blocks, left.bytes = left.blocks+1, left.bytes+int64(w.Size)
		}
		young := w.Age == fresh && !w.mending
		waiting = waiting || young
		return young
	})
	f.short.planned(j.volume, o, held, lists, due)
	for _, w := range wants {
		// A removed laptop may have been removed for misbehaving, so it is the last resort.
		if admitted := slices.DeleteFunc(slices.Clone(w.sources), o.removed); len(admitted) > 0 {
			w.sources = admitted
		}
	}
	scarce, first := 0, uint16(rand.Uint32())
	if len(lists) > 1 {
		scarce = max(shareBytes, shareEach*len(wants))
	}
	rand.Shuffle(len(wants), func(a, b int) { wants[a], wants[b] = wants[b], wants[a] })
	slices.SortStableFunc(wants, func(a, b *want) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.ID.Partition^first, b.ID.Partition^first))
	})
	if left.blocks > 0 { // a plan of moves may stand for hours, and young blocks would wait that long
		wants = slices.DeleteFunc(wants, func(w *want) bool { return w.rank == queue.Move })
	}
	wants = j.choose(wants)
	f.noticeLoss(o, j.volume, wants, asked && len(held) == 0 && left.blocks > 0)

	if len(wants) == 0 {
		j.fetched = j.fetched || len(deferred) > 0 // that is news to them too
		defer f.tellOfferers(j, offerers)
	}
	plan := queue.Plan{Scarce: scarce}
	chosen := len(wants)
	for _, w := range f.withoutGarbage(ctx, j, wants) {
		plan.Wants = append(plan.Wants, w.in(j.volume, w.rank, w.sources))
	}
	if len(lists) > 0 {
		j.unheard = 0
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	j.left, f.supplied[j.volume] = left, supplied
	f.noteSalvaged(o, j.volume, lists, supplied, len(held))
	f.noteWait(j.volume, terms, deferred, lists, chosen > 0 || waiting || len(j.excess) > 0)
	j.moving = map[identity.Key]uint64{}
	if len(plan.Wants) > 0 && left.blocks == 0 {
		for host, l := range lists {
			j.moving[host] = l.sum
		}
	}
	switch {
	case len(plan.Wants) > 0:
	case chosen > 0: // those were garbage, and the next may not be
		plan.Wait = time.Millisecond
	case waiting: // nothing has failed, and the blocks will soon have settled
		plan.Wait = settleTime / 4
	case len(lists) == 0 && j.unheard < maxUnheard:
		j.unheard++
		plan.Failed = true
	default:
		f.finish(j)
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
