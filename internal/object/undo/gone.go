package undo

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/object"
)

// Loss is a version that was deleted or replaced by its object's latest change.
type Loss struct {
	Key      string        `json:"key"`
	Time     time.Time     `json:"time"` // an undo of the object to this time brings the version back
	Deleted  bool          `json:"deleted"`
	Size     int64         `json:"size"`
	DaysLeft uint64        `json:"days_left"`
	Author   object.Author `json:"author"`
	By       string        `json:"by"` // as in a Write
}

// Losses is the latest in a scope, newest first.
type Losses struct {
	Latest []Loss `json:"latest"`
	Cut    bool   `json:"cut,omitempty"` // earlier ones are left out
}

// lastChange finds one name's Loss.
type lastChange struct {
	change, lost *object.Version
	ended        bool
}

func (l *lastChange) meet(v object.Version, tookEffect bool) {
	switch {
	case !tookEffect || l.ended:
	case l.change == nil:
		l.change = &v
	case l.change.Record.Entry.Stamp == v.Record.Entry.Stamp: // the same write, signed again
	case l.change.Continues(v):
		l.change = &v
	case l.change.Hides() && v.Hides(): // only the first of several deletions removed anything
		l.change = &v
	case v.Deleted() || v.Marker || v.Unreadable:
		l.ended = true
	default:
		l.lost = &v
		l.ended = true
	}
}

// FindLosses lists the objects of a scope that were deleted or replaced, and can be brought back.
func FindLosses(ctx context.Context, objects *object.Gateway, scope Scope) (Losses, error) {
	found := Losses{Latest: []Loss{}}
	past, err := objects.Past(ctx, scope.Bucket)
	if err != nil {
		return found, err
	}
	begin := func() *lastChange { return new(lastChange) }
	err = followShown(ctx, past, scope.query(past), begin, func(names []*lastChange) error {
		for _, l := range names {
			if l.lost == nil || l.lost.Setting || l.change.Record.Taken == 0 || !scope.has(past, *l.lost) {
				continue
			}
			found.Latest = append(found.Latest, Loss{
				Key: l.lost.Key, Time: l.change.Taken(), Deleted: l.change.Hides(),
				Size: l.lost.Size, DaysLeft: l.lost.Left, Author: l.change.Author,
			})
		}
		slices.SortFunc(found.Latest, func(a, b Loss) int {
			return cmp.Or(b.Time.Compare(a.Time), strings.Compare(a.Key, b.Key))
		})
		if len(found.Latest) > maxRows {
			found.Latest = found.Latest[:maxRows]
			found.Cut = true
		}
		return nil
	})
	return found, err
}
