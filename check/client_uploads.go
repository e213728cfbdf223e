//go:build linux

package main

// Multipart uploads.

import (
	"crypto/md5"
	"encoding/hex"
	"encoding/xml"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"
)

// multipart uploads two parts, each step through whichever gateway pick gives. It tries each step up to three times.
// With copied, the first part comes from another object, which is deleted before the upload is completed.
func multipart(pick func() *Client, bucket, key string, copied bool, wait func()) *Op {
	what, data := newContent(minPart + 70_000)
	first := md5.Sum(data[:minPart])
	second := md5.Sum(data[minPart:])
	etags.Store(fmt.Sprintf("%x-2", md5.Sum(append(first[:], second[:]...))), what)
	write := next()
	id := ""
	step := func(kind string, q request) (o *Op) {
		for range 3 {
			c := pick()
			source := q.header["source"]
			if source != "" {
				q.header = map[string]string{
					"X-Amz-Copy-Source":       "/" + strings.SplitN(c.path(bucket, source), "/", 2)[1],
					"X-Amz-Copy-Source-Range": fmt.Sprint("bytes=0-", minPart-1),
				}
			}
			o = &Op{Kind: kind, Bucket: bucket, Key: key, Write: write, Content: what.id}
			_, reply := c.send(o, q)
			if kind == "BEGIN-UPLOAD" {
				id = field(reply, "UploadId")
			} else if got, _ := contentOf(field(reply, "ETag")); q.method == "POST" && o.ok() && got != what {
				o.Wrong = "the ETag is not that of the parts"
			}
			if c.done(o).ok() {
				break
			}
			time.Sleep(time.Second)
		}
		return o
	}
	if o := step(
		"BEGIN-UPLOAD",
		request{method: "POST", query: url.Values{"uploads": {""}}, header: metadata(write)},
	); !o.ok() {
		return o
	}
	part := func(n string) url.Values { return url.Values{"uploadId": {id}, "partNumber": {n}} }
	var o *Op
	if copied {
		c := pick()
		source := &Op{
			Kind:    "PUT",
			Bucket:  bucket,
			Key:     fmt.Sprint("source/", marker, write),
			Write:   next(),
			Content: what.id,
		}
		c.send(source, request{method: "PUT", header: metadata(source.Write), body: data})
		o = c.done(source)
		if o.ok() {
			o = step("PART", request{method: "PUT", query: part("1"), header: map[string]string{"source": source.Key}})
		}
		pick().delete(bucket, source.Key)
	} else {
		o = step("PART", request{method: "PUT", query: part("1"), body: data[:minPart]})
	}
	wait()
	if o.ok() {
		o = step("PART", request{method: "PUT", query: part("2"), body: data[minPart:]})
	}
	if !o.ok() {
		pick().send(&Op{Bucket: bucket, Key: key}, request{method: "DELETE", query: url.Values{"uploadId": {id}}})
		return o
	}
	wait()
	parts := partEntry("1", hex.EncodeToString(first[:])) + partEntry("2", hex.EncodeToString(second[:]))
	complete := request{
		method: "POST",
		query:  url.Values{"uploadId": {id}},
		body:   completion(parts),
	}
	o = step("COMPLETE", complete)
	if o.ok() {
		time.Sleep(2 * time.Second)
		c := pick()
		if c.record.now()-o.Start < 20 { // the answer lasts 30 generations, and some scenes have them of a second
			again := &Op{Kind: "COMPLETE-AGAIN", Bucket: bucket, Key: key, Write: write, Content: what.id}
			c.send(again, complete)
			if !again.Slow {
				c.done(again)
			}
		}
	}
	return o
}

// upload is a multipart upload of small parts, of which a Complete names one.
type upload struct {
	bucket, key, id string
	write           int64
	mu              sync.Mutex
	stored          [][2]string // number and ETag of each acknowledged part
}

func (c *Client) begin(bucket, key string) *upload {
	u := &upload{bucket: bucket, key: key, write: next()}
	o := &Op{Kind: "U-BEGIN", Bucket: bucket, Key: key}
	_, data := c.send(o, request{method: "POST", query: url.Values{"uploads": {""}}, header: metadata(u.write)})
	u.id = field(data, "UploadId")
	o.Upload = u.id
	if !c.done(o).ok() {
		return nil
	}
	return u
}

func (u *upload) op(kind string) *Op {
	return &Op{Kind: kind, Bucket: u.bucket, Key: u.key, Upload: u.id}
}

func (u *upload) part(c *Client, n int) *Op {
	what, data := newContent(pick(100, 20_000))
	sum := md5.Sum(data)
	etags.Store(fmt.Sprintf("%x-1", md5.Sum(sum[:])), what)
	o := u.op("U-PART")
	o.Write = next()
	o.Content = what.id
	o.FromKey = fmt.Sprintf("%05d", n)
	c.send(
		o,
		request{method: "PUT", query: url.Values{"uploadId": {u.id}, "partNumber": {strconv.Itoa(n)}}, body: data},
	)
	if o.ok() {
		u.mu.Lock()
		u.stored = append(u.stored, [2]string{strconv.Itoa(n), fmt.Sprintf("%x", sum)})
		u.mu.Unlock()
	}
	return c.done(o)
}

func (u *upload) latest() [2]string {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.stored[len(u.stored)-1]
}

func (u *upload) complete(c *Client, part [2]string) *Op {
	o := u.op("COMPLETE")
	what, _ := contentOf(part[1])
	o.Write, o.Content = u.write, what.id
	body := completion(partEntry(part[0], part[1]))
	_, data := c.send(o, request{method: "POST", query: url.Values{"uploadId": {u.id}}, body: body})
	if o.ok() {
		got, _ := contentOf(field(data, "ETag"))
		if got != what {
			o.Wrong = "the ETag is not that of the parts"
		}
	}
	return c.done(o)
}

func (u *upload) abort(c *Client) *Op {
	o := u.op("U-ABORT")
	c.send(o, request{method: "DELETE", query: url.Values{"uploadId": {u.id}}})
	return c.done(o)
}

func (u *upload) parts(c *Client) *Op {
	o := u.op("U-PARTS")
	_, data := c.send(o, request{method: "GET", query: url.Values{"uploadId": {u.id}}})
	if o.ok() {
		var reply struct {
			Part []struct {
				PartNumber, Size int
				ETag             string
			}
		}
		_ = xml.Unmarshal(data, &reply)
		o.Page = &Page{Objects: map[string]int64{}}
		for _, p := range reply.Part {
			what, known := contentOf(p.ETag)
			o.Page.Objects[fmt.Sprintf("%05d", p.PartNumber)] = what.id
			if !known || what.size != p.Size {
				o.Wrong = "a part that nobody wrote"
			}
		}
	}
	return c.done(o)
}

func (u *upload) find(c *Client) *Op {
	o := u.op("U-FIND")
	o.Key = ""
	_, data := c.send(o, request{method: "GET", query: url.Values{"uploads": {""}, "prefix": {u.key}}})
	if o.ok() && strings.Contains(string(data), u.id) {
		o.Content = 1
	}
	return c.done(o)
}

func partEntry(number, etag string) string {
	return "<Part><PartNumber>" + number + "</PartNumber><ETag>" + etag + "</ETag></Part>"
}

func completion(parts string) []byte {
	return []byte("<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>")
}
