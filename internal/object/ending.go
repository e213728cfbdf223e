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

	"keyroute.example/keyroute/internal/bucket"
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
func (upload *found) complete(ctx context.Context, s *bucket.Slot, asked [32]byte, made *joined, finish func(Upload, []Part) (Attributes, error)) (*format.Completion, error) {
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
	if done.Result, err = s.CommitUpload(ctx, made.Content, made.generation, about.Started); err != nil {
		return nil, err
	}
	return done, upload.close(ctx, done)
}

// abort fails with ErrNoUpload if the upload has ended, or ends in another way.
func (b *objects) abort(ctx context.Context, name string) error {
	upload, err := b.read(ctx, name)
	if err != nil || !upload.Live {
		return cmp.Or(err, ErrNoUpload)
	}
	chosen, err := upload.agree(ctx, format.Ending{})
	if err != nil {
		return err
	}
	switch _, err = upload.await(ctx, chosen); {
	case errors.Is(err, errCompleting):
		return cmp.Or(bucket.NeverDenied(upload.giveUp(ctx)), errGivenUp)
	case err == nil && chosen != format.Ending{}:
		return ErrNoUpload
	}
	return err
}

// stillOpen returns the record of an upload that may take a part, which it may not once an ending has been proposed.
func (b *objects) stillOpen(ctx context.Context, name string) (*found, error) {
	hash, err := b.Hash(ctx, name)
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
	if err = cmp.Or(err, <-looked); err != nil || !upload.Live {
		return nil, cmp.Or(err, ErrNoUpload)
	}
	if proposed == nil {
		return upload, b.WritableAt(ctx, upload.Record)
	}
	chosen, err := upload.agree(ctx, *proposed)
	if err == nil {
		_, err = upload.await(ctx, chosen)
	}
	return nil, cmp.Or(err, ErrNoUpload)
}

// completion returns how an upload that is not live was completed, if it was in its bucket's present life.
func (upload *found) completion(ctx context.Context) (*format.Completion, error) {
	floor, err := upload.in.FloorAt(ctx, upload.Record)
	if err != nil || upload.Stamp().Counter < floor {
		return nil, err
	}
	return upload.Detail.Completed, nil
}

// agree proposes an ending, and returns the one that is chosen. One that an earlier ballot has left takes its place.
func (upload *found) agree(ctx context.Context, ending format.Ending) (format.Ending, error) {
	b, name, sent := upload.in, upload.Lookup.Record.Entry.Name.Ending(), false
	vote := func() error {
		ballot, err := b.ReserveHashed(ctx, b.Index().Reserve, name)
		if err != nil {
			return err
		}
		if upload.Stamp().Counter < ballot.Floor() { // the bucket has been deleted and made again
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
		keys, keyID := ballot.Keys()
		record, err := format.SealEnding(keys, keyID, name, ballot.Stamp, ending)
		if err == nil {
			sent = true
			_, err = b.Index().Put(ctx, b.ID, record, ballot.Generation)
		}
		return bucket.Explain(err)
	}
	for wait := time.Duration(0); ; {
		switch err := vote(); {
		case errors.Is(err, index.ErrOutranked):
			if wait = bucket.Yielding.Next(wait); !wake.After(ctx, rand.N(wait)) {
				return ending, bucket.Explain(ctx.Err())
			}
		case sent:
			return ending, bucket.NeverDenied(err)
		default:
			return ending, err
		}
	}
}

// readEnding returns nil if none has been proposed. A guest's that does not open aborts, as the guest could have anyway.
func (b *objects) readEnding(ctx context.Context, name index.Name) (*format.Ending, error) {
	lookup, err := b.Index().Get(ctx, b.ID, name)
	if err != nil || lookup.Record.Entry.Stamp.IsZero() {
		return nil, bucket.Explain(err)
	}
	ending := new(format.Ending)
	void, err := b.Unseal(ctx, lookup, func(keys *seal.Bucket) (err error) {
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
		now, err := upload.in.read(ctx, upload.Summary.Name)
		if err != nil {
			return nil, bucket.NeverDenied(err)
		} else if !now.Live {
			return now.completion(ctx)
		}
		wait = min(bucket.Yielding.Next(wait), time.Second)
		wake.After(ctx, wait)
	}
	return nil, errCompleting
}

// close deletes the upload's record, and then its parts. It goes on if the client leaves.
func (upload *found) close(ctx context.Context, done *format.Completion) error {
	closed := make(chan error, 1)
	go func() {
		ctx, b := context.WithoutCancel(ctx), upload.in.Unawaited()
		if err := b.Store(ctx, upload.Summary.Name, format.Content{Deleted: true, Detail: format.Detail{Completed: done}}); err != nil {
			closed <- bucket.Unsettled(err)
			return
		}
		upload.in.dropParts(ctx, uploadOf(upload.Content).ID)
		closed <- nil
	}()
	select {
	case err := <-closed:
		return err
	case <-ctx.Done():
		return bucket.Explain(ctx.Err())
	}
}

// giveUp deletes an upload whose Complete seems to have stopped. If it has not, its tombstone outranks this one.
func (upload *found) giveUp(ctx context.Context) error {
	s, err := upload.in.Reserve(ctx, upload.Summary.Name)
	if err == nil {
		err = s.Put(ctx, upload.Stamp().Beside(), s.Dated(format.Content{Deleted: true}), s.Generation)
	}
	if err == nil {
		upload.in.dropParts(ctx, uploadOf(upload.Content).ID)
	}
	return err
}
