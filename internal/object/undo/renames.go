package undo

// A renaming is a copy and a deletion. This file puts the two together again.

import (
	"context"
	"errors"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/object"
)

// ByRenaming stands for the S3 key in the history of what the page writes as it renames. No request can name a key with
// a slash. But any device can write this, so it excuses nothing by itself.
const ByRenaming = "/rename"

// authorOf makes no difference between a device's renamings and its other work.
func authorOf(v object.Version) object.Author {
	if v.Author.AccessKey == ByRenaming {
		v.Author.AccessKey = ""
	}
	return v.Author
}

// Deletion is how an object came to be absent.
type Deletion struct {
	At         time.Time // by the seats' clocks
	ByRenaming bool      // on this device
	Of         object.Object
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
	by := l.deletion.Author
	isOwn := by.AccessKey == ByRenaming && by.Device == index.TagOf(d.Objects.Device)
	return Deletion{At: l.deletion.Taken(), ByRenaming: isOwn, Of: l.deleted.Object}, nil
}

// followMoves lets each life that ended with a renaming, or with the undo of one, go on as that of the object which has
// its blocks. So it counts against whoever ends that one. It reads the whole history.
func followMoves(ctx context.Context, past *object.Past, sample []life, begin func() *lives) ([]life, error) {
	alike := map[string][]life{} // by ETag
	for _, l := range sample {
		if l.mayHaveMoved {
			alike[l.version.ETag] = nil
		}
	}
	err := follow(ctx, past, index.HistoryQuery{}, begin, func(names []*lives) error {
		for _, name := range names {
			for _, l := range name.all {
				if known, wanted := alike[l.version.ETag]; wanted && len(known) < maxAlike {
					alike[l.version.ETag] = append(known, l)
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
			at := slices.IndexFunc(alike[l.version.ETag], l.goesOnAs)
			if at < 0 {
				break
			}
			l = alike[l.version.ETag][at]
			continued[l.id()] = true
		}
		l.from, l.version = sample[i].from, sample[i].version
		sample[i] = l
	}
	return slices.DeleteFunc(sample, func(l life) bool { return continued[l.id()] }), nil
}

// maxAlike bounds the memory for a bucket that is full of equal files.
const maxAlike = 200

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
