package listing

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
)

// slowBucket takes a second for each record. It has a hundred markers in each folder, and then the live keys.
func slowBucket(folders []string, live ...string) seeker {
	var records []format.Summary
	for _, folder := range folders {
		for i := range 100 {
			name := fmt.Sprint(format.KindObject, folder, i)
			records = append(records, format.Summary{Name: name, Label: format.Label{Marker: true}})
		}
	}
	for _, key := range live {
		records = append(records, format.Summary{Name: format.KindObject + key})
	}
	slices.SortFunc(records, func(a, b format.Summary) int { return strings.Compare(a.Name, b.Name) })
	return func(_ context.Context, from string) (format.Summary, bool, error) {
		time.Sleep(time.Second)
		i := slices.IndexFunc(records, func(s format.Summary) bool { return s.Name >= from })
		return records[max(i, 0)], i >= 0, nil
	}
}

func TestPagesAmongMarkersEndSoonAndMissNothing(t *testing.T) {
	next := slowBucket([]string{"gone/", "half/", "shown/"}, "a", "half/z", "shown/!", "shown/z", "z")
	for name, c := range map[string]struct {
		query  Query
		wanted []string
	}{
		"keys":          {Query{Max: 1000}, []string{"a", "half/z", "shown/!", "shown/z", "z"}},
		"folders":       {Query{Max: 1000, Delimiter: "/"}, []string{"a", "half/", "shown/", "z"}},
		"one at a time": {Query{Max: 1, Delimiter: "/"}, []string{"a", "half/", "shown/", "z"}},
		"a prefix":      {Query{Max: 1000, Prefix: "a"}, []string{"a"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var got []string
				q := c.query
				q.MayBeShort = true
				for more := true; more; {
					began := time.Now()
					page, err := pageOf(t.Context(), next, q)
					if took := time.Since(began); err != nil || took > 2*markerPatience {
						t.Fatalf("a page took %v: %v", took, err)
					}
					for _, s := range page.Objects {
						got = append(got, strings.TrimPrefix(s.Name, format.KindObject))
					}
					got = append(got, page.Prefixes...)
					more, q.After, q.Inside = page.Truncated, page.Next, page.Inside
				}
				if slices.Sort(got); !slices.Equal(got, c.wanted) {
					t.Fatalf("got %q, want %q", got, c.wanted)
				}
			})
		})
	}
}
