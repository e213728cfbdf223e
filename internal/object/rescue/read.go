package rescue

import (
	"context"

	"keyroute.example/keyroute/mesh/identity"
)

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
	Name     string `json:"name"`     // empty if no record says it
	Replaced bool   `json:"replaced"` // a restore has given the name to another bucket
	Shown    string `json:"shown"`    // the read-only bucket with the newest version of each key
	Others   string `json:"others"`   // the one with all other versions
	Sources
	Tally
}

// Read gathers the member's records from every laptop that answers, and shows them through Store.
func (s *Service) Read(ctx context.Context, q ReadRequest) (result ReadResult, _ error) {
	s.acting.Lock()
	defer s.endAction()
	inv, err := s.takeInventory(ctx, q.Bucket)
	if err != nil {
		return result, err
	}
	result.Silent = keysOf(inv.Silent)
	for _, bucket := range inv.buckets() {
		m := inv.meanings[bucket]
		if q.Bucket != "" && m.name != q.Bucket {
			continue
		}
		f, sources, err := s.gather(ctx, bucket, inv.copies[bucket])
		if err != nil {
			return result, err
		}
		j, err := s.judgeOf(f, q.WithDoubted)
		if err != nil {
			return result, err
		}
		if read, err := j.wasRead(ctx); err != nil {
			return result, err
		} else if !read {
			continue
		}
		report := Found{Name: m.name, Replaced: s.isReplaced(inv, bucket), Sources: sources}
		if err := s.show(ctx, judge{file: f, withDoubted: q.WithDoubted, onlyReads: true}, &report); err != nil {
			return result, err
		}
		result.Buckets = append(result.Buckets, report)
	}
	return result, nil
}
