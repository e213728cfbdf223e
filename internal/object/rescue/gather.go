package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/mesh/identity"
)

// Sources says from where a bucket's records were gathered.
type Sources struct {
	Laptops []identity.Key          `json:"laptops"`
	Failed  map[identity.Key]string `json:"failed,omitempty"` // why a laptop's copy was not read to the end
}

// readOf leaves out the copies that were not read to the end.
func (s Sources) readOf(copies []found.Copy) []found.Copy {
	return slices.DeleteFunc(slices.Clone(copies), func(c found.Copy) bool { return s.Failed[c.Laptop.Key] != "" })
}

// errFile marks a failure of this device's own disk, after which no other laptop need be tried.
var errFile = errors.New("this device cannot store the found records")

// fileError marks an error as one of those.
func fileError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", errFile, err)
}

// gather adds the copies to the bucket's file, one after another, so that no record is fetched twice.
func (s *Service) gather(ctx context.Context, bucket index.Bucket, copies []found.Copy) (*file, Sources, error) {
	return s.gatherBy(ctx, bucket, copies, func(f *file, c found.Copy) error {
		return f.readAll(c, func(r reading) error { return s.laptops.Read(ctx, c, f.has, f.taker(r)) })
	})
}

// gatherPolicy is gather for the bucket's policy alone.
func (s *Service) gatherPolicy(ctx context.Context, bucket index.Bucket, copies []found.Copy) (*file, error) {
	f, _, err := s.gatherBy(ctx, bucket, copies, func(f *file, c found.Copy) error {
		return s.laptops.ReadPolicy(ctx, c, f.taker(reading{Copy: c}))
	})
	return f, err
}

func (f *file) taker(from reading) func(found.Page) error {
	return func(page found.Page) error { return fileError(f.add(from, page)) }
}

func (s *Service) gatherBy(ctx context.Context, bucket index.Bucket, copies []found.Copy,
	read func(*file, found.Copy) error) (*file, Sources, error) {
	sources := Sources{Failed: map[identity.Key]string{}}
	f, err := s.fileOf(bucket)
	if err != nil {
		return nil, sources, err
	}
	for _, c := range copies {
		err := read(f, c)
		switch {
		case errors.Is(err, errFile), ctx.Err() != nil:
			return nil, sources, cmp.Or(ctx.Err(), err)
		case err != nil:
			sources.Failed[c.Laptop.Key] = err.Error()
		case !slices.Contains(sources.Laptops, c.Laptop.Key):
			sources.Laptops = append(sources.Laptops, c.Laptop.Key)
		}
	}
	return f, sources, nil
}
