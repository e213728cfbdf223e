package object

// These are the writes of an undo. Each is a compare-and-swap on what the undo has read, and fails with ErrChanged if
// anybody has written since. Each returns a time that is no later than its own, or zero if it has sent nothing.

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
)

// Restore makes a readable version of a setting, or of an object without versioning, current again. The new write
// shares its blocks. over is the name's latest write.
func (p *Past) Restore(ctx context.Context, v, over Version) (time.Time, error) {
	was := v.stored
	c := format.Content{Summary: was.Summary}
	c.Detail = format.Detail{Attributes: was.Detail.Attributes, Segments: was.Detail.Segments}
	return p.replace(ctx, v, over, c)
}

// Remove is Restore for a time at which the version's name had nothing.
func (p *Past) Remove(ctx context.Context, v, over Version) (time.Time, error) {
	return p.replace(ctx, v, over, format.Content{Deleted: true})
}

func (p *Past) replace(ctx context.Context, v, over Version, c format.Content) (began time.Time, err error) {
	seen := over.Record.Entry.Stamp
	if over.Stands() && over.Unreadable { // no edit can begin from it
		seen, began, err = p.in.Blank(ctx, over.Record)
		if err != nil || c.Deleted {
			return began, asChanged(err)
		}
	}
	w := bucket.Write{Name: v.stored.Summary.Name, Expect: bucket.Still(seen, over.Stands()), Exclusive: true}
	w.Edit = func(s *bucket.Slot, _ *bucket.Record) (format.Content, uint64, error) {
		if makesVersion(w.Name, s.Versioning()) {
			return c, 0, ErrChanged
		}
		if began.IsZero() {
			began = s.Promised
		}
		if c.Deleted {
			return s.Dated(c), s.Generation, nil
		}
		return s.Dated(c), v.Generation, nil // in which the seats still kept its blocks
	}
	_, err = p.in.Commit(ctx, w)
	return began, asChanged(err)
}

// asChanged gives one error for all the ways in which a swap learns of another writer.
func asChanged(err error) error {
	if errors.Is(err, index.ErrOvertaken) || errors.Is(err, bucket.ErrConflict) {
		return ErrChanged
	}
	return err
}

// Holding reads a key.
func (p *Past) Holding(ctx context.Context, key string) (*Holding, error) {
	return p.in.holding(ctx, format.KindObject+key)
}

// EmptyHolding is that of a key whose record does not open, once Remove has replaced that.
func (p *Past) EmptyHolding(key string) *Holding { return p.in.emptyHolding(key) }

// SwitchOn gives the bucket versioning, and object lock if that is asked for.
func (p *Past) SwitchOn(ctx context.Context, locking bool) error { return p.in.switchOn(ctx, locking) }

// Reinstate puts a version back. generation is one in which the seats still kept its blocks.
func (h *Holding) Reinstate(ctx context.Context, r Reinstatement, generation uint64) (time.Time, error) {
	return h.edit(ctx, generation, func(d *draft) error { return d.reinstate(ctx, r) })
}

// Cover adds a copy of one of the key's versions, or a marker if that is Deleted.
func (h *Holding) Cover(ctx context.Context, version format.Content, generation uint64) (time.Time, error) {
	return h.edit(ctx, generation, func(d *draft) error {
		if !version.Deleted {
			source, err := d.find(ctx, version.ID())
			if err != nil {
				return err
			}
			if !source.Repeats(version) {
				return ErrChanged
			}
		}
		return d.addContent(d.slot.Dated(version), index.Lock{})
	})
}

// edit changes the head if no version has been made since h was read, and the current one is the same. It cannot go by
// the stamp, as a head is also rewritten just to file its changes. h then follows the edit.
func (h *Holding) edit(ctx context.Context, generation uint64, edit func(*draft) error) (began time.Time, err error) {
	b, conclude := h.in.begin()
	result, err := b.editHead(ctx, h.Key, nil, func(d *draft) error {
		if d.Serial > max(h.Serial, 1) || !IsUnchanged(d.Current, h.Current) {
			return ErrChanged
		}
		d.generation = min(d.generation, generation)
		err := edit(d)
		if err == nil && began.IsZero() {
			began = d.slot.Promised
		}
		return err
	})
	if result.HasContent() {
		h.Head = format.HeadOf(result.Content)
	}
	conclude(&err)
	return began, asChanged(err)
}
