package bucket

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"

	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
)

// errUnchanged ends an update that finds nothing to do.
var errUnchanged = errors.New("the record is to stay as it is")

// Edit makes the content that replaces a name's current record, and names its generation as for Commit. It may be
// called several times, and must not use the slot to write.
type Edit func(s *Slot, current *Record) (c format.Content, generation uint64, err error)

// Update replaces a name's record by what edit makes of it, with no other write in between. It returns the
// content that took effect. It returns an error of edit's only if it has had no effect, and never will.
func (b *Bucket) Update(ctx context.Context, name string, edit Edit) (format.Content, error) {
	return b.update(ctx, name, index.Edit{}, edit)
}

// UpdateOnce is Update for a write that may have been made already. If it has, it returns the zero Content.
// A nil write is a new one. unconditional is as in index.Edit.
func (b *Bucket) UpdateOnce(
	ctx context.Context, name string, w *attempt.Write, unconditional bool, edit Edit,
) (_ format.Content, err error) {
	write := index.Edit{Unconditional: unconditional}
	if w == nil {
		return b.update(ctx, name, write, edit)
	}
	write.ID, err = b.WriteID(ctx, w)
	if err != nil {
		return format.Content{}, err
	}
	noting := func(s *Slot, current *Record) (format.Content, uint64, error) {
		c, generation, err := edit(s, current)
		if err == nil {
			w.MayFollow(current.Stamp())
		}
		return c, generation, err
	}
	write.After, write.Retried = w.Sent()
	return b.update(ctx, name, write, noting)
}

// WriteID hashes a write's name with the bucket's key, as hosts see the result.
func (b *Bucket) WriteID(ctx context.Context, w *attempt.Write) (index.WriteID, error) {
	hash, err := b.Hash(ctx, "write "+w.Name)
	return index.WriteID(binary.BigEndian.Uint64(hash[:])), err
}

// draft is what an Edit has returned.
type draft struct {
	content    format.Content
	generation uint64
	replaces   []index.Entry
}

// update takes an index.Edit that lacks only its Next.
func (b *Bucket) update(ctx context.Context, name string, write index.Edit, edit Edit) (format.Content, error) {
	hash, err := b.Hash(ctx, name)
	if err != nil {
		return format.Content{}, err
	}
	drafts := map[index.Stamp]draft{}
	plan := func(s *Slot) (d draft, err error) {
		entry := s.Current.Record.Entry
		if s.Repeats && write.Resumes == nil { // a plain write's content is the same each time
			return drafts[entry.Stamp], nil
		}
		current, err := b.openRecord(ctx, s.Current)
		if err != nil {
			return d, err
		}
		current.Summary.Name = name
		if !entry.Stamp.IsZero() {
			d.replaces = []index.Entry{entry}
		}
		d.content, d.generation, err = edit(s, current)
		d.content.Summary.Name = name
		return d, err
	}
	stamp, err := b.UpdateHashed(ctx, hash, write, func(s *Slot) (index.Record, uint64, error) {
		s.name = name
		d, err := plan(s)
		if err != nil {
			return index.Record{}, 0, err
		}
		drafts[s.Stamp] = d
		s.Held = d.replaces
		record, err := s.seal(d.content)
		// A tombstone that deletes nothing must not take the room that seats keep for those which do.
		wasAbsent := len(d.replaces) == 0 || d.replaces[0].Deleted
		if wasAbsent && record.Entry.Deleted && len(record.Kin) == 0 {
			record.Tidies = false
		}
		return record, d.generation, err
	})
	if err != nil {
		return format.Content{}, err
	}
	b.listing.Wrote()
	return drafts[stamp].content, nil
}

// UpdateHashed is index.Index.Update with the checks of Reserve. next takes the place of the write's own.
func (b *Bucket) UpdateHashed(
	ctx context.Context, name index.Name, write index.Edit, next func(*Slot) (index.Record, uint64, error),
) (index.Stamp, error) {
	fetched := b.prefetchPolicy(ctx)
	defer fetched()
	write.Next = func(reserved index.Reservation) (index.Record, uint64, error) {
		fetched()
		p, err := b.sealingPolicy(ctx, reserved.Policy)
		if err != nil {
			return index.Record{}, 0, err
		}
		if predates(reserved.Stamp, p) {
			return index.Record{}, 0, index.ErrOutranked
		}
		return next(&Slot{Reservation: reserved, bucket: b, policy: p})
	}
	return b.runEdit(ctx, name, write)
}

// sealingPolicy returns the policy under which to seal a record, whose stamp has just been reserved under the given
// one.
func (b *Bucket) sealingPolicy(ctx context.Context, named index.Stamp) (*policy, error) {
	p, err := b.writable(ctx, named)
	if err == nil && b.ownKeys != nil && b.wantsRenewal(p) {
		p, err = b.changePolicy(ctx, (*policy).usable)
	}
	if err != nil {
		return nil, err
	}
	return p, cmp.Or(p.usable(), b.sealsSafely(p), b.set.stillAwaited(ctx))
}

// runEdit gives the errors of the index their meaning in S3, and leaves those of the edit as they are.
func (b *Bucket) runEdit(ctx context.Context, name index.Name, edit index.Edit) (index.Stamp, error) {
	var refusal error
	next, sent := edit.Next, edit.Resumes != nil
	edit.Next = func(reserved index.Reservation) (r index.Record, generation uint64, _ error) {
		b.noteGeneration(reserved.Generation)
		r, generation, refusal = next(reserved)
		sent = sent || refusal == nil
		return r, generation, refusal
	}
	stamp, err := b.Index().Update(ctx, b.ID, name, edit)
	switch {
	case err == nil || errors.Is(err, refusal):
		return stamp, err
	case sent:
		return stamp, NeverDenied(Explain(err))
	}
	return stamp, b.explainRefusal(ctx, err)
}
