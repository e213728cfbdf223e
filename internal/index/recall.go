package index

import (
	"context"
	"errors"
)

// recallVersions bounds what a search reads.
const recallVersions = 4096

// ErrInDoubt means that nothing shows whether an attempt at a write took effect, and that none will from now on.
var ErrInDoubt = errors.New("an attempt at this request may have taken effect, and has been replaced since")

var errSearched = errors.New("the search has ended")

// recallBeforeWriting returns errNoEffect if the edit may replace the settled record.
//
// A condition can hold a second time, as when the object that the first attempt made has been deleted. Writing again would
// undo the later write. The search follows the reservation, whose barrier stops a first attempt that is still on its way.
func (u *update) recallBeforeWriting(ctx context.Context) (Stamp, error) {
	current := u.settled.Record
	// An update that has sent a record had searched before that, and decide has seen the trail reach back to it.
	if !u.Retried || len(u.sent) > 0 || current.Recalls(u.searched) {
		return Stamp{}, errNoEffect
	}
	stamp, err := u.recall(ctx, current.Entry.Stamp, errNoEffect)
	if errors.Is(err, errNoEffect) {
		u.searched = current.Entry.Stamp
	}
	return stamp, err
}

// recall searches the name's history for an earlier attempt, if neither the trail nor the seats' traces account for it.
// If none has taken effect, it returns the refusal. It fails with ErrInDoubt if the history is too long or has been
// forgotten, or for a guest, who may not read it. Records above the stamp highest are left out.
func (u *update) recall(ctx context.Context, highest Stamp, refusal error) (Stamp, error) {
	if u.settled.Record.Recalls(u.searched) { // the trail has every write that is left, and decide has searched it
		return Stamp{}, refusal
	}
	var (
		line    Line
		looked  int
		stamp   Stamp
		outcome = ErrInDoubt
	)
	query := HistoryQuery{First: u.name, Last: &u.name}
	err := u.History(ctx, u.bucket, query, func(versions []Version) error {
		for _, v := range versions {
			if v.Record.Entry.Stamp.Compare(highest) > 0 {
				continue
			}
			passedOver := line.PassedOver(v.Record)
			found, included := v.Record.Includes(u.ID)
			looked++
			switch {
			case included && v.Record.WriteID() != u.ID: // another write was made from it, so a majority had it
				stamp, outcome = found, nil
			case included && !passedOver:
				stamp, outcome = u.replaced(ctx, found)
			case v.Record.Entry.Stamp.Compare(u.searched) <= 0:
				outcome = refusal
			case looked == recallVersions:
				outcome = ErrInDoubt
			default:
				outcome = u.ifOldest(v, refusal)
				continue
			}
			return errSearched
		}
		return nil
	})
	if errors.Is(err, ErrDenied) {
		return Stamp{}, ErrInDoubt
	}
	if err != nil && !errors.Is(err, errSearched) {
		return Stamp{}, err
	}
	return stamp, outcome
}

// ifOldest is what a search comes to if the history has nothing before v. What v replaced is then missing. That is in
// order after Retention, for which no client goes on trying. Any sooner, the owner has had the past forgotten.
func (u *update) ifOldest(v Version, refusal error) error {
	if v.Record.Parent.Compare(u.searched) <= 0 || v.Age >= Retention {
		return refusal
	}
	return ErrInDoubt
}
