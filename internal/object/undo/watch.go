package undo

// A mass change is one author deleting or overwriting, within a day, a quarter of the objects that a bucket had at one
// moment. Files that come and go, like a backup's locks, do not add up to one. Names are hashes, so those that follow
// a random one are a fair sample, and a bucket of any size is judged from a few pages.

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

const (
	massShare  = 4  // one part in so many of the objects
	massLeast  = 10 // objects in the sample
	massWithin = 24 * time.Hour
	// massLately is how long a mass change is reported, unless it is undone.
	massLately = 14 * 24 * time.Hour
	// sampleNames are looked at, each with all its writes within massLately.
	sampleNames     = 500
	parallelBuckets = 4
)

var errSampled = errors.New("the sample is complete")

// MassChange is many objects of one bucket that were deleted or overwritten, and have not been put back.
type MassChange struct {
	Bucket        string `json:"bucket"`
	BucketDeleted bool   `json:"bucket_deleted,omitempty"`
	// Author is zero if the bucket was deleted with the objects in it, which only an altered program does.
	Author  object.Author `json:"author"`
	By      string        `json:"by"`    // as in a Write
	Began   time.Time     `json:"began"` // about
	Ended   time.Time     `json:"ended"` // its author's latest that was seen
	Percent int           `json:"percent"`
	// Of the objects that were looked at, how many it deleted, and how many it overwrote.
	Deleted     int `json:"deleted"`
	Overwritten int `json:"overwritten"`
}

// Meant is what one author did to a bucket until a time, which its owner has said they meant.
type Meant struct {
	Bucket string        `json:"bucket"`
	Author object.Author `json:"author"`
	Until  time.Time     `json:"until"`
}

// withoutMeant leaves out the lives that were ended on purpose. The rest are judged as if those had never been.
func withoutMeant(sample []life, bucket string, meant []Meant) []life {
	return slices.DeleteFunc(slices.Clone(sample), func(l life) bool {
		return !l.until.IsZero() && slices.ContainsFunc(meant, func(m Meant) bool {
			return m.Bucket == bucket && m.Author == l.endedBy && !l.until.After(m.Until)
		})
	})
}

// life is the time for which one version was an object's current one.
type life struct {
	from, until  time.Time // until is zero if it lasts, or if an undo has since dealt with the object
	endedBy      object.Author
	deleted      bool // rather than overwritten
	filed        bool // it is that of an S3 version's own record
	version      *object.Version
	mayHaveMoved bool // its deletion says that it is a renaming's or an undo's
}

// lives gathers those of one name.
type lives struct {
	now    time.Time
	self   index.Tag // this device
	all    []life
	newer  *object.Version
	undone bool

	// Another device may be a thief's, who can empty a bucket with an undo, or call any write one. So its undo
	// deals with an object only by bringing an earlier version back. Otherwise it is a write like any other.
	claim      *object.Version // the latest that says so
	sinceClaim int             // how many of all are from it on
}

func (l *lives) meet(v object.Version, tookEffect bool) {
	longAgo := l.newer != nil && l.now.Sub(l.newer.Taken()) > massLately+massWithin
	if !tookEffect || v.Setting || l.undone || longAgo {
		return
	}
	if l.claim != nil && !v.Deleted() && !v.Unreadable && l.claim.Repeats(v) {
		l.all = l.all[:l.sinceClaim]
		l.undone = true
		return
	}
	if !v.Hides() && l.newer != nil && (l.newer.Continues(v) || isSettled(*l.newer, v)) {
		l.all[len(l.all)-1].from = v.Taken()
	} else if !v.Hides() {
		one := life{from: v.Taken(), filed: v.Filed, version: &v}
		if l.newer != nil {
			one.until, one.endedBy, one.deleted = l.newer.Taken(), authorOf(*l.newer), l.newer.Hides()
			moves := IsRenaming(l.newer.Author) || l.newer.Record.Undoes
			one.mayHaveMoved = moves && one.deleted && !v.Unreadable && !v.Filed
		} else if !v.Current || v.Leftover {
			one.until, one.deleted = l.now, true
		}
		l.all = append(l.all, one)
	}
	l.newer = &v
	l.undone = v.Record.Undoes && v.Author.Device == l.self
	if l.claim == nil && v.Record.Undoes && !v.Deleted() && !v.Unreadable {
		l.claim = &v
		l.sinceClaim = len(l.all)
	}
}

// Watch returns the recent mass changes in the member's own buckets, deleted ones too, the latest first.
// A bucket that cannot be read does not hide those in the others.
func Watch(ctx context.Context, objects *object.Gateway, meant ...Meant) ([]MassChange, error) {
	names, err := objects.BucketsWithPast(ctx)
	if err != nil {
		return nil, err
	}
	changes := make([][]MassChange, len(names))
	var watching errgroup.Group
	watching.SetLimit(parallelBuckets)
	for i, name := range names {
		watching.Go(func() (err error) {
			changes[i], err = watchBucket(ctx, objects, name, meant)
			return err
		})
	}
	err = watching.Wait()
	all := slices.Concat(changes...)
	slices.SortStableFunc(all, func(a, b MassChange) int { return b.Began.Compare(a.Began) })
	return all, err
}

func watchBucket(ctx context.Context, objects *object.Gateway, name string, meant []Meant) ([]MassChange, error) {
	past, err := objects.Past(ctx, name)
	if errors.Is(err, object.ErrNoBucket) { // it was listed, and never made
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	now := objects.Now().Add(index.Leeway) // the seats' clocks may be ahead
	sample, err := sampleOf(ctx, past, now, index.TagOf(objects.Device))
	changes := massChanges(withoutMeant(sample, name, meant), now)
	if err == nil && len(changes) > 0 && slices.ContainsFunc(sample, func(l life) bool { return l.mayHaveMoved }) {
		// With no self, this device's undo hides no life through which another goes on.
		sample, err = followMoves(ctx, past, sample, func() *lives { return &lives{now: now} })
		changes = massChanges(withoutMeant(sample, name, meant), now)
	}
	for i := range changes {
		changes[i].Bucket, changes[i].BucketDeleted = name, !past.Exists
		for _, l := range sample {
			if l.endedBy == changes[i].Author && l.until.After(changes[i].Ended) {
				changes[i].Ended = l.until
			}
		}
	}
	return changes, err
}

// sampleOf reads from a random name to the end, and then from the start, until it has enough.
func sampleOf(ctx context.Context, past *object.Past, now time.Time, self index.Tag) (sample []life, _ error) {
	var start index.Name
	rand.Read(start[:])
	taken := 0
	take := func(names []*lives) error {
		for _, name := range names {
			sample = append(sample, name.all...)
			taken += min(len(name.all), 1) // a thief could pad a bucket with deletions of nothing
		}
		if taken >= sampleNames {
			return errSampled
		}
		return nil
	}
	for _, query := range []index.HistoryQuery{{First: start}, {Last: &start}} {
		err := follow(ctx, past, query, func() *lives { return &lives{now: now, self: self} }, take)
		if errors.Is(err, errSampled) {
			break
		} else if err != nil {
			return sample, err // what there is of it is fair too
		}
	}
	return sample, nil
}
