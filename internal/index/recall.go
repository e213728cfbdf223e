package index

import (
	"context"
	"errors"
	"time"
)

// A client's retry comes within recallTime of its first attempt. So many versions are searched for that at most.
const recallTime, recallVersions = 20 * time.Minute, 4096

// ErrInDoubt means that an earlier attempt at a write reached the seats, and nothing shows whether it took effect.
var ErrInDoubt = errors.New("an earlier attempt at this request may have taken effect, and has been replaced since")

var (
	errSearched         = errors.New("the search has ended")
	errNoEarlierAttempt = errors.New("no earlier attempt has taken effect")
)

// recallBeforeWriting returns errNoEarlierAttempt if the edit may replace the settled record.
//
// A condition can hold a second time, as when the object that the first attempt made has been deleted. Writing again would
// undo the later write. The search follows the reservation, whose bar stops a first attempt that is still on its way.
func (u *update) recallBeforeWriting(ctx context.Context) (Stamp, error) {
	current := u.settled.Record
	// An update that has sent a record had searched before that, and decide has seen the trail reach back to it.
	if !u.Retried || len(u.sent) > 0 || current.Recalls(u.searched) {
		return Stamp{}, errNoEarlierAttempt
	}
	stamp, err := u.recall(ctx, current.Entry.Stamp, errNoEarlierAttempt)
	if errors.Is(err, errNoEarlierAttempt) {
		u.searched = current.Entry.Stamp
	}
	return stamp, err
}

// recall searches the name's history for an earlier attempt, which the current record's trail may no longer reach. If none
// has taken effect, it returns the refusal. So it does for a guest, who may not read the history.
// Records above the stamp highest are left out.
func (u *update) recall(ctx context.Context, highest Stamp, refusal error) (Stamp, error) {
	var (
		line   Line
		looked int
		stamp  Stamp
	)
	outcome, since := refusal, time.Unix(0, u.began).Add(-recallTime)
	query := HistoryQuery{First: u.name, Last: &u.name, ChangedAfter: since}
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
				outcome = ErrInDoubt
			case v.Record.Entry.Stamp.Compare(u.searched) <= 0: // an earlier search has seen the rest
			case looked < recallVersions && v.Record.Taken >= since.UnixMilli():
				continue
			}
			return errSearched
		}
		return nil
	})
	if err != nil && !errors.Is(err, errSearched) && !errors.Is(err, ErrDenied) {
		return Stamp{}, err
	}
	return stamp, outcome
}
