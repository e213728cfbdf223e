package repair

import (
	"context"
	"maps"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/repair/collect"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/mesh/identity"
)

// maxOfferers bounds the hosts outside a volume's ranking that one job remembers.
const maxOfferers = 8

// job is what this host knows of a volume of which it may lack blocks. The fetcher's lock guards it, but for the
// last five fields, which only its planning and the ends of its plans use.
type job struct {
	volume   block.Volume
	offerers []identity.Key
	liars    []identity.Key
	asked    bool    // this host's own comparison found the difference
	again    bool    // something has been offered since planning began
	left     summary // as of the last plan, less what has arrived
	// moving has the digest of each host that the last plan heard from, if that found nothing but moves.
	moving map[identity.Key]uint64

	unheard int                   // plans in a row for which no host answered
	fetched bool                  // something, since the offerers were last told
	barren  map[identity.Key]bool // sources that did not send their latest order whole
	garbage collect.Set           // not to be fetched
	excess  collect.Set           // nor is this, for its writer's quota, although it is needed
}

// fetcher has the replicator bring this host its required copies.
type fetcher struct {
	*Service

	mu   sync.Mutex
	jobs map[block.Volume]*job
	// supplied has, from each volume's latest plan, the digests of the hosts that had no live block that this one lacks.
	supplied map[block.Volume][]uint64
	salvaged map[block.Volume][]salvagedFrom
	waits    map[block.Volume]wait
}

func newFetcher(s *Service) *fetcher {
	return &fetcher{
		Service: s, jobs: map[block.Volume]*job{}, supplied: map[block.Volume][]uint64{},
		salvaged: map[block.Volume][]salvagedFrom{}, waits: map[block.Volume]wait{},
	}
}

func copiesOf(v block.Volume) queue.Key { return queue.KeyOf(queue.Copies, v) }

// wasSupplied reports whether this host has all that it needs of the blocks that a digest stands for.
func (f *fetcher) wasSupplied(d digest) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Contains(f.supplied[d.Volume], d.Sum)
}

// isFetchingFrom reports whether a job is under way to which a laptop has offered a volume.
func (f *fetcher) isFetchingFrom(v block.Volume, laptop identity.Key) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.jobs[v] != nil && slices.Contains(f.jobs[v].offerers, laptop)
}

// salvaging reports whether a removed laptop may have something that this host has yet to fetch.
func (f *fetcher) salvaging(o outlook) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for v, j := range f.jobs {
		if slices.ContainsFunc(j.offerers, o.removed) && (j.again || f.replicator.State(copiesOf(v)).Active) {
			return true
		}
	}
	return false
}

// offered is add for a comparison. Moves take days, and holders go on offering them. Each new plan costs lists, so
// there is none for a host that has just what it had. The same goes for blocks that wait.
func (f *fetcher) offered(d digest, offerer identity.Key, liars []identity.Key, asked bool) {
	if all, lately := f.waitsFor(d, liars); all || lately {
		return
	}
	f.mu.Lock()
	j := f.jobs[d.Volume]
	stale := j != nil && j.moving[offerer] == d.Sum && slices.Contains(j.offerers, offerer)
	stale = stale && (len(liars) == 0 || slices.Equal(liars, j.liars))
	f.mu.Unlock()
	if !stale {
		f.add(d.Volume, offerer, liars, asked)
	}
}

// add says that a host has blocks of a volume that this one may lack.
func (f *fetcher) add(v block.Volume, offerer identity.Key, liars []identity.Key, asked bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	j := f.jobs[v]
	if j == nil {
		j = &job{volume: v, barren: map[identity.Key]bool{}, garbage: collect.Set{}, excess: collect.Set{}}
		f.jobs[v] = j
	}
	if !slices.Contains(j.offerers, offerer) {
		j.offerers = append(slices.Clone(j.offerers[max(0, len(j.offerers)-maxOfferers+1):]), offerer)
	}
	if len(liars) > 0 {
		j.liars = liars
	}
	j.asked = j.asked || asked
	j.again = true
	f.replicator.Add(queue.Need{Key: copiesOf(v), Rank: queue.Last, Outdates: true}, transfer.Work{
		Plan:    func(ctx context.Context) queue.Plan { return f.makePlan(ctx, j) },
		Store:   f.store,
		Refused: func() bool { return f.stock.noteRefusal(v) },
		Ended:   func(report queue.Report) { f.ended(j, report) },
	})
}

// finish forgets a job whose plan is empty, unless more has been offered meanwhile. It needs f.mu.
func (f *fetcher) finish(j *job) {
	if !j.again && f.jobs[j.volume] == j {
		delete(f.jobs, j.volume)
		f.spares.Changed(j.volume)
	}
}

// store keeps a required copy.
func (f *fetcher) store(ctx context.Context, source identity.Key, b block.Block) error {
	err := f.cfg.Blocks.Adopt(ctx, source, b)
	if err == nil && f.stock.isDamaged(b.Ref) {
		_, err = f.read(b.Ref)
	}
	if err != nil {
		return err
	}
	if f.outlook().removed(source) { // the other holders may have missed this laptop
		f.short.doubt(b.Volume)
		f.schedule.later(b.Volume, retry.First)
	}
	f.meters.received.add(int64(b.Size))
	f.mu.Lock()
	defer f.mu.Unlock()
	j := f.jobs[b.Volume]
	if j != nil && j.left.blocks > 0 {
		j.left.blocks--
		j.left.bytes = max(j.left.bytes-int64(b.Size), 0)
	}
	return nil
}

// ended takes what came of a plan.
func (f *fetcher) ended(j *job, report queue.Report) {
	j.fetched = j.fetched || report.Arrived > 0
	maps.Copy(j.barren, report.Barren)
	for _, w := range report.Excess { // left to the next host, or they would head every later plan too
		j.excess[collect.UploadOf(w.ID)] = w.Generation
	}
	if report.Stuck {
		f.forgetRemoved(j)
	}
}

// tellOfferers says that this host has fetched all that it will for now. They may be waiting, with long pauses, to
// confirm that, to hand off their own copies, or to turn to the next host.
func (f *fetcher) tellOfferers(j *job, offerers []identity.Key) {
	if !j.fetched {
		return
	}
	j.fetched = false
	f.schedule.hasten(j.volume)
	for _, offerer := range offerers {
		if offerer != f.self {
			fetchedMethod.Notify(f.cfg.Endpoint, offerer, j.volume)
		}
	}
}

// forgetRemoved keeps a removed laptop that lists blocks and sends none from holding a job open.
func (f *fetcher) forgetRemoved(j *job) {
	o := f.outlook()
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, offerer := range j.offerers {
		if o.removed(offerer) {
			f.askAgain(offerer)
		}
	}
	j.offerers = slices.DeleteFunc(slices.Clone(j.offerers), o.removed)
}

// left is what the plans have yet to bring.
func (f *fetcher) left() (blocks, bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, j := range f.jobs {
		blocks, bytes = blocks+int64(j.left.blocks), bytes+j.left.bytes
	}
	return blocks, bytes
}
