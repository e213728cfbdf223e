package object

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/attempt"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
)

const (
	// maxCarried is how many changes of earlier writes a head may carry on. A writer that finds more files them first.
	maxCarried = 8
	// maxSerial is far beyond any true one. A head that a thief has given more starts again from the time.
	maxSerial = 1 << 62
	// maxSwaps bounds how often one edit begins again. With no rival, it does so twice at most.
	maxSwaps = 32
)

// errNothingToDo ends an edit of a head that has found no reason to write.
var errNothingToDo = errors.New("the object's versions are to stay as they are")

var errBusyKey = fmt.Errorf("%w: other devices keep changing this object's versions", ErrUnavailable)

// pendingChanges ends an edit that can go on once these changes have been filed.
type pendingChanges struct{ head format.Head }

func (pendingChanges) Error() string {
	return "earlier changes to the object's versions are not finished"
}

// draft is a head that is being edited, under a reservation.
type draft struct {
	format.Head
	in     *objects
	slot   *bucket.Slot
	record *bucket.Record // that it replaces
	// generation is the oldest in which the blocks that it names were written, or seen in another record.
	generation uint64
	receipt    format.Receipt
	idle       bool // it is a deletion that has found no version to delete
	// outlived has the versions whose retention it ends or weakens, as that has run out. Other seats may not agree.
	outlived []format.VersionID
	// stillLocked has those for which other seats have just not agreed.
	stillLocked []format.VersionID
}

// editHead replaces an object's head by what edit makes of it, and finishes the changes that the client waits for.
// The result has no content if there was nothing to do, or if the edit has gone straight to a version's own record.
func (b *objects) editHead(
	ctx context.Context, key string, id *attempt.Write, edit func(*draft) error,
) (bucket.Result, error) {
	result, err := b.swapHead(ctx, key, id, edit)
	if errors.Is(err, errNothingToDo) {
		return result, nil
	}
	if err != nil || len(result.Content.Summary.Label.Pending) == 0 {
		return result, err
	}
	head, receipt := format.HeadOf(result.Content), result.Content.Detail.Receipt
	if result.Repeated && receipt.IsZero() {
		receipt = fullReceipt(head)
	}
	go func() {
		if _, err := b.fileChanges(context.WithoutCancel(ctx), head); err != nil {
			b.g.Log.Debug("a version stays in its object's record until the next write", "error", err)
		}
	}()
	return result, b.finish(ctx, head, receipt)
}

// fullReceipt stands for a receipt that a head lacks, as all do below level.Fourth. It supposes the most that can be left to do.
func fullReceipt(head format.Head) (receipt format.Receipt) {
	for _, change := range head.Changes {
		receipt.Awaited = append(receipt.Awaited, change.Token)
		if change.Waiver != nil {
			receipt.Refusable = append(receipt.Refusable, change.Token)
		}
	}
	return receipt
}

// finish does what is left of a write once its head is stored. A repeat does it too, as the first attempt may have stopped here.
func (b *objects) finish(ctx context.Context, head format.Head, receipt format.Receipt) error {
	among := func(tokens []uint64) []format.Change {
		return slices.DeleteFunc(slices.Clone(head.Changes), func(c format.Change) bool { return !slices.Contains(tokens, c.Token) })
	}
	awaited, refusable := among(receipt.Awaited), among(receipt.Refusable)
	head.Changes = awaited
	refused, err := b.fileChanges(ctx, head)
	b.mend(ctx, head.Key, refused)
	for _, r := range refused { // the seats' clocks differ
		return r
	}
	if err != nil {
		return err
	}
	for _, change := range awaited {
		if receipt.AddsNoLock {
			break
		}
		if err := b.secureLock(ctx, head.Key, change); err != nil {
			return err
		}
	}
	if len(refusable) == 0 {
		return nil
	}
	return b.confirm(ctx, head.Key, refusable)
}

// confirm fails unless changes that other seats could have refused have been made for good. A change leaves the head if a
// rival takes it back, just as if it had been filed. So the head is written once more, after which no rival can, and the
// versions' own records must show the changes.
func (b *objects) confirm(ctx context.Context, key string, changes []format.Change) error {
	_, err := b.tidying().deleteInHead(ctx, key, nil, func(d *draft) error {
		d.idle = true
		var reading errgroup.Group
		for _, change := range changes {
			reading.Go(func() error {
				record, err := b.Read(ctx, change.Summary.Name)
				if err != nil {
					return err
				}
				isBack := d.IsCurrent(change.ID()) && (change.Deleted || d.Current.Detail.Lock != change.Detail.Lock)
				if isBack || !isFiled(change, record) {
					return ErrLocked
				}
				return nil
			})
		}
		return reading.Wait()
	})
	return err
}

// swapHead is the compare-and-swap of editHead. It first files whatever earlier changes stand in its way.
func (b *objects) swapHead(
	ctx context.Context, key string, id *attempt.Write, edit func(*draft) error,
) (bucket.Result, error) {
	endTurn, err := b.g.turns.take(ctx, b.ID, key)
	if err != nil {
		return bucket.Result{}, bucket.Explain(err)
	}
	defer endTurn()
	large := &largeEdit{in: b, key: key, id: id}
	for range maxSwaps {
		result, err := b.swapOnce(ctx, key, id, func(d *draft) error {
			if len(d.Changes) > maxCarried {
				return pendingChanges{d.Head}
			}
			err := edit(d)
			if err == nil && !d.Fits() {
				return d.overflow()
			}
			return err
		})
		if over, isOver := errors.AsType[tooLarge](err); isOver {
			err = large.advance(ctx, over.draft)
		}
		if errors.Is(err, errEditAgain) {
			continue
		}
		blocked, isBlocked := errors.AsType[pendingChanges](err)
		if !isBlocked {
			return result, err
		}
		if err := b.settle(ctx, blocked.head); err != nil {
			return bucket.Result{}, err
		}
	}
	return bucket.Result{}, errBusyKey
}

// swapOnce is one update of the head. If earlier changes block the edit, it files them under its reservation, for which
// rivals wait. Otherwise a rival could add the next change each time.
func (b *objects) swapOnce(
	ctx context.Context, key string, id *attempt.Write, edit func(*draft) error,
) (bucket.Result, error) {
	next := func(s *bucket.Slot, current *bucket.Record) (format.Content, uint64, error) {
		d := b.newDraft(s, current)
		err := edit(d)
		if blocked, isBlocked := errors.AsType[pendingChanges](err); isBlocked {
			if _, err := b.fileChanges(ctx, blocked.head); err != nil {
				return format.Content{}, 0, err
			}
			d = b.newDraft(s, current)
			err = edit(d)
		}
		return d.content(), d.generation, err
	}
	return b.Commit(ctx, bucket.Write{Name: format.KindObject + key, ID: id, Edit: next, Exclusive: b.g.exclusive})
}

// newDraft leaves out the changes that are known to have been filed.
func (b *objects) newDraft(s *bucket.Slot, current *bucket.Record) *draft {
	d := &draft{Head: headOf(current), in: b, slot: s, record: current, generation: s.Generation}
	d.Changes = slices.DeleteFunc(d.Changes, func(c format.Change) bool { return b.g.filings.done.Contains(c.Token) })
	return d
}

// content puts the head together, with its receipt.
func (d *draft) content() format.Content {
	c := d.Content()
	c.Detail.Receipt = d.receipt
	for _, change := range d.Changes {
		if slices.Contains(d.outlived, change.ID()) {
			c.Detail.Receipt.Refusable = append(c.Detail.Receipt.Refusable, change.Token)
		}
	}
	return c
}

// settle files a head's changes, and takes back those that the seats refuse.
func (b *objects) settle(ctx context.Context, head format.Head) error {
	refused, err := b.fileChanges(ctx, head)
	if err != nil {
		return err
	}
	return b.takeBack(ctx, head.Key, refused)
}

// mend takes a request's own refused changes back. Until then the head may lack a version that the seats keep, and
// requests would differ on whether it is there.
func (b *objects) mend(ctx context.Context, key string, refused refusals) {
	unawaited := &objects{Bucket: b.Unawaited(), g: b.g}
	if err := unawaited.takeBack(context.WithoutCancel(ctx), key, refused); err != nil {
		b.g.Log.Debug("a refused change stays in its object's record", "error", err)
	}
}

// takeBack has a key's head drop the changes that the seats have refused.
func (b *objects) takeBack(ctx context.Context, key string, refused refusals) error {
	if len(refused) == 0 {
		return nil
	}
	_, err := b.aside().tidying().swapOnce(ctx, key, nil, func(d *draft) error {
		for _, change := range slices.Clone(d.Changes) {
			r, isRefused := refused[change.Token]
			if !isRefused {
				continue
			}
			now, err := b.Read(ctx, change.Summary.Name)
			if err != nil {
				return err
			}
			if !isFiled(change, now) { // another gateway may have met other seats
				d.takeBack(change.Content, r)
			}
		}
		return nil
	})
	return err
}

// tidying returns the same bucket for writes that only file or delete versions. Those get some room past a full quota.
func (b *objects) tidying() *objects { return &objects{Bucket: b.Tidying(), g: b.g} }

// takeBack makes the head agree with the seats, and loses no contents in doing so.
func (d *draft) takeBack(version format.Content, r refusal) {
	d.forget(version.ID())
	if r.held.Live {
		d.place(format.AsVersion(d.Key, r.held.Content))
		return
	}
	if version.Deleted {
		return
	}
	if d.IsCurrent(version.ID()) {
		d.Current.Deleted = true
	}
	if errors.Is(r.cause, ErrLockTooLong) {
		version.Detail.Lock = index.Lock{}
	} else {
		version.Summary.Label.ID = version.ID().Beside()
	}
	version = format.AsVersion(d.Key, version)
	d.place(version)
	d.note(version)
}

// find returns a version that is about to be changed. It is Deleted if there is none.
//
// Its last change must have been filed. The seats then hold the very lock that the next one is decided on.
func (d *draft) find(ctx context.Context, id format.VersionID) (format.Content, error) {
	if d.Change(id) != nil {
		return format.Content{}, d.blocked()
	}
	if d.IsCurrent(id) && !d.Filed && !d.slot.Versioning().Locking {
		return d.Current, nil
	}
	version, _, err := d.in.weigh(ctx, d.Head, id)
	if d.in.g.Caller.Undoes { // what it replaces stays in the history
		err = d.in.UnlessJunk(err)
	}
	return version, err
}

// blocked is the error of an edit that needs the changes in the record filed first.
func (d *draft) blocked() error { return pendingChanges{headOf(d.record)} }

// forget drops a version's change.
func (d *draft) forget(id format.VersionID) {
	d.Changes = slices.DeleteFunc(d.Changes, func(c format.Change) bool { return c.ID() == id })
}

// note has a version filed as it is given, and returns the token of that change.
func (d *draft) note(version format.Content) (token uint64) {
	if d.IsCurrent(version.ID()) {
		d.Current, d.Filed = version, true
	}
	d.forget(version.ID())
	d.Serial = max(d.Serial, 1) // which tells it from a head without versions
	token = rand.Uint64()
	d.Changes = append(d.Changes, format.Change{Content: version, Token: token})
	return token
}

// insist is note for a change that the client waits for. Seats enforce a lock only once it has been filed, and a
// deletion relieves the quota only then.
func (d *draft) insist(version format.Content) {
	d.receipt.Awaited = append(d.receipt.Awaited, d.note(version))
}

// push makes a version current, and has the one that was filed.
func (d *draft) push(version format.Content) {
	if !d.Current.Deleted && !d.Filed {
		d.note(d.Current)
	}
	d.Current, d.Filed = version, false
}

// place makes a version that has its own record current, unless a later one is.
func (d *draft) place(version format.Content) {
	if !d.Current.Deleted && d.Current.ID().Compare(version.ID()) > 0 {
		return
	}
	if !d.IsCurrent(version.ID()) {
		d.push(version)
	}
	d.Current, d.Filed = version, true
	d.Serial = max(d.Serial, version.ID().Serial(), 1)
}

// nextID is above those of all the versions that the object has had. Clocks only keep it from starting anew with a
// head whose tombstone has expired.
func (d *draft) nextID() format.VersionID {
	if d.Serial >= maxSerial {
		d.Serial = 0
	}
	d.Serial = max(d.Serial+1, uint64(max(d.slot.Promised.UnixMicro(), 0)))
	return format.NewVersionID(d.Serial, uint64(d.slot.Write))
}
