package drill

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/index/lineage"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// A laptop's share of the full size.
const (
	partitionRecords = 50_000_000 / record.Partitions
	fullVolumes      = layout.Volumes * layout.Copies / 600
	volumeBlocks     = 400_000 / fullVolumes // 300 GB at 750 KB each

	// plantRounds is in how many commits a partition grows. Each moves most pages, so they end up scattered as if by years of use.
	plantRounds = 26
	// stockedAbove tells the workload's buckets from a member's list of buckets.
	stockedAbove = 100
)

// plantRecords adds a partition's worth of small objects' records to each of the workload's buckets in a
// stopped host's index, and returns their partitions. No gateway can decrypt them, so those buckets can
// no longer be listed.
func plantRecords(dir string, owner identity.Secret) (partitions []uint16, err error) {
	db, err := store.Open(store.Config{Dir: dir})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	var buckets []record.Bucket
	for _, p := range db.Partitions((*seat.State).Known) {
		err = errors.Join(err, db.View(p, func(tx *store.Tx) error {
			for b := range tx.Buckets(record.BucketID{}) {
				for item := range tx.Items(b.Range) {
					if signed, err := record.Decode(item.Body); err == nil && b.Sum.Count > stockedAbove {
						buckets, partitions = append(buckets, record.Bucket{Owner: owner.Key(), Salt: signed.Salt}), append(partitions, p)
					}
					break
				}
			}
			return nil
		}))
	}
	for round := 0; round < plantRounds && err == nil; round++ {
		var group errgroup.Group
		var alone sync.Mutex // a commit of all the batches would leave half the file free
		for _, bucket := range buckets {
			group.Go(func() error { return plantBatch(db, &alone, owner, bucket) })
		}
		err = group.Wait()
	}
	return slices.Compact(partitions), err
}

func plantBatch(db *store.Store, alone *sync.Mutex, owner identity.Secret, bucket record.Bucket) (err error) {
	items := make([]record.Item, partitionRecords/plantRounds)
	for i := range items {
		r := record.Record{Entry: record.Entry{Stamp: record.Stamp{Counter: 1}, Summary: make([]byte, 110)}, Detail: make([]byte, 120), Uploads: make([][16]byte, 1)}
		rand.Read(r.Entry.Name[:])
		rand.Read(r.Uploads[0][:])
		if items[i], err = record.Sign(owner, bucket, r, 1, nil); err != nil {
			return err
		}
	}
	alone.Lock()
	defer alone.Unlock()
	return db.Update(bucket.Partition(), func(tx *store.Tx) error {
		for _, item := range items {
			tx.Merge(item)
		}
		return nil
	})
}

// transplant makes the index in dir a copy of the records in donor, with the seats and runs of the one in own.
func transplant(dir, own, donor string) error {
	old, err := store.Open(store.Config{Dir: own})
	if err != nil {
		return err
	}
	defer old.Close()
	// The last run's note would show that this is another file.
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	if err := os.CopyFS(dir, os.DirFS(donor)); err != nil {
		return err
	}
	if err := lineage.Erase(lineage.Memory(), dir); err != nil {
		return err
	}
	for _, boot := range old.Boots() {
		db, err := store.Open(store.Config{Dir: dir, Boot: boot})
		if err != nil {
			return err
		}
		var group errgroup.Group
		for p := range uint16(record.Partitions) {
			group.Go(func() error {
				return db.Update(p, func(tx *store.Tx) error {
					if state := old.Status(p).State; state.Known() || tx.State().Known() {
						tx.SetState(state)
					}
					return nil
				})
			})
		}
		if err := errors.Join(group.Wait(), db.Close()); err != nil {
			return err
		}
	}
	return nil
}

// plantBlocks gives each stopped host, by key and directory, about a full disk's number of valid blocks of
// one byte, each on all its holders. It writes the files as package block/store gives them, since a store would sync each.
func plantBlocks(view roster.View, dirs map[identity.Key]string, writer identity.Secret, member identity.Key) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	room, shards := map[identity.Key]int{}, map[int]bool{}
	for key := range dirs {
		room[key] = fullVolumes
	}
	for i := range layout.Volumes {
		volume := i * 199 % layout.Volumes // all over the shards
		holders := layout.Of(view).Volume(uint16(volume), layout.Copies)
		if shards[volume/64] || slices.ContainsFunc(holders, func(h roster.Device) bool { return room[h.Key] == 0 }) {
			continue
		}
		shards[volume/64] = true
		var into []string
		for _, h := range holders {
			room[h.Key]--
			into = append(into, filepath.Join(dirs[h.Key], "blocks", fmt.Sprintf("%02x", volume/64)))
		}
		group.Go(func() error { return plantVolume(into, block.Volume(volume), writer, member) })
	}
	return group.Wait()
}

func plantVolume(shards []string, volume block.Volume, writer identity.Secret, member identity.Key) error {
	files, catalogue := map[string][]byte{}, []byte(nil)
	for i := range volumeBlocks {
		ref := block.Ref{Volume: volume, ID: block.ID{Partition: uint16(i % record.Partitions)}}
		rand.Read(ref.ID.Upload[:])
		ref.ID.Upload = ref.ID.Upload.For(writer.Key())
		b := block.Sign(writer, ref, 1, []byte{0})
		header, _ := b.MarshalBinary()
		files[ref.String()] = slices.Concat([]byte("KRB1"), member[:], header, b.Data)
		entry := binary.BigEndian.AppendUint64(slices.Clone(header[1:1+24+8+4]), uint64(time.Now().Add(-time.Hour).UnixNano()))
		entry = append(entry, member[:16]...)
		catalogue = append(catalogue, binary.BigEndian.AppendUint32(entry, crc32.ChecksumIEEE(entry))...)
	}
	for _, dir := range shards {
		path := filepath.Join(dir, "catalogue.v1")
		earlier, _ := os.ReadFile(path) // there may be none
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(path, append(earlier, catalogue...), 0o600); err != nil {
			return err
		}
		for name, data := range files {
			if err := os.WriteFile(filepath.Join(dir, name), data, 0o600); err != nil {
				return err
			}
		}
	}
	return nil
}
