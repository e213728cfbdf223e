//go:build linux

package main

// Conditional writes beside plain ones.

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
)

// An Op's If is a content, or one of these.
const ifAbsent, ifPresent = -2, -3

const swapPrefix = "swap/"

// swap makes a conditional PUT, COPY, COMPLETE or DELETE. With repeats it tries again as Amazon's SDKs do, and all
// its attempts are then one request, which may take effect only once.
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
			step := &Op{Kind: "BEGIN-UPLOAD", Bucket: bucket, Key: key}
			sum := md5.Sum(data)
			_, reply := c.send(step, request{method: "POST", query: url.Values{"uploads": {""}}, header: q.header})
			if !c.done(step).ok() {
				return step
			}
			id := field(reply, "UploadId")
			tag := fmt.Sprintf("%x-1", md5.Sum(sum[:]))
			etags.Store(tag, what)
			tags.Store(what.id, tag)
			step = &Op{Kind: "PART", Bucket: bucket, Key: key}
			c.send(step, request{method: "PUT", query: url.Values{"uploadId": {id}, "partNumber": {"1"}}, body: data})
			if !c.done(step).ok() {
				return step
			}
			list := completion(partEntry("1", fmt.Sprintf("%x", sum)))
			q = request{
				method: "POST",
				query:  url.Values{"uploadId": {id}},
				header: map[string]string{},
				body:   list,
			}
			repeats = 0
		}
	}
	switch tag, _ := tags.Load(condition); condition {
	case ifAbsent:
		q.header["If-None-Match"] = "*"
	case ifPresent:
		q.header["If-Match"] = "*"
	default:
		q.header["If-Match"] = fmt.Sprintf("%q", tag)
	}
	invocation := fmt.Sprintf("00000000-0000-4000-8000-%012d", next())
	began := c.record.now()
	slow := false
	for {
		o.Attempts++
		if repeats > 0 {
			q.header["Amz-Sdk-Invocation-Id"], q.header["Amz-Sdk-Request"] = invocation, fmt.Sprintf(
				"attempt=%d; max=9",
				o.Attempts,
			)
		}
		sender := c
		if repeats > 0 && o.Attempts == 1 && c.between == nil && rand.IntN(2) == 0 { // its first answer is lost
			sender = &Client{
				original: c,
				Node:     c.Node,
				record:   c.record,
				patience: func() float64 { return pick(0.003, 0.01, 0.03, 0.1) },
			}
		}
		o.Status, o.Code, o.Message = 0, "", ""
		sender.send(o, q)
		took := o.End - o.Start
		if took > answerLimit && !o.Slow && !o.ok() && kind != "COMPLETE" {
			o.Wrong = fmt.Sprintf("P26: an attempt was refused after %.1f s", took)
		}
		if c.between != nil && o.Attempts == 1 {
			slow = true
			c.between()
			continue
		}
		if repeats > 0 && o.Attempts == 1 && o.ok() && rand.IntN(2) == 0 { // as if that answer had been lost
			slow = true
			sleep(pick(0.1, 0.5, 1.5))
			continue
		}
		if o.ok() || o.Status/100 == 4 || o.Attempts > repeats {
			break
		}
		slow = true
		sleep(pick(0.01, 0.1, 1))
	}
	o.Start, o.Slow = began, o.Slow || slow
	if o.Attempts > 1 && (o.Code == "SlowDown" || o.Code == "NotRunning") {
		o.Code = "Broken" // an earlier attempt may have taken effect
	}
	return c.done(o)
}

// contest has every gateway that may write fight over one new key, for few enough requests that all orders can be
// tried.
func (l *Load) contest() {
	bucket := pick(album, pick(buckets...))
	key := fmt.Sprint(swapPrefix, marker, next())
	rivals := slices.Clone(l.owners)
	if bucket == album {
		rivals = append(rivals, l.guests[0])
	}
	plain := pick(0, 2, 5)
	parallel(rivals, len(rivals), func(g *Client) {
		seen := int64(ifAbsent)
		for failures, i := 0, 0; i < 12 && failures < 2 && !l.ended.Load() && !g.lost.Load(); i++ {
			var o *Op
			repeats := pick(0, 0, 3)
			if g.Member != "owner" { // a guest's repeat may count as a new request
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
	first := l.owner()
	g := &Client{Node: first.Node, record: l.Record, original: first}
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
