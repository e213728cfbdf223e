package bucket

import (
	"cmp"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
)

// DatedBy is Dated for an object that has been on its way since began, unless that is zero.
func (s *Slot) DatedBy(c format.Content, began time.Time) format.Content {
	c = s.Dated(c)
	if !began.IsZero() {
		c.Summary.Modified = min(c.Summary.Modified, began.Add(-s.bucket.set.Caller.ClockLag).UnixMilli())
	}
	return c
}

// Dated dates an object by its client's clock, if that is slow. Uploads and parts expire by the gateway's.
func (s *Slot) Dated(c format.Content) format.Content {
	c.Summary.Name = s.name
	c.Summary.Modified = s.bucket.set.Now().UnixMilli()
	if strings.HasPrefix(s.name, format.KindObject) {
		c.Summary.Modified -= s.bucket.set.Caller.ClockLag.Milliseconds()
	}
	return c
}

// noteEarlier records what a client can know of the versions that c replaces. A date has whole seconds, and is that of
// an upload's start on its writer's clock. So a condition needs more than c's own date to tell it from them.
func (s *Slot) noteEarlier(c *format.Content) {
	if !strings.HasPrefix(s.name, format.KindObject) {
		return
	}
	var fetched, dated, sole int64
	for _, entry := range s.Held {
		held, err := format.OpenSummary(s.policy.keys, entry)
		if err == nil && !entry.Deleted && len(s.Held) == 1 {
			sole = soleDate(held)
			if held.IsMarker() && uncovers(c, held) && c.Summary.Modified == sole { // the marker has hidden this very version
				fetched = s.bucket.set.Now().UnixMilli()
				continue
			}
		}
		if err == nil && !entry.Deleted && !c.Deleted && isSameVersion(held, c.Summary) {
			fetched, dated = max(fetched, held.Earlier), max(dated, held.EarlierDate)
			continue
		}
		if !entry.Deleted {
			fetched = max(fetched, s.bucket.set.Now().UnixMilli())
		}
		if err != nil {
			continue
		}
		fetched = max(fetched, held.Earlier)
		if entry.Deleted { // the tombstones of release 0.4 have the date in Earlier
			dated = max(dated, cmp.Or(held.EarlierDate, held.Earlier))
		} else {
			dated = max(dated, held.EarlierDate, held.Modified)
		}
	}
	matters := func(millis int64) int64 {
		if c.Deleted || millis/1000 >= c.Summary.Modified/1000 {
			return millis
		}
		return 0
	}
	c.Summary.Earlier = matters(max(fetched, dated))
	c.Summary.EarlierDate = matters(dated)
	if c.Summary.IsMarker() && sole != 0 && sole/1000 < c.Summary.Modified/1000 {
		c.Summary.EarlierDate = sole
	}
}

// soleDate is the date of the version that a head shows or hides, if every earlier one had an earlier second. Otherwise it
// is zero. A marker has it as an EarlierDate that lies before its own second.
func soleDate(head format.Summary) int64 {
	switch {
	case head.IsMarker() && head.EarlierDate/1000 < head.Modified/1000:
		return head.EarlierDate
	case !head.IsMarker() && head.EarlierDate == 0:
		return head.Modified
	}
	return 0
}

// uncovers reports whether c makes an object current that is older than the head's version.
func uncovers(c *format.Content, head format.Summary) bool {
	return !c.Deleted && !c.Summary.IsMarker() && c.Summary.Label.ID.Compare(head.Label.ID) < 0
}

// isSameVersion reports whether two records of an object have the same ID, date and ETag. They do if only tags, a lock or
// other versions have changed.
func isSameVersion(a, b format.Summary) bool {
	return a.Label.ID == b.Label.ID && a.Modified == b.Modified && a.MD5 == b.MD5 && a.Parts == b.Parts
}
