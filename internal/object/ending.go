package object

// An upload ends once, however many gateways complete or abort it at the same time. They first agree on an ending, in
// a record of its own that is written once: either it is aborted, or it is completed from one list of parts. A Complete with that
// list then stores the object, and only then deletes the upload's record. If it stops half way, the upload stays open for
// a repeat. All Completes of an upload make the same named write, which takes effect once. Nobody else stores the object, as
// that would replace what has been written since.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/budget"
)

// completeGrace is how long others wait for a Complete whose ending has been chosen.
const completeGrace = 5 * time.Second

// forgottenAge is that of parts whose upload expires when it is completed. The seats may be about to forget an ending
// that named them, and the write that followed it, so a repeat would store the object again.
const forgottenAge = index.Retention - 1

// completeWaits spaces their looks at it.
var completeWaits = budget.Backoff{First: 200 * time.Millisecond, Max: time.Second}

var (
	errEnded      = errors.New("the upload has an ending")
	errOutrun     = Unknown{Cause: fmt.Errorf("%w as its upload was being completed: begin the upload again", ErrConflict)}
	errCompleting = fmt.Errorf("%w: a request to complete the upload has not finished: send the same one again, or abort the upload", ErrUnavailable)
	errGivenUp    = fmt.Errorf("%w: the upload is gone, but a request to complete it had begun, and may have stored the object or yet do so", ErrUnavailable)
)

// complete ends a live upload, and returns its completion if it gets one.
func (upload *found) complete(ctx context.Context, asked [32]byte, made *joined, finish func(Upload, []Part) (Attributes, error)) (*format.Completion, error) {
	about := uploadOf(upload.Content)
	if made.age >= forgottenAge {
		return nil, upload.aside().giveUp(ctx, nil)
	}
	var more Attributes
	if finish != nil {
		var err error
		if more, err = finish(about, made.parts); err != nil {
			return nil, err
		}
	}
	made.Detail.Attributes = merged(about.Attributes, more)
	c := change{name: format.KindObject + about.Key, content: made.Content, generation: made.generation, started: about.Started}
	c.completes = upload.Stamp()
	c, err := c.fitted() // while the upload can still take another list of parts
	if err != nil {
		return nil, err
	}
	tested, err := upload.testEarly(ctx, c.name)
	if err != nil {
		return nil, err
	}
	chosen, err := upload.agree(ctx, format.Ending{Parts: asked, After: tested.Stamp(), Named: true})
	if err != nil {
		return nil, err
	}
	if chosen.Parts != asked {
		return upload.await(ctx, chosen)
	}
	done := &format.Completion{Parts: asked, Attributes: maps.Clone(made.Detail.Attributes)}
	delete(done.Attributes, PartChecksumsAttribute)
	if !chosen.Named {
		stored, err := upload.storedPlainly(ctx, tested, made.Content)
		if err != nil {
			return nil, err
		}
		if stored != nil {
			done.Result = *stored
			upload.in.NoteEffect()
			return done, upload.close(ctx, done)
		}
	}
	c.write = upload.completeID(chosen)
	stored, err := upload.in.commit(ctx, c)
	inDoubt := errors.Is(err, index.ErrInDoubt) && upload.in.g.condition != nil
	if errors.As(err, new(unmet)) || inDoubt { // the ending cannot be taken back
		upload.in.NoteEffect()
		if err := upload.giveUp(ctx, knownFailure(err)); err != nil {
			return nil, err
		}
		return nil, errOutrun
	}
	if errors.Is(err, ErrDenied) { // a denied request must have changed nothing, and the upload now takes no more parts
		upload.in.NoteEffect()
	}
	if err != nil {
		return nil, err
	}
	done.Result = stored.Summary
	return done, upload.close(ctx, done)
}

// completeID is the ID of the write that stores the upload's object. Any Complete may have sent it since there is an ending.
func (upload *found) completeID(chosen format.Ending) *attempt.Write {
	id := &attempt.Write{Name: upload.Summary.Name}
	after := chosen.After
	if began := upload.Stamp().EpochStart(); upload.Live && began.Compare(after) > 0 {
		after = began
	}
	id.MayFollow(after)
	return id
}

// aside returns the same upload, for commits that are no effect of the request.
func (upload *found) aside() *found { return &found{Record: upload.Record, in: upload.in.aside()} }

// repeated is complete for an upload that is not live. One that was given up has no result, though its object may be stored.
func (upload *found) repeated(ctx context.Context, asked [32]byte) (*format.Completion, error) {
	if present, err := upload.isOfPresentLife(ctx); err != nil || !present {
		return nil, err
	}
	if upload.Detail.Completed == nil {
		return upload.completedEarlier(ctx, asked, ErrNoUpload)
	}
	return upload.completion(ctx)
}

// completedEarlier is complete for a list that does not fit the parts. It may have done so when an earlier Complete read
// them, as they can have been replaced or dropped since. The refusal is then no true answer.
func (upload *found) completedEarlier(ctx context.Context, asked [32]byte, refusal error) (*format.Completion, error) {
	b, key := upload.in, uploadOf(upload.Content).Key
	chosen, err := b.readEnding(ctx, upload.Lookup.Record.Entry.Name.Ending())
	if err != nil {
		return nil, err
	}
	if chosen == nil || chosen.Parts != asked {
		return nil, refusal
	}
	b.NoteEffect() // whatever fails from here on, a Complete with these parts has begun
	stored, err := b.recall(ctx, change{name: format.KindObject + key, write: upload.completeID(*chosen)})
	if errors.Is(err, errNotMade) {
		return upload.awaitTwin(ctx, *chosen)
	}
	if err != nil {
		return nil, err
	}
	done := &format.Completion{Parts: asked, Result: stored.Summary, Attributes: maps.Clone(stored.Detail.Attributes)}
	delete(done.Attributes, PartChecksumsAttribute)
	return done, upload.close(ctx, done)
}

// testEarly refuses a conditional Complete while the upload can still stay open. It returns the object's record.
func (upload *found) testEarly(ctx context.Context, name string) (*bucket.Record, error) {
	b := upload.in
	current, err := b.Read(ctx, name)
	if err != nil {
		return nil, err
	}
	refusal := b.test(current)
	if refusal == nil {
		return current, nil
	}
	ending, err := b.readEnding(ctx, upload.Lookup.Record.Entry.Name.Ending())
	if err != nil || ending != nil { // an earlier Complete may have stored the object
		return current, err
	}
	return nil, refusal
}

// abort fails with ErrNoUpload if the upload has ended, or ends in another way.
func (b *objects) abort(ctx context.Context, name string) error {
	upload, err := b.read(ctx, name)
	if err != nil {
		return err
	}
	if !upload.Live {
		return upload.abortedEarlier(ctx)
	}
	chosen, err := upload.agree(ctx, format.Ending{})
	if err != nil {
		return err
	}
	if chosen == (format.Ending{}) {
		b.NoteEffect()
	}
	switch _, err = upload.await(ctx, chosen); {
	case errors.Is(err, errCompleting):
		if err := upload.giveUp(ctx, nil); err != nil {
			return err
		}
		return errGivenUp
	case err == nil && chosen != format.Ending{}:
		return ErrNoUpload
	}
	return err
}

// abortedEarlier is abort for an upload that is not live. A repeat succeeds if an Abort is what has ended it.
func (upload *found) abortedEarlier(ctx context.Context) error {
	if !upload.in.g.Caller.Attempt.MayHaveEffect() || upload.Stamp().IsZero() {
		return ErrNoUpload
	}
	chosen, err := upload.in.readEnding(ctx, upload.Lookup.Record.Entry.Name.Ending())
	if err != nil || chosen != nil && *chosen == (format.Ending{}) {
		return err
	}
	return ErrNoUpload
}

// stillOpen returns the record of an upload that may take a part, which it may not once it has an ending.
func (b *objects) stillOpen(ctx context.Context, name string) (*found, error) {
	hash, err := b.Hash(ctx, name)
	if err != nil {
		return nil, err
	}
	var chosen *format.Ending
	looked := make(chan error, 1)
	go func() {
		var err error
		chosen, err = b.readEnding(ctx, hash.Ending())
		looked <- err
	}()
	upload, err := b.read(ctx, name)
	if err = cmp.Or(err, <-looked); err != nil || !upload.Live {
		return nil, cmp.Or(err, ErrNoUpload)
	}
	if chosen == nil {
		return upload, b.WritableAt(ctx, upload.Record)
	}
	_, err = upload.await(ctx, *chosen)
	return nil, cmp.Or(err, ErrNoUpload)
}

// isOfPresentLife reports whether the upload has a record from since its bucket was last made.
func (upload *found) isOfPresentLife(ctx context.Context) (bool, error) {
	floor, err := upload.in.FloorAt(ctx, upload.Record)
	return err == nil && !upload.Stamp().IsZero() && upload.Stamp().Counter >= floor, err
}

// completion returns how an upload that is not live was completed, if it was in its bucket's present life.
func (upload *found) completion(ctx context.Context) (*format.Completion, error) {
	if present, err := upload.isOfPresentLife(ctx); err != nil || !present {
		return nil, err
	}
	done := upload.Detail.Completed
	if done == nil {
		return nil, nil
	}
	done.Attributes = upload.Detail.Attributes
	if upload.Detail.CompletedAs != nil {
		done.Result.Label = *upload.Detail.CompletedAs
	}
	return done, nil
}

// agree writes an ending unless there is one, and returns the one that holds. That alone stores no object.
func (upload *found) agree(ctx context.Context, ending format.Ending) (format.Ending, error) {
	b, name := upload.in, upload.Lookup.Record.Entry.Name.Ending()
	var earlier index.Lookup
	propose := func(s *bucket.Slot) (index.Record, uint64, error) {
		if upload.Stamp().Counter < s.Floor() { // the bucket has been deleted and made again
			return index.Record{}, 0, ErrNoUpload
		}
		if !s.Current.Record.Entry.Stamp.IsZero() && !s.Repeats {
			earlier = s.Current
			return index.Record{}, 0, errEnded
		}
		keys, keyID := s.Keys()
		record, err := format.SealEnding(keys, keyID, name, s.Stamp, ending)
		return record, s.Generation, bucket.Explain(err)
	}
	_, err := b.Aside().Commit(ctx, bucket.Write{Hash: name, Seal: propose, Exclusive: true})
	if errors.Is(err, errEnded) {
		return b.openEnding(ctx, earlier)
	}
	return ending, err
}

// readEnding returns nil if there is none yet.
func (b *objects) readEnding(ctx context.Context, name index.Name) (*format.Ending, error) {
	lookup, err := b.Index().Get(ctx, b.ID, name)
	if err != nil || lookup.Record.Entry.Stamp.IsZero() {
		return nil, bucket.Explain(err)
	}
	ending, err := b.openEnding(ctx, lookup)
	return &ending, err
}

// openEnding takes a guest's ending that does not open for an abort, as the guest could have aborted anyway.
func (b *objects) openEnding(ctx context.Context, lookup index.Lookup) (ending format.Ending, _ error) {
	void, err := b.Unseal(ctx, lookup, func(keys *seal.Bucket) (err error) {
		ending, err = format.OpenEnding(keys, lookup.Record)
		return err
	})
	if void {
		return format.Ending{}, err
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
			return nil, err
		} else if !now.Live {
			return now.completion(ctx)
		}
		wait = completeWaits.Next(wait)
		wake.After(ctx, wait)
	}
	return nil, errCompleting
}

// awaitTwin is await for a Complete whose own list of parts has been chosen.
func (upload *found) awaitTwin(ctx context.Context, chosen format.Ending) (*format.Completion, error) {
	done, err := upload.await(ctx, chosen)
	if err == nil && done == nil {
		err = errGivenUp
	}
	return done, err
}

// close deletes the upload's record, and then its parts. It goes on if the client leaves.
func (upload *found) close(ctx context.Context, done *format.Completion) error {
	tombstone := format.Content{Deleted: true, Detail: format.Detail{Completed: done}}
	if done != nil {
		tombstone.Detail.Attributes = done.Attributes
	}
	// The result is a head, or a version that an earlier Complete has made. Only a head has a Serial.
	if done != nil && (format.Content{Summary: done.Result}).IsVersioned() {
		label := done.Result.Label
		label.Pending = nil
		tombstone.Detail.CompletedAs = &label
	}
	closed := make(chan error, 1)
	go func() {
		ctx, b := context.WithoutCancel(ctx), upload.in.Unawaited()
		if err := b.Store(ctx, upload.Summary.Name, tombstone); err != nil {
			closed <- err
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

// knownFailure is a result that fits no list of parts, if the error proves that the object was not stored.
func knownFailure(err error) *format.Completion {
	if errors.As(err, new(unmet)) {
		return new(format.Completion)
	}
	return nil
}

// giveUp deletes an upload whose Complete has failed, or seems to have stopped. An earlier result is kept for a repeat.
func (upload *found) giveUp(ctx context.Context, result *format.Completion) error {
	end := func(s *bucket.Slot, now *bucket.Record) (format.Content, uint64, error) {
		tombstone := format.Content{Deleted: true, Detail: format.Detail{Completed: result}}
		if now.Detail.Completed != nil {
			tombstone.Detail = now.Detail
		}
		return s.Dated(tombstone), s.Generation, nil
	}
	_, err := upload.in.Commit(ctx, bucket.Write{Name: upload.Summary.Name, Edit: end, Exclusive: true})
	if err == nil {
		upload.in.dropParts(ctx, uploadOf(upload.Content).ID)
	}
	return err
}
