package bucket

// Every change of a record goes through Commit. The linter lets no other file write to the index.
//
// The index has two protocols, and both lie inside Commit. A swap is made from the record that it replaces, so rivals take
// turns. A blind write does not look at that record, so it waits for nobody, and the highest stamp wins.

import (
	"context"
	"encoding/binary"
	"errors"

	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/level"
)

// Write is one change of one record. Unless it says otherwise it is a swap: no other write comes between the record that
// Expect and Edit are shown, and the one that they make.
type Write struct {
	Name string
	// ID is the same in each attempt at the write, which then takes effect once. It is nil if nobody repeats the write.
	// The seats are asked about earlier attempts before Expect or Edit can refuse this one.
	ID *attempt.Write
	// Expect, if it is set, checks what the write was decided from.
	Expect Expectation
	Edit   Edit
	// Exclusive says that the client takes success for proof that its rivals have lost.
	Exclusive bool

	// Blind says that the write replaces whatever is there. Edit must not look at the current record, which may be nil.
	// Expect is then asked only in a repeat.
	Blind bool
	// Slot is the first round of a blind write, if that was taken ahead.
	Slot *Slot

	// Hash and Seal take the place of Name and Edit, for a record that has no sealed name.
	Hash index.Name
	Seal func(*Slot) (r index.Record, generation uint64, err error)

	bound  bool    // see Slot.Bound
	held   *Record // likewise
	policy func(index.Reservation) (index.Record, uint64, error)
}

// Expectation fails if a write must not replace the current record.
type Expectation func(s *Slot, current *Record) error

// Edit makes the content that replaces the current record. generation is the oldest in which its segments were written, or
// seen in another record. An Edit may be called several times.
type Edit func(s *Slot, current *Record) (c format.Content, generation uint64, err error)

// Still expects that nobody has written a name since it had a stamp, and fails with ErrChanged otherwise. A record that
// was not live may have gone since, as seats drop old tombstones and a deleted bucket's records.
func Still(seen index.Stamp, wasLive bool) Expectation {
	return func(_ *Slot, current *Record) error {
		if current.Stamp() == seen || current.Stamp().IsZero() && !wasLive {
			return nil
		}
		return ErrChanged
	}
}

// AsItIs stores content that names no blocks, with the date that it has.
func AsItIs(c format.Content) Edit {
	return func(s *Slot, _ *Record) (format.Content, uint64, error) { return c, s.Generation, nil }
}

// Bound returns a write that was decided from reads which followed the slot's reservation. Whatever has changed since those
// reads outranks the slot's stamp, and would not outrank a later one. So the write never goes on under another.
// held is the record that it replaces, if the name is that of a version's own record.
func (s *Slot) Bound(c format.Content, generation uint64, held *Record) Write {
	edit := func(*Slot, *Record) (format.Content, uint64, error) { return c, generation, nil }
	return Write{Name: s.name, Edit: edit, Blind: true, Slot: s, bound: true, held: held}
}

// Result is the end of a Commit.
type Result struct {
	Outcome index.Outcome
	Stamp   index.Stamp    // under which the write has taken effect
	Content format.Content // that has taken effect
	// Repeated says that an earlier attempt had made the write. Content is then empty if the seats no longer show its record.
	Repeated bool
}

// HasContent reports whether the result shows what was stored.
func (r Result) HasContent() bool { return r.Content.Summary.Name != "" }

// Commit makes a write. It returns an error unless the outcome is Applied. If the outcome is Unknown, so is the error's type.
// Any other error therefore says that this call has had no effect, and never will.
func (b *Bucket) Commit(ctx context.Context, w Write) (Result, error) {
	c := &commit{Write: w, in: b, drafts: map[index.Stamp]draft{}}
	result, err := c.run(ctx)
	if result.Outcome != index.Refused {
		b.NoteEffect()
	}
	if err == nil && w.Name != "" {
		b.listing.Wrote()
	}
	switch {
	case err == nil:
		return result, nil
	case result.Outcome != index.Refused:
		return Result{Outcome: index.Unknown}, asUnknown(err)
	case w.ID != nil && errors.Is(err, c.refusal):
		return result, Refusal{err}
	}
	return result, err
}

// commit is one call of Commit.
type commit struct {
	Write
	in      *Bucket
	id      index.WriteID
	drafts  map[index.Stamp]draft
	refusal error // the last error that it has given the index in place of a record
}

// draft is what an Edit has made.
type draft struct {
	content    format.Content
	generation uint64
	replaces   *Record // nil in a blind write
}

var refused = Result{Outcome: index.Refused}

// identify works out the hashes of the write's name and ID. The edit lacks its Next.
func (c *commit) identify(ctx context.Context) (edit index.Edit, err error) {
	if c.Name != "" {
		if c.Hash, err = c.in.Hash(ctx, c.Name); err != nil {
			return edit, err
		}
	}
	edit.Unconditional = !c.Exclusive
	if c.ID != nil {
		hash, err := c.in.Hash(ctx, "write "+c.ID.Name) // with the bucket's key, as hosts see the result
		if err != nil {
			return edit, err
		}
		c.id = index.WriteID(binary.BigEndian.Uint64(hash[:]))
		edit.ID = c.id
		edit.After, edit.Retried = c.ID.Sent()
	}
	return edit, nil
}

func (c *commit) run(ctx context.Context) (Result, error) {
	edit, err := c.identify(ctx)
	if err != nil {
		return refused, err
	}
	// Only a swap can search for an earlier attempt, or see the record that it replaces.
	switch {
	case c.Blind && c.guardsOrder():
		return c.putRelayed(ctx, edit)
	case c.Blind && !edit.Retried:
		return c.putBlindly(ctx)
	}
	return c.swap(ctx, edit)
}

// putRelayed is blind only under the stamp that was reserved as its request came. If that is old, the write first tries to
// be the newest, as a direct one would be.
func (c *commit) putRelayed(ctx context.Context, edit index.Edit) (Result, error) {
	arrival := c.takeArrival()
	if arrival == nil || edit.Retried || arrival.Age() > promptly {
		result, err := c.swap(ctx, edit)
		overtaken := result.Outcome == index.Refused && errors.Is(err, ErrSuperseded)
		if arrival == nil || !overtaken {
			return result, err
		}
	}
	c.Slot = arrival
	return c.putBlindly(ctx)
}

// putBlindly goes on as a swap if a conditional write or a new policy has come between.
func (c *commit) putBlindly(ctx context.Context) (_ Result, err error) {
	b, s := c.in, c.Slot
	if s == nil {
		if s, err = b.Reserve(ctx, c.Name); err != nil {
			return refused, err
		}
	}
	d, err := c.edit(s, c.held)
	if err != nil {
		return refused, err
	}
	if s.prepared != nil && !s.prepared.isOf(d, c.id) { // a stamp is given to one content only
		c.Slot = nil
		return c.putBlindly(ctx)
	}
	record, err := c.sealBlindly(ctx, s, d)
	if err != nil {
		return refused, err
	}
	c.drafts[s.Stamp] = d
	c.ID.MayFollow(index.Stamp{Counter: s.Stamp.Counter - 1})
	put, err := b.Index().Put(ctx, b.ID, record, d.generation)
	barred, isBarred := errors.AsType[*index.Barred](err)
	if !isBarred || c.bound {
		return c.resultOf(ctx, put, Explain(err))
	}
	// Readers may have seen the first record, so the second has the same content. The edit can still refuse the new policy.
	edit := c.Edit
	c.Expect = nil
	c.Edit = func(later *Slot, current *Record) (format.Content, uint64, error) {
		_, _, err := edit(later, current)
		return d.content, d.generation, err
	}
	return c.swap(ctx, index.Edit{Resumes: barred})
}

func (c *commit) sealBlindly(ctx context.Context, s *Slot, d draft) (index.Record, error) {
	if s.prepared != nil {
		return s.prepared.record, nil
	}
	record, err := s.seal(ctx, d)
	record.Write = c.id
	if s.holdsObject() {
		record.Under = s.policy.stamp
	}
	return record, err
}

// swap takes an index.Edit that lacks only its Next.
func (c *commit) swap(ctx context.Context, edit index.Edit) (Result, error) {
	b, fetched := c.in, func() {}
	if c.policy == nil {
		fetched = b.prefetchPolicy(ctx)
	}
	defer fetched()
	asked := clock.Wall(b.set.Now).Now()
	edit.Next = func(reserved index.Reservation) (r index.Record, generation uint64, _ error) {
		fetched()
		r, generation, c.refusal = c.next(ctx, b.newSlot(c.Name, asked, reserved))
		asked = clock.Wall(b.set.Now).Now()
		return r, generation, c.refusal
	}
	updated, err := b.Index().Update(ctx, b.ID, c.Hash, edit)
	switch {
	case err == nil || errors.Is(err, c.refusal): // which has its meaning in S3 already
	case updated.Outcome == index.Refused:
		err = b.explainRefusal(ctx, err)
	default:
		err = Explain(err)
	}
	return c.resultOf(ctx, updated, err)
}

// next makes a swap's record for a slot that lacks its policy.
func (c *commit) next(ctx context.Context, s *Slot) (_ index.Record, generation uint64, err error) {
	if c.policy != nil {
		record, generation, err := c.policy(s.Reservation)
		if err == nil {
			c.ID.MayFollow(s.Current.Record.Entry.Stamp)
		}
		return record, generation, err
	}
	if s.policy, err = c.in.sealingPolicy(ctx, s.Policy); err != nil {
		return index.Record{}, 0, err
	}
	if predates(s.Stamp, s.policy) {
		return index.Record{}, 0, index.ErrOutranked
	}
	if c.Seal != nil {
		return c.Seal(s)
	}
	d, err := c.plan(ctx, s)
	if err != nil {
		return index.Record{}, 0, err
	}
	replaced := d.replaces.Lookup.Record.Entry
	s.Held = nil
	if !replaced.Stamp.IsZero() {
		s.Held = []index.Entry{replaced}
	}
	record, err := s.seal(ctx, d)
	if err != nil {
		return index.Record{}, 0, err
	}
	// A tombstone that deletes nothing must not take the room that seats keep for those which do.
	wasAbsent := replaced.Stamp.IsZero() || replaced.Deleted
	if wasAbsent && record.Entry.Deleted && len(record.Kin) == 0 {
		record.Tidies = false
	}
	c.drafts[s.Stamp] = d
	c.ID.MayFollow(replaced.Stamp)
	return record, d.generation, nil
}

// plan makes a swap's draft. If the current record is the swap's own, it is sent again as it was decided.
func (c *commit) plan(ctx context.Context, s *Slot) (draft, error) {
	if s.Repeats && !c.Blind {
		return c.drafts[s.Current.Record.Entry.Stamp], nil
	}
	current, err := c.in.openRecord(ctx, s.Current)
	if err != nil {
		return draft{}, err
	}
	current.Summary.Name = c.Name
	if c.Expect != nil {
		if err := c.Expect(s, current); err != nil {
			return draft{}, err
		}
	}
	d, err := c.edit(s, current)
	if err == nil && !s.Repeats && !s.isInOrder(current) && c.guardsOrder() {
		return draft{}, ErrSuperseded
	}
	return d, err
}

func (c *commit) edit(s *Slot, current *Record) (d draft, err error) {
	d.content, d.generation, err = c.Edit(s, current)
	d.content.Summary.Name, d.replaces = c.Name, current
	return d, err
}

// resultOf adds the content that has taken effect.
func (c *commit) resultOf(ctx context.Context, from index.Result, err error) (Result, error) {
	result := Result{Outcome: from.Outcome, Stamp: from.Stamp, Repeated: from.Repeated}
	switch {
	case err != nil && from.Outcome == index.Refused:
		return refused, err
	case err != nil:
		return Result{Outcome: index.Unknown}, err
	case !from.Repeated:
		result.Content = c.drafts[from.Stamp].content
	case c.ID != nil && c.ID.Presumed: // a new request that was told of success could believe that it holds a lock
		return Result{Outcome: index.Unknown}, Explain(index.ErrInDoubt)
	case from.Earlier != nil:
		earlier, err := c.in.openRecord(ctx, *from.Earlier)
		if err != nil {
			return Result{Outcome: index.Unknown}, err
		}
		result.Content = earlier.Content
	}
	return result, nil
}

// seal makes the record that stores a draft under the slot's stamp. Every record with a sealed name passes here, after its
// reservation and before it is sent. An error keeps it from being sent.
func (s *Slot) seal(ctx context.Context, d draft) (index.Record, error) {
	set, c := s.bucket.set, d.content
	if err := s.markRenaming(ctx, &c); err != nil {
		return index.Record{}, err
	}
	s.noteEarlier(&c)
	s.noteAhead(&c)
	s.noteDirect()
	s.noteOwnDate(&c)
	c.Detail.AccessKey = set.Caller.AccessKey
	if set.Caller.Attempt == nil || !set.HasLevel(level.Fourth) {
		c.Detail.Receipt = format.Receipt{}
	}
	record, err := format.Seal(s.policy.keys, s.policy.keyID(), s.Stamp, c)
	record.Undoes, record.Tidies = set.Caller.Undoes, set.Caller.tidies
	// The seats let a locked record be followed only by the same sealed contents, which a later key would not give.
	if held := d.replaces; held != nil && held.Live && !held.Lookup.Record.Lock.IsZero() && held.HasContentsOf(c) {
		was := held.Lookup.Record
		record.Entry.Summary, record.Detail, record.Uploads = was.Entry.Summary, was.Detail, was.Uploads
	}
	return record, Explain(err)
}
