//go:build linux

package main

// Requests about versions and locks.

import (
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"maps"
	"net/url"
	"slices"
	"time"
)

const (
	governance, compliance = "GOVERNANCE", "COMPLIANCE"
	holdOn, holdOff        = "ON", "OFF"
	bypassHeader           = "X-Amz-Bypass-Governance-Retention"
)

// farDate is in the future on every node's clock.
var farDate = time.Now().Add(60 * 24 * time.Hour).UTC().Format(time.RFC3339)

func withMD5(q request) request {
	sum := md5.Sum(q.body)
	q.header = map[string]string{"Content-MD5": base64.StdEncoding.EncodeToString(sum[:])}
	return q
}

// putVersion stores a version. A retention lasts so many seconds on the gateway's clock, or with zero for months.
func (c *Client) putVersion(bucket, key, lock string, seconds float64) *Op {
	what, data := newContent(pick(24, 500, 20_000, 70_000))
	o := &Op{Kind: "V-PUT", Bucket: bucket, Key: key, Write: next(), Content: what.id, Lock: lock}
	q := withMD5(request{method: "PUT", body: data})
	maps.Copy(q.header, metadata(o.Write))
	switch lock {
	case holdOn:
		q.header["X-Amz-Object-Lock-Legal-Hold"] = lock
	case governance, compliance:
		date := farDate
		o.Until = never
		if seconds > 0 {
			o.Until = c.record.now() + seconds
			date = time.Now().Add(c.skew + time.Duration(seconds+1)*time.Second).UTC().Format(time.RFC3339)
		}
		q.header["X-Amz-Object-Lock-Mode"] = lock
		q.header["X-Amz-Object-Lock-Retain-Until-Date"] = date
	}
	return c.addVersion(o, q)
}

// mark deletes without an id, which adds a delete marker.
func (c *Client) mark(bucket, key string) *Op {
	return c.addVersion(&Op{Kind: "V-MARK", Bucket: bucket, Key: key}, request{method: "DELETE"})
}

func (c *Client) addVersion(o *Op, q request) *Op {
	reply, _ := c.send(o, q)
	if o.ok() {
		o.Version = reply.Header.Get("X-Amz-Version-Id")
		if len(o.Version) != 32 {
			o.Wrong = "no version id"
		}
	}
	return c.done(o)
}

// about begins a request about the version that an acknowledged write made.
func about(kind string, made *Op) (*Op, url.Values) {
	o := &Op{Kind: kind, Bucket: made.Bucket, Key: made.Key, Version: made.Version}
	return o, url.Values{"versionId": {made.Version}}
}

func (c *Client) deleteVersion(made *Op, bypass bool) *Op {
	o, query := about("V-DELETE", made)
	q := request{method: "DELETE", query: query}
	if bypass && c.Member == "owner" {
		o.Bypass = true
		q.header = map[string]string{bypassHeader: "true"}
	}
	c.send(o, q)
	return c.done(o)
}

// setLock sets a legal hold, or a retention of months.
func (c *Client) setLock(made *Op, lock string) *Op {
	o, query := about("V-LOCK", made)
	o.Lock = lock
	setting, body := "legal-hold", "<LegalHold><Status>"+lock+"</Status></LegalHold>"
	if lock == governance || lock == compliance {
		o.Until = never
		setting = "retention"
		body = "<Retention><Mode>" + lock + "</Mode><RetainUntilDate>" + farDate + "</RetainUntilDate></Retention>"
	}
	query.Set(setting, "")
	q := withMD5(request{method: "PUT", query: query, body: []byte(body)})
	if c.Member == "owner" {
		o.Bypass = true
		q.header[bypassHeader] = "true"
	}
	c.send(o, q)
	return c.done(o)
}

func (c *Client) getVersion(made *Op) *Op {
	o, query := about("V-GET", made)
	return c.fetch(o, request{method: "GET", query: query, stream: true}, 0, 0, nil)
}

func (c *Client) getCurrent(bucket, key string) *Op {
	o := &Op{Kind: "V-CURRENT", Bucket: bucket, Key: key}
	return c.fetch(o, request{method: "GET", stream: true}, 0, 0, nil)
}

// listVersions lists the versions and markers of one key, which must be no other key's prefix.
func (c *Client) listVersions(bucket, key string) *Op {
	o := &Op{Kind: "V-LIST", Bucket: bucket}
	_, data := c.send(o, request{method: "GET", query: url.Values{"versions": {""}, "prefix": {key}}})
	o.Key = key
	var reply struct {
		Version, DeleteMarker []struct {
			ID   string `xml:"VersionId"`
			ETag string
			Size int
		}
	}
	if o.ok() && xml.Unmarshal(data, &reply) != nil {
		o.Wrong = "a listing that is no XML"
	}
	for _, entry := range slices.Concat(reply.Version, reply.DeleteMarker) {
		what, known := contentOf(entry.ETag)
		if entry.ETag != "" && (!known || what.size != entry.Size) {
			o.Wrong = "an ETag or size that nobody wrote"
		}
		o.Versions = append(o.Versions, Listed{entry.ID, what.id})
	}
	return c.done(o)
}
