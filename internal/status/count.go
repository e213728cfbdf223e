package status

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/usage"
)

const (
	// countedObjects of a bucket are listed in one call. Unless the report is a full one, a larger bucket is sampled.
	countedObjects = 3000
	// countWidth buckets are counted at once.
	countWidth = 16
)

// objectName has a version only if it names one that is not current.
type objectName struct{ bucket, key, version string }

func (n objectName) String() string {
	if n.version != "" {
		return n.bucket + "/" + n.key + " (version " + n.version + ")"
	}
	return n.bucket + "/" + n.key
}

// oldVersions passes visit a bucket's versions that have blocks and are not current, from so many pages.
func (c *census) oldVersions(ctx context.Context, bucket string, pages int, visit func([]objectName) error) error {
	versioning, err := c.cfg.Objects.Versioning(ctx, bucket)
	page := object.VersionPage{Truncated: versioning.Status != object.Unversioned}
	for ; err == nil && page.Truncated && pages > 0; pages-- {
		query := object.VersionQuery{Query: object.Query{After: page.Next, Max: 1000}, AfterVersion: page.NextVersion}
		page, err = c.cfg.Objects.ListVersions(ctx, bucket, query)
		var names []objectName
		for _, v := range page.Versions {
			if !v.Latest && v.Size > 0 {
				names = append(names, objectName{bucket, v.Key, v.VersionID})
			}
		}
		if err == nil {
			err = visit(names)
		}
	}
	if gone(err) {
		return nil
	}
	return err
}

// countAll counts every object, and passes visit those that have blocks.
func (c *census) countAll(ctx context.Context, buckets []object.Bucket, visit func([]objectName) error) error {
	for _, b := range buckets {
		for page := (object.Page{Truncated: true}); page.Truncated; {
			var err error
			page, err = c.cfg.Objects.List(ctx, b.Name, object.Query{After: page.Next, Max: 1000})
			if err != nil && !gone(err) {
				return err
			}
			c.shutOut = c.shutOut || errors.Is(err, object.ErrDenied)
			for names := range slices.Chunk(c.count(b, page.Objects, 1), sampleObjects) {
				if err := visit(names); err != nil {
					return err
				}
			}
		}
		if err := c.oldVersions(ctx, b.Name, math.MaxInt, visit); err != nil {
			return err
		}
	}
	return nil
}

// countSome counts the objects of small buckets, and estimates those of large ones. It draws some that have blocks.
func (c *census) countSome(ctx context.Context, buckets []object.Bucket) ([]objectName, error) {
	var (
		mu                    sync.Mutex
		own, shared, versions reservoir // apart, or the many would hide the loss of the member's own few
	)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(countWidth)
	for _, b := range buckets {
		group.Go(func() error {
			objects, weight, err := c.sample(ctx, b.Name)
			if err != nil && !gone(err) {
				return err
			}
			var old []objectName
			if err := c.oldVersions(ctx, b.Name, 1, func(names []objectName) error {
				old = names
				return nil
			}); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			c.shutOut = c.shutOut || errors.Is(err, object.ErrDenied)
			c.Estimated = c.Estimated || weight > 1
			drawing := &own
			if b.Shared {
				drawing = &shared
			}
			drawing.add(c.count(b, objects, weight), weight)
			versions.add(old, 1)
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(own.names(), shared.names(), versions.names()), err
}

// sample returns some of a bucket's objects, and how many each stands for. That is one only if they are all.
func (c *census) sample(ctx context.Context, bucket string) (_ []object.Summary, weight float64, _ error) {
	page, err := c.cfg.Objects.List(ctx, bucket, object.Query{Max: countedObjects})
	if err != nil || !page.Truncated {
		return page.Objects, 1, err
	}
	objects, weight, err := c.cfg.Objects.Sample(ctx, bucket)
	if err != nil || weight*float64(len(objects)) > countedObjects {
		return objects, weight, err
	}
	// Nearly all the records are of deletions, and the listing has shown more than the sample does.
	return page.Objects, (countedObjects + 1.0) / countedObjects, nil
}

// count adds objects that each stand for so many, and returns the names of those that have blocks.
func (c *census) count(b object.Bucket, objects []object.Summary, weight float64) (names []objectName) {
	var bytes, used int64
	for _, o := range objects {
		bytes += o.Size
		if o.Size == 0 {
			c.someEmpty = true
			continue
		}
		if !o.Others && !b.OwnerGone {
			used += usage.Charge(o.Size)
		}
		names = append(names, objectName{bucket: b.Name, key: o.Key})
	}
	c.Objects += int64(weight * float64(len(objects)))
	c.Bytes += int64(weight * float64(bytes))
	if b.Shared {
		c.Shared.Objects += int64(weight * float64(len(objects)))
		c.Shared.Bytes += int64(weight * float64(bytes))
	}
	c.Used += int64(weight * float64(used))
	return names
}

// reservoir is an even sample of the objects that its names stand for. Each name draws a time, which is the sooner the
// more objects it stands for, and the soonest are kept.
type reservoir []drawn

type drawn struct {
	name objectName
	time float64
}

func (r *reservoir) add(names []objectName, weight float64) {
	for _, name := range names {
		*r = append(*r, drawn{name, rand.ExpFloat64() / weight})
	}
	slices.SortFunc(*r, func(a, b drawn) int { return cmp.Compare(a.time, b.time) })
	*r = (*r)[:min(len(*r), sampleObjects)]
}

func (r reservoir) names() (names []objectName) {
	for _, d := range r {
		names = append(names, d.name)
	}
	return names
}
