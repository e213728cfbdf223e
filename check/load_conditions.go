//go:build linux

package main

// Conditional writes beside plain ones.

import (
	"fmt"
	"math/rand/v2"
)

// An Op's If is a content, or one of these.
const ifAbsent, ifPresent = -2, -3

const swapPrefix = "swap/"

// swap makes a conditional PUT, COPY, COMPLETE or DELETE. With repeats it tries again as Amazon's SDKs do.
func (c *Client) swap(kind, bucket, key string, condition int64, repeats int) *Op {
	o := &Op{Kind: kind, Bucket: bucket, Key: key, If: condition, Want: c.want}
	q := request{method: "DELETE", header: map[string]string{}}
	if kind != "DELETE" {
		what, data := newContent(pick(24, 24, 500, 20_000))
		o.Write = next()
		o.Content = what.id
		q = request{method: "PUT", header: metadata(o.Write), body: data}
		switch kind {
		case "COPY":
			source := &Op{Kind: "PUT", Bucket: bucket, Key: freshKey(), Write: next(), Content: what.id}
			c.send(source, request{method: "PUT", header: metadata(source.Write), body: data})
			if !c.done(source).ok() {
				return source
			}
			q.body, q.header["X-Amz-Metadata-Directive"], q.header["X-Amz-Copy-Source"] = nil, "REPLACE", c.path(
				bucket,
				source.Key,
			)
		case "COMPLETE":
			var failed *Op
			if q, failed = c.stage(bucket, key, o.Write, what); failed != nil {
				return failed
			}
			repeats = 0
		}
	}
	sender := c.twin()
	sender.repeats, sender.between = repeats, c.between
	return sender.write(o, withCondition(q, condition), ignoreReply)
}

// contest has every gateway that may write fight over one new key, for few enough requests that all orders can be
// tried.
func (l *Load) contest() {
	bucket := pick(album, pick(buckets...))
	key := fmt.Sprint(swapPrefix, marker, next())
	rivals := l.rivals()
	if bucket == album && len(l.guests) > 0 {
		rivals = append(rivals, l.guests[0])
	}
	plain := pick(0, 2, 5)
	parallel(rivals, len(rivals), func(g *Client) {
		seen := int64(ifAbsent)
		for failures, i := 0, 0; i < 12 && failures < 2 && !l.ended.Load() && !g.lost.Load(); i++ {
			var o *Op
			repeats := pick(0, 0, 3)
			if !g.owns() { // a guest's repeat may count as a new request
				repeats = 0
			}
			x := rand.IntN(20)
			switch {
			case x < plain && rand.IntN(3) == 0:
				keys := []string{key}
				for j := range pick(1, 33, 33) {
					keys = append(keys, fmt.Sprint("never/", marker, j))
				}
				g.deleteMany(bucket, keys)
				continue
			case x < plain && rand.IntN(3) == 0:
				o = g.delete(bucket, key)
			case x < plain:
				o = g.put(bucket, key, pick(24, 20_000))
			case x < 12:
				o = g.swap(
					pick("PUT", "PUT", "PUT", "PUT", "COPY", "COMPLETE"),
					bucket,
					key,
					pick(seen, seen, seen, seen, ifAbsent, ifPresent),
					repeats,
				)
			case x < 14 && seen > 0:
				o = g.swap("DELETE", bucket, key, seen, repeats)
			case x < 16:
				o = g.list(bucket, key, "", "", 5, 1)
			default:
				o = g.get(bucket, key)
			}
			if !o.ok() && o.Status/100 != 4 {
				failures++
			} else if o.ok() && o.Content > 0 {
				seen = o.Content
			} else if o.Code == "NoSuchKey" {
				seen = ifAbsent
			}
		}
	})
	l.owner().get(bucket, key)
}

// repeatLate has another gateway change a key between a write and its repeat, so that the condition holds again.
func (l *Load) repeatLate() {
	bucket := pick(buckets...)
	key := fmt.Sprint(swapPrefix, marker, next())
	other := l.owner()
	g := l.owner().twin()
	condition := pick[int64](ifAbsent, ifPresent)
	if condition == ifPresent {
		g.put(bucket, key, 24)
	}
	g.between = func() {
		other.get(bucket, key)
		if rand.IntN(2) == 0 {
			other.swap("PUT", bucket, key, ifPresent, 0)
		}
		if condition == ifPresent {
			other.put(bucket, key, 24)
		} else {
			other.delete(bucket, key)
		}
		other.get(bucket, key)
	}
	o := g.swap(pick("PUT", "COPY"), bucket, key, condition, 3)
	l.count(fmt.Sprint("late repeats that got ", o.Status), 1)
	other.get(bucket, key)
}
