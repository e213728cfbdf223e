//go:build linux

package main

// Objects that spread over several volumes, and copies of them that move no bytes.

import (
	"crypto/md5"
	"fmt"
	"math/rand/v2"
	"net/url"
)

const (
	stretch   = 8 << 20 // the ranges in which Amazon's clients copy
	largeSize = 3*stretch + 1_500_000
	mostLarge = 12 // what fits on the hosts, with the copies
)

// copyLarge stores a large object, copies it, copies the copy, and deletes each source. The last must outlast
// collection.
func (l *Load) copyLarge() {
	if l.largeObjects.Load() >= mostLarge {
		return
	}
	source := l.owner().put(pick(album, buckets[1], buckets[2]), freshKey(), largeSize)
	if !source.ok() {
		return
	}
	l.largeObjects.Add(1)
	l.probeLarge(source)
	for copies := 0; copies < 2 && !l.ended.Load(); l.rest(0.5) {
		g := l.owner()
		bucket := pick(source.Bucket, buckets[3], buckets[4])
		cloned := l.metric(event("cloned"), g.Node)
		var made *Op
		if rand.IntN(2) == 0 {
			made = g.copy(source.Bucket, source.Key, bucket, freshKey())
		} else {
			made = g.copyInParts(source, bucket, freshKey())
		}
		if !made.ok() {
			continue
		}
		l.probeLarge(made)
		l.count("clones that gateways counted", int(max(0, l.metric(event("cloned"), g.Node)-cloned)))
		l.count("copies of large objects", 1)
		l.owner().delete(source.Bucket, source.Key)
		source = made
		copies++
	}
}

// probeLarge counts a new object's homes and volumes, and reads across the ends of its blocks and stretches.
func (l *Load) probeLarge(o *Op) {
	l.checkHomes(l.owner(), o)
	ids, err := l.owner().blocks(o.Bucket, o.Key)
	if err == nil {
		volumes := map[string]bool{}
		for _, id := range ids {
			volumes[id[:4]] = true
		}
		l.count(fmt.Sprintf("large objects on %d volumes", len(volumes)), 1)
	}
	for range 4 {
		edge := pick(stretch, 2*stretch, 3*stretch, (1+rand.IntN(24))<<20)
		l.owner().read("RANGE", o.Bucket, o.Key, edge-pick(0, 1, 70_000), pick(2, 100_000, 2_200_000), nil)
	}
}

// copyInParts copies a large object as the aws cli does. It returns the Complete, or the request that failed.
func (c *Client) copyInParts(source *Op, bucket, key string) *Op {
	what := content{source.Content, largeSize}
	write := next()
	step := func(kind string, q request) (*Op, []byte) {
		o := &Op{Kind: kind, Bucket: bucket, Key: key, Write: write, Content: what.id}
		_, reply := c.send(o, q)
		if kind == "PART" {
			o.Size = stretch // each block that is stored counts as progress
		}
		return c.done(o), reply
	}
	o, reply := step(
		"BEGIN-UPLOAD",
		request{method: "POST", query: url.Values{"uploads": {""}}, header: metadata(write)},
	)
	id := field(reply, "UploadId")
	var parts string
	var sums []byte
	for from := 0; from < what.size && o.ok(); from += stretch {
		length := min(stretch, what.size-from)
		number := fmt.Sprint(1 + from/stretch)
		header := map[string]string{
			"X-Amz-Copy-Source":       c.path(source.Bucket, source.Key),
			"X-Amz-Copy-Source-Range": fmt.Sprintf("bytes=%d-%d", from, from+length-1),
		}
		query := url.Values{"uploadId": {id}, "partNumber": {number}}
		o, _ = step("PART", request{method: "PUT", query: query, header: header})
		sum := md5.Sum(what.bytes(from, length))
		sums = append(sums, sum[:]...)
		parts += partEntry(number, fmt.Sprintf("%x", sum))
	}
	if !o.ok() {
		return o
	}
	etags.Store(fmt.Sprintf("%x-%d", md5.Sum(sums), len(sums)/md5.Size), what)
	o, _ = step("COMPLETE", request{method: "POST", query: url.Values{"uploadId": {id}}, body: completion(parts)})
	return o
}
