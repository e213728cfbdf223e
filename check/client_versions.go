//go:build linux

package main

// Requests about versions and locks.

import (
	"cmp"
	"crypto/md5"
	"encoding/base64"
	"encoding/xml"
	"fmt"
	"maps"
	"net/url"
	"strconv"
	"strings"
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
	return c.write(o, q, func(o *Op, reply response, body []byte) {
		id := reply.Header.Get("X-Amz-Version-Id")
		if late := o.How != "" && o.End-o.Start > 20; id != "" || !late { // by then the head has gone out
			o.name(id, reply.Header.Get("X-Amz-Delete-Marker") != "")
		}
		if o.Kind != "V-PUT" {
			return
		}
		what, known := contentOf(cmp.Or(field(body, "ETag"), reply.Header.Get("ETag")))
		if !known || o.Content != anyContent && o.Content != what.id {
			o.Wrong = "the ETag is not the content's"
		}
		o.Content = what.id
	})
}

// name notes the version that an acknowledged write has made.
func (o *Op) name(id string, isMarker bool) {
	o.Version = cmp.Or(id, nullVersion)
	if len(o.Version) != 32 && (o.Version != nullVersion || !switched(o.Bucket)) {
		o.Wrong = "no version id"
	}
	if o.Kind == "V-MARK" && o.Version == nullVersion && !isMarker {
		o.Kind = "V-DELETE" // versioning had not begun
	}
}

// about begins a request about the version that an acknowledged write made, or with no id about the current one.
func about(kind string, made *Op) (*Op, url.Values) {
	o := &Op{Kind: kind, Bucket: made.Bucket, Key: made.Key, Version: made.Version}
	return o, versionQuery(made.Version)
}

func (c *Client) deleteVersion(made *Op, bypass bool) *Op {
	o, query := about("V-DELETE", made)
	q := request{method: "DELETE", query: query}
	if bypass && c.owns() {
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
	if c.owns() {
		o.Bypass = true
		q.header[bypassHeader] = "true"
	}
	return c.write(o, q, ignoreReply)
}

func (c *Client) getVersion(made *Op) *Op {
	o, query := about("V-GET", made)
	return c.fetch(o, request{method: "GET", query: query, stream: true}, 0, 0, nil)
}

func (c *Client) getCurrent(bucket, key string) *Op {
	o := &Op{Kind: "V-CURRENT", Bucket: bucket, Key: key}
	return c.fetch(o, request{method: "GET", stream: true}, 0, 0, nil)
}

// setTag gives a version a tag that no other has had.
func (c *Client) setTag(made *Op) *Op {
	const form = "<Tagging><TagSet><Tag><Key>n</Key><Value>%s%d</Value></Tag></TagSet></Tagging>"
	o, query := about("V-TAG", made)
	o.Write = next()
	query.Set("tagging", "")
	q := withMD5(request{method: "PUT", query: query, body: fmt.Appendf(nil, form, marker, o.Write)})
	return c.write(o, q, ignoreReply)
}

func (c *Client) getTag(made *Op) *Op {
	o, query := about("V-TAGS", made)
	query.Set("tagging", "")
	_, data := c.send(o, request{method: "GET", query: query})
	o.Write, _ = strconv.ParseInt(strings.TrimPrefix(field(data, "Value"), marker), 10, 64)
	return c.done(o)
}

// configure changes one of a bucket's settings.
func (c *Client) configure(bucket, setting, document string) *Op {
	o := &Op{Kind: "CONFIGURE", Bucket: bucket}
	c.send(o, withMD5(request{method: "PUT", query: url.Values{setting: {""}}, body: []byte(document)}))
	return c.done(o)
}

func (c *Client) setVersioning(bucket, status string) *Op {
	const form = "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>"
	return c.configure(bucket, "versioning", fmt.Sprintf(form, status))
}

// listVersions lists the versions and markers of one key, which must be no other key's prefix.
// All its pages are recorded as one request.
func (c *Client) listVersions(bucket, key string) *Op {
	query := url.Values{"versions": {""}, "prefix": {key}, "max-keys": {pick("2", "1000")}}
	began := c.record.now()
	var versions []Listed
	for {
		o := &Op{Kind: "V-LIST", Bucket: bucket, Versions: versions}
		_, data := c.send(o, request{method: "GET", query: query})
		o.Key = key
		if !o.ok() {
			return c.done(o)
		}
		if !o.addPage(data, query) {
			o.Start = began
			return c.done(o)
		}
		versions = o.Versions
	}
}

// addPage adds a page to a listing of one key's versions. It says whether another follows, and aims the query at that.
func (o *Op) addPage(data []byte, query url.Values) bool {
	const most = 1000 // far more than any key has
	var page struct {
		IsTruncated bool
		NextKey     string `xml:"NextKeyMarker"`
		NextVersion string `xml:"NextVersionIdMarker"`
		Elements    []struct {
			XMLName  xml.Name
			ID       string `xml:"VersionId"`
			ETag     string
			Size     int
			IsLatest bool
		} `xml:",any"`
	}
	if xml.Unmarshal(data, &page) != nil {
		o.Wrong = "a listing that is no XML"
	}
	for _, entry := range page.Elements {
		if name := entry.XMLName.Local; name != "Version" && name != "DeleteMarker" {
			continue
		}
		what, known := contentOf(entry.ETag)
		switch {
		case entry.ETag != "" && (!known || what.size != entry.Size):
			o.Wrong = "an ETag or size that nobody wrote"
		case entry.IsLatest != (len(o.Versions) == 0):
			o.Wrong = "IsLatest is not on the first version alone"
		case len(o.Versions) > most:
			o.Wrong = "a listing that never ends"
		}
		o.Versions = append(o.Versions, Listed{entry.ID, what.id})
	}
	query.Set("key-marker", page.NextKey)
	query.Set("version-id-marker", page.NextVersion)
	return page.IsTruncated && o.Wrong == ""
}
