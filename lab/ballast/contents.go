package ballast

import (
	"bytes"
	"context"
	"crypto/sha512"
	"encoding/binary"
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
	// signedAtOnce is how many records make a task, so that a large bucket uses every core.
	signedAtOnce = 1000
	modified     = 1_790_000_000_000 // in milliseconds
)

// contents is what the seats of a bucket hold. It follows from the bucket alone, as the machines of a run must
// plant the same bytes.
type contents struct {
	bucket record.Bucket
	secret identity.Secret
	device identity.Key
	keys   *seal.Bucket

	items    []record.Item  // in the order of their hashed names
	entries  []sorted.Entry // in the order of their keys
	snapshot snapshot.Snapshot
	packs    [][]byte
}

func write(ctx context.Context, b Bucket) (*contents, error) {
	c := &contents{
		bucket: b.identity(), secret: b.secret(), device: identity.FromSeed(b.Owner.Device).Key(),
		items: make([]record.Item, b.Records), entries: make([]sorted.Entry, b.Records),
	}
	c.keys = seal.NewMember(c.secret).Own(c.bucket.Salt)
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for first := 0; first < b.Records && ctx.Err() == nil; first += signedAtOnce {
		tasks.Go(func() error {
			for i := first; i < min(first+signedAtOnce, b.Records); i++ {
				if err := c.sign(i); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	slices.SortFunc(c.items, func(a, b record.Item) int { return bytes.Compare(a.Key.Name[:], b.Key.Name[:]) })
	if b.Records < snapshot.MinRecords || ctx.Err() != nil {
		return c, ctx.Err()
	}
	return c, c.list(ctx)
}

// sign makes the record of one photo, as rclone would have stored it.
func (c *contents) sign(i int) error {
	name := format.KindObject + workload.PlantedName(i)
	drawn := sha512.Sum512(binary.BigEndian.AppendUint64(c.bucket.Salt[:], uint64(i)))
	// Uploads sort as their records do, so a commit changes few pages of the table that counts them.
	upload := block.UploadID(c.keys.Name(name)).For(c.device)
	volume := block.Volume(binary.BigEndian.Uint16(drawn[32:]) % layout.Volumes)
	segment := format.Segment{
		Upload: upload, Key: seal.Key(drawn[:]), Size: workload.PlantedSize, Volumes: []format.VolumeRun{{Volume: volume}},
	}
	attributes := format.Attributes{"content-type": "image/jpeg", "x-amz-meta-mtime": "1790000000.123456789"}
	sealed, err := format.Seal(c.keys, seal.KeyID{}, record.Stamp{Counter: 1, Tie: binary.BigEndian.Uint64(drawn[40:])}, format.Content{
		Summary: format.Summary{Name: name, Size: segment.Size, MD5: [16]byte(drawn[48:]), Modified: modified},
		Detail:  format.Detail{Attributes: attributes, Segments: []format.Segment{segment}},
	})
	if err != nil {
		return err
	}
	c.items[i], err = record.Sign(c.secret, c.bucket, sealed, 1, nil)
	if err != nil {
		return err
	}
	summary, err := format.OpenSummary(c.keys, sealed.Entry)
	summary.Name = ""
	c.entries[i] = sorted.Entry{Name: name, Value: summary.Encode()}
	return err
}

// manifest is the least of what package listing seals into a snapshot's head.
type manifest struct {
	Format int    `cbor:"1,keyasint"`
	Series int    `cbor:"2,keyasint"`
	Set    []byte `cbor:"3,keyasint"`
}

// list makes the snapshot that the owner's gateway would have left with the seats.
func (c *contents) list(ctx context.Context) error {
	pages := &sorted.Pages{Bucket: c.bucket.ID(), Keys: c.keys, Cache: sorted.NewCache(4 << 20)}
	pages.Store = func(_ context.Context, pack []byte) error {
		c.packs = append(c.packs, pack)
		return nil
	}
	set, err := pages.Write(ctx, func(_ context.Context, from string) (sorted.Entry, bool, error) {
		i := sort.Search(len(c.entries), func(i int) bool { return c.entries[i].Name >= from })
		if i == len(c.entries) {
			return sorted.Entry{}, false, nil
		}
		return c.entries[i], true, nil
	})
	if err != nil {
		return err
	}
	head, m := snapshot.Head{Number: 1, Device: c.device}, manifest{Format: 1, Series: 1}
	m.Set, head.Packs = set.Encode()
	var tally record.Tally
	for _, item := range c.items {
		tally.Add(item.Key, item.Stamp)
	}
	head.Sum = tally.Sum()
	salt := c.bucket.Salt[:]
	sealed, err := c.keys.Seal(seal.KeyID{}, slices.Concat([]byte("listing manifest "), salt), codec.Marshal(m))
	head.Sealed = slices.Concat(salt, sealed)
	c.snapshot = snapshot.Sign(c.secret, c.bucket.ID(), head)
	return err
}
