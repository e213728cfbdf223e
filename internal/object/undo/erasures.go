package undo

// A deletion by id takes effect in the key's head. Its version's tombstone comes later, perhaps from another device, or
// never. An undo to the tombstone's time would so be too late. What is shown therefore has the head's time and author.

import (
	"context"
	"slices"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// erasure is a deletion by id.
type erasure struct {
	token   uint64
	taken   int64
	author  object.Author
	carried bool // by the present head
}

// erasures are by the names of the versions' own records, each name's latest first.
type erasures map[index.Name][]erasure

// erasureFinder follows the heads.
type erasureFinder struct {
	past *object.Past
	all  erasures
}

func (f erasureFinder) meet(v object.Version, tookEffect bool) {
	if !tookEffect || v.Unreadable || v.Filed || v.Setting {
		return
	}
	for _, change := range v.Head().Changes {
		if !change.Deleted {
			continue
		}
		name := f.past.NameOfVersion(v.Key, change.ID())
		i := slices.IndexFunc(f.all[name], func(e erasure) bool { return e.token == change.Token })
		if i < 0 {
			i = len(f.all[name])
			f.all[name] = append(f.all[name], erasure{token: change.Token, carried: v.Current})
		}
		f.all[name][i].taken, f.all[name][i].author = v.Record.Taken, v.Author // the earliest head has decided it
	}
}

// redated passes a name's writes on, with its deletions as the heads have them.
type redated[F follower] struct {
	to        F
	find      func() erasures
	tombstone *object.Version // waits for the record that it has replaced
	begun     bool
}

func (r *redated[F]) meet(v object.Version, tookEffect bool) {
	if !v.Filed || !tookEffect {
		r.to.meet(v, tookEffect)
		return
	}
	if !v.Deleted() {
		r.findDeletionOf(v)
	}
	r.flush()
	r.begun = true
	if v.Deleted() {
		r.tombstone = &v
	} else {
		r.to.meet(v, true)
	}
}

func (r *redated[F]) findDeletionOf(live object.Version) {
	for _, e := range r.find()[live.Record.Entry.Name] {
		if !r.begun && e.carried { // it was cut off, and has no tombstone yet
			r.tombstone = new(live)
			r.tombstone.Record.Entry = index.Entry{Name: live.Record.Entry.Name, Deleted: true}
		} else if r.tombstone == nil || e.taken > r.tombstone.Record.Taken || e.taken < live.Record.Taken {
			continue
		}
		r.tombstone.Record.Taken, r.tombstone.Author = e.taken, e.author
		return
	}
}

func (r *redated[F]) flush() {
	if r.tombstone != nil {
		r.to.meet(*r.tombstone, true)
		r.tombstone = nil
	}
}

// followShown is follow for times that a member may give to an undo. It reads the history twice if that has versions.
func followShown[F follower](
	ctx context.Context, past *object.Past, query index.HistoryQuery, begin func() F, done func([]F) error,
) error {
	var (
		finder  = erasureFinder{past: past}
		failure error
	)
	find := func() erasures {
		if finder.all == nil {
			finder.all = erasures{}
			failure = follow(ctx, past, query, func() follower { return finder }, func([]follower) error { return nil })
		}
		return finder.all
	}
	beginRedated := func() *redated[F] { return &redated[F]{to: begin(), find: find} }
	return follow(ctx, past, query, beginRedated, func(names []*redated[F]) error {
		if failure != nil {
			return failure
		}
		followers := make([]F, len(names))
		for i, name := range names {
			name.flush()
			followers[i] = name.to
		}
		return done(followers)
	})
}
