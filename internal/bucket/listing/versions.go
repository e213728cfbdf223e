package listing

import (
	"context"
	"strings"

	"keyroute.example/keyroute/internal/bucket/format"
)

// Row is a record of an object or a version, or else a common prefix of some.
type Row struct {
	Key     string
	Grouped bool           // Key is a common prefix
	Summary format.Summary // of the first record that has it, in that case
}

// Rows returns the first q.Max rows of one kind of record, from a name on. It includes delete markers, and ignores
// q.After.
func (b *Bucket) Rows(ctx context.Context, kind, from string, q Query) (rows []Row, err error) {
	prefix := Under(kind, q.Prefix)
	from = max(from, prefix)
	// A walk may start anywhere before from.
	planned := Query{Prefix: prefix[len(kind):], Delimiter: q.Delimiter, Max: q.Max}
	planned.After = from[len(kind):max(len(from)-1, len(kind))]
	err = b.walk(ctx, kind, planned, func(next seeker) error {
		rows = nil
		for at := from; len(rows) < q.Max; {
			s, found, err := next(ctx, at)
			if err != nil || !found || !strings.HasPrefix(s.Name, prefix) {
				return err
			}
			row := Row{Summary: s}
			row.Key, _ = format.KeyOf(s.Name)
			at = s.Name + "\x00"
			if group, grouped := GroupOf(row.Key, q); grouped {
				row.Key, row.Grouped = group, true
				at = Beyond(kind, group)
			}
			rows = append(rows, row)
		}
		return nil
	})
	return rows, err
}

// GroupOf returns the common prefix under which a query shows a key, if any.
func GroupOf(key string, q Query) (string, bool) {
	if !strings.HasPrefix(key, q.Prefix) {
		return "", false
	}
	return commonPrefix(key, q)
}

// Under starts the names of one kind whose keys have a prefix.
func Under(kind, prefix string) string {
	if kind == format.KindVersion {
		return format.VersionsUnder(prefix)
	}
	return kind + prefix
}

// Beyond is the least name above all of those.
func Beyond(kind, prefix string) string { return successor(Under(kind, prefix)) }
