package object

// An undo or a rescue brings versions back under the IDs, dates and locks that they had.

import (
	"context"

	"keyroute.example/keyroute/internal/bucket/format"
)

// Reinstatement puts one version back among those of its key.
type Reinstatement struct {
	Version format.Content   // as it is to be
	Over    format.Content   // what was seen under its ID
	Null    format.VersionID // the version that was "null" where it comes from
	// Substitute, if set, is the version that is "null" only because a rescue has put it in the place of this one.
	Substitute *format.VersionID
}

// reinstate fails with ErrChanged if the version is neither as it was seen, nor as it is to be.
func (d *draft) reinstate(ctx context.Context, r Reinstatement) error {
	version := format.AsVersion(d.Key, r.Version)
	version.Waiver = r.Version.Waiver
	id := version.ID()
	present, err := d.find(ctx, id)
	if err != nil {
		return err
	}
	done := IsUnchanged(present, version)
	if !done && !IsUnchanged(present, r.Over) {
		return ErrChanged
	}
	if d.IsCurrent(id) && !d.Filed && version.Detail.Lock.IsZero() {
		d.Current = version
		return nil
	}
	if present.Deleted {
		version.Detail.Taken = d.slot.Promised.UnixMilli() // lifecycle rules count its days afresh
		if err := d.restoreNull(ctx, id, r); err != nil {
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

// restoreNull has a returning version be "null" only if it was. It takes that name from no version that exists, but for
// its own substitute, which is then known by its ID.
func (d *draft) restoreNull(ctx context.Context, id format.VersionID, r Reinstatement) error {
	if (id == r.Null) == (id == d.NullID()) {
		return nil
	}
	holder, err := d.find(ctx, d.NullID())
	yields := r.Substitute != nil && *r.Substitute == d.NullID()
	if err == nil && (holder.Deleted || yields) {
		d.Null = &r.Null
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
