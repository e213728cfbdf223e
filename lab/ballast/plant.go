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

	"keyroute.example/keyroute/internal/index/ranking"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/mesh/identity"
)

// commitRecords is large, as nothing else waits for the file.
const commitRecords = 10_000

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

	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	partitions := map[uint16]bool{}
	for _, b := range o.buckets() {
		partition := b.identity().Partition()
		partitions[partition] = true
		result.Buckets++
		result.Records += b.Records
		result.Largest = max(result.Largest, b.Records)
		seats, others := holders(view, partition, hosts)
		result.Copies += b.Records * (len(seats) + len(others))
		tasks.Go(func() error { return plantBucket(ctx, b, seats, others) })
	}
	result.Partitions = len(partitions)
	return result, tasks.Wait()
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
	for place, key := range ranked.Bench() {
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

func plantBucket(ctx context.Context, b Bucket, seats, others []host) error {
	if len(seats)+len(others) == 0 {
		return nil
	}
	c, err := write(ctx, b)
	if err != nil {
		return fmt.Errorf("%s: %w", b.Name, err)
	}
	var tasks errgroup.Group
	for _, h := range others {
		tasks.Go(func() error { return h.storeRecords(ctx, c) })
	}
	for _, h := range seats {
		tasks.Go(func() error {
			if err := h.storeRecords(ctx, c); err != nil {
				return err
			}
			return h.storeSnapshot(c)
		})
	}
	return tasks.Wait()
}

func (h host) storeRecords(ctx context.Context, c *contents) error {
	for items := range slices.Chunk(c.items, commitRecords) {
		err := h.update(c.bucket.Partition(), func(tx *store.Tx) error {
			for _, item := range items {
				tx.Merge(item)
			}
			tx.Bulk()
			return ctx.Err()
		})
		if err != nil {
			return fmt.Errorf("%s: %w", h.dir, err)
		}
	}
	return nil
}

func (h host) storeSnapshot(c *contents) error {
	if c.snapshot.Signed == nil {
		return nil
	}
	dir := filepath.Join(h.dir, "index", "listings", c.bucket.Owner.String(), hex.EncodeToString(c.bucket.Salt[:]))
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, pack := range c.packs {
		hash := snapshot.HashOf(pack)
		if err := os.WriteFile(filepath.Join(dir, hex.EncodeToString(hash[:])), pack, 0o600); err != nil {
			return err
		}
	}
	return h.update(c.bucket.Partition(), func(tx *store.Tx) error {
		if !tx.SetSnapshot(c.bucket, c.snapshot, nil) {
			return errors.New("the snapshot does not fit the records")
		}
		return nil
	})
}
