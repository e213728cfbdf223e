package spare

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// newSponsorWait gives a host that has just become a sponsor time to learn that it lacks the volume's blocks.
	newSponsorWait = 20 * time.Second
	// PlanBlocks bounds one plan.
	PlanBlocks = 2048
)

// fetcher makes this host's spare copies agree with what their sponsors say.
type fetcher struct {
	Config
	room                *room
	received, collected prometheus.Counter
}

func newFetcher(cfg Config) *fetcher {
	metrics := promauto.With(cfg.Metrics)
	f := &fetcher{
		Config: cfg,
		received: metrics.NewCounter(prometheus.CounterOpts{
			Name: "keyroute_spare_received_bytes_total", Help: "Bytes of spare copies fetched.",
		}),
		collected: metrics.NewCounter(prometheus.CounterOpts{
			Name: "keyroute_spare_dropped_bytes_total",
			Help: "Bytes of spare copies that their sponsors no longer list.",
		}),
	}
	f.room = newRoom(cfg, f.add)
	return f
}

func (f *fetcher) add(v block.Volume) { f.addAfter(v, 0, false) }

// addAfter makes a volume due, after a wait if its sponsor must be asked.
func (f *fetcher) addAfter(v block.Volume, wait time.Duration, popular bool) {
	need := queue.Need{Key: queue.KeyOf(queue.Spares, v), Rank: queue.Spare, Outdates: true}
	if popular {
		need.Rank = queue.Popular
	}
	hosts := f.hosts(v)
	if slices.Index(hosts, f.Endpoint.Self()) >= placement.Copies && f.Share > 0 {
		need.Awaits, need.After = hosts[0], wait
	}
	j := &job{fetcher: f, volume: v}
	f.Replicator.Add(need, transfer.Work{Plan: j.plan, Store: j.store})
}

// job brings the spare copies of one volume up to date.
type job struct {
	*fetcher
	volume block.Volume
	costs  map[block.ID]float64 // of the blocks in its latest plan
}

// plan drops the spare copies that the sponsor no longer lists, and returns those to fetch.
func (j *job) plan(ctx context.Context) queue.Plan {
	hosts := j.hosts(j.volume)
	place := slices.Index(hosts, j.Endpoint.Self())
	if place >= 0 && place < placement.Copies {
		j.promote(ctx, j.volume)
		return queue.Plan{}
	}
	var sponsor identity.Key
	if place >= 0 && j.Share > 0 {
		sponsor = hosts[0]
	}
	lacking, dropped, err := Prune(ctx, j.Endpoint, j.Shelf.Spares, j.volume, sponsor)
	j.collected.Add(float64(dropped))
	if err != nil {
		j.Log.Debug("cannot update spare copies", "volume", j.volume, "err", err)
		return queue.Plan{Failed: true}
	}
	// Popular uploads go first, and then the smallest.
	slices.SortFunc(lacking, func(a, b Entry) int {
		byUpload := slices.Compare(a.ID.Upload[:], b.ID.Upload[:])
		return cmp.Or(a.order()-b.order(), byUpload, cmp.Compare(a.ID.Seq, b.ID.Seq))
	})
	var plan queue.Plan
	j.costs = map[block.ID]float64{}
	for _, e := range lacking[:min(len(lacking), PlanBlocks)] {
		cost := e.Kind.Cost(place - placement.Copies)
		if !j.room.admits(cost) { // the sponsor's routine offers the rest again
			break
		}
		w := e.Want(j.volume, j.sources(hosts))
		if e.Popular {
			w.Rank = queue.Popular
		}
		j.costs[e.ID] = cost
		plan.Wants = append(plan.Wants, w)
	}
	return plan
}

// sources is those of a volume's hosts from which to pull its blocks: the sponsor, and the holders that are awake.
func (c Config) sources(hosts []identity.Key) []identity.Key {
	return slices.DeleteFunc(slices.Clone(hosts[:placement.Copies]), func(host identity.Key) bool {
		return host != hosts[0] && c.Presence.Asleep(host)
	})
}

// Want makes an entry into a block to fetch.
func (e Entry) Want(v block.Volume, sources []identity.Key) *queue.Want {
	return &queue.Want{
		Ref: block.Ref{ID: e.ID, Volume: v}, Generation: e.Generation, Size: int(min(e.Size, block.MaxSize)),
		Rank: queue.Spare, Sources: sources,
	}
}

// Prune deletes the copies of a volume that its sponsor does not list, and returns those that the store lacks.
// With no sponsor it deletes all.
func Prune(
	ctx context.Context, e rpc.Endpoint, spares *store.Store, v block.Volume, sponsor identity.Key,
) (lacking []Entry, dropped int64, _ error) {
	held, err := copiesIn(spares, v)
	if err != nil {
		return nil, 0, err
	}
	reply := listReply{Differ: ^transfer.RangeSet(0)}
	if !sponsor.IsZero() {
		request := listRequest{Volume: v, Sums: transfer.SumsOf(held)}
		reply, err = listMethod.Call(ctx, e, rpc.Call{To: sponsor, Class: pace.Copy}, request)
		if err != nil {
			return nil, 0, err
		}
	}
	wanted := make(map[block.ID]Entry, len(reply.Entries))
	for _, e := range reply.Entries {
		wanted[e.ID] = e
	}
	for _, info := range held {
		e, listed := wanted[info.ID]
		if listed && e.Generation <= info.Generation {
			delete(wanted, info.ID)
		}
		if listed || !reply.Differ.Has(info.ID) {
			continue
		}
		err := spares.Delete(info.Ref)
		if err != nil {
			return nil, dropped, err
		}
		dropped += int64(info.Size)
	}
	return slices.Collect(maps.Values(wanted)), dropped, nil
}

// WriterOf returns the member whose block has been fetched as a spare copy.
func WriterOf(view roster.View, b block.Block) (identity.Key, error) {
	member, known := view.Owner(b.Writer)
	if !known || !b.OwnsName() || b.ID.IsParity() {
		return member, block.ErrDamaged
	}
	return member, nil
}

func (j *job) store(ctx context.Context, source identity.Key, b block.Block) error {
	member, err := WriterOf(j.Roster.Current(), b)
	if err == nil && !b.Final() {
		err = j.Repair.Corroborate(ctx, source, b.Header)
	}
	if err != nil {
		return err
	}
	if !j.room.admits(j.costs[b.ID]) {
		return block.ErrFull
	}
	err = j.Shelf.Spares.Put(b, member)
	if err != nil {
		return err
	}
	j.received.Add(float64(b.Size))
	wake.Signal(j.room.wake)
	return nil
}

// copiesIn lists the spare copies of a volume, without the rows that are stored under its number.
func copiesIn(spares *store.Store, v block.Volume) ([]store.Info, error) {
	held, err := spares.List(v)
	return slices.DeleteFunc(held, func(info store.Info) bool { return info.ID.IsRow() || info.ID.IsParity() }), err
}

// promote moves a volume's spare copies to the required store. Any that it refuses stay, as they may be the last.
func (f *fetcher) promote(ctx context.Context, v block.Volume) {
	held, _ := copiesIn(f.Shelf.Spares, v) // repair fetches whatever is missed here
	for _, info := range held {
		b, err := f.Shelf.Spares.Get(info.Ref)
		if err == nil && f.Repair.Adopt(ctx, b) == nil || errors.Is(err, block.ErrDamaged) {
			_ = f.Shelf.Spares.Delete(info.Ref) // the routine tries again
		}
	}
}
