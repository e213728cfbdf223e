package lifecycle

import (
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/object/tags"
)

const day = 24 * time.Hour

// Subject is a version, a delete marker or an unfinished upload.
type Subject struct {
	Key  string
	Size int64
	Tags tags.Set
	// AnyTags is set while the tags are unknown. The answer is then the earliest that any tags could give.
	AnyTags bool
	// Since is when its days began to count: when it was made, or for an old version, when the next one was.
	Since time.Time
}

// Due is when a rule first acts on a subject. The zero value is never.
type Due struct {
	At   time.Time
	Rule string
}

// By reports whether the time has come.
func (d Due) By(now time.Time) bool { return d != Due{} && !now.Before(d.At) }

// Current says when a key's current version is deleted, or hidden behind a marker.
func (c Config) Current(s Subject) Due {
	return c.earliest(s, func(r Rule) time.Time { return r.Expiration.after(s.Since) })
}

// Noncurrent says when an old version is erased. newer is how many old versions of its key are newer.
func (c Config) Noncurrent(s Subject, newer int) Due {
	return c.earliest(s, func(r Rule) time.Time {
		if r.Noncurrent == nil || newer < int(value(r.Noncurrent.Keep)) {
			return time.Time{}
		}
		return midnightAfter(s.Since, value(r.Noncurrent.Days))
	})
}

// Marker says when a delete marker is removed, if no version is left under it.
func (c Config) Marker(s Subject) Due {
	return c.earliest(s, func(r Rule) time.Time {
		if r.Expiration.removesMarkers() {
			return s.Since
		}
		return r.Expiration.after(s.Since)
	})
}

// Upload says when an unfinished upload is aborted.
func (c Config) Upload(s Subject) Due {
	return c.earliest(s, func(r Rule) time.Time {
		if r.Abort == nil {
			return time.Time{}
		}
		return midnightAfter(s.Since, *r.Abort.Days)
	})
}

// Prefixes returns prefixes under which lies all that the rules can match. None begins with another.
func (c Config) Prefixes() (widest []string) {
	var all []string
	for _, r := range c.Rules {
		if r.Status == "Enabled" {
			all = append(all, value(r.conditions().Prefix))
		}
	}
	slices.Sort(all)
	for _, prefix := range all {
		if len(widest) == 0 || !strings.HasPrefix(prefix, widest[len(widest)-1]) {
			widest = append(widest, prefix)
		}
	}
	return widest
}

// earliest asks each rule that matches. when gives zero for never.
func (c Config) earliest(s Subject, when func(Rule) time.Time) (first Due) {
	for _, r := range c.Rules {
		if r.Status != "Enabled" || !r.conditions().match(s) {
			continue
		}
		at := when(r)
		if !at.IsZero() && !first.By(at) {
			first = Due{At: at.UTC(), Rule: *r.ID}
		}
	}
	return first
}

func (e *expiration) after(since time.Time) time.Time {
	switch {
	case e == nil:
		return time.Time{}
	case e.Days != nil:
		return midnightAfter(since, *e.Days)
	}
	return value(e.Date)
}

// midnightAfter adds days, and goes on to the next midnight UTC, as S3 does.
func midnightAfter(since time.Time, days int32) time.Time {
	const longest = 1_000_000 // so that a date's year has four digits, and nothing overflows
	return since.UTC().Truncate(day).AddDate(0, 0, int(min(days, longest))+1)
}

func (r Rule) conditions() conditions {
	switch {
	case r.Filter == nil:
		return conditions{Prefix: r.Prefix}
	case r.Filter.And != nil:
		return *r.Filter.And
	}
	return r.Filter.conditions
}

func (c conditions) match(s Subject) bool {
	switch {
	case !strings.HasPrefix(s.Key, value(c.Prefix)):
		return false
	case c.LargerThan != nil && s.Size <= *c.LargerThan:
		return false
	case c.SmallerThan != nil && s.Size >= *c.SmallerThan:
		return false
	}
	lacks := func(t tag) bool {
		has, tagged := s.Tags[*t.Key]
		return !tagged || has != value(t.Value)
	}
	return s.AnyTags || !slices.ContainsFunc(c.Tags, lacks)
}
