package object

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
)

// Condition returns an error if a write must not replace the current object, which is nil if there is none.
type Condition func(current *Object) error

// If implements Store.
func (g *Gateway) If(condition Condition) Store {
	stricter := g.onlyIf(condition)
	stricter.exclusive = true
	return stricter
}

// onlyIf returns the same gateway with one more condition.
func (g *Gateway) onlyIf(condition Condition) *Gateway {
	stricter := *g
	stricter.condition = condition
	if g.condition != nil {
		stricter.condition = func(current *Object) error { return cmp.Or(g.condition(current), condition(current)) }
	}
	return &stricter
}

// change is a write of an object's record.
type change struct {
	name       string
	content    format.Content
	generation uint64         // as for bucket.Slot.Commit; zero if it names no blocks
	began      time.Time      // of its upload; zero if it had none
	slot       *bucket.Slot   // from reserveAhead, or nil
	write      *attempt.Write // the same in each request that makes this very change; nil leaves that to the caller
	completes  index.Stamp    // of the record of the multipart upload that it completes, if any
	copies     bool           // it is a CopyObject
	ahead      *ahead         // in place of a slot, in a bucket with versioning
	lock       index.Lock     // that it asks for
}

// reserveAhead takes a plain write's first round early. It returns nil for a conditional one, which would hold up other
// writers for as long as it waited.
func (b *objects) reserveAhead(ctx context.Context, name string) (*bucket.Slot, error) {
	if b.g.condition != nil {
		return nil, nil
	}
	return b.Reserve(ctx, name)
}

// commit is the last step of each Put, Copy, CompleteUpload and Delete.
func (b *objects) commit(ctx context.Context, c change) (_ format.Summary, err error) {
	c, err = c.withoutLock().fitted()
	if err != nil {
		return format.Summary{}, err
	}
	if makesVersion(c.name, b.VersioningAtHand()) || b.g.condition != nil || !c.lock.IsZero() || c.write != nil {
		return b.swap(ctx, c)
	}
	if c.slot == nil {
		c.slot, err = b.Reserve(ctx, c.name)
		if err != nil {
			return format.Summary{}, err
		}
	}
	if makesVersion(c.name, c.slot.Versioning()) {
		return b.swap(ctx, c)
	}
	content, generation := c.under(c.slot)
	err = c.slot.Put(ctx, content, generation)
	if errors.Is(err, bucket.ErrNowVersioned) {
		return b.swap(ctx, c)
	}
	return content.Summary, err
}

// fitted returns the change as one record can hold it.
func (c change) fitted() (change, error) {
	detail, fits := c.content.Detail.Fitted()
	if !fits {
		return c, ErrTooManyParts
	}
	c.content.Detail = detail
	return c, nil
}

// under returns what to store in a slot. An upload is dated by its start, so a file that changed meanwhile is newer than
// its backup, and a sync sends it again.
func (c change) under(s *bucket.Slot) (_ format.Content, generation uint64) {
	return s.DatedBy(c.content, c.began), cmp.Or(c.generation, s.Generation)
}

// swap is commit for a write that depends on the record which it replaces: it has a condition, makes a version,
// or must take effect only once.
func (b *objects) swap(ctx context.Context, c change) (_ format.Summary, err error) {
	defer func() {
		if b.g.condition == nil && errors.Is(err, index.ErrInDoubt) { // a conflict is an answer only to a condition
			err = bucket.Unsettled(index.ErrInDoubt)
		}
	}()
	key := strings.TrimPrefix(c.name, format.KindObject)
	w, err := b.writeOf(c)
	if err != nil {
		return format.Summary{}, err
	}
	edit := func(d *draft) error { return d.add(ctx, c) }
	stored, err := c.ahead.finish(edit)
	if errors.Is(err, errLapsed) {
		stored, err = b.editHead(ctx, key, w, edit)
	}
	if errors.As(err, new(unmet)) && errors.As(err, new(index.Unproven)) {
		// The condition's own error would tell the client that no attempt at its request has taken effect.
		err = errInDoubt
	}
	if err != nil || stored.Summary.Name != "" {
		return stored.Summary, err
	}
	if w == nil { // a version that was to be reinstated is there already
		return c.content.Summary, nil
	}
	if w.Presumed { // a new request that was told of success could believe that it holds a lock
		return format.Summary{}, errInDoubt
	}
	return b.storedEarlier(ctx, key, w, c)
}

var errInDoubt = bucket.Explain(index.ErrInDoubt)

// unmet is the error of a Condition.
type unmet struct{ error }

func (u unmet) Unwrap() error { return u.error }

// test applies the condition, if any, to a record.
func (b *objects) test(record *bucket.Record) error {
	if b.g.condition == nil {
		return nil
	}
	if record.Newer != nil {
		return record.Newer
	}
	var current *Object
	if record.Live && !record.Summary.IsMarker() {
		key, _ := format.KeyOf(record.Summary.Name)
		current = new((&found{Record: record, in: b}).object(key))
	}
	if err := b.g.condition(current); err != nil {
		return unmet{err}
	}
	return nil
}

// writeOf lets a client's retry find that an earlier attempt has taken effect. The content counts too, so a client that
// reuses a request's name for another write loses nothing. A copy's does not, as its source may have changed meanwhile.
func (b *objects) writeOf(c change) (*attempt.Write, error) {
	request := b.g.Caller.Attempt
	if c.write != nil || !request.IsNamed() && b.g.condition == nil {
		return c.write, nil
	}
	description := CopyWrite
	if !c.copies {
		summary, attributes := c.content.Summary, c.content.Detail.Attributes
		description = fmt.Sprintf("%q %t %d %x %q", c.name, c.content.Deleted, summary.Size, summary.MD5, attributes)
	}
	w, err := request.Write(description)
	return w, bucket.Explain(err)
}
