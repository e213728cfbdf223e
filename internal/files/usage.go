package files

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/object"
)

// largestParts is how many of a folder's parts a Usage names.
const largestParts = 5

// Tally counts files.
type Tally struct {
	Files int64 `json:"files"`
	Bytes int64 `json:"bytes"`
}

func (t *Tally) add(o object.Summary) {
	if !strings.HasSuffix(o.Key, "/") {
		t.Files++
	}
	t.Bytes += o.Size
}

// Usage is what takes the member's own space in a folder. What other members have added takes theirs.
type Usage struct {
	Tally
	Largest []Part `json:"largest"`
}

// Part is a file or a folder that lies directly in another folder.
type Part struct {
	Name string `json:"name"`
	Tally
}

// Usage lists the whole folder.
func (s *Service) Usage(ctx context.Context, folder Path) (Usage, error) {
	u := Usage{Largest: []Part{}}
	var part Part // its files are listed one after another
	err := s.walk(ctx, folder, func(o object.Summary) error {
		if o.Others {
			return nil
		}
		name := strings.SplitAfterN(o.Key[len(folder.Key):], "/", 2)[0]
		if name != part.Name {
			u.rank(part)
			part = Part{Name: name}
		}
		part.add(o)
		u.add(o)
		return nil
	})
	u.rank(part)
	return u, err
}

func (u *Usage) rank(part Part) {
	if part.Bytes == 0 {
		return
	}
	u.Largest = append(u.Largest, part)
	slices.SortStableFunc(u.Largest, func(a, b Part) int { return cmp.Compare(b.Bytes, a.Bytes) })
	u.Largest = u.Largest[:min(len(u.Largest), largestParts)]
}
