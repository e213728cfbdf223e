package listings

import (
	"context"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	sweepEvery = 5 * time.Minute
	// restBetween bounds the copying that requests can cause.
	restBetween = 100 * time.Millisecond
	packsAtOnce = 3
	fewFellows  = 4
	// slowFellow is how long the other seats get once one has answered, so that a sleeper holds nothing up.
	slowFellow = 400 * time.Millisecond
)

var retries = budget.Backoff{First: time.Second, Max: 5 * time.Minute}

// Run copies the snapshots that this host lacks as a seat, and deletes what it does not need, until ctx ends.
func (k *Server) Run(ctx context.Context) {
	k.host.Tasks.Go(func(ctx context.Context) { k.roots.run(ctx, k.copyRoots) })
	k.host.Tasks.Go(func(ctx context.Context) { k.missing.run(ctx, k.copyPacks) })
	k.host.Tasks.Go(func(ctx context.Context) { k.standing.run(ctx, k.stock) })
	sweeps := time.NewTicker(sweepEvery)
	defer sweeps.Stop()
	for epochs := map[uint16]uint64{}; ; {
		select {
		case <-ctx.Done():
			return
		case <-sweeps.C:
			k.sweep()
			for _, p := range k.host.Store.Partitions((*seat.State).Known) {
				if k.host.Store.Status(p).Sum.Count >= stockedFrom && k.standsBy(p) {
					k.standing.add(p)
				}
			}
		case <-k.host.Store.Reseated():
			// The signal comes before its commit, and an update waits for that. A failed one has changed nothing.
			_ = k.host.Store.Update(0, func(*store.Tx) error { return nil })
			for _, p := range k.host.Held() {
				if st := k.host.Store.Status(p); st.Sum.Count >= snapshot.MinRecords/2 && st.Config.Epoch != epochs[p] {
					epochs[p] = st.Config.Epoch
					k.roots.add(p)
				}
			}
		}
	}
}

// fellows are the partition's other seats, in a random order. A host that has no seat has none.
func (k *Server) fellows(p uint16) []identity.Key {
	config := k.host.Store.Status(p).Config
	if !config.Has(k.host.Self.Key) {
		return nil
	}
	keys := slices.DeleteFunc(config.Keys(), func(key identity.Key) bool { return key == k.host.Self.Key })
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
	return keys
}

// ranked lists a partition's snapshots.
func (k *Server) ranked(_ context.Context, _ identity.Key, p uint16) (all []wire.Ranked, err error) {
	if p >= record.Partitions {
		return nil, errInvalid
	}
	err = k.host.Store.View(p, func(tx *store.Tx) error {
		for bucket, s := range tx.Snapshots() {
			if k.byWriter(tx, bucket, s) && s.Number < snapshot.LastNumber {
				all = append(all, wire.Ranked{Bucket: bucket, Rank: s.Rank})
			}
		}
		return nil
	})
	return all, err
}

func (k *Server) marked(_ context.Context, _ identity.Key, id record.BucketID) (m wire.Marked, err error) {
	err = k.host.Store.View(id.Partition(), func(tx *store.Tx) error {
		m.Signed = tx.Snapshot(id).Signed
		changes, _ := tx.Changes(id, snapshot.MaxMarks)
		for _, change := range changes {
			m.Marks = append(m.Marks, change.Was)
		}
		return nil
	})
	return m, err
}

// copyRoots takes from other seats the snapshots that outrank this host's, and reports whether it could.
func (k *Server) copyRoots(ctx context.Context, p uint16) bool {
	ctx, cancel := context.WithTimeout(ctx, local.StepTimeout)
	defer cancel()
	fellows, ours := k.fellows(p), k.ranks(ctx, p)
	// Every seat does this in every epoch. One that has snapshots seldom lacks any, and a listing would tell it.
	if len(ours) > 0 {
		fellows = fellows[:min(len(fellows), fewFellows)]
	}
	type answer struct {
		from   identity.Key
		offers []wire.Ranked
		err    error
	}
	answers := make(chan answer, len(fellows))
	asking, enough := context.WithCancel(ctx)
	defer enough()
	for _, key := range fellows {
		go func() {
			offers, err := local.Call(asking, k.host, wire.Snapshots, rpc.Call{To: key, Class: pace.Index}, p)
			answers <- answer{key, offers, err}
		}()
	}
	heard, highest := len(fellows) == 0, map[record.Bucket]snapshot.Rank{}
	for range fellows {
		a := <-answers
		if a.err == nil && !heard {
			heard = true
			time.AfterFunc(slowFellow, enough)
		}
		for _, offer := range a.offers {
			if offer.Bucket.Partition() != p || offer.Rank.Compare(ours[offer.Bucket]) <= 0 {
				continue
			}
			if offer.Rank.Compare(highest[offer.Bucket]) > 0 {
				highest[offer.Bucket] = offer.Rank
			}
			marked, err := local.Call(ctx, k.host, wire.Snapshot, rpc.Call{To: a.from, Class: pace.Index}, offer.Bucket.ID())
			if err == nil {
				_, err = k.take(offer.Bucket, marked)
				ours = k.ranks(ctx, p)
			}
			if err != nil {
				k.host.Log.Debug("could not copy a snapshot", "from", a.from.Short(), "error", err)
			}
		}
	}
	ours = k.ranks(ctx, p)
	maps.DeleteFunc(highest, func(bucket record.Bucket, rank snapshot.Rank) bool { return rank.Compare(ours[bucket]) <= 0 })
	if len(ours) > 0 {
		k.missing.add(p)
	}
	return heard && len(highest) == 0
}

func (k *Server) ranks(ctx context.Context, p uint16) map[record.Bucket]snapshot.Rank {
	ranks := map[record.Bucket]snapshot.Rank{}
	all, _ := k.ranked(ctx, k.host.Self.Key, p) // a store that cannot be read takes no snapshot either
	for _, r := range all {
		ranks[r.Bucket] = r.Rank
	}
	return ranks
}

// copyPacks fetches the packs that the partition's snapshots name and this host lacks, and reports whether it could.
func (k *Server) copyPacks(ctx context.Context, p uint16) bool {
	type need struct {
		bucket record.Bucket
		packs  []snapshot.Hash
		room   int64
	}
	var needs []need
	err := k.host.Store.View(p, func(tx *store.Tx) error {
		for bucket, s := range tx.Snapshots() {
			needs = append(needs, need{bucket, s.Packs, k.room(tx, bucket)})
		}
		return nil
	})
	done := err == nil
	for _, n := range needs {
		if len(k.fellows(p)) > 0 && !k.fetchPacks(ctx, n.bucket, n.packs, n.room) {
			done = false
		}
	}
	return done
}

// fetchPacks gets those that this host lacks from several seats at once, and reports whether it could.
func (k *Server) fetchPacks(ctx context.Context, bucket record.Bucket, packs []snapshot.Hash, room int64) bool {
	var failed atomic.Bool
	var fetches errgroup.Group
	fetches.SetLimit(packsAtOnce)
	// The youngest packs come last in a root. They are small, and every listing reads them.
	for _, pack := range slices.Backward(k.packs.lacking(bucket, packs)) {
		fetchFrom := func(seat identity.Key) bool {
			how := rpc.Call{To: seat, Class: pace.Copy, Punch: true}
			data, err := local.Call(ctx, k.host, wire.Pack, how, wire.PackRequest{Bucket: bucket, Pack: pack})
			return err == nil && snapshot.HashOf(data) == pack && k.packs.write(bucket, room, data) == nil
		}
		fetches.Go(func() error {
			if !failed.Load() && !slices.ContainsFunc(k.host.AwakeSeats(bucket.Partition()), fetchFrom) {
				failed.Store(true)
			}
			return nil
		})
	}
	_ = fetches.Wait() // none fails
	return !failed.Load()
}

// sweep drops the snapshots of buckets that have shrunk, and those that have fallen far behind since this host
// left their seat. It also deletes the files that no snapshot names.
func (k *Server) sweep() {
	for _, bucket := range k.packs.buckets() {
		id := bucket.ID()
		var s snapshot.Snapshot
		var useless, stocked bool
		err := k.host.Store.View(id.Partition(), func(tx *store.Tx) error {
			s = tx.Snapshot(id)
			_, behind := tx.Changes(id, snapshot.MaxChanges)
			seated := tx.State().Config.Has(k.host.Self.Key)
			records := tx.RangeSum(record.Range{Bucket: id}).Count
			stocked = !seated && records >= stockedFrom && !k.host.Crowded.Load()
			useless = records < snapshot.MinRecords/2 || !seated && (behind || s.Signed == nil)
			return nil
		})
		switch {
		case err != nil:
		case useless:
			if k.drop(id, s.Rank) == nil && !stocked {
				_ = os.RemoveAll(k.packs.dirOf(bucket)) // the next sweep tries again
			}
		case !stocked:
			k.packs.sweep(bucket, s.Packs)
		}
	}
	k.packs.expire(time.Now())
}

// queue holds the partitions that need a job done.
type queue struct {
	wake chan struct{}
	mu   sync.Mutex
	due  map[uint16]bool
}

func newQueue() *queue { return &queue{wake: make(chan struct{}, 1), due: map[uint16]bool{}} }

func (q *queue) add(p uint16) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.due[p] = true
	wake.Signal(q.wake)
}

// run does the job for each partition that is added, and again, at growing intervals, until it succeeds.
func (q *queue) run(ctx context.Context, job func(context.Context, uint16) bool) {
	failures := map[uint16]int{}
	timers := map[uint16]*time.Timer{}
	for {
		select {
		case <-ctx.Done():
			return
		case <-q.wake:
		}
		q.mu.Lock()
		due := q.due
		q.due = map[uint16]bool{}
		q.mu.Unlock()
		for p := range due {
			if timer := timers[p]; timer != nil {
				timer.Stop()
			}
			if job(ctx, p) {
				delete(failures, p)
				delete(timers, p)
			} else {
				failures[p]++
				timers[p] = time.AfterFunc(retries.After(failures[p]), func() { q.add(p) })
			}
		}
		wake.After(ctx, restBetween)
	}
}
