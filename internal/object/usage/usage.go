// Package usage measures what takes a member's space.
//
// It reads each bucket's history, which has the objects, their old versions, deleted ones that are kept, and the parts
// of unfinished uploads. That comes in the order of hashed names, so its start is a fair sample, and how far the sample
// reaches among the hashes tells how many there are. A bucket of any size thus takes a few calls.
package usage

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/seal"
)

// Effort is how many names of each bucket are looked at.
type Effort int

// The efforts. Every device makes a Glance each day, so that leaves out other members' buckets. Each of those can have
// thousands of guests.
const (
	Glance Effort = 200
	Sample Effort = 3000
	Exact  Effort = math.MaxInt
)

const parallelBuckets = 8

var errSampled = errors.New("the sample is complete")

// Use counts only what this member has uploaded. What guests have added takes their own quota.
type Use struct {
	Objects    int64 `json:"objects"`
	Bytes      int64 `json:"bytes"`            // of those objects
	Versions   int64 `json:"versions_bytes"`   // of their older S3 versions
	Unfinished int64 `json:"unfinished_bytes"` // of uploads in parts that have not been completed
	Tiles      int64 `json:"tiles_bytes"`      // of the page's thumbnails and previews, in an own bucket
	// Charged is about what those four take of the quota, which counts whole pages of disk.
	Charged int64 `json:"used_bytes"`
	// Kept is what has been deleted or overwritten, and can be brought back. It has room of its own.
	Kept      int64 `json:"kept_bytes"`
	Estimated bool  `json:"estimated,omitempty"` // from a sample
}

// add takes the other so many times.
func (u *Use) add(other Use, times float64) {
	scale := func(n int64) int64 { return int64(times * float64(n)) }
	u.Objects += scale(other.Objects)
	u.Bytes += scale(other.Bytes)
	u.Versions += scale(other.Versions)
	u.Unfinished += scale(other.Unfinished)
	u.Tiles += scale(other.Tiles)
	u.Charged += scale(other.Charged)
	u.Kept += scale(other.Kept)
	u.Estimated = u.Estimated || other.Estimated || times != 1
}

func (u *Use) addObject(size int64) {
	u.Objects++
	u.Bytes += size
	u.Charged += Charge(size)
}

// Charge is about what laptops count for an object: each of its blocks in whole pages of disk.
func Charge(size int64) int64 {
	const plainBlock = 1 << 20
	total := size / plainBlock * store.Footprint(block.MaxSize)
	rest := int(size % plainBlock)
	if rest > 0 {
		total += store.Footprint(seal.SealedSize(rest))
	}
	return total
}

// Bucket is the member's use of one.
type Bucket struct {
	Name    string `json:"name"`
	Shared  bool   `json:"shared,omitempty"` // another member owns it, so only its current objects can be seen
	Deleted bool   `json:"deleted,omitempty"`
	// OwnerGone says that a shared one has lost its owner. Nothing in it can be deleted, so it takes no quota.
	OwnerGone bool   `json:"owner_gone,omitempty"`
	Failure   string `json:"failure,omitempty"` // why it could not be measured
	// Cause is that failure, which the node puts in Plain as the page would say it.
	Cause error  `json:"-"`
	Plain string `json:"plain,omitempty"`
	Use
}

// Member is the use of all buckets, the largest first.
type Member struct {
	Total   Use      `json:"total"`
	Buckets []Bucket `json:"buckets"`
	Unread  int      `json:"unread,omitempty"` // buckets that the total leaves out, as they could not be measured
}

// Measure fails only if the buckets cannot be listed.
func Measure(ctx context.Context, objects *object.Gateway, effort Effort) (m Member, err error) {
	m.Buckets, err = listBuckets(ctx, objects)
	if err != nil {
		return m, err
	}
	if effort == Glance {
		m.Buckets = slices.DeleteFunc(m.Buckets, func(b Bucket) bool { return b.Shared })
	}
	var measuring errgroup.Group
	measuring.SetLimit(parallelBuckets)
	for i := range m.Buckets {
		b := &m.Buckets[i]
		measure := b.measureOwn
		if b.Shared {
			measure = b.measureShared
		}
		measuring.Go(func() error {
			err := measure(ctx, objects, effort)
			ended := errors.Is(err, object.ErrNoBucket) || b.Shared && errors.Is(err, object.ErrDenied)
			if ended {
				b.Deleted = true
			} else if err != nil {
				b.Failure, b.Cause = err.Error(), err
			}
			return ctx.Err()
		})
	}
	if err := measuring.Wait(); err != nil {
		return m, err
	}
	m.Buckets = slices.DeleteFunc(m.Buckets, func(b Bucket) bool { return b.Deleted && b.Charged+b.Kept == 0 })
	slices.SortFunc(m.Buckets, func(a, b Bucket) int {
		return cmp.Or(cmp.Compare(b.Charged+b.Kept, a.Charged+a.Kept), strings.Compare(a.Name, b.Name))
	})
	for _, b := range m.Buckets {
		m.Total.add(b.Use, 1)
		if b.Failure != "" {
			m.Unread++
		}
	}
	return m, nil
}

func listBuckets(ctx context.Context, objects *object.Gateway) ([]Bucket, error) {
	listed, err := objects.Buckets(ctx)
	if err != nil {
		return nil, err
	}
	withPast, err := objects.BucketsWithPast(ctx)
	buckets := []Bucket{}
	for _, name := range withPast {
		buckets = append(buckets, Bucket{Name: name})
	}
	for _, b := range listed {
		_, named := slices.BinarySearch(withPast, b.Name)
		if !named {
			buckets = append(buckets, Bucket{Name: b.Name, Shared: b.Shared, OwnerGone: b.OwnerGone})
		}
	}
	return buckets, err
}

func (b *Bucket) measureOwn(ctx context.Context, objects *object.Gateway, effort Effort) error {
	past, err := objects.Past(ctx, b.Name)
	if err != nil {
		return err
	}
	past.WithParts = true
	c := counter{
		left: effort, times: 1,
		charged: map[block.UploadID]bool{}, kept: map[block.UploadID]int64{},
	}
	err = past.Walk(ctx, index.HistoryQuery{}, c.read)
	if err != nil && !errors.Is(err, errSampled) {
		return err
	}
	c.Versions = max(c.Versions, 0)
	b.Deleted = !past.Exists
	b.add(c.Use, c.times)
	return nil
}

// counter reads one bucket's history.
type counter struct {
	Use
	left  Effort
	times float64 // that the bucket is as large as what was read

	newer *object.Version // the last that was read, if it has the present name
	// Copies and undos name the blocks of earlier uploads, which take room only once.
	charged map[block.UploadID]bool
	kept    map[block.UploadID]int64 // the sizes of those that no standing version is known to name
}

func (c *counter) read(versions []object.Version) error {
	for _, v := range versions {
		name := v.Record.Entry.Name
		if c.newer != nil && c.newer.Record.Entry.Name != name {
			c.newer = nil
			c.left--
		}
		if c.left == 0 {
			c.times = math.MaxUint64 / float64(max(binary.BigEndian.Uint64(name[:]), 1<<40))
			return errSampled
		}
		c.count(v)
		c.newer = &v
	}
	return nil
}

func (c *counter) count(v object.Version) {
	// A version is its uploader's, whoever has written its record since. Listings go by the same mark.
	if v.Unreadable || v.Setting || v.Deleted() || v.Marker || v.Content().Summary.Guest != 0 {
		return
	}
	if !v.Stands() {
		replaced := v.Since != index.Since{} || v.Leftover // otherwise its write failed
		if replaced && !v.Part && !v.Tile && (c.newer == nil || !c.newer.Spares(v)) {
			c.keep(v)
		}
		return
	}
	c.charge(v)
	switch {
	case v.Part:
		c.Unfinished += v.Size
	case v.Tile:
		c.Tiles += v.Size
	case v.Filed:
		c.Versions += v.Size
	default:
		c.Objects++
		c.Bytes += v.Size
		if v.IsFiledToo() { // and that record passes for an older version's
			c.Versions -= v.Size
		}
	}
}

func (c *counter) charge(v object.Version) {
	for _, s := range v.Content().Detail.Segments {
		if !c.charged[s.Upload] {
			c.charged[s.Upload] = true
			c.Charged += Charge(s.Size)
			c.Kept -= c.kept[s.Upload]
		}
	}
}

func (c *counter) keep(v object.Version) {
	for _, s := range v.Content().Detail.Segments {
		if !c.charged[s.Upload] {
			c.Kept += s.Size - c.kept[s.Upload]
			c.kept[s.Upload] = s.Size
		}
	}
}

func (b *Bucket) measureShared(ctx context.Context, objects *object.Gateway, effort Effort) error {
	add := func(listed []object.Summary, times float64) {
		var own Use
		for _, o := range listed {
			if !o.Others {
				own.addObject(o.Size)
			}
		}
		if b.OwnerGone {
			own.Charged = 0
		}
		b.add(own, times)
	}
	if effort != Exact {
		sample, times, err := objects.Sample(ctx, b.Name)
		if err == nil {
			add(sample, times)
		}
		return err
	}
	query := object.Query{Max: 1000}
	for {
		page, err := objects.List(ctx, b.Name, query)
		add(page.Objects, 1)
		if err != nil || !page.Truncated {
			return err
		}
		query.After = page.Next
	}
}
