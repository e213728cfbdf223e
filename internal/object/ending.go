package object

// An upload ends once, however many gateways complete or abort it at the same time. They first agree on an ending, by
// Paxos on a record of its own. Whoever learns the ending then carries it out: the object is stored, if there is to be
// one, and only then is the upload's record deleted. So a gateway may stop at any step, and the next that has business
// with the upload does the rest. The ending fixes the object's version, so to do that late replaces no later write.

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/internal/wake"
)

// ending is one gateway's attempt to end an upload.
type ending struct {
	format.Ending // what it proposes, and then what was agreed
	upload        *found
	// If it proposes an object:
	slot *slot
	made *joined
}

// complete ends a live upload, and returns the completion that was agreed on, if any.
func (upload *found) complete(ctx context.Context, asked [32]byte, made *joined, finish func(Upload, []Part) (Attributes, error)) (*format.Completion, error) {
	about := uploadOf(upload.Content)
	var more Attributes
	if finish != nil {
		var err error
		if more, err = finish(about, made.parts); err != nil {
			return nil, err
		}
	}
	s, err := upload.bucket.reserve(ctx, format.KindObject+about.Key)
	if err != nil {
		return nil, err
	}
	if upload.version().Counter < s.policy.floor { // the bucket has been deleted and made again
		return nil, ErrNoUpload
	}
	made.Content = s.stamp(made.Content)
	e := &ending{upload: upload, slot: s, made: made}
	e.Completed, e.Version, e.Attributes = &format.Completion{Parts: asked, Result: made.Summary}, s.Version, merged(about.Attributes, more)
	for _, part := range made.parts {
		e.Parts = append(e.Parts, uint16(part.Number))
	}
	return e.run(ctx)
}

// abort fails with ErrNoUpload if the upload has ended, or ends in another way.
func (b *bucket) abort(ctx context.Context, name string) error {
	upload, err := b.read(ctx, name)
	if err != nil || !upload.live {
		return cmp.Or(err, ErrNoUpload)
	}
	e := &ending{upload: upload}
	if _, err = e.run(ctx); err == nil && e.Completed != nil {
		return ErrNoUpload
	}
	return err
}

// stillOpen returns the record of an upload that may take a part. If somebody has begun to end it, it does the rest.
func (b *bucket) stillOpen(ctx context.Context, name string) (*found, error) {
	hash, err := b.hash(ctx, name)
	if err != nil {
		return nil, err
	}
	var proposed index.Lookup
	looked := make(chan error, 1)
	go func() {
		var err error
		proposed, err = b.g.Index.Get(ctx, b.id, hash.Ending())
		looked <- explain(err)
	}()
	upload, err := b.read(ctx, name)
	if err = cmp.Or(err, <-looked); err != nil || !upload.live {
		return nil, cmp.Or(err, ErrNoUpload)
	}
	if !proposed.Record.Entry.Version.IsZero() { // most seats have it now, so it is taken up in place of the abort
		return nil, cmp.Or(b.abort(ctx, name), ErrNoUpload)
	}
	return upload, nil
}

// completion returns how an upload that is not live was completed, if it was in its bucket's present life.
func (upload *found) completion(ctx context.Context) (*format.Completion, error) {
	p, err := upload.bucket.existing(ctx, upload.lookup.Policy)
	if err != nil || upload.version().Counter < p.floor {
		return nil, err
	}
	return upload.Detail.Completed, nil
}

// run returns once the upload is no longer live, with its completion if the object has been stored.
func (e *ending) run(ctx context.Context) (*format.Completion, error) {
	sent, err := false, index.ErrOutranked
	for wait := time.Duration(0); errors.Is(err, index.ErrOutranked) && wake.After(ctx, rand.N(wait+1)); wait = yielding.Next(wait) {
		err = e.propose(ctx, &sent)
	}
	if errors.Is(err, index.ErrOutranked) {
		err = explain(ctx.Err())
	}
	if err != nil && sent {
		return nil, neverDenied(err)
	} else if err != nil {
		return nil, err
	}
	var done *format.Completion
	finished := make(chan error, 1)
	go func() { // even if the client leaves, or the upload would seem unfinished for days
		var err error
		done, err = e.carryOut(detached(ctx))
		finished <- err
	}()
	select {
	case err := <-finished:
		return done, neverDenied(err)
	case <-ctx.Done():
		return nil, explain(ctx.Err())
	}
}

// propose is one ballot. An ending that an earlier one has left is proposed again in place of e's own.
func (e *ending) propose(ctx context.Context, sent *bool) error {
	b, name := e.upload.bucket, e.upload.lookup.Record.Entry.Name.Ending()
	ballot, err := b.reserveHashed(ctx, name)
	if err != nil {
		return err
	}
	if !ballot.Replaces.Entry.Version.IsZero() {
		// A read says who wrote it. If that finds a later ballot's, it is as safe to take up.
		earlier, err := b.g.Index.Get(ctx, b.id, name)
		if err != nil {
			return explain(err)
		}
		void, err := b.unseal(ctx, earlier, func(keys *seal.Bucket) (err error) {
			e.Ending, err = format.OpenEnding(keys, earlier.Record)
			return err
		})
		if err != nil {
			return err
		} else if void { // the guest could have aborted the upload anyway
			e.Ending = format.Ending{}
		}
	}
	record, err := format.SealEnding(ballot.policy.keys, ballot.policy.keyID(), name, ballot.Version, e.Ending)
	if err == nil {
		*sent = true
		_, err = b.g.Index.Put(ctx, b.id, record, ballot.Generation)
	}
	return explain(err)
}

func (e *ending) carryOut(ctx context.Context) (*format.Completion, error) {
	b, name := e.upload.bucket, e.upload.Summary.Name
	if e.Completed != nil {
		err := e.storeObject(ctx)
		if errors.Is(err, ErrInvalidPart) || errors.Is(err, ErrNoSpace) && e.made == nil {
			return e.giveUp(ctx)
		} else if err != nil {
			return nil, err
		}
	}
	if err := b.store(ctx, name, format.Content{Deleted: true, Detail: format.Detail{Completed: e.Completed}}); err != nil {
		return nil, unsettled(err)
	}
	b.dropParts(ctx, uploadOf(e.upload.Content).ID)
	return e.Completed, nil
}

// storeObject fails with ErrInvalidPart if the parts are no longer those that were agreed on.
func (e *ending) storeObject(ctx context.Context) (err error) {
	b, about := e.upload.bucket, uploadOf(e.upload.Content)
	name, s, made := format.KindObject+about.Key, e.slot, e.made
	if made == nil || made.Summary.MD5 != e.Completed.Result.MD5 {
		stored, err := b.read(ctx, name)
		if err != nil || stored.version().Compare(e.Version) >= 0 {
			return err
		}
		if made, err = e.joinAgain(ctx, about.ID); err != nil {
			return err
		}
	}
	c, version := made.Content, e.Version
	c.Summary.Name, c.Summary.Modified, c.Detail.Attributes = name, e.Completed.Result.Modified, e.Attributes
	if s == nil || s.Version != version { // the proposer may be using the version itself
		version, c.Detail.Origin = version.Beside(), version
		if s, err = b.reserve(ctx, name); err != nil {
			return err
		}
	}
	return s.put(ctx, version, c, made.generation)
}

func (e *ending) joinAgain(ctx context.Context, id string) (*joined, error) {
	wanted := make([]string, len(e.Parts))
	for i, number := range e.Parts {
		wanted[i] = partName(id, int(number))
	}
	records, err := e.upload.bucket.readAll(ctx, wanted...)
	if err != nil {
		return nil, err
	}
	parts := make([]Part, len(records))
	for i, record := range records {
		parts[i] = partOf(record.Content)
	}
	made, err := join(parts, records)
	if err != nil || made.Summary.MD5 != e.Completed.Result.MD5 {
		return nil, ErrInvalidPart
	}
	return made, nil
}

// giveUp ends an upload whose object this gateway cannot store. Most likely another has, and has removed the parts.
// Otherwise a part was replaced during a Complete that then failed, or there is no room and the upload is being aborted.
// The tombstone loses to that of any gateway which does store the object.
func (e *ending) giveUp(ctx context.Context) (*format.Completion, error) {
	b, name := e.upload.bucket, e.upload.Summary.Name
	s, err := b.reserve(ctx, name)
	if err == nil {
		err = s.put(ctx, e.upload.version().Beside(), s.stamp(format.Content{Deleted: true}), s.Generation)
	}
	if err != nil {
		return nil, err
	}
	b.dropParts(ctx, uploadOf(e.upload.Content).ID)
	ended, err := b.read(ctx, name)
	if err != nil {
		return nil, err
	}
	return ended.completion(ctx)
}
