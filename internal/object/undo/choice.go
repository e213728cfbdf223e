package undo

import (
	"cmp"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

// fallbacks is how many versions of one object are tried, from the wanted one back, while their blocks are missing.
const fallbacks = 4

// Action is what an undo does with one object.
type Action string

// The actions. The last two leave the object as it is.
const (
	Nothing  Action = ""
	Undelete Action = "undelete" // it has been deleted since
	Revert   Action = "revert"   // it has been overwritten since
	Remove   Action = "remove"   // it has been added since
	Missing  Action = "missing"  // no version of that time can be read
	Expired  Action = "expired"  // the version of that time is no longer kept
)

// choice finds what one name had just before a time, and what it has now.
type choice struct {
	before time.Time
	floor  uint64 // of the bucket at that time

	known   *object.Version  // any that is readable, and so tells the key
	current *object.Version  // nil if the name has nothing now
	oldest  *object.Version  // of the writes since that time
	wanted  []object.Version // what it had then, and what it had before that, as long as it had something
	had     bool             // something at that time
	ended   bool             // no earlier version matters
	met     bool             // a version from before that time

	latest    *object.Version // the latest write that took effect
	tombstone *object.Version // that it had then, if that opens
	// mentioned has the S3 versions whose changes an object's records carry, from that time on. A change that was
	// cut off shows nowhere else.
	mentioned map[format.VersionID]bool

	written bool      // it has a write that is no undo's
	writer  string    // the access key that made the latest of those
	undone  time.Time // when the latest write was taken, if it is an undo's and later than that time
	skipped bool      // the version of that time, as it cannot be read
}

func (c *choice) meet(v object.Version, tookEffect bool) {
	if c.known == nil && !v.Unreadable {
		c.known = &v
	}
	if v.Stands() {
		c.current = &v
	}
	if !c.written && !v.Record.Undoes {
		c.written = true
		c.writer = v.Author.AccessKey
	}
	if c.wasLocked(v) && (len(c.wanted) == 0 || !c.wasLocked(c.wanted[0])) {
		c.wanted = []object.Version{v}
		c.met, c.had, c.ended, c.skipped = true, true, true, false
	}
	if c.latest == nil && (tookEffect || c.met) {
		c.latest = &v
	}
	if !tookEffect || c.ended {
		return
	}
	if len(c.wanted) == 0 {
		c.mention(v)
	}
	// An S3 version gets its own record only once another has taken its place.
	filedLate := v.Filed && !v.Unreadable && !v.Deleted() && v.Record.Parent.IsZero() && v.Made().Before(c.before)
	if !v.Taken().Before(c.before) && !filedLate {
		if c.oldest == nil && !c.met && v.Record.Undoes {
			c.undone = v.Taken()
		}
		if !c.met {
			c.oldest = &v
		}
		return
	}
	absent := v.Deleted() || v.Setting && v.Record.Ended(c.floor) // settings end with their bucket, and leave no tombstone
	if !c.met {
		c.met = true
		c.had = !absent
		if v.Deleted() && !v.Unreadable {
			c.tombstone = &v
		}
	}
	switch {
	case absent:
		c.ended = true
	case v.Unreadable:
		c.skipped = c.skipped || len(c.wanted) == 0
	default:
		c.wanted = append(c.wanted, v)
		c.ended = len(c.wanted) == fallbacks
	}
}

func (c *choice) mention(v object.Version) {
	if v.Unreadable || v.Filed || v.Setting {
		return
	}
	if c.mentioned == nil {
		c.mentioned = map[format.VersionID]bool{}
	}
	for _, change := range v.Head().Changes {
		c.mentioned[change.ID()] = true
	}
}

// wasLocked reports whether a version was under compliance at that time. No write can have replaced it then, so one
// that says so, or that passes it over, is a thief's.
func (c *choice) wasLocked(v object.Version) bool {
	lock := v.Record.Lock
	inForce := lock.Mode == index.Compliance && c.before.UnixMilli() <= lock.Until
	return inForce && !v.Unreadable && v.Taken().Before(c.before)
}

// subject is the version by which the name is known. It is nil if there is none that matters.
func (c *choice) subject() *object.Version { return cmp.Or(c.known, c.current) }

// hadVersion reports whether what the name had was written with versioning.
func (c *choice) hadVersion() bool { return len(c.wanted) > 0 && c.wanted[0].VersionID != "" }

// isSpoilt reports whether the name's record does not open.
func (c *choice) isSpoilt() bool { return c.current != nil && c.current.Unreadable }

// stamps are those of the write that goes, and of the one that comes back.
func (c *choice) stamps() (both [2]index.Stamp) {
	if c.latest != nil {
		both[0] = c.latest.Record.Entry.Stamp
	}
	if len(c.wanted) > 0 {
		both[1] = c.wanted[0].Record.Entry.Stamp
	}
	return both
}

// skip gives up the first of the wanted versions.
func (c *choice) skip() {
	c.wanted = c.wanted[1:]
	c.skipped = true
}

// loss says why what the name had cannot come back, or is Nothing. It takes how far the owner has let the bucket's past
// go.
func (c *choice) loss(dropped index.Since) Action {
	switch {
	case len(c.wanted) > 0:
		return Nothing
	case c.had:
		return Missing
	case !c.met && c.oldest != nil && outlivedItsParent(*c.oldest, dropped):
		return Expired
	}
	return Nothing
}

// outlivedItsParent reports whether a write may have replaced something that is no longer kept. The object must then
// not be taken for a new one, and removed. That the parent is absent is not enough, as a thief can arrange that for
// junk.
func outlivedItsParent(v object.Version, dropped index.Since) bool {
	if v.Record.Parent.IsZero() {
		return false
	}
	return v.Age >= index.Retention || dropped != index.Since{} && v.Record.Entry.Stamp.Epoch() <= dropped.Epoch
}
