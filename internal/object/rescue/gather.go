package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/mesh/identity"
)

// catalogName is the name of the member's list of buckets, which is a bucket itself.
const catalogName = ""

// ReadRequest asks for found records.
type ReadRequest struct {
	Bucket      string `json:"bucket"`       // empty for all of the member's
	WithDoubted bool   `json:"with_doubted"` // count what a revoked device or a former guest may have forged
}

// ReadResult is what was found.
type ReadResult struct {
	Buckets []Found        `json:"buckets"`
	Silent  []identity.Key `json:"silent"` // laptops that may have more
}

// Found is one bucket, as it is now shown on this device.
type Found struct {
	Name    string                  `json:"name"`   // empty if no record says it
	Shown   string                  `json:"shown"`  // the read-only bucket with the newest version of each key
	Others  string                  `json:"others"` // the one with all other versions
	Laptops []identity.Key          `json:"laptops"`
	Failed  map[identity.Key]string `json:"failed,omitempty"` // why a laptop's copy was not read to the end
	Tally
}

// Read gathers the member's records from every laptop that answers, and shows them through Store.
func (s *Service) Read(ctx context.Context, q ReadRequest) (result ReadResult, _ error) {
	s.acting.Lock()
	defer s.acting.Unlock()
	at, err := s.search(ctx, q.Bucket)
	if err != nil {
		return result, err
	}
	result.Silent = at.silent
	for _, bucket := range at.buckets() {
		name := at.names[bucket]
		if q.Bucket != "" && name != q.Bucket {
			continue
		}
		report := Found{Name: name}
		f, err := s.gather(ctx, bucket, at.copies[bucket], &report)
		if err != nil {
			return result, err
		}
		if err := s.show(ctx, f, q.WithDoubted, &report); err != nil {
			return result, err
		}
		result.Buckets = append(result.Buckets, report)
	}
	return result, nil
}

// whereabouts says which laptops have which of the member's buckets.
type whereabouts struct {
	copies map[index.Bucket][]found.Copy // of all but the catalog
	names  map[index.Bucket]string
	silent []identity.Key
}

// buckets lists them by name.
func (w whereabouts) buckets() []index.Bucket {
	return slices.SortedFunc(maps.Keys(w.copies), func(a, b index.Bucket) int {
		return cmp.Or(cmp.Compare(w.names[a], w.names[b]), cmp.Compare(tagOf(a), tagOf(b)))
	})
}

// search takes the buckets' names from found records too, as the catalog may have no quorum either. guess is a name
// that the member has given, or empty.
func (s *Service) search(ctx context.Context, guess string) (whereabouts, error) {
	search, err := s.laptops.Search(ctx)
	if err != nil {
		return whereabouts{}, err
	}
	at := whereabouts{copies: map[index.Bucket][]found.Copy{}, names: map[index.Bucket]string{}}
	for _, laptop := range search.Silent {
		at.silent = append(at.silent, laptop.Key)
	}
	for _, c := range search.Copies {
		if c.Bucket.Owner == s.member.Key() {
			at.copies[c.Bucket] = append(at.copies[c.Bucket], c)
		}
	}
	catalog := s.bucketNamed(catalogName)
	f, err := s.gather(ctx, catalog, at.copies[catalog], &Found{})
	if err != nil {
		return at, err
	}
	delete(at.copies, catalog)
	names, err := s.listedIn(f)
	for _, name := range append(names, guess) {
		at.names[s.bucketNamed(name)] = name
	}
	return at, err
}

func (s *Service) bucketNamed(name string) index.Bucket {
	return index.Bucket{Owner: s.member.Key(), Salt: s.member.Salt(name)}
}

// listedIn returns every name that a catalog has or once had. A wrong one does no harm: a name counts only for the
// bucket whose salt follows from it.
func (s *Service) listedIn(catalog *file) (names []string, _ error) {
	j, err := s.judgeOf(catalog, true)
	if err != nil {
		return nil, err
	}
	err = catalog.walk(func(batch [][]version) error {
		for _, versions := range batch {
			all, _ := j.open(versions)
			for _, o := range all {
				name, _, _ := strings.Cut(strings.TrimPrefix(o.Summary.Name, format.KindBucket), "/")
				names = append(names, name)
			}
		}
		return nil
	})
	return names, err
}

// errFile marks a failure of this device's own disk, after which no other laptop need be tried.
var errFile = errors.New("this device cannot store the found records")

// gather adds the copies to the bucket's file, one after another, so that no record is fetched twice.
func (s *Service) gather(ctx context.Context, bucket index.Bucket, copies []found.Copy, report *Found) (*file, error) {
	f, err := s.fileOf(bucket)
	if err != nil {
		return nil, err
	}
	report.Failed = map[identity.Key]string{}
	for _, c := range copies {
		err := s.laptops.Read(ctx, c, f.has, func(page found.Page) error {
			if err := f.add(c, page); err != nil {
				return fmt.Errorf("%w: %w", errFile, err)
			}
			return nil
		})
		switch {
		case errors.Is(err, errFile), ctx.Err() != nil:
			return nil, cmp.Or(ctx.Err(), err)
		case err != nil:
			report.Failed[c.Laptop.Key] = err.Error()
		case !slices.Contains(report.Laptops, c.Laptop.Key):
			report.Laptops = append(report.Laptops, c.Laptop.Key)
		}
	}
	return f, nil
}
