package rescue

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"

	"go.etcd.io/bbolt"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/bucket/listing"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/object"
)

var viewForm = regexp.MustCompile(`-(` + newestView + `|` + othersView + `)-([0-9a-f]{8})$`)

// view is one of the read-only buckets that show a file.
type view struct {
	*file
	objects *object.Gateway
	kind    string
}

// viewNamed returns nil if the name is that of an ordinary bucket. Each use of one begins here, so it fails if the device
// may not use those yet.
func (s *Service) viewNamed(name string) (*view, error) {
	parts := viewForm.FindStringSubmatch(name)
	if parts == nil {
		return nil, s.AwaitCompared()
	}
	kind, tag := parts[1], parts[2]
	f, err := s.open(tag, nil)
	if errors.Is(err, os.ErrNotExist) {
		return nil, s.AwaitCompared()
	}
	var a about
	if err == nil {
		a, err = f.about()
	}
	if err != nil {
		return nil, unavailable(err)
	}
	if a.Views == 0 || viewName(a.Name, kind, tag) != name {
		return nil, nil
	}
	return &view{file: f, objects: s.Objects, kind: kind}, nil
}

func unavailable(err error) error { return fmt.Errorf("%w: %w", object.ErrUnavailable, err) }

// read gives do a way to find the first object whose key is from or later. Past the end, its key is empty.
func (v *view) read(do func(seek func(from string) (string, format.Content, error)) error) error {
	err := v.view(func(tx *bbolt.Tx) error {
		a, err := aboutIn(tx)
		if err != nil {
			return err
		}
		keySize := len(keyOf(found.Version{})) // see fillViews
		shown := tx.Bucket(viewTable(v.kind, a.Views)).Cursor()
		return do(func(from string) (string, format.Content, error) {
			key, at := shown.Seek([]byte(from))
			if key == nil {
				return "", format.Content{}, nil
			}
			version, err := v.decode(tx.Bucket(recordsTable).Get(at[:keySize]))
			if err != nil {
				return "", format.Content{}, err
			}
			content, err := format.Open(v.keys, version.Record)
			if err == nil && len(at) > keySize && at[keySize] > 0 {
				content = content.Versions()[at[keySize]]
			}
			content.Summary.Label = format.Label{} // a view has no versions
			return string(key), content, err
		})
	})
	if err != nil {
		return unavailable(err)
	}
	return nil
}

func (v *view) stat(objects *object.Gateway, key string) (object.Object, error) {
	var first string
	var content format.Content
	err := v.read(func(seek func(string) (string, format.Content, error)) (err error) {
		first, content, err = seek(key)
		return err
	})
	if err != nil {
		return object.Object{}, err
	}
	if first == "" || first != key {
		return object.Object{}, object.ErrNoKey
	}
	return objects.Loose(v.bucket, key, content), nil
}

func (v *view) list(ctx context.Context, q object.Query) (object.Page, error) {
	var listed listing.Page
	err := v.read(func(seek func(string) (string, format.Content, error)) (err error) {
		listed, err = listing.PageOf(ctx, func(_ context.Context, from string) (format.Summary, bool, error) {
			if from[:len(format.KindObject)] != format.KindObject { // it lies past every object
				return format.Summary{}, false, nil
			}
			key, content, err := seek(from[len(format.KindObject):])
			content.Summary.Name = format.KindObject + key
			return content.Summary, key != "", err
		}, q)
		return err
	})
	page := object.Page{Prefixes: listed.Prefixes, Truncated: listed.Truncated, Next: listed.Next}
	for _, s := range listed.Objects {
		o := v.objects.Loose(v.bucket, s.Name[len(format.KindObject):], format.Content{Summary: s})
		page.Objects = append(page.Objects, o.Summary)
	}
	return page, err
}
