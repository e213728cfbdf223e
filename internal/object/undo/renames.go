package undo

// A renaming is a copy and a deletion. This file puts the two together again.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/object"
)

// ByRenaming stands for the S3 key in the history of what a renaming writes.
const ByRenaming = bucket.ByRenaming

// ByPhone and a phone's name stand for it in what that phone writes. They follow ByRenaming if it renames.
const ByPhone = "/phone "

// IsRenaming reports whether an author says that it renames.
func IsRenaming(a object.Author) bool { return strings.HasPrefix(a.AccessKey, ByRenaming) }

// authorOf makes no difference between a device's renamings and its other work.
func authorOf(v object.Version) object.Author {
	v.Author.AccessKey = strings.TrimPrefix(v.Author.AccessKey, ByRenaming)
	return v.Author
}

// isSettled reports whether a write has kept an object from a renaming, by storing it again just as it was.
func isSettled(v, earlier object.Version) bool {
	return IsRenaming(v.Author) && !v.Unreadable && !earlier.Unreadable && v.Repeats(earlier)
}

// Deletion is how an object came to be absent.
type Deletion struct {
	At        time.Time // by the seats' clocks
	AccessKey string
}

// Deletions finds them.
type Deletions struct{ Objects *object.Gateway }

// latestWrites gathers the deletions that end a name's history, and then what they deleted.
type latestWrites struct{ deletion, deleted *object.Version }

func (l *latestWrites) meet(v object.Version, tookEffect bool) {
	switch {
	case !tookEffect || l.deleted != nil:
	case v.Hides():
		l.deletion = &v
	default:
		l.deleted = &v
	}
}

// LastDeletion is zero if the object is there, or if the member can see no history of it, as a guest cannot.
func (d Deletions) LastDeletion(ctx context.Context, bucket, key string) (Deletion, error) {
	past, err := d.Objects.Past(ctx, bucket)
	if errors.Is(err, object.ErrDenied) {
		return Deletion{}, nil
	} else if err != nil {
		return Deletion{}, err
	}
	name, l := past.NameOf(key), new(latestWrites)
	err = follow(ctx, past, index.HistoryQuery{First: name, Last: &name},
		func() *latestWrites { return l }, func([]*latestWrites) error { return nil })
	if err != nil || l.deletion == nil || l.deleted == nil || l.deleted.Unreadable {
		return Deletion{}, err
	}
	return Deletion{At: l.deletion.Taken(), AccessKey: l.deletion.Author.AccessKey}, nil
}

// followMoves lets each life that ended with a renaming, or with the undo of one, go on as that of the object which has
// its blocks. So it counts against whoever ends that one. It reads the whole history.
func followMoves(ctx context.Context, past *object.Past, sample []life, begin func() *lives) ([]life, error) {
	alike := map[likeness]*equals{}
	for _, l := range sample {
		if l.mayHaveMoved {
			e := cmp.Or(alike[l.likeness()], new(equals))
			e.waiting = append(e.waiting, l)
			alike[l.likeness()] = e
		}
	}
	err := follow(ctx, past, index.HistoryQuery{}, begin, func(names []*lives) error {
		for _, name := range names {
			for _, l := range name.all {
				if e := alike[l.likeness()]; e != nil {
					e.meet(l)
				}
			}
		}
		return nil
	})
	if err != nil {
		return sample, err
	}
	sample = slices.Clone(sample)
	continued := map[record.NameStamp]bool{}
	for i, l := range sample {
		for l.mayHaveMoved {
			known := alike[l.likeness()].known
			at := slices.IndexFunc(known, l.goesOnAs)
			if at < 0 {
				break
			}
			l = known[at]
			continued[l.id()] = true
		}
		l.from, l.version = sample[i].from, sample[i].version
		sample[i] = l
	}
	return slices.DeleteFunc(sample, func(l life) bool { return continued[l.id()] }), nil
}

// likeness is the same for lives that have the same blocks.
type likeness struct {
	etag  string
	first block.UploadID
}

func (l life) likeness() likeness {
	like := likeness{etag: l.version.ETag}
	if l.version.Size > 0 {
		like.first = l.version.Content().Detail.Segments[0].Upload
	}
	return like
}

// maxAlike bounds the memory for a bucket that is full of empty files, or of copies of one.
const maxAlike = 200

// equals gathers the lives of one likeness.
type equals struct {
	known   []life
	waiting []life // those that may have moved, and that none has continued since they were met
}

// meet keeps the first maxAlike lives, and then only one for which another waits.
func (e *equals) meet(l life) {
	before := len(e.waiting)
	e.waiting = slices.DeleteFunc(e.waiting, func(earlier life) bool { return earlier.goesOnAs(l) })
	if len(e.known) >= maxAlike && len(e.waiting) == before {
		return
	}
	e.known = append(e.known, l)
	if l.mayHaveMoved {
		e.waiting = append(e.waiting, l)
	}
}

// goesOnAs reports whether a later life has the same blocks, and outlasts this one. An undo takes its steps in any
// order, so that may begin somewhat after this one has ended.
func (l life) goesOnAs(next life) bool {
	begins := next.from.After(l.from) && next.from.Before(l.until.Add(massWithin))
	outlasts := next.until.IsZero() || next.until.After(l.until)
	return begins && outlasts && !next.version.Unreadable && next.version.Content().HasContentsOf(l.version.Content())
}

func (l life) id() record.NameStamp {
	return record.NameStamp{Name: l.version.Record.Entry.Name, Stamp: l.version.Record.Entry.Stamp}
}
