package rescue

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/mesh/identity"
)

// isObject reports whether a plain GET would return the record, if it were its name's newest.
func (o opened) isObject() bool {
	return !o.Deleted && !o.Summary.IsMarker() && !format.IsVersion(o.Summary.Name)
}

// isRetained reports whether the record has a compliance lock whose date has yet to come. A stuck partition counts
// no uptime.
func (v version) isRetained(now time.Time) bool {
	return v.Record.Lock.Mode == index.Compliance && now.UnixMilli() <= v.Record.Lock.Until
}

// portable returns a found record as the new bucket is to have it, or else the laptops that must first be asked.
//
// The versions that a head has yet to file are left out if their contents are on no laptop. Its current version is
// filed again, as that one's own record need not have been found.
func (c *copier) portable(ctx context.Context, o opened) (_ format.Content, sleepers []identity.Key) {
	o.Detail.Taken = cmp.Or(o.Detail.Taken, o.Record.Taken)
	o.Detail.Lock = c.timed(o.Detail.Lock)
	if !o.IsVersioned() || format.IsVersion(o.Summary.Name) {
		return o.Content, nil
	}
	head := format.HeadOf(o.Content)
	head.Changes = slices.DeleteFunc(head.Changes, func(change format.Change) bool {
		exists, asleep := c.holders.have(ctx, c.blocksOf(opened{Content: change.Content}), everywhere)
		if !exists {
			sleepers = append(sleepers, asleep...)
		}
		return !exists
	})
	for i, change := range head.Changes {
		head.Changes[i].Detail.Lock = c.timed(change.Detail.Lock)
	}
	if head.Filed && !head.Current.Deleted && head.Change(head.Current.ID()) == nil {
		head.Changes = append(head.Changes, format.Change{Content: head.Current, Token: rand.Uint64()})
	}
	return head.Content(), sleepers
}
