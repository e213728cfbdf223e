package undo

import (
	"cmp"
	"time"

	"keyroute.example/keyroute/internal/consent"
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

// choice works out what one name needs, to be as it was just before a time.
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

	written index.Stamp // of the latest write that is no undo's
	writer  string      // the access key that made it
	undone  time.Time   // when the latest write was taken, if it is an undo's and later than that time
	skipped bool        // the version of that time, as it cannot be read
}

func (c *choice) meet(v object.Version, tookEffect bool) {
	if c.known == nil && !v.Unreadable {
		c.known = &v
	}
	if v.Stands() {
		c.current = &v
	}
	if c.written.IsZero() && !v.Record.Undoes {
		c.written = v.Record.Entry.Stamp
		c.writer = v.Author.AccessKey
	}
	if c.wasLocked(v) && (len(c.wanted) == 0 || !c.wasLocked(c.wanted[0])) {
		c.wanted = []object.Version{v}
		c.met, c.had, c.ended, c.skipped = true, true, true, false
	}
	if !tookEffect || c.ended {
		return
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

// wasLocked reports whether a version was under compliance at that time. No write can have replaced it then, so one
// that says so, or that passes it over, is a thief's.
func (c *choice) wasLocked(v object.Version) bool {
	lock := v.Record.Lock
	inForce := lock.Mode == index.Compliance && c.before.UnixMilli() <= lock.Until
	return inForce && !v.Unreadable && v.Taken().Before(c.before)
}

// subject is the version by which the name is known. It is nil if there is none that matters.
func (c *choice) subject() *object.Version { return cmp.Or(c.known, c.current) }

// step names the version that goes and the one that comes back. So a write that is made after the plan was shown is
// never taken back unseen.
func (c *choice) step() consent.Step {
	var goes, comes index.Stamp
	if c.current != nil {
		goes = c.current.Record.Entry.Stamp
	}
	// An undo rewrites an object's record with each S3 version that it brings back, and may have done so already.
	if c.subject().VersionID != "" || len(c.wanted) > 0 && c.wanted[0].VersionID != "" {
		goes = c.written
	}
	if len(c.wanted) > 0 {
		comes = c.wanted[0].Record.Entry.Stamp
	}
	return consent.StepOf(c.subject().Record.Entry.Name, goes, comes)
}

// skip gives up the first of the wanted versions.
func (c *choice) skip() {
	c.wanted = c.wanted[1:]
	c.skipped = true
}

// action takes how far the owner has let the bucket's past go.
func (c *choice) action(dropped index.Since) Action {
	hidden := c.current == nil || !c.current.Unreadable && c.current.Hides()
	switch {
	case len(c.wanted) > 0 && c.wanted[0].Hides():
		if hidden && c.current != nil {
			return Nothing
		}
		return Remove // its marker must come back, or it would not hide the versions that do
	case len(c.wanted) > 0 && hidden:
		return Undelete
	case len(c.wanted) > 0 && !c.current.Unreadable && c.current.Repeats(c.wanted[0]):
		if c.current.Predates(c.wanted[0]) { // which was a copy of it, and has been deleted by its id
			return Undelete
		}
		return Nothing
	case len(c.wanted) > 0:
		return Revert
	case c.had:
		return Missing
	case !c.met && c.oldest != nil && outlivedItsParent(*c.oldest, dropped):
		return Expired
	case !hidden && !c.current.Filed: // an undo deletes no S3 version
		return Remove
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
