package rescue

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/codec"
)

// A file is shown as two buckets, whose names have one of these words. Each has a table, from its keys to the keys
// of recordsTable.
const (
	newestView = "found"
	othersView = "other"

	maxBucketName = 63
)

// viewName is at most maxBucketName long. It ends in part of the bucket's id, so it hides no bucket of the member's.
func viewName(name, view, tag string) string {
	suffix := "-" + view + "-" + tag
	stem := name[:min(len(name), maxBucketName-len(suffix))]
	return cmp.Or(strings.TrimRight(stem, "."), "unnamed") + suffix
}

func viewTable(view string, number uint64) []byte { return fmt.Append(nil, view, number) }

// show makes the file's views anew. Clients see the earlier ones until both are whole.
func (s *Service) show(ctx context.Context, rules judge, report *Found) error {
	f := rules.file
	j, err := s.prepare(&rules)
	if err != nil {
		return err
	}
	a, err := f.about()
	if err != nil {
		return err
	}
	a.Name, a.Views = cmp.Or(report.Name, a.Name), a.Views+1
	report.Shown = viewName(a.Name, newestView, tagOf(f.bucket))
	report.Others = viewName(a.Name, othersView, tagOf(f.bucket))
	// An attempt that was cut off may have left tables under this number.
	if err := f.db.Update(func(tx *bbolt.Tx) error { return dropViews(tx, a.Views) }); err != nil {
		return err
	}
	report.Tally, err = j.tally(ctx, func(batch []history) error {
		return f.db.Update(func(tx *bbolt.Tx) error { return fillViews(tx, a.Views, batch) })
	})
	if err != nil {
		return err
	}
	return f.db.Update(func(tx *bbolt.Tx) error { return errors.Join(dropViews(tx, a.Views-1), a.put(tx)) })
}

func dropViews(tx *bbolt.Tx, number uint64) error {
	for _, view := range []string{newestView, othersView} {
		err := tx.DeleteBucket(viewTable(view, number))
		if err != nil && !errors.Is(err, bolterrors.ErrBucketNotFound) {
			return err
		}
	}
	return nil
}

func fillViews(tx *bbolt.Tx, number uint64, batch []history) error {
	newest, err := tx.CreateBucketIfNotExists(viewTable(newestView, number))
	if err != nil {
		return err
	}
	others, err := tx.CreateBucketIfNotExists(viewTable(othersView, number))
	if err != nil {
		return err
	}
	for _, h := range batch {
		key, _ := h[0].objectKey()
		shown := h.newest()
		for i, o := range h {
			// A table's value is the record's key, and then the version's place among those in the record.
			for place, v := range o.Versions() {
				at := append(o.key(), byte(place)) //nolint:gosec // a summary has room for fewer than 256
				switch {
				case v.Summary.IsMarker():
				case i == shown && place == 0 && o.isObject():
					err = newest.Put([]byte(key), at)
				default:
					err = others.Put([]byte(o.label(key, v, h.isWithheld(i))), at)
				}
				if err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// label is the key under which a version that is not the newest is shown.
func (o opened) label(key string, v format.Content, withheld bool) string {
	prefix := "older/"
	if withheld {
		prefix = "doubted/"
	}
	unique := o.key()
	unique = unique[len(unique)-16:][:6]
	// Several records can have one S3 version, which is shown once. A thief's other contents under its ID are not it.
	if o.IsVersioned() {
		sum := sha256.Sum256(codec.Marshal([]any{v.ID(), v.Detail.Segments}))
		unique = sum[:len(unique)]
	}
	suffix := fmt.Sprintf("~%s~%x", v.Summary.Time().Format("2006-01-02T150405Z"), unique)
	if room := format.MaxKey - len(prefix) - len(suffix); len(key) > room {
		key = strings.ToValidUTF8(key[:room], "")
	}
	return prefix + key + suffix
}
