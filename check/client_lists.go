//go:build linux

package main

// Listings.

import (
	"encoding/xml"
	"fmt"
	"math/rand/v2"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"unique"
)

// list reads up to so many pages, and returns the last request.
func (c *Client) list(bucket, prefix, delimiter, after string, size, pages int) (o *Op) {
	for token := ""; pages > 0; pages-- {
		o = &Op{Kind: "LIST", Bucket: bucket}
		query := url.Values{
			"list-type": {"2"},
			"prefix":    {prefix},
			"delimiter": {delimiter},
			"max-keys":  {strconv.Itoa(size)},
		}
		if token != "" {
			query.Set("continuation-token", token)
		} else if after != "" {
			query.Set("start-after", after)
		}
		_, data := c.send(o, request{method: "GET", query: query})
		if o.ok() {
			o.Page = &Page{Prefix: prefix, Delimiter: delimiter, After: after, Objects: map[string]int64{}}
			token, o.Wrong = o.Page.parse(data, size)
			after = o.Page.Last
		}
		c.done(o)
		if !o.ok() || after == "" {
			break
		}
	}
	return o
}

func (p *Page) parse(data []byte, size int) (token, wrong string) {
	var reply struct {
		IsTruncated           bool
		NextContinuationToken string
		Prefixes              []string `xml:"CommonPrefixes>Prefix"`
		Contents              []struct {
			Key, ETag string
			Size      int
		}
	}
	if err := xml.Unmarshal(data, &reply); err != nil {
		return "", err.Error()
	}
	var keys []string
	for _, entry := range reply.Contents {
		what, known := contentOf(entry.ETag)
		entry.Key = unique.Make(entry.Key).Value() // so that pages share their names
		p.Objects[entry.Key] = what.id
		keys = append(keys, entry.Key)
		if !known || what.size != entry.Size {
			wrong = "an ETag or size that nobody wrote, at " + entry.Key
		}
	}
	p.Prefixes = reply.Prefixes
	all := slices.Sorted(slices.Values(slices.Concat(keys, p.Prefixes)))
	switch {
	case !slices.IsSorted(keys) || !slices.IsSorted(p.Prefixes) || len(slices.Compact(slices.Clone(all))) != len(all):
		wrong = "entries out of order, or repeated"
	case len(all) > size || reply.IsTruncated && (len(all) == 0 || reply.NextContinuationToken == ""):
		wrong = fmt.Sprintf("a page of %d entries, truncated %v", len(all), reply.IsTruncated)
	case len(all) > 0 && all[0] <= p.After:
		wrong = "an entry from before the page's start"
	case reply.IsTruncated:
		p.Last = all[len(all)-1]
	}
	return reply.NextContinuationToken, wrong
}

// listOld is one page of ListObjects or ListObjectVersions.
func (c *Client) listOld(bucket, prefix, delimiter, after string, size int) *Op {
	o := &Op{Kind: "LIST", Bucket: bucket}
	query := url.Values{"prefix": {prefix}, "delimiter": {delimiter}, "max-keys": {strconv.Itoa(size)}}
	if rand.IntN(2) == 0 {
		query.Set("marker", after)
	} else {
		query.Set("versions", "")
		query.Set("key-marker", after)
	}
	_, data := c.send(o, request{method: "GET", query: query})
	if o.ok() {
		data = []byte(asVersion2.Replace(string(data)))
		o.Page = &Page{Prefix: prefix, Delimiter: delimiter, After: after, Objects: map[string]int64{}}
		_, o.Wrong = o.Page.parse(data, size)
	}
	return c.done(o)
}

// asVersion2 makes the other listings' replies read like those of ListObjectsV2.
var asVersion2 = strings.NewReplacer("<Version>", "<Contents>", "</Version>", "</Contents>",
	"NextKeyMarker", "NextContinuationToken", "NextMarker", "NextContinuationToken")
