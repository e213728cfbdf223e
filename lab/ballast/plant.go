package ballast

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// commitRecords is large, because uploads come in random order, and so each commit rewrites most of their table.
	commitRecords = 50_000
	// recordsAtOnce bounds the memory. A record counts once, and again for each host that is storing it.
	recordsAtOnce = 1_000_000
)

// host is one of this machine's laptops.
type host struct {
	dir   string
	index *store.Store
	alone *sync.Mutex
}

// update waits for the host's other updates. The store would refuse them if they waited long on a busy machine.
func (h host) update(partition uint16, apply func(*store.Tx) error) error {
	h.alone.Lock()
	defer h.alone.Unlock()
	return h.index.Update(partition, apply)
}

// Plant writes the records into the index files of each partition's seats and standbys.
func Plant(ctx context.Context, o Order) (result Result, err error) {
	hosts := map[identity.Key]host{}
	defer func() {
		for _, h := range hosts {
			err = errors.Join(err, h.index.Close())
		}
	}()
	var view roster.View
	for _, laptop := range o.Laptops {
		if laptop.Dir == "" {
			continue
		}
		if view == nil {
			members, err := ledger.Open(laptop.Dir)
			if err != nil {
				return result, err
			}
			view = members.Current()
		}
		h, err := openHost(laptop.Dir)
		if err != nil {
			return result, err
		}
		hosts[identity.FromSeed(laptop.Seed).Key()] = h
	}

	buckets := o.buckets()
	if o.Blocks > 0 && len(hosts) > 0 {
		if result.Blocks, err = plantBlocks(ctx, buckets, o.Blocks, view, hosts); err != nil {
			return result, err
		}
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	partitions, room := map[uint16]bool{}, semaphore.NewWeighted(recordsAtOnce)
	for _, b := range buckets {
		partition := b.identity().Partition()
		partitions[partition] = true
		result.Buckets++
		result.Records += b.Records
		result.Largest = max(result.Largest, b.Records)
		seats, others := holders(view, partition, hosts)
		result.Copies += b.Records * (len(seats) + len(others))
		tasks.Go(func() error { return plantBucket(ctx, b, seats, others, room) })
	}
	result.Partitions = len(partitions)
	return result, tasks.Wait()
}

// Shares says how many records each laptop will hold, in the order of o.Laptops.
func Shares(o Order, view roster.View) []int {
	inPartition := map[uint16]int{}
	for _, b := range o.buckets() {
		inPartition[b.identity().Partition()] += b.Records
	}
	held := map[identity.Key]int{}
	for partition, records := range inPartition {
		for _, key := range ranking.ListOf(view, partition).ReplicaSet() {
			held[key] += records
		}
	}
	shares := make([]int, len(o.Laptops))
	for i, laptop := range o.Laptops {
		shares[i] = held[identity.FromSeed(laptop.Seed).Key()]
	}
	return shares
}

func openHost(dir string) (host, error) {
	// A node that finds an index, and no sign of the disk that held its blocks, reports that disk as missing.
	if err := os.MkdirAll(filepath.Join(dir, "disks"), 0o700); err != nil {
		return host{}, err
	}
	index, err := store.Open(store.Config{Dir: filepath.Join(dir, "index"), Boot: 1})
	return host{dir, index, new(sync.Mutex)}, err
}

// holders returns those of the hosts that have a seat in a partition's first epoch, and those that stand by.
func holders(view roster.View, partition uint16, hosts map[identity.Key]host) (seats, others []host) {
	if len(hosts) == 0 {
		return nil, nil
	}
	ranked := ranking.ListOf(view, partition)
	for place, key := range ranked.ReplicaSet() {
		h, local := hosts[key]
		switch {
		case local && place < ranked.Ideal(true):
			seats = append(seats, h)
		case local:
			others = append(others, h)
		}
	}
	return seats, others
}

func plantBucket(ctx context.Context, b Bucket, seats, others []host, room *semaphore.Weighted) error {
	all := slices.Concat(seats, others)
	if len(all) == 0 {
		return nil
	}
	c := contentsOf(b)
	order, err := c.order(ctx)
	if err != nil {
		return err
	}
	var tally record.Tally
	for places := range slices.Chunk(order, commitRecords) {
		cost := int64(min(len(places)*(1+len(all)), recordsAtOnce))
		if err := room.Acquire(ctx, cost); err != nil {
			return err
		}
		items, err := c.sign(ctx, places, &tally)
		if err == nil {
			err = storeRecords(all, c.bucket, items)
		}
		room.Release(cost)
		if err != nil {
			return fmt.Errorf("%s: %w", b.Name, err)
		}
	}
	if len(seats) == 0 || !c.hasSnapshot() {
		return nil
	}
	return storeSnapshot(ctx, seats, c, tally.Sum())
}

func storeRecords(hosts []host, b record.Bucket, items []record.Item) error {
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for _, h := range hosts {
		tasks.Go(func() error {
			return h.update(b.Partition(), func(tx *store.Tx) error {
				for _, item := range items {
					tx.Merge(item)
				}
				tx.Bulk() // after the writes, so that their uploads are counted now, and not while the lab measures
				return nil
			})
		})
	}
	return tasks.Wait()
}

func storeSnapshot(ctx context.Context, seats []host, c *contents, sum record.Sum) error {
	made, err := c.list(ctx, sum, func(_ context.Context, pack []byte) error {
		hash := snapshot.HashOf(pack)
		for _, h := range seats {
			dir := filepath.Join(h.dir, "index", "listings", c.bucket.Owner.String(), hex.EncodeToString(c.bucket.Salt[:]))
			if err := os.MkdirAll(dir, 0o700); err != nil {
				return err
			}
			if err := os.WriteFile(filepath.Join(dir, hex.EncodeToString(hash[:])), pack, 0o600); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	for _, h := range seats {
		err := h.update(c.bucket.Partition(), func(tx *store.Tx) error {
			if !tx.SetSnapshot(c.bucket, made, nil) {
				return errors.New("the snapshot does not fit the records")
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
