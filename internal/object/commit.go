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
		stricter.condition = func(current *Object) error {
			if err := g.condition(current); err != nil {
				return err
			}
			return condition(current)
		}
	}
	return &stricter
}

// basedOn returns the same gateway, for a write that was decided from more than its condition.
func (g *Gateway) basedOn(basis func(context.Context, *draft) error) *Gateway {
	stricter := *g
	stricter.basis = basis
	return &stricter
}

// looksBack reports whether the gateway's writes depend on what they replace.
func (g *Gateway) looksBack() bool { return g.condition != nil || g.basis != nil }

// change is a write of an object's record.
type change struct {
	name       string
	content    format.Content
	generation uint64         // as for bucket.Edit; zero if it names no blocks
	began      time.Time      // of its upload, from time.Now; zero if it had none
	started    time.Time      // in place of that, the date of its multipart upload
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
	if b.g.looksBack() {
		return nil, nil
	}
	return b.Reserve(ctx, name)
}

// Arrive implements Store. If it fails, the write finds that out for itself.
func (g *Gateway) Arrive(ctx context.Context, bucketName, key string) {
	name := format.KindObject + key
	if b, err := g.open(ctx, bucketName); err == nil && !makesVersion(name, b.VersioningAtHand()) {
		b.Arrive(ctx, name)
	}
}

// errNowVersioned means that a blind write has had no effect, and must be made as a version.
var errNowVersioned = fmt.Errorf("%w: versioning was switched on during the write", ErrUnavailable)

// commit is the last step of each write that replaces an object or a setting. It returns what has been stored.
func (b *objects) commit(ctx context.Context, c change) (_ format.Content, err error) {
	c, err = c.withoutLock().fitted()
	if err != nil {
		return format.Content{}, err
	}
	id, err := b.writeOf(c)
	if err != nil {
		return format.Content{}, err
	}
	key, isObject := strings.CutPrefix(c.name, format.KindObject)
	versioned := makesVersion(c.name, b.VersioningAtHand())
	repeats := isObject && id.WasSent() // an earlier attempt may have made a head, and left its changes unfinished
	if needsHead := versioned || repeats || b.g.looksBack() || !c.lock.IsZero(); !needsHead {
		result, err := b.Commit(ctx, bucket.Write{Name: c.name, ID: id, Blind: true, Slot: c.slot, Edit: c.blindly})
		if err == nil {
			return b.storedBy(ctx, result, c)
		}
		if !errors.Is(err, errNowVersioned) || result.Outcome != index.Refused {
			return format.Content{}, err
		}
	}
	edit := func(d *draft) error { return d.add(ctx, c) }
	result, err := c.ahead.finish(edit)
	if errors.Is(err, errLapsed) {
		result, err = b.editHead(ctx, key, id, edit)
	}
	if err != nil {
		return format.Content{}, err
	}
	return b.storedBy(ctx, result, c)
}

// blindly is the change as a blind write. That must not replace a head, which has versions that nothing else has yet.
func (c change) blindly(s *bucket.Slot, _ *bucket.Record) (format.Content, uint64, error) {
	if makesVersion(c.name, s.Versioning()) {
		return format.Content{}, 0, errNowVersioned
	}
	content, generation := c.under(s)
	return content, generation, nil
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
	began := s.Now()
	switch {
	case !c.started.IsZero():
		began = c.started
	case !c.began.IsZero():
		began = s.Corrected(c.began)
	}
	return s.DatedBy(c.content, began), cmp.Or(c.generation, s.Generation)
}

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
