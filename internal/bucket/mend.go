package bucket

// A stolen device can write records that do not open. One of them stops every listing of its bucket, and in the catalog
// it stops the listing of buckets. An undo replaces them.

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
)

// HasNewestKey fails on a device that cannot open what the member's other devices write.
func (set *Set) HasNewestKey() error {
	era, _ := set.Eras.Of(set.member.Key())
	_, err := set.member.InEra(era)
	return Explain(err)
}

// Blank replaces a record that does not open with a blank tombstone, as only its hash says which name it has. It
// returns that write's stamp, and a time that is no later than its own. It fails with ErrConflict if the record has
// been replaced meanwhile.
func (b *Bucket) Blank(ctx context.Context, spoilt index.Record) (index.Stamp, time.Time, error) {
	return b.replaceSpoilt(ctx, spoilt, func(s *Slot) (index.Record, error) {
		blank := index.Record{Entry: index.Entry{Name: spoilt.Entry.Name, Stamp: s.Stamp, Deleted: true}}
		blank.Undoes = true
		return blank, nil
	})
}

func (b *Bucket) replaceSpoilt(
	ctx context.Context, spoilt index.Record, next func(*Slot) (index.Record, error),
) (_ index.Stamp, began time.Time, err error) {
	seal := func(s *Slot) (index.Record, uint64, error) {
		if !s.Repeats && s.Current.Record.Entry.Stamp != spoilt.Entry.Stamp {
			return index.Record{}, 0, ErrConflict
		}
		if err := b.staysShut(spoilt); err != nil {
			return index.Record{}, 0, err
		}
		if began.IsZero() {
			began = s.Promised
		}
		r, err := next(s)
		return r, s.Generation, err
	}
	result, err := b.Commit(ctx, Write{Hash: spoilt.Entry.Name, Seal: seal})
	return result.Stamp, began, err
}

// staysShut checks again that a record does not open. It must follow a reservation, which succeeds only once this
// device knows of every era that the seats do.
func (b *Bucket) staysShut(spoilt index.Record) error {
	if err := b.set.HasNewestKey(); err != nil {
		return err
	}
	if _, err := format.Open(b.ownKeys, spoilt); err == nil {
		return errBehind
	}
	return nil
}

// CatalogCheck is what the member's list of buckets holds.
type CatalogCheck struct {
	Lists bool // the life that was asked about

	catalog *Bucket
	spoilt  []spoiltEntry
}

// spoiltEntry is a current record of the catalog that does not open.
type spoiltEntry struct {
	record index.Record
	was    *format.Content // the latest version under its name that does, or nil
}

// CheckCatalog reads the catalog with its past.
func (set *Set) CheckCatalog(ctx context.Context, l Life) (*CatalogCheck, error) {
	catalog := set.Catalog()
	check := &CatalogCheck{catalog: catalog}
	err := catalog.Index().History(ctx, catalog.ID, index.HistoryQuery{}, func(versions []index.Version) error {
		for _, v := range versions {
			check.meet(v, l)
		}
		return nil
	})
	return check, Explain(err)
}

// meet must be passed the versions in the order of the index's history.
func (c *CatalogCheck) meet(v index.Version, l Life) {
	content, err := format.Open(c.catalog.ownKeys, v.Record)
	if err != nil {
		if v.Current && !IsBlank(v.Record) {
			c.spoilt = append(c.spoilt, spoiltEntry{record: v.Record})
		}
		return
	}
	if v.Current && !content.Deleted && content.Summary.Name == l.Entry() {
		c.Lists = true
	}
	if !c.Spoilt() {
		return
	}
	last := &c.spoilt[len(c.spoilt)-1]
	if last.was == nil && last.record.Entry.Name == v.Record.Entry.Name {
		last.was = &content
	}
}

// Spoilt reports whether some of the catalog's records do not open.
func (c *CatalogCheck) Spoilt() bool { return len(c.spoilt) > 0 }

// Mend replaces those records. An entry that one of them had replaced comes back: a program that mirrors all buckets
// would delete its copy of one that is missing.
func (c *CatalogCheck) Mend(ctx context.Context) error {
	group, ctx := c.catalog.set.newCalls(ctx)
	for _, entry := range c.spoilt {
		group.Go(func() error { return c.mend(ctx, entry) })
	}
	return group.Wait()
}

func (c *CatalogCheck) mend(ctx context.Context, entry spoiltEntry) (err error) {
	if entry.was == nil {
		_, _, err = c.catalog.Blank(ctx, entry.record)
		return err
	}
	_, _, err = c.catalog.replaceSpoilt(ctx, entry.record, func(s *Slot) (index.Record, error) {
		return s.seal(ctx, draft{content: *entry.was}) // with its date, which is the bucket's
	})
	return err
}
