//go:build linux

package main

// Every way to change a key that may have versions: under any of its names, and with any condition.

import (
	"cmp"
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"net/url"
)

// The ways, beside the plain one, in which a V-PUT, a V-MARK or a V-DELETE is made.
const byCopy, byComplete, byBatch = "COPY", "COMPLETE", "BATCH"

// store is a PUT of any content. Several writes may store the same.
func (c *Client) store(bucket, key string, what content, condition int64) *Op {
	o := &Op{Kind: "V-PUT", Bucket: bucket, Key: key, Write: next(), Content: what.id, If: condition}
	q := request{method: "PUT", header: metadata(o.Write), body: what.bytes(0, what.size)}
	return c.addVersion(o, withCondition(q, condition))
}

// storeCopy copies what an acknowledged write stored. The source is named by an id, or with none by its bare key.
func (c *Client) storeCopy(source *Op, id, bucket, key string, condition int64) *Op {
	o := &Op{Kind: "V-PUT", How: byCopy, Bucket: bucket, Key: key, Write: next(), Content: source.Content, If: condition}
	o.FromBucket, o.FromKey, o.FromVersion = source.Bucket, source.Key, id
	if copiesInPlace(o) {
		o.Content = anyContent
	}
	from := c.path(source.Bucket, source.Key)
	if id != "" {
		from += "?versionId=" + id
	}
	q := request{method: "PUT", header: metadata(o.Write)}
	q.header["X-Amz-Copy-Source"] = from
	q.header["X-Amz-Metadata-Directive"] = "REPLACE"
	q.header["X-Amz-Tagging-Directive"] = "REPLACE"
	return c.addVersion(o, withCondition(q, condition))
}

// stage uploads the only part of a new upload, and returns the Complete that is still to be sent.
// If a step fails, it returns that step instead.
func (c *Client) stage(bucket, key string, write int64, what content) (complete request, failed *Op) {
	step := &Op{Kind: "BEGIN-UPLOAD", Bucket: bucket, Key: key}
	_, reply := c.send(step, request{method: "POST", query: url.Values{"uploads": {""}}, header: metadata(write)})
	if !c.done(step).ok() {
		return request{}, step
	}
	id := field(reply, "UploadId")
	data := what.bytes(0, what.size)
	sum := md5.Sum(data)
	tag := fmt.Sprintf("%x-1", md5.Sum(sum[:]))
	etags.Store(tag, what)
	tags.Store(what.id, tag)
	step = &Op{Kind: "PART", Bucket: bucket, Key: key}
	c.send(step, request{method: "PUT", query: url.Values{"uploadId": {id}, "partNumber": {"1"}}, body: data})
	if !c.done(step).ok() {
		return request{}, step
	}
	list := completion(partEntry("1", fmt.Sprintf("%x", sum)))
	return request{method: "POST", query: url.Values{"uploadId": {id}}, body: list}, nil
}

// remove deletes a version by its id, or with none the bare key.
func (c *Client) remove(bucket, key, id string, condition int64) *Op {
	o := removal(bucket, key, id, condition)
	q := withCondition(request{method: "DELETE", query: versionQuery(id)}, condition)
	if id == "" {
		return c.addVersion(o, q)
	}
	return c.write(o, q, ignoreReply)
}

func removal(bucket, key, id string, condition int64) *Op {
	if id == "" {
		return &Op{Kind: "V-MARK", Bucket: bucket, Key: key, If: condition}
	}
	return &Op{Kind: "V-DELETE", Bucket: bucket, Key: key, Version: id, If: condition}
}

func versionQuery(id string) url.Values {
	if id == "" {
		return url.Values{}
	}
	return url.Values{"versionId": {id}}
}

// removeInBatch is remove as the only entry of a DeleteObjects.
func (c *Client) removeInBatch(bucket, key, id string, condition int64) *Op {
	entry := "<Key>" + key + "</Key>"
	if id != "" {
		entry += "<VersionId>" + id + "</VersionId>"
	}
	if condition != 0 {
		entry += "<ETag>" + etagFor(condition) + "</ETag>"
	}
	q := withMD5(request{
		method: "POST",
		query:  url.Values{"delete": {""}},
		body:   []byte("<Delete><Object>" + entry + "</Object></Delete>"),
		bucket: true,
	})
	o := removal(bucket, key, id, condition)
	o.How = byBatch
	return c.write(o, q, parseBatchOfOne)
}

func parseBatchOfOne(o *Op, _ response, body []byte) {
	var result struct {
		Deleted []struct {
			Marker   bool   `xml:"DeleteMarker"`
			MarkerID string `xml:"DeleteMarkerVersionId"`
		}
		Error []struct{ Code, Message string }
	}
	_ = xml.Unmarshal(body, &result)
	switch {
	case len(result.Deleted)+len(result.Error) != 1:
		o.Wrong = "a batch does not name its key once"
	case len(result.Error) == 1:
		o.Code, o.Message = result.Error[0].Code, result.Error[0].Message
		o.Status = cmp.Or(statusOfCode[o.Code], 500)
	case o.Kind == "V-MARK":
		o.name(result.Deleted[0].MarkerID, result.Deleted[0].Marker)
	}
}
