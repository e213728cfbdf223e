// Package undo reads what has happened in a bucket, and puts objects back as they were at an earlier time.
//
// It goes by when the seats took each write, and by which write each replaced. The seats check both, so neither is up
// to the writer.
package undo

import (
	"context"
	"strings"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// Scope is a bucket, the objects under a prefix, or one object.
type Scope struct {
	Bucket string `json:"bucket"`
	Key    string `json:"key,omitempty"`    // empty for the whole bucket
	Prefix bool   `json:"prefix,omitempty"` // Key is only the start of the objects' keys
}

func (s Scope) isObject() bool { return s.Key != "" && !s.Prefix }

// has takes a version that query has selected. Settings, and names that are not known, go with the whole bucket.
func (s Scope) has(past *object.Past, v object.Version) bool {
	if s.isObject() {
		return v.Record.Entry.Name == past.NameOf(s.Key) || v.Filed && v.Key == s.Key
	}
	if v.Setting || v.Unreadable {
		return s.Key == ""
	}
	return strings.HasPrefix(v.Key, s.Key)
}

func (s Scope) query(past *object.Past) index.HistoryQuery {
	if !s.isObject() || past.Versioned() { // then each of its versions has a name of its own
		return index.HistoryQuery{}
	}
	name := past.NameOf(s.Key)
	return index.HistoryQuery{First: name, Last: &name}
}

// line follows one name's writes back from the newest, and tells those that took effect from those that did not.
//
// Each write names its parent: the newest that any of a majority of the seats held as it began. A write between the
// two had not been acknowledged or read by then. It had failed, or was about to lose a race. Either way the bucket
// never rested on it, and it is no state to go back to.
type line struct {
	exact  index.Line
	begun  bool
	last   index.Stamp // of the latest write that was passed and took effect
	parent index.Stamp // the next one is the highest up to this, as the parent itself need not have been kept
}

// tookEffect must be passed the versions in the order of the index's history.
func (l *line) tookEffect(v object.Version) bool {
	stamp, parent := v.Record.Entry.Stamp, v.Record.Parent
	if v.Record.Taken == 0 { // it is from before records named their parents
		parent = stamp
	}
	switch {
	case !l.begun && !v.Current && v.Since == index.Since{}:
		return false // it lies on a few seats, and a read has passed it over
	case l.exact.PassedOver(v.Record):
		return false
	case l.begun && stamp == l.last:
		// A second body under one stamp must not hide what the first does not.
		if parent.Compare(l.parent) > 0 {
			l.parent = parent
		}
		return true
	case l.begun && stamp.Compare(l.parent) > 0:
		return false
	}
	*l = line{begun: true, last: stamp, parent: parent}
	return true
}

// follower is told of one name's versions, from the newest back.
type follower interface {
	meet(v object.Version, tookEffect bool)
}

// follow makes a follower for each name that the query selects. It passes them to done once they have met all their
// versions, a page's worth at a time. So no name's history need fit in memory.
func follow[F follower](
	ctx context.Context, past *object.Past, query index.HistoryQuery, begin func() F, done func([]F) error,
) error {
	var (
		open []F // all but the last are complete
		name index.Name
		l    line
		next *object.Version // the earliest so far of those that took effect
	)
	err := past.Walk(ctx, query, func(versions []object.Version) error {
		for _, v := range versions {
			if len(open) == 0 || v.Record.Entry.Name != name {
				open = append(open, begin())
				name = v.Record.Entry.Name
				l, next = line{}, nil
			}
			tookEffect := l.tookEffect(v)
			if tookEffect && next != nil && next.Record.Taken != 0 && next.Record.Entry.Stamp != v.Record.Entry.Stamp {
				v.Precede(next.Taken())
			}
			if tookEffect {
				next = &v
			}
			open[len(open)-1].meet(v, tookEffect)
		}
		if len(open) < 2 {
			return nil
		}
		complete := open[:len(open)-1]
		open = []F{open[len(open)-1]}
		return done(complete)
	})
	if err != nil {
		return err
	}
	return done(open)
}
