//go:build linux

package main

// Requests about buckets and objects.

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
)

func (c *Client) plain(kind, method, bucket, key string) *Op {
	o := &Op{Kind: kind, Bucket: bucket, Key: key}
	if method == "DELETE" {
		o.Want = c.want
	}
	c.send(o, request{method: method})
	return c.done(o)
}

func (c *Client) makeBucket(b string) *Op { return c.plain("MAKE-BUCKET", "PUT", b, "") }

func (c *Client) deleteBucket(b string) *Op { return c.plain("DELETE-BUCKET", "DELETE", b, "") }

func (c *Client) headBucket(b string) *Op { return c.plain("HEAD-BUCKET", "HEAD", b, "") }

func (c *Client) delete(b, key string) *Op { return c.plain("DELETE", "DELETE", b, key) }

// findBucket records a ListBuckets as a look at one bucket. Content says whether it was there.
func (c *Client) findBucket(bucket string) *Op {
	o := &Op{Kind: "FIND-BUCKET"}
	_, data := c.send(o, request{method: "GET"})
	o.Bucket = bucket
	if o.ok() && bytes.Contains(data, []byte("<Name>"+c.name(bucket)+"</Name>")) {
		o.Content = 1
	}
	return c.done(o)
}

func (c *Client) put(bucket, key string, size int) *Op { return c.putAs(bucket, key, size, request{}) }

func (c *Client) putAs(bucket, key string, size int, q request) *Op {
	what, data := newContent(size)
	o := &Op{Kind: "PUT", Bucket: bucket, Key: key, Write: next(), Content: what.id, Want: c.want}
	header := metadata(o.Write)
	maps.Copy(header, q.header)
	if q.short || q.header != nil {
		o.Kind, o.Want = "DAMAGED-PUT", 0
	}
	q.method, q.header, q.body = "PUT", header, data
	reply, _ := c.send(o, q)
	if o.ok() {
		got, _ := contentOf(reply.Header.Get("ETag"))
		if got != what {
			o.Wrong = "the ETag is not the content's MD5"
		}
	}
	return c.done(o)
}

// read makes a GET, HEAD or RANGE. A range starts at from, or is a suffix if that is negative.
func (c *Client) read(kind, bucket, key string, from, length int, stall func()) *Op {
	o := &Op{Kind: kind, Bucket: bucket, Key: key}
	q := request{method: "GET", stream: true}
	switch {
	case kind == "HEAD":
		q.method = "HEAD"
	case kind == "RANGE" && from < 0:
		q.header = map[string]string{"Range": fmt.Sprintf("bytes=-%d", length)}
	case kind == "RANGE":
		q.header = map[string]string{"Range": fmt.Sprintf("bytes=%d-%d", from, from+length-1)}
	}
	return c.fetch(o, q, from, length, stall)
}

// fetch sends a read, and compares its reply with the content that its ETag names.
func (c *Client) fetch(o *Op, q request, from, length int, stall func()) *Op {
	reply, _ := c.send(o, q)
	defer c.done(o)
	if !o.ok() {
		return o
	}
	defer reply.Body.Close()
	what, known := contentOf(reply.Header.Get("ETag"))
	o.Content = what.id
	o.Write, _ = strconv.ParseInt(strings.TrimPrefix(reply.Header.Get("X-Amz-Meta-Write"), marker), 10, 64)
	if o.Status != 206 {
		from, length = 0, what.size
	} else if from < 0 {
		from = max(0, what.size-length)
	}
	length = min(length, what.size-from)
	span := fmt.Sprintf("bytes %d-%d/%d", from, from+length-1, what.size)
	switch {
	case !known || o.Write == 0:
		o.Wrong = "an ETag or metadata that nobody wrote"
	case reply.Header.Get("Content-Disposition") != padding(o.Write):
		o.Wrong = "another write's headers"
	case (o.Status == 206) != (o.Kind == "RANGE") && what.size > 0:
		o.Wrong = "a range for the whole, or the whole for a range"
	case reply.ContentLength != int64(length):
		o.Wrong = fmt.Sprintf("a length of %d, not %d", reply.ContentLength, length)
	case o.Status == 206 && reply.Header.Get("Content-Range") != span:
		o.Wrong = "Content-Range " + reply.Header.Get("Content-Range")
	case q.method != "HEAD":
		if stall != nil {
			stall()
		}
		data := make([]byte, length)
		n, err := io.ReadFull(reply.Body, data)
		o.Cut = err != nil
		if !bytes.Equal(data[:n], what.bytes(from, n)) {
			o.Wrong = "bytes that are not its ETag's"
		}
	}
	return o
}

func (c *Client) get(bucket, key string) *Op { return c.read("GET", bucket, key, 0, 0, nil) }

func (c *Client) copy(fromBucket, fromKey, bucket, key string) *Op {
	o := &Op{
		Kind:       "COPY",
		Bucket:     bucket,
		Key:        key,
		FromBucket: fromBucket,
		FromKey:    fromKey,
		Write:      next(),
		Content:    anyContent,
		Want:       c.want,
	}
	header := metadata(o.Write)
	header["X-Amz-Metadata-Directive"], header["X-Amz-Copy-Source"] = "REPLACE", c.path(fromBucket, fromKey)
	_, data := c.send(o, request{method: "PUT", header: header})
	if o.ok() {
		what, known := contentOf(field(data, "ETag"))
		o.Content = what.id
		if !known {
			o.Wrong = "an ETag that nobody wrote"
		}
	}
	return c.done(o)
}

// deleteMany records a batch as one delete of each key.
func (c *Client) deleteMany(bucket string, keys []string) {
	body := "<Delete><Object><Key>" + strings.Join(keys, "</Key></Object><Object><Key>") + "</Key></Object></Delete>"
	sum := md5.Sum([]byte(body))
	batch := Op{Kind: "BATCH-DELETE", Bucket: bucket, Want: c.want}
	_, data := c.send(
		&batch,
		request{
			method: "POST",
			query:  url.Values{"delete": {""}},
			body:   []byte(body),
			header: map[string]string{"Content-MD5": base64.StdEncoding.EncodeToString(sum[:])},
		},
	)
	var result struct {
		Deleted []string `xml:"Deleted>Key"`
		Error   []struct{ Key, Code, Message string }
	}
	_ = xml.Unmarshal(data, &result)
	for _, key := range keys {
		o := batch
		o.Key = key
		if o.ok() && !slices.Contains(result.Deleted, key) {
			o.Status = 503
			o.Wrong = "a batch says nothing of a key"
			for _, failure := range result.Error {
				if failure.Key == key {
					o.Code, o.Message, o.Wrong = failure.Code, failure.Message, ""
				}
			}
			if o.Code == "AccessDenied" {
				o.Status = 403
			}
		}
		c.done(&o)
	}
}

func (c *Client) cors(bucket, method string) *Op {
	o := &Op{Kind: "CORS-" + method, Bucket: bucket}
	q := request{method: method, query: url.Values{"cors": {""}}}
	if method == "PUT" {
		o.Write = next()
		o.Content = o.Write
		q.body = fmt.Appendf(
			nil,
			"<CORSConfiguration><CORSRule><ID>%d</ID><AllowedOrigin>https://%s</AllowedOrigin>"+
				"<AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>",
			o.Write,
			marker,
		)
		sum := md5.Sum(q.body)
		q.header = map[string]string{"Content-MD5": base64.StdEncoding.EncodeToString(sum[:])}
	}
	_, data := c.send(o, q)
	if method == "GET" && o.ok() {
		o.Write, _ = strconv.ParseInt(field(data, "ID"), 10, 64)
		o.Content = o.Write
	}
	return c.done(o)
}

var lastTag sync.Map // bucket and key to an ETag that was seen there

// look is a GetObjectAttributes, or a HEAD with If-None-Match, as a cache sends it.
func (c *Client) look(bucket, key string) *Op {
	o := &Op{Kind: "LOOK", Bucket: bucket, Key: key}
	q := request{method: "HEAD"}
	tag, _ := lastTag.LoadOrStore([2]string{bucket, key}, `"none"`)
	q.header = map[string]string{"If-None-Match": tag.(string)}
	if rand.IntN(2) == 0 {
		q = request{
			method: "GET",
			query:  url.Values{"attributes": {""}},
			header: map[string]string{"X-Amz-Object-Attributes": "ETag,ObjectSize"},
		}
	}
	reply, data := c.send(o, q)
	if o.ok() || o.Status == 304 {
		got := cmp.Or(field(data, "ETag"), reply.Header.Get("ETag"))
		what, known := contentOf(got)
		o.Content = what.id
		if !known || o.Status == 304 && got != tag ||
			q.method == "GET" && field(data, "ObjectSize") != strconv.Itoa(what.size) {
			o.Wrong = "an ETag or size that nobody wrote: " + got
		}
		lastTag.Store([2]string{bucket, key}, `"`+strings.Trim(got, `"`)+`"`)
	}
	return c.done(o)
}
