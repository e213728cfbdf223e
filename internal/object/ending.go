package object

// An upload ends once, however many gateways complete or abort it at the same time. They first agree on an ending, by
// Paxos on a record of its own: either it is aborted, or it is completed from one list of parts. A Complete with that
// list then stores the object, and only then deletes the upload's record. If it stops half way, the upload stays open for
// a repeat. Nobody else stores the object, as that would replace what has been written since.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object/format"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/internal/wake"
)

// completeGrace is how long others wait for a Complete whose ending has been chosen.
const completeGrace = 5 * time.Second

var (
	errCompleting = fmt.Errorf("%w: a request to complete the upload has not finished: send the same one again, or abort the upload", ErrUnavailable)
	errGivenUp    = fmt.Errorf("%w: the upload is gone, but a request to complete it had begun, and may yet store the object", ErrUnavailable)
)

// complete ends a live upload, and returns its completion if it gets one.
func (upload *found) complete(ctx context.Context, s *slot, asked [32]byte, made *joined, finish func(Upload, []Part) (Attributes, error)) (*format.Completion, error) {
	about := uploadOf(upload.Content)
	var more Attributes
	if finish != nil {
		var err error
		if more, err = finish(about, made.parts); err != nil {
			return nil, err
		}
	}
	chosen, err := upload.agree(ctx, format.Ending{Parts: asked})
	if err != nil {
		return nil, err
	}
	if chosen.Parts != asked {
		return upload.await(ctx, chosen)
	}
	made.Detail.Attributes = merged(about.Attributes, more)
	done := &format.Completion{Parts: asked}
	if done.Result, err = s.commitUpload(ctx, made.Content, made.generation, about.Started); err != nil {
		return nil, err
	}
	return done, upload.close(ctx, done)
}

// abort fails with ErrNoUpload if the upload has ended, or ends in another way.
func (b *bucket) abort(ctx context.Context, name string) error {
	upload, err := b.read(ctx, name)
	if err != nil || !upload.live {
		return cmp.Or(err, ErrNoUpload)
	}
	chosen, err := upload.agree(ctx, format.Ending{})
	if err != nil {
		return err
	}
	switch _, err = upload.await(ctx, chosen); {
	case errors.Is(err, errCompleting):
		return cmp.Or(neverDenied(upload.giveUp(ctx)), errGivenUp)
	case err == nil && chosen != format.Ending{}:
		return ErrNoUpload
	}
	return err
}

// stillOpen returns the record of an upload that may take a part, which it may not once an ending has been proposed.
func (b *bucket) stillOpen(ctx context.Context, name string) (*found, error) {
	hash, err := b.hash(ctx, name)
	if err != nil {
		return nil, err
	}
	var proposed *format.Ending
	looked := make(chan error, 1)
	go func() {
		var err error
		proposed, err = b.readEnding(ctx, hash.Ending())
		looked <- err
	}()
	upload, err := b.read(ctx, name)
	if err = cmp.Or(err, <-looked); err != nil || !upload.live {
		return nil, cmp.Or(err, ErrNoUpload)
	}
	if proposed == nil {
		_, err = b.writable(ctx, upload.lookup.Policy)
		return upload, err
	}
	chosen, err := upload.agree(ctx, *proposed)
	if err == nil {
		_, err = upload.await(ctx, chosen)
	}
	return nil, cmp.Or(err, ErrNoUpload)
}

// completion returns how an upload that is not live was completed, if it was in its bucket's present life.
func (upload *found) completion(ctx context.Context) (*format.Completion, error) {
	p, err := upload.bucket.existing(ctx, upload.lookup.Policy)
	if err != nil || upload.stamp().Counter < p.floor {
		return nil, err
	}
	return upload.Detail.Completed, nil
}

// agree proposes an ending, and returns the one that is chosen. One that an earlier ballot has left takes its place.
func (upload *found) agree(ctx context.Context, ending format.Ending) (format.Ending, error) {
	b, name, sent := upload.bucket, upload.lookup.Record.Entry.Name.Ending(), false
	vote := func() error {
		ballot, err := b.reserveHashed(ctx, b.index().Reserve, name)
		if err != nil {
			return err
		}
		if upload.stamp().Counter < ballot.policy.floor { // the bucket has been deleted and made again
			return ErrNoUpload
		}
		if !ballot.Replaces.Entry.Stamp.IsZero() {
			// A read says who wrote it. If that finds a later ballot's, it is as safe to take up.
			earlier, err := b.readEnding(ctx, name)
			if err != nil {
				return err
			}
			ending = *cmp.Or(earlier, &ending)
		}
		record, err := format.SealEnding(ballot.policy.keys, ballot.policy.keyID(), name, ballot.Stamp, ending)
		if err == nil {
			sent = true
			_, err = b.index().Put(ctx, b.id, record, ballot.Generation)
		}
		return explain(err)
	}
	for wait := time.Duration(0); ; {
		switch err := vote(); {
		case errors.Is(err, index.ErrOutranked):
			if wait = yielding.Next(wait); !wake.After(ctx, rand.N(wait)) {
				return ending, explain(ctx.Err())
			}
		case sent:
			return ending, neverDenied(err)
		default:
			return ending, err
		}
	}
}

// readEnding returns nil if none has been proposed. A guest's that does not open aborts, as the guest could have anyway.
func (b *bucket) readEnding(ctx context.Context, name index.Name) (*format.Ending, error) {
	lookup, err := b.index().Get(ctx, b.id, name)
	if err != nil || lookup.Record.Entry.Stamp.IsZero() {
		return nil, explain(err)
	}
	ending := new(format.Ending)
	void, err := b.unseal(ctx, lookup, func(keys *seal.Bucket) (err error) {
		*ending, err = format.OpenEnding(keys, lookup.Record)
		return err
	})
	if void {
		*ending = format.Ending{}
	}
	return ending, err
}

// await carries an abort out, or waits for another request to complete the upload.
func (upload *found) await(ctx context.Context, chosen format.Ending) (*format.Completion, error) {
	if chosen == (format.Ending{}) {
		return nil, upload.close(ctx, nil)
	}
	for wait, began := time.Duration(0), time.Now(); time.Since(began) < completeGrace; {
		now, err := upload.bucket.read(ctx, upload.Summary.Name)
		if err != nil {
			return nil, neverDenied(err)
		} else if !now.live {
			return now.completion(ctx)
		}
		wait = min(yielding.Next(wait), time.Second)
		wake.After(ctx, wait)
	}
	return nil, errCompleting
}

// close deletes the upload's record, and then its parts. It goes on if the client leaves.
func (upload *found) close(ctx context.Context, done *format.Completion) error {
	closed := make(chan error, 1)
	go func() {
		ctx, b := context.WithoutCancel(ctx), upload.bucket.unawaited()
		if err := b.store(ctx, upload.Summary.Name, format.Content{Deleted: true, Detail: format.Detail{Completed: done}}); err != nil {
			closed <- unsettled(err)
			return
		}
		b.dropParts(ctx, uploadOf(upload.Content).ID)
		closed <- nil
	}()
	select {
	case err := <-closed:
		return err
	case <-ctx.Done():
		return explain(ctx.Err())
	}
}

// giveUp deletes an upload whose Complete seems to have stopped. If it has not, its tombstone outranks this one.
func (upload *found) giveUp(ctx context.Context) error {
	s, err := upload.bucket.reserve(ctx, upload.Summary.Name)
	if err == nil {
		err = s.put(ctx, upload.stamp().Beside(), s.dated(format.Content{Deleted: true}), s.Generation)
	}
	if err == nil {
		upload.bucket.dropParts(ctx, uploadOf(upload.Content).ID)
	}
	return err
}
