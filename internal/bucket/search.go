package bucket

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
)

// A search is repeated before its bucket is closed, until one look takes under quickLook, but at most earlyLooks times.
const quickLook, earlyLooks = 500 * time.Millisecond, 4

var errHasUploads = errors.New("the bucket has unfinished uploads")

// search looks for objects in a bucket that is to be deleted.
//
// Other devices wait only briefly for a closing, and then keep the bucket. So the search reads the bucket's records
// beforehand. Under the closing, it reads only those that have changed.
type search struct {
	in         *Bucket
	seen       index.Cursor
	unfinished map[string]index.Stamp // the uploads and parts, with stamps for their tombstones
}

func (s *search) note(name string, lookup index.Lookup) error {
	s.unfinished[name] = lookup.Next()
	return nil
}

// prepare searches a bucket that is not closing. It lists the objects before it reads thousands of parts.
func (s *search) prepare(ctx context.Context, p *policy) error {
	_, err := s.look(ctx, p, func(string, index.Lookup) error { return errHasUploads })
	if !errors.Is(err, errHasUploads) {
		return err
	}
	if objects, err := s.in.First(ctx, format.KindObject, "", 1); err != nil || len(objects) > 0 {
		return cmp.Or(err, ErrNotEmpty)
	}
	for range earlyLooks {
		began := time.Now()
		if _, err := s.look(ctx, p, s.note); err != nil || time.Since(began) < quickLook {
			return err
		}
	}
	return nil
}

// look fails if the bucket holds objects, and passes unfinished the records of uploads and parts. Those end with the
// bucket, as do settings and guests' records that do not open.
func (s *search) look(
	ctx context.Context, p *policy, unfinished func(name string, lookup index.Lookup) error,
) (generation uint64, err error) {
	var objection error
	b, record := s.in, index.Record{Entry: index.Entry{Stamp: p.stamp}, Floor: p.floor}
	generation, err = b.Index().Contents(ctx, b.ID, record, &s.seen, b.set.Caller.Place, func(lookup index.Lookup) error {
		c, err := format.Open(b.ownKeys, lookup.Record)
		switch name := c.Summary.Name; {
		case err != nil && !lookup.Guest && !lookup.Record.Entry.Name.IsLockable():
			return err
		case errors.Is(err, seal.ErrLaterFormat) && (!lookup.Guest || b.UnlessJunk(err) != nil):
			return err
		case err != nil:
		case strings.HasPrefix(name, format.KindObject), format.IsVersion(name):
			objection = objectSeen(name)
		case strings.HasPrefix(name, format.KindUpload), strings.HasPrefix(name, format.KindPart):
			objection = unfinished(name, lookup)
		}
		return objection
	})
	return generation, cmp.Or(objection, Explain(err))
}
