package bucket

// Programs such as `aws s3 sync` compare the dates of objects that different devices have written, so all dates must come
// from one clock. That is the seats'. A client's clock dates nothing, and this device's is corrected by each reservation.

import (
	"cmp"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
)

// skewOf is the least that must be added to this device's clock for it to agree with the seats. They read theirs at some
// moment of a round, which ends now.
func skewOf(seats, now time.Time, round time.Duration) time.Duration {
	behind := seats.Sub(now)
	if behind > 0 {
		return behind
	}
	return min(behind+round+time.Millisecond, 0) // their time is cut to milliseconds
}

// Now is the present by the seats' clocks. It is counted from the reservation, so no step of this device's clock moves it.
func (s *Slot) Now() time.Time {
	if s.reserved.IsZero() { // the seats were not asked for this stamp
		return s.bucket.set.Now()
	}
	return s.seatsTime.Add(time.Since(s.reserved))
}

// Corrected turns a result of time.Now into a time of the seats'. It goes by the clock that cannot be set.
func (s *Slot) Corrected(own time.Time) time.Time {
	if s.reserved.IsZero() {
		return s.Now().Add(-time.Since(own))
	}
	return s.seatsTime.Add(own.Sub(s.reserved)) // the same in each call
}

// DatedBy is Dated for an object that has been on its way since began, by the seats' clocks.
func (s *Slot) DatedBy(c format.Content, began time.Time) format.Content {
	c = s.Dated(c)
	c.Summary.Modified = min(c.Summary.Modified, began.UnixMilli())
	return c
}

// Dated gives content the slot's name, and the present as its date.
func (s *Slot) Dated(c format.Content) format.Content {
	c.Summary.Name, c.Summary.Modified = s.name, s.Now().UnixMilli()
	return c
}

// noteEarlier records what a client can know of the versions that c replaces. A date has whole seconds, and is that of
// an upload's start. So a condition needs more than c's own date to tell it from them.
func (s *Slot) noteEarlier(c *format.Content) {
	if !s.holdsObject() {
		return
	}
	var fetched, dated, sole int64
	now := max(s.Now().UnixMilli(), s.bucket.set.Now().UnixMilli()) // a client may have noted its fetch by either clock
	for _, entry := range s.Held {
		held, err := format.OpenSummary(s.policy.keys, entry)
		if err == nil && !entry.Deleted && len(s.Held) == 1 {
			sole = soleDate(held)
			if held.IsMarker() && uncovers(c, held) && c.Summary.Modified == sole { // the marker has hidden this very version
				fetched = now
				continue
			}
		}
		if err == nil && !entry.Deleted && !c.Deleted && isSameVersion(held, c.Summary) {
			fetched, dated = max(fetched, held.Earlier), max(dated, held.EarlierDate)
			continue
		}
		if !entry.Deleted {
			fetched = max(fetched, now)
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
