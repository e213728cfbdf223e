package object

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/wake"
)

// deleteBatch is how many deletions one head takes. They must fit in its summary, beside the longest key.
const deleteBatch = 64

// fenceGap is how long a deletion waits before it ends an epoch. That costs every write under way in the partition its
// attempt, so the epochs must last long enough for those to get through.
const fenceGap = 2 * time.Second

// Deleted is what has become of one version that was to be deleted.
type Deleted struct {
	Marker bool  // it was a delete marker
	Err    error // ErrLocked or ErrBadVersion, if it stays
}

// DeleteVersions implements Versions.
func (g *Gateway) DeleteVersions(
	ctx context.Context, bucketName, key string, ids []string, bypass bool,
) ([]Deleted, error) {
	return g.deleteVersions(ctx, bucketName, key, ids, func(d *draft, batch []string) error {
		return d.delete(ctx, batch, bypass)
	})
}

func orNull(id string) string {
	if id == "" {
		return NullVersion
	}
	return id
}

// deletion deletes some of a key's versions in its head, and notes their fates in the receipt.
type deletion func(d *draft, ids []string) error

func (g *Gateway) deleteVersions(
	ctx context.Context, bucketName, key string, ids []string, edit deletion,
) (all []Deleted, err error) {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	b, conclude := b.tidying().begin()
	defer conclude(&err)
	b.HasUploads.Store(true) // as in Remove
	var stored format.Content
	for batch := range slices.Chunk(ids, deleteBatch) {
		stored, err = b.deleteBatch(ctx, key, batch, edit)
		if err != nil {
			return nil, err
		}
		for _, fate := range stored.Detail.Receipt.Fates {
			all = append(all, deletedOf(fate))
		}
	}
	if !stored.Deleted && len(stored.Summary.Label.Pending) > maxCarried { // each listing would fetch them
		if _, err := b.editHead(ctx, key, nil, func(*draft) error { return nil }); err != nil {
			g.Log.Debug("an object's record goes on naming its deleted versions", "error", err)
		}
	}
	return all, nil
}

// deletedOf gives a Refusal for a version that stays, as earlier attempts were sought before its fate was decided.
func deletedOf(fate format.Fate) Deleted {
	switch fate {
	case format.FateLocked:
		return Deleted{Err: Refusal{Cause: ErrLocked}}
	case format.FateMalformed:
		return Deleted{Err: Refusal{Cause: ErrBadVersion}}
	}
	return Deleted{Marker: fate == format.FateMarkerGone}
}

// deleteBatch returns the head that it has stored, if any. The receipt has a fate for each id in any case.
func (b *objects) deleteBatch(ctx context.Context, key string, ids []string, edit deletion) (format.Content, error) {
	id, err := b.writeID(fmt.Sprintf("delete %q %q", key, ids))
	if err != nil {
		return format.Content{}, err
	}
	var (
		fates  []format.Fate
		result bucket.Result
		ending = &lockEnding{in: b, key: key}
	)
	for again := true; again; again, err = ending.advance(ctx, err) {
		result, err = b.deleteInHead(ctx, key, id, func(d *draft) error {
			d.stillLocked = ending.refused
			err := edit(d, ids)
			fates = d.receipt.Fates
			if err == nil && len(d.outlived) > 0 {
				return outlivedLocks(d.outlived)
			}
			return err
		})
	}
	stored := result.Content
	switch {
	case err != nil || len(stored.Detail.Receipt.Fates) == len(ids):
		return stored, err
	case !result.Repeated: // there was nothing to write
		stored.Detail.Receipt.Fates = fates
	case result.HasContent() && len(ids) == 1: // a head is written only if some version goes
		stored.Detail.Receipt.Fates = []format.Fate{format.FateGone}
	default:
		return stored, errUnshown
	}
	return stored, nil
}

// deleteInHead is editHead for deletions. One of absent versions is written only to shut failed writes out. If the seats
// have no room for that, the end of their epoch does the same.
func (b *objects) deleteInHead(
	ctx context.Context, key string, id *attempt.Write, edit func(*draft) error,
) (bucket.Result, error) {
	var last *draft
	result, refusal := b.editHead(ctx, key, id, func(d *draft) error {
		last = d
		return edit(d)
	})
	if !errors.Is(bucket.Cause(refusal), index.ErrQuota) || last == nil || !last.idle {
		return result, refusal
	}
	wake.After(ctx, fenceGap)
	if err := b.Index().Fence(ctx, b.ID, last.slot.Stamp.Epoch()); err != nil {
		return result, refusal
	}
	return b.editHead(ctx, key, id, func(d *draft) error {
		err := edit(d)
		if err == nil && d.idle {
			return errNothingToDo
		}
		return err
	})
}

// delete deletes those of the versions that no lock keeps. If the current one is among them, the next takes its place.
func (d *draft) delete(ctx context.Context, ids []string, bypass bool) error {
	if d.record.Newer != nil { // it may hold other versions than these
		return d.record.Newer
	}
	fates, versions := make([]format.Fate, len(ids)), make([]format.Content, len(ids))
	d.receipt.Fates = fates
	var finding errgroup.Group
	for i, given := range ids {
		id, err := parseID(given, d.Head)
		if err != nil {
			fates[i] = format.FateMalformed
			continue
		}
		finding.Go(func() (err error) {
			versions[i], err = d.find(ctx, id)
			return err
		})
	}
	if err := finding.Wait(); err != nil {
		return err
	}
	hadCurrent, someGo := !d.Current.Deleted, false
	d.idle = true
	for i, version := range versions {
		if fates[i] == format.FateMalformed {
			continue
		}
		err := d.deleteOne(version, bypass)
		switch {
		case errors.Is(err, ErrLocked):
			fates[i] = format.FateLocked
			continue
		case err != nil:
			return err
		case !version.Deleted && version.Summary.IsMarker():
			fates[i] = format.FateMarkerGone
		}
		someGo, d.idle = true, d.idle && version.Deleted
	}
	// The head is written even if the versions are absent. A failed write of one may lie on a single seat, and must not
	// appear once its deletion has been acknowledged.
	if !someGo {
		return errNothingToDo
	}
	if hadCurrent && d.Current.Deleted && d.record.IsVersioned() {
		return d.uncover(ctx)
	}
	return nil
}

// deleteOne applies the gateway's condition to the version itself. To a client's condition, an absent version is
// like an absent key: of two clients that delete it, only one is told that it has.
func (d *draft) deleteOne(version format.Content, bypass bool) error {
	if version.Deleted && !d.in.g.exclusive {
		return nil
	}
	tested := &bucket.Record{Content: version, Live: !version.Deleted}
	tested.Summary.Label.Null = d.Null // so that it has the id by which clients know it
	if err := d.in.test(tested); err != nil || version.Deleted {
		return err
	}
	if slices.Contains(d.stillLocked, version.ID()) && !version.Detail.Lock.IsZero() {
		return ErrLocked
	}
	unlocked, err := d.relock(version, index.Lock{}, bypass && !version.Detail.Lock.Hold)
	if err != nil {
		return err
	}
	if d.IsCurrent(version.ID()) && !d.Filed && version.Detail.Lock.IsZero() {
		d.Current.Deleted = true
		return nil
	}
	gone := format.Gone(d.Key, version.ID())
	gone.Waiver = unlocked.Waiver
	d.insist(gone)
	return nil
}

// uncover makes the newest version that is left current, if there is one.
func (d *draft) uncover(ctx context.Context) error {
	d.Filed = false
	for _, carried := range d.Versions() {
		d.place(carried)
	}
	// Each change can hide one record. The head is replaced only if no other change has been decided meanwhile.
	listed, err := d.in.First(ctx, format.VersionsOf(d.Key), "", len(d.Changes)+1)
	if err != nil {
		return err
	}
	i := slices.IndexFunc(listed, func(s format.Summary) bool { return d.Change(s.Label.ID) == nil })
	if i < 0 {
		return nil
	}
	next, _, err := d.in.weigh(ctx, d.Head, listed[i].Label.ID)
	if err == nil && !next.Deleted {
		d.place(next)
	}
	return d.in.UnlessJunk(err)
}

// DeleteBucket deletes a bucket that has no object and no version. It first finishes the deletions of versions that
// were cut off, as no listing shows those.
func (g *Gateway) DeleteBucket(ctx context.Context, name string) error {
	for finished := ""; ; {
		refusal := g.Set.DeleteBucket(ctx, name)
		full, _ := errors.AsType[bucket.NotEmpty](refusal)
		key, id, isVersion := format.SplitVersionName(full.Name)
		if !isVersion || full.Name == finished {
			return refusal
		}
		b, err := g.open(ctx, name)
		if err != nil {
			return err
		}
		record, err := b.Read(ctx, format.KindObject+key)
		if err != nil {
			return err
		}
		head := headOf(record)
		if record.Live || head.Change(id) == nil {
			return refusal
		}
		if _, err := b.fileChanges(ctx, head); err != nil {
			return err
		}
		finished = full.Name
	}
}
