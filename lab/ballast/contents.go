package ballast

import (
	"cmp"
	"context"
	"crypto/sha512"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/bucket/sorted"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/lab/workload"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// tasksOf is how many records make a task, so that a large bucket uses every core.
	tasksOf  = 1000
	modified = 1_790_000_000_000 // in milliseconds
)

// contents is what the seats of a bucket hold. It follows from the bucket alone, as the machines of a run must
// plant the same bytes. So a record is made whenever it is needed, and none is kept.
type contents struct {
	records int
	bucket  record.Bucket
	secret  identity.Secret
	device  identity.Secret
	keys    *seal.Bucket
	// deviceKey spares a multiplication for each record.
	deviceKey identity.Key
}

func contentsOf(b Bucket) *contents {
	c := &contents{records: b.Records, bucket: b.identity(), secret: b.secret(), device: identity.FromSeed(b.Owner.Device)}
	c.keys, c.deviceKey = seal.NewMember(c.secret).Own(c.bucket.Salt), c.device.Key()
	return c
}

// inParallel calls f with each number below n.
func inParallel(ctx context.Context, n int, f func(i int) error) error {
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < n && ctx.Err() == nil; first += tasksOf {
		tasks.Go(func() error {
			for i := first; i < min(first+tasksOf, n); i++ {
				if err := f(i); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return errors.Join(tasks.Wait(), ctx.Err())
}

// A photo is the random part of one object.
type photo [sha512.Size]byte

func (c *contents) photo(i int) photo {
	return sha512.Sum512(binary.BigEndian.AppendUint64(c.bucket.Salt[:], uint64(i)))
}

func (p photo) volume() block.Volume {
	return block.Volume(binary.BigEndian.Uint16(p[32:]) % layout.Volumes)
}

// blocks rounds the mean up or down, so that it holds over many photos.
func (p photo) blocks(mean float64) uint32 {
	return uint32(mean + float64(binary.BigEndian.Uint32(p[34:]))/(1<<32))
}

func (c *contents) uploadKey(p photo) block.UploadKey {
	return block.UploadKeyOf(c.deviceKey, identity.FromSeed([32]byte(p[:])))
}

func nameOf(i int) string { return format.KindObject + workload.PlantedName(i) }

// seal makes the record of one photo, as rclone would have stored it.
func (c *contents) seal(i int, upload block.UploadID) (record.Record, error) {
	p := c.photo(i)
	segment := format.Segment{
		Upload: upload, Key: seal.Key(p[:]), Size: workload.PlantedSize, Volumes: []format.VolumeRun{{Volume: p.volume()}},
	}
	attributes := format.Attributes{"content-type": "image/jpeg", "x-amz-meta-mtime": "1790000000.123456789"}
	return format.Seal(c.keys, seal.KeyID{}, record.Stamp{Counter: 1, Tie: binary.BigEndian.Uint64(p[40:])}, format.Content{
		Summary: format.Summary{Name: nameOf(i), Size: segment.Size, MD5: [16]byte(p[48:]), Modified: modified},
		Detail:  format.Detail{Attributes: attributes, Segments: []format.Segment{segment}},
	})
}

// order lists the photos' numbers by their hashed names, as the index keeps them. It takes 8 bytes for each.
func (c *contents) order(ctx context.Context) ([]place, error) {
	places := make([]place, c.records)
	err := inParallel(ctx, c.records, func(i int) error {
		name := c.keys.Name(nameOf(i))
		places[i] = place{binary.BigEndian.Uint32(name[:]), uint32(i)}
		return nil
	})
	slices.SortFunc(places, func(a, b place) int { return cmp.Compare(a.prefix, b.prefix) })
	return places, err
}

type place struct{ prefix, photo uint32 }

// sign makes the records at some places, and adds them to a tally.
func (c *contents) sign(ctx context.Context, places []place, tally *record.Tally) ([]record.Item, error) {
	items := make([]record.Item, len(places))
	err := inParallel(ctx, len(places), func(at int) error {
		i := int(places[at].photo)
		sealed, err := c.seal(i, c.uploadKey(c.photo(i)).ID)
		if err == nil {
			items[at], err = record.Sign(c.secret, c.bucket, sealed, 1, nil)
		}
		return err
	})
	if c.hasSnapshot() {
		for _, item := range items {
			tally.Add(item.Key, item.Stamp)
		}
	}
	return items, err
}

func (c *contents) hasSnapshot() bool { return c.records >= snapshot.MinRecords }

// entry is the first line of the bucket's listing at or after a name.
func (c *contents) entry(_ context.Context, from string) (sorted.Entry, bool, error) {
	i := sort.Search(c.records, func(i int) bool { return nameOf(i) >= from })
	if i == c.records {
		return sorted.Entry{}, false, nil
	}
	sealed, err := c.seal(i, block.UploadID{}) // a summary names no upload
	if err != nil {
		return sorted.Entry{}, false, err
	}
	summary, err := format.OpenSummary(c.keys, sealed.Entry)
	summary.Name = ""
	return sorted.Entry{Name: nameOf(i), Value: summary.Encode()}, true, err
}

// manifest is the least of what package listing seals into a snapshot's head.
type manifest struct {
	Format int    `cbor:"1,keyasint"`
	Series int    `cbor:"2,keyasint"`
	Set    []byte `cbor:"3,keyasint"`
}

// list makes the snapshot that the owner's gateway would have left with the seats, for records with this digest.
func (c *contents) list(ctx context.Context, sum record.Sum, storePack func(context.Context, []byte) error) (snapshot.Snapshot, error) {
	pages := &sorted.Pages{Bucket: c.bucket.ID(), Keys: c.keys, Cache: sorted.NewCache(4 << 20), Store: storePack}
	set, err := pages.Write(ctx, c.entry)
	if err != nil {
		return snapshot.Snapshot{}, err
	}
	head, m := snapshot.Root{Number: 1, Device: c.deviceKey, Sum: sum}, manifest{Format: 1, Series: 1}
	m.Set, head.Packs = set.Encode()
	salt := c.bucket.Salt[:]
	sealed, err := c.keys.Seal(seal.KeyID{}, slices.Concat([]byte("listing manifest "), salt), codec.Marshal(m))
	head.Sealed = slices.Concat(salt, sealed)
	return snapshot.Sign(c.secret, c.bucket.ID(), head), err
}
