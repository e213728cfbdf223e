package object

// An undo or a rescue brings versions back under the IDs, dates and locks that they had.

import (
	"cmp"
	"context"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
)

// Reinstatement puts one version back among those of its key.
type Reinstatement struct {
	Version format.Content   // as it is to be
	Over    format.Content   // what was seen under its ID
	Null    format.VersionID // the version that was "null" where it comes from
}

// reinstate fails with ErrChanged if the version is neither as it was seen, nor as it is to be.
func (d *draft) reinstate(ctx context.Context, r Reinstatement) error {
	version := format.AsVersion(d.Key, r.Version)
	id := version.ID()
	present, err := d.find(ctx, id)
	if err != nil {
		return err
	}
	done := isUnchanged(present, version)
	if !done && !isUnchanged(present, r.Over) {
		return ErrChanged
	}
	if d.IsCurrent(id) && !d.Filed && version.Detail.Lock.IsZero() {
		d.Current = version
		return nil
	}
	if present.Deleted {
		version.Detail.Taken = d.slot.Promised.UnixMilli() // lifecycle rules count its days afresh
		if err := d.restoreNull(ctx, id, r.Null); err != nil {
			return err
		}
	}
	if zero := (format.VersionID{}); d.Null == nil && (id == zero || d.IsCurrent(zero)) {
		d.Null = &zero // it gets a record of its own, which a write under suspension must know to delete
	}
	d.place(version)
	if !done {
		d.insist(version)
	}
	return nil
}

// restoreNull has a returning version be "null" only if it was. It takes that name from no version that exists.
func (d *draft) restoreNull(ctx context.Context, id, null format.VersionID) error {
	if (id == null) == (id == d.NullID()) {
		return nil
	}
	holder, err := d.find(ctx, d.NullID())
	if err == nil && holder.Deleted {
		d.Null = &null
	}
	return err
}

// switchOn gives the bucket what versions need, and what locked ones need if locked is set.
func (b *objects) switchOn(ctx context.Context, locked bool) error {
	suits := func() bool {
		v := b.VersioningAtHand()
		return v.Status != Unversioned && (v.Locking || !locked)
	}
	if suits() {
		return nil
	}
	endTurn, err := b.g.turns.take(ctx, b.ID, "") // which is no key
	if err != nil {
		return err
	}
	defer endTurn()
	if suits() {
		return nil
	}
	return b.ChangeVersioning(ctx, func(v *Versioning) {
		v.Locking = v.Locking || locked
		if v.Locking || v.Status == Unversioned {
			v.Status = Enabled
		}
	})
}

// Reinstate stores a version that package rescue has found in another bucket. It moves the bytes.
func (g *Gateway) Reinstate(ctx context.Context, from index.Bucket, version format.Content, bucketName string) error {
	b, err := g.open(ctx, bucketName)
	if err != nil {
		return err
	}
	if err := b.switchOn(ctx, !version.Detail.Lock.IsZero()); err != nil {
		return err
	}
	key, _ := format.KeyOf(version.Summary.Name)
	reinstating := *g
	reinstating.reinstated = &version
	_, err = reinstating.Copy(ctx, g.Loose(from, key, version), bucketName, key, version.Detail.Attributes)
	return err
}

// HasHad reports whether a bucket has a version, or still knows that it has been deleted.
func (g *Gateway) HasHad(ctx context.Context, bucketName string, version format.Content) (bool, error) {
	key, _ := format.KeyOf(version.Summary.Name)
	record, _, err := g.Record(ctx, bucketName, format.KindObject+key)
	if err != nil {
		return false, err
	}
	head := format.HeadOf(record)
	if head.IsCurrent(version.ID()) || head.Change(version.ID()) != nil {
		return true, nil
	}
	_, stamp, err := g.Record(ctx, bucketName, version.Summary.Name)
	return !stamp.IsZero(), err
}

// addFound is add for content that has been copied from a found version.
func (d *draft) addFound(ctx context.Context, content format.Content, was *format.Content) error {
	present, err := d.find(ctx, was.ID())
	if err != nil || !present.Deleted { // a version may be found both in its head and in its own record
		return cmp.Or(err, errNothingToDo)
	}
	content.Summary.Label, content.Summary.Modified = was.Summary.Label, was.Summary.Modified
	content.Detail.Lock = d.timed(was.Detail.Lock, d.earliest()) // its uptime was another partition's
	return d.reinstate(ctx, Reinstatement{Version: content, Over: present, Null: d.NullID()})
}
