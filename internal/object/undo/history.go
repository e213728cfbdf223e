package undo

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

const (
	// maxRows is how many of the latest writes or bursts a history has.
	maxRows = 1000
	// burstGap is the pause that ends a burst. A backup program's lock is renewed less often, and so joins no two.
	burstGap = time.Minute
	// additionsShown is how far back bursts of new objects are listed. Earlier ones would have a history read the whole bucket.
	additionsShown = 30 * 24 * time.Hour
)

// Kind is what a write did to its object.
type Kind string

// The kinds.
const (
	Added       Kind = "added"
	Overwritten Kind = "overwritten"
	Deleted     Kind = "deleted"
	Renamed     Kind = "renamed" // by the page; only a Burst has this kind
	Erased      Kind = "deleted by version id"
	Uncovered   Kind = "taken back to an older version" // as the current one was deleted by its id
	Relabelled  Kind = "given new tags or a new lock"
	Undone      Kind = "undone"      // put back or removed by an undo
	PassedOver  Kind = "passed over" // it failed, or lost to a write that was under way at the same time
)

// Write is one step in an object's history.
type Write struct {
	Time   time.Time     `json:"time,omitzero"` // at which the seats took it; zero if that was before release 0.5
	Kind   Kind          `json:"kind"`
	Author object.Author `json:"author"`
	By     string        `json:"by"` // the author in words, for the caller to fill in

	Deletes    bool   `json:"deletes,omitempty"`
	Unreadable bool   `json:"unreadable,omitempty"`
	Aside      bool   `json:"aside,omitempty"` // it changed one S3 version's own record, and not which is current
	Size       int64  `json:"size"`
	ETag       string `json:"etag,omitempty"`
	Current    bool   `json:"current,omitempty"`
	DaysLeft   uint64 `json:"days_left,omitempty"` // for which it is surely kept, unless it is current
}

// Burst is writes of one kind, by one author, with no long pause between them.
type Burst struct {
	First   time.Time     `json:"first"` // an undo to this time takes all of them back
	Last    time.Time     `json:"last"`
	Kind    Kind          `json:"kind"`
	Author  object.Author `json:"author"`
	By      string        `json:"by"` // as in a Write
	Objects int64         `json:"objects"`
	Folders int64         `json:"folders,omitempty"` // how many of Objects only stand for a folder

	copies int64 // that a renaming has made, whose Objects count its deletions
}

// History is what has happened in a scope, newest first.
type History struct {
	BucketDeleted bool    `json:"bucket_deleted,omitempty"`
	Writes        []Write `json:"writes,omitempty"` // if the scope is one object
	Bursts        []Burst `json:"bursts,omitempty"` // otherwise
	Cut           bool    `json:"cut,omitempty"`    // earlier ones are left out
	// The versions that are no longer current, and the sum of their sizes. Some may share blocks.
	KeptVersions int64 `json:"kept_versions"`
	KeptBytes    int64 `json:"kept_bytes"`
}

// kindOf says what a write that took effect did. before is the one that it replaced, or nil. A deletion of nothing has
// no kind.
func kindOf(v object.Version, before *object.Version) Kind {
	replaces := before != nil && !before.Hides()
	switch {
	case v.Filed && v.Deleted() && replaces:
		return Erased
	case v.Filed && (!replaces || v.Continues(*before)): // it follows a write of the object's record
		return ""
	case v.Record.Undoes && v.Author.AccessKey != bucket.ByRestore:
		return Undone
	case before != nil && v.Continues(*before) && v.Record.Tidies:
		return ""
	case before != nil && v.Continues(*before):
		return Relabelled
	case before != nil && v.Record.Tidies && !v.Hides():
		return Uncovered
	case v.Hides() && replaces:
		return Deleted
	case v.Hides():
		return ""
	case replaces:
		return Overwritten
	}
	return Added
}

// story gathers one name's part of a history.
type story struct {
	key    *object.Version // any that is readable
	newer  *object.Version // the last that took effect, whose kind depends on the next
	row    int             // of newer in writes, or -1
	writes []Write         // the latest
	cut    bool
	bursts bursts

	keptVersions, keptBytes int64
}

func (s *story) meet(v object.Version, tookEffect bool) {
	if s.key == nil && !v.Unreadable {
		s.key = &v
	}
	spared := s.newer != nil && s.newer.Spares(v)
	if v.Since != (index.Since{}) && !v.Deleted() && !spared {
		s.keptVersions++
		s.keptBytes += v.Size
	}
	if tookEffect && s.newer != nil && s.newer.Record.Entry.Stamp == v.Record.Entry.Stamp {
		return // the same write, signed again
	}
	row := -1
	if len(s.writes) < maxRows {
		row = len(s.writes)
		s.writes = append(s.writes, writeOf(v))
	} else {
		s.cut = true
	}
	if tookEffect {
		s.name(&v)
		s.newer, s.row = &v, row
	}
}

// name gives the newer write its kind, now that the one before it is known.
func (s *story) name(before *object.Version) {
	if s.newer == nil {
		return
	}
	kind := kindOf(*s.newer, before)
	if s.row >= 0 {
		s.writes[s.row].Kind = kind
		if kind == "" && s.newer.Hides() && !s.newer.Record.Tidies {
			s.writes[s.row].Kind = Deleted
		}
	}
	if kind != "" && s.newer.Record.Taken != 0 {
		at := s.newer.Taken()
		b := Burst{First: at, Last: at, Kind: kind, Author: authorOf(*s.newer), Objects: 1}
		// Both halves of a renaming are one burst, so that an undo to its start leaves only the old names.
		if IsRenaming(s.newer.Author) && (kind == Added || kind == Deleted) {
			b.Kind = Renamed
			if kind == Added {
				b.Objects, b.copies = 0, 1
			}
		}
		s.bursts.add(b)
	}
}

func writeOf(v object.Version) Write {
	w := Write{Kind: PassedOver, Author: v.Author, Deletes: v.Hides(), Unreadable: v.Unreadable, DaysLeft: v.Left}
	w.Aside = v.Filed
	w.Current = v.Current && !v.Filed && (v.Deleted() || !v.Leftover)
	if v.Leftover && !v.Deleted() {
		w.DaysLeft = index.Retention // they begin once the seats sweep it away
	}
	if v.Record.Taken != 0 {
		w.Time = v.Taken()
	}
	if !v.Deleted() {
		w.Size, w.ETag = v.Size, v.ETag
	}
	return w
}

// Read reads the history of a scope.
func Read(ctx context.Context, objects *object.Gateway, scope Scope) (History, error) {
	past, err := objects.Past(ctx, scope.Bucket)
	if err != nil {
		return History{}, err
	}
	h, all := History{BucketDeleted: !past.Exists}, bursts{}
	begin := func() *story { return &story{bursts: bursts{}} }
	query := scope.query(past)
	if !scope.isObject() {
		query.ChangedAfter, query.OrKept = objects.Now().Add(-max(additionsShown, index.Retention*objects.Generation)), true
	}
	err = followShown(ctx, past, query, begin, func(stories []*story) error {
		for _, s := range stories {
			if s.key == nil || s.key.Setting || !scope.has(past, *s.key) {
				continue
			}
			s.name(nil)
			h.KeptVersions += s.keptVersions
			h.KeptBytes += s.keptBytes
			if scope.isObject() {
				h.addWrites(s)
				continue
			}
			for _, b := range s.bursts {
				if strings.HasSuffix(s.key.Key, "/") {
					b.Folders = b.Objects
				}
				if b.Kind != Added || b.Last.After(query.ChangedAfter) {
					all.add(b)
				}
			}
		}
		return nil
	})
	h.Bursts = all.joined()
	if len(h.Bursts) > maxRows {
		h.Bursts, h.Cut = h.Bursts[:maxRows], true
	}
	return h, err
}

// addWrites takes those of one name. An object with S3 versions has several names.
func (h *History) addWrites(s *story) {
	first := len(h.Writes) == 0
	h.Writes = append(h.Writes, slices.DeleteFunc(s.writes, func(w Write) bool { return w.Kind == "" })...)
	if !first {
		slices.SortStableFunc(h.Writes, func(a, b Write) int { // a deletion by id shares its time with a head's write
			return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.rank(), b.rank()))
		})
	}
	h.Cut = h.Cut || s.cut || len(h.Writes) > maxRows
	h.Writes = h.Writes[:min(len(h.Writes), maxRows)]
}

func (w Write) rank() int {
	if w.Kind == Erased {
		return 0
	}
	return 1
}

// bursts holds writes by the burstGap in which they began, so that a long history takes little memory.
type bursts map[span]Burst

type span struct {
	start  int64
	kind   Kind
	author object.Author
}

func (all bursts) add(b Burst) {
	at := span{start: b.First.Truncate(burstGap).Unix(), kind: b.Kind, author: b.Author}
	if earlier, known := all[at]; known {
		b = earlier.with(b)
	}
	all[at] = b
}

func (b Burst) with(other Burst) Burst {
	if other.First.Before(b.First) {
		b.First = other.First
	}
	if other.Last.After(b.Last) {
		b.Last = other.Last
	}
	b.Objects += other.Objects
	b.Folders += other.Folders
	b.copies += other.copies
	return b
}

// joined joins the spans that follow each other without a pause, and returns the latest first.
func (all bursts) joined() (joined []Burst) {
	latest := map[span]int{} // in joined, by kind and author
	byStart := func(a, b Burst) int { return cmp.Or(a.First.Compare(b.First), cmp.Compare(a.Kind, b.Kind)) }
	for _, b := range slices.SortedFunc(maps.Values(all), byStart) {
		like := span{kind: b.Kind, author: b.Author}
		if i, known := latest[like]; known && b.First.Sub(joined[i].Last) < burstGap {
			joined[i] = joined[i].with(b)
			continue
		}
		latest[like] = len(joined)
		joined = append(joined, b)
	}
	for i, b := range joined {
		joined[i].Objects, joined[i].copies = max(b.Objects, b.copies), 0
	}
	slices.Reverse(joined)
	return joined
}
