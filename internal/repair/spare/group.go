package spare

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/parity"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/repair/queue"
	"keyroute.example/keyroute/internal/repair/transfer"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	// gatherBytes bounds the blocks that a group holds in memory to make rows from. It gathers none while
	// outboxBytes of its rows wait for their bearers.
	gatherBytes, outboxBytes = 16 << 20, 8 << 20
	// manifestSize is about that of a full one.
	manifestSize = 20 << 10
	// maxAdopted bounds the manifests that one plan fetches.
	maxAdopted = 256
	// A host that does not answer is asked again maxTries times, and then left until the routine.
	maxTries = 6
	// atOnce is the wait of a job that has work to do, and nothing to fetch for it.
	atOnce = time.Millisecond
)

// news is what a group's job has been told since its last plan.
type news struct {
	volumes map[block.Volume]bool // whose lists have changed
	bearers map[identity.Key]bool // whose rows have
}

func noNews() news { return news{volumes: map[block.Volume]bool{}, bearers: map[identity.Key]bool{}} }

// listing stands for the ledger's list of a volume.
type listing struct {
	sponsor identity.Key
	sums    transfer.Sums
}

// group is the job that keeps one group's parity up to date. A parity.Ledger makes its choices.
type group struct {
	*maker
	id placement.Group

	// The maker's lock guards these.
	news    news
	refund  int64
	waiting bool // for some sleeper

	// Only the job uses the rest. Its stores run side by side, and take this lock.
	storing   sync.Mutex
	ledger    *parity.Ledger
	listings  map[block.Volume]listing
	unlisted  map[block.Volume]int // volumes whose sponsors are to be asked, with the tries so far
	unheard   map[identity.Key]int // the same for the hosts of the circle
	checkedAt time.Time            // when all of both were last asked
	making    []parity.Task
	revivals  []parity.Revival
	departed  bool                      // some block may have left its list, and has yet to be asked about
	blocks    map[block.Ref]block.Block // gathered for making and revivals
}

func (g *group) reset() {
	g.ledger = parity.NewLedger(g.Routine)
	g.listings, g.unlisted, g.unheard = map[block.Volume]listing{}, map[block.Volume]int{}, map[identity.Key]int{}
	g.making, g.revivals = nil, nil
	g.checkedAt, g.blocks = time.Time{}, map[block.Ref]block.Block{}
}

// plan hands out the rows that the last plan has brought the blocks for, and returns the blocks for the next.
func (g *group) plan(ctx context.Context) queue.Plan {
	if !g.makes(g.id) {
		g.reset()
		g.posted(g.id, g.ledger.Awaits)
		g.account(g, 0, false)
		return queue.Plan{}
	}
	g.takeNews()
	g.encode(ctx)
	g.revive(ctx)
	g.callBearers(ctx)
	plan := queue.Plan{Wants: g.unknownManifests()}
	if len(plan.Wants) > 0 {
		return plan
	}
	g.callSponsors(ctx)
	askAgain := g.departed && g.askAboutDeparted(ctx)
	plan.Wants = g.nextRevivals()
	if len(g.revivals) > 0 {
		plan.Wait = atOnce
		return plan
	}
	if g.ledger.Review(time.Now()) {
		g.callBearers(ctx) // what has been dropped makes room for what is new
	}

	rows, posted := g.posted(g.id, g.ledger.Awaits)
	if posted < outboxBytes {
		plan.Wants = g.nextBlocks(rows)
	}
	g.account(g, g.ledger.Unspent(), len(g.unheard)+len(g.unlisted) > 0 || g.departed || g.ledger.Unfinished())
	switch {
	case len(g.making) > 0:
		plan.Wait = atOnce
	case askAgain || g.expectsAnswers():
		plan.Failed = true
	}
	return plan
}

// takeNews also tells the ledger how the circle stands.
func (g *group) takeNews() {
	g.mu.Lock()
	n := g.news
	g.news = noNews()
	g.mu.Unlock()
	for host := range n.bearers {
		g.unheard[host] = 0
	}
	for v := range n.volumes {
		g.unlisted[v] = 0
	}
	routine := time.Since(g.checkedAt) >= g.Routine/2 // or it could just miss the host's routine
	if routine {
		g.checkedAt = time.Now()
		g.ledger.Retry()
	}
	for v, l := range g.listings {
		sponsor := g.sponsorOf(v)
		if routine || sponsor != l.sponsor {
			g.unlisted[v] = 0
			g.listings[v] = listing{sponsor, l.sums}
		}
	}
	// Most hosts that are judged gone come back. Their rows stand for long, as each costs a stripe to make.
	var circle []parity.Host
	gone := g.Repair.Gone()
	for _, key := range g.circle(g.id, g.Repair.LongGone()) {
		circle = append(circle, parity.Host{Key: key, Asleep: g.Presence.Asleep(key), Gone: gone[key]})
		if routine || !g.ledger.InCircle(key) {
			g.unheard[key] = 0
		}
	}
	g.ledger.SetCircle(circle)
	maps.DeleteFunc(g.unheard, func(key identity.Key, _ int) bool { return !g.ledger.InCircle(key) })
}

// expectsAnswers reports whether a host that is awake has yet to answer, or to fetch a row.
func (g *group) expectsAnswers() bool {
	hosts := slices.Collect(maps.Keys(g.errands()))
	for v := range g.unlisted {
		hosts = append(hosts, g.sponsorOf(v))
	}
	return slices.ContainsFunc(hosts, func(host identity.Key) bool { return !g.Presence.Asleep(host) })
}

// errands is what there is to say to each host of the circle.
func (g *group) errands() map[identity.Key]entrustRequest {
	errands := map[identity.Key]entrustRequest{}
	errand := func(host identity.Key) entrustRequest {
		if errands[host].Ready == nil {
			errands[host] = entrustRequest{Group: g.id, Drop: stripeSets{}, Ready: stripeSets{}}
		}
		return errands[host]
	}
	for host := range g.unheard {
		errand(host)
	}
	for host, drop := range g.ledger.Surplus() {
		maps.Copy(errand(host).Drop, drop)
	}
	rows, _ := g.posted(g.id, g.ledger.Awaits)
	for _, id := range rows {
		stripe, _, _ := parity.RowOf(id)
		errand(g.ledger.Bearer(id)).Ready[id.Upload] |= 1 << stripe
	}
	return errands
}

// callBearers tells the hosts of the circle what to drop and to fetch, and learns what they have.
func (g *group) callBearers(ctx context.Context) {
	var asking errgroup.Group
	for host, request := range g.errands() {
		if g.Presence.Asleep(host) {
			continue
		}
		asking.Go(func() error {
			reply, err := entrustMethod.Call(ctx, g.Endpoint, rpc.Call{To: host, Class: pace.Copy}, request)
			g.storing.Lock()
			defer g.storing.Unlock()
			if err == nil {
				g.ledger.Heard(host, reply.Have, reply.Full)
			}
			noteTry(g.unheard, host, err)
			return err
		})
	}
	err := asking.Wait()
	if err != nil {
		g.Log.Debug("cannot reach a bearer of parity", "group", g.id, "err", err)
	}
}

func noteTry[K comparable](tries map[K]int, key K, err error) {
	tries[key]++
	if err == nil || tries[key] > maxTries {
		delete(tries, key)
	}
}

func (g *group) unknownManifests() (wants []*queue.Want) {
	for id, bearers := range g.ledger.Unknown() {
		ref := refIn(g.id, parity.ManifestID(id))
		wants = append(wants, &queue.Want{Ref: ref, Size: manifestSize, Rank: queue.Parity, Sources: bearers})
	}
	wants = slices.DeleteFunc(wants, func(w *queue.Want) bool {
		batch, here := g.bearer.batches(g.id)[w.ID.Upload]
		if here {
			g.ledger.Adopt(w.ID.Upload, batch)
		}
		return here
	})
	return wants[:min(len(wants), maxAdopted)]
}

// callSponsors brings the lists of the blocks to cover up to date.
func (g *group) callSponsors(ctx context.Context) {
	for _, v := range g.ledger.Unlisted() {
		_, asked := g.listings[v]
		if !asked {
			g.listings[v] = listing{sponsor: g.sponsorOf(v)}
			g.unlisted[v] = 0
		}
	}
	var asking errgroup.Group
	asking.SetLimit(calls)
	for _, v := range slices.Collect(maps.Keys(g.unlisted)) {
		sponsor := g.sponsorOf(v)
		if !g.Presence.Asleep(sponsor) {
			asking.Go(func() error { return g.list(ctx, v, sponsor) })
		}
	}
	err := asking.Wait()
	if err != nil {
		g.Log.Debug("cannot list the blocks for parity", "group", g.id, "err", err)
	}
}

func (g *group) list(ctx context.Context, v block.Volume, sponsor identity.Key) error {
	g.storing.Lock()
	sums := g.listings[v].sums
	g.storing.Unlock()
	request := listRequest{Volume: v, Sums: sums, Group: &g.id}
	reply, err := listMethod.Call(ctx, g.Endpoint, rpc.Call{To: sponsor, Class: pace.Copy}, request)

	g.storing.Lock()
	defer g.storing.Unlock()
	noteTry(g.unlisted, v, err)
	if err != nil {
		return err
	}
	for r := range sums {
		if reply.Differ>>r&1 == 1 {
			sums[r] = 0
		}
	}
	parts := slices.DeleteFunc(g.ledger.List(v), func(part parity.Part) bool { return reply.Differ.Has(part.Ref.ID) })
	for _, e := range reply.Entries {
		if !reply.Differ.Has(e.ID) || e.Size > block.MaxSize || e.ID.IsParity() {
			continue
		}
		ref := block.Ref{ID: e.ID, Volume: v}
		parts = append(parts, parity.Part{Ref: ref, Size: e.Size})
		sums[transfer.RangeOf(e.ID)] += transfer.Hash(store.Info{Ref: ref, Generation: e.Generation})
	}
	g.listings[v] = listing{sponsor, sums}
	g.ledger.SetList(v, parts)
	g.departed = true
	return nil
}

// nextBlocks picks the next stripes to make, and returns those of their blocks that have yet to be gathered.
func (g *group) nextBlocks(made []block.ID) (wants []*queue.Want) {
	sources := map[block.Volume][]identity.Key{}
	g.making = g.ledger.Tasks(gatherBytes, made, func(v block.Volume) bool {
		if sources[v] == nil {
			sources[v] = slices.DeleteFunc(g.holders(v), g.Presence.Asleep)
		}
		return len(sources[v]) > 0
	})
	gathered := g.blocks
	g.blocks = map[block.Ref]block.Block{}
	for _, task := range g.making {
		for _, part := range task.Stripe.Parts {
			b, here := gathered[part.Ref]
			if here {
				g.blocks[part.Ref] = b
				continue
			}
			w := &queue.Want{Ref: part.Ref, Size: int(part.Size), Rank: queue.Parity, Sources: sources[part.Ref.Volume]}
			wants = append(wants, w)
		}
	}
	return wants
}

// store takes a block or a row of a stripe, or the manifest of rows that another maker has made.
func (g *group) store(_ context.Context, _ identity.Key, b block.Block) error {
	_, _, isRow := parity.RowOf(b.ID)
	if b.ID.IsParity() && !isRow {
		batch, err := parity.ParseManifest(b.ID.Upload, b.Data)
		if err != nil {
			return err
		}
		g.storing.Lock()
		defer g.storing.Unlock()
		g.ledger.Adopt(b.ID.Upload, batch)
		return nil
	}
	// One false block would spoil the rows for all the others of its stripe.
	if b.Verify() != nil || !b.ID.IsParity() && !b.OwnsName() {
		return block.ErrDamaged
	}
	g.gathered.Add(float64(b.Size))
	g.storing.Lock()
	defer g.storing.Unlock()
	g.blocks[b.Ref] = b
	return nil
}

// ended sets aside what no source would send, or it would head every later plan too.
func (g *group) ended(report queue.Report) {
	if report.Stuck {
		g.ledger.SetAside(g.making)
	}
}

// encode makes the rows of the stripes whose blocks have all come.
func (g *group) encode(ctx context.Context) {
	for _, task := range g.making {
		var blocks []block.Block
		for _, part := range task.Stripe.Parts {
			b, here := g.blocks[part.Ref]
			if here {
				blocks = append(blocks, b)
			}
		}
		if len(blocks) < len(task.Stripe.Parts) {
			continue
		}
		err := g.handOut(ctx, task, blocks)
		if err != nil {
			g.Log.Debug("cannot make parity", "group", g.id, "err", err)
			g.ledger.SetAside([]parity.Task{task})
		}
	}
	g.making = nil
}

// handOut stores this host's own row of a stripe, and posts the others.
func (g *group) handOut(ctx context.Context, task parity.Task, blocks []block.Block) error {
	rows, err := task.Stripe.Encode(blocks)
	if err != nil {
		return err
	}
	id, data := task.Batch.Manifest()
	manifest := block.Sign(g.Secret, refIn(g.id, parity.ManifestID(id)), 0, data)
	for _, row := range task.Rows {
		b := block.Sign(g.Secret, refIn(g.id, parity.RowID(id, task.Index, row)), 0, rows[row])
		if task.Batch.Bearers[row] != g.Endpoint.Self() {
			g.post(manifest)
			g.post(b)
			continue
		}
		g.unheard[g.Endpoint.Self()] = 0
		for _, own := range []block.Block{manifest, b} {
			if err == nil && !g.Shelf.Spares.Has(own.Ref, 0) {
				err = g.Replicator.Disk.Use(ctx, queue.Parity, func() error { return g.bearer.store(own) })
			}
		}
	}
	return err
}
