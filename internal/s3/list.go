package s3

import (
	"context"
	"encoding/base64"
	"strings"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// maxPage is S3's limit on the entries in one page of any listing.
const maxPage = 1000

// count reads a parameter that is a number. most is its default and its ceiling.
func (r *request) count(name string, most int) (int, error) {
	if r.query[name] == "" {
		return most, nil
	}
	n, ok := parseOffset(r.query[name])
	if !ok {
		return 0, refusal.InvalidArgument.Because("%s must be a whole number", name)
	}
	return int(min(n, int64(most))), nil
}

// urlEncoded reports whether a listing's keys are to be percent-encoded.
func (r *request) urlEncoded() (bool, error) {
	encoding := r.query["encoding-type"]
	if encoding != "" && encoding != "url" {
		return false, refusal.InvalidArgument.Because("the only encoding-type is url")
	}
	return encoding == "url", nil
}

// listing is a page of objects, with what both versions of the call say about it already written.
type listing struct {
	object.Page
	*document
	encoded bool
}

// listQuery also reports whether keys are to be percent-encoded.
func (r *request) listQuery(after string) (query object.Query, encoded bool, err error) {
	query = object.Query{Prefix: r.query["prefix"], Delimiter: r.query["delimiter"], After: after}
	query.Max, err = r.count("max-keys", maxPage)
	if err == nil {
		encoded, err = r.urlEncoded()
	}
	return query, encoded, err
}

// list takes from start only where the page begins, and whether it may be short.
func (r *request) list(ctx context.Context, start object.Query) (l listing, err error) {
	var query object.Query
	query, l.encoded, err = r.listQuery(start.After)
	if err != nil {
		return l, err
	}
	query.Inside, query.MayBeShort = start.Inside, start.MayBeShort
	if query.Max == 0 {
		err = r.store.StatBucket(ctx, r.bucket)
	} else {
		l.Page, err = r.store.List(ctx, r.bucket, query)
	}
	if err != nil {
		return l, err
	}
	l.document = r.aboutListing("ListBucketResult", query, l.encoded, l.Truncated)
	return l, nil
}

func (r *request) aboutListing(root string, query object.Query, encoded, truncated bool) *document {
	d := newDocument(root)
	d.text("Name", r.bucket)
	d.scope(query.Prefix, query.Delimiter, encoded)
	d.number("MaxKeys", int64(query.Max))
	d.flag("IsTruncated", truncated)
	return d
}

func (d *document) scope(prefix, delimiter string, encoded bool) {
	d.key("Prefix", prefix, encoded)
	if delimiter != "" {
		d.key("Delimiter", delimiter, encoded)
	}
	if encoded {
		d.text("EncodingType", "url")
	}
}

func (d *document) commonPrefixes(prefixes []string, encoded bool) {
	for _, prefix := range prefixes {
		d.open("CommonPrefixes")
		d.key("Prefix", prefix, encoded)
		d.close("CommonPrefixes")
	}
}

func (d *document) summary(o object.Summary, encoded bool) {
	d.key("Key", o.Key, encoded)
	d.time("LastModified", o.Modified)
	if !o.Marker {
		d.etag(o.ETag)
		d.number("Size", o.Size)
		d.raw("<StorageClass>STANDARD</StorageClass>")
	}
}

// entries writes each object, with the markup that all share.
func (l listing) entries(markup string) *document {
	for _, o := range l.Objects {
		l.open("Contents")
		l.summary(o, l.encoded)
		l.raw(markup)
		l.close("Contents")
	}
	l.commonPrefixes(l.Prefixes, l.encoded)
	return l.document
}

// listObjects gives no short page, as its clients may go on from the last key that they were shown.
func (r *request) listObjects(ctx context.Context) error {
	l, err := r.list(ctx, object.Query{After: r.query["marker"]})
	if err != nil {
		return err
	}
	l.key("Marker", r.query["marker"], l.encoded)
	if l.Truncated {
		l.key("NextMarker", l.Next, l.encoded)
	}
	return r.ok(l.entries(ownerElement))
}

func (r *request) listObjectsV2(ctx context.Context) error {
	if r.query["list-type"] != "2" {
		return refusal.InvalidArgument.Because("the only list-type is 2")
	}
	from := object.Query{After: r.query["start-after"], MayBeShort: true}
	token, continued := r.query["continuation-token"]
	if token != "" {
		encoded, inside := strings.CutPrefix(token, insideMark)
		last, err := base64.RawURLEncoding.DecodeString(encoded)
		if err != nil {
			return refusal.InvalidArgument.Because("the continuation token is not one that a listing gave")
		}
		from.After, from.Inside = string(last), inside
	}
	l, err := r.list(ctx, from)
	if err != nil {
		return err
	}
	l.number("KeyCount", int64(len(l.Objects)+len(l.Prefixes)))
	if continued {
		l.text("ContinuationToken", token)
	}
	if start := r.query["start-after"]; start != "" {
		l.key("StartAfter", start, l.encoded)
	}
	if l.Truncated {
		l.text("NextContinuationToken", tokenAfter(l.Page))
	}
	owner := ""
	if strings.EqualFold(r.query["fetch-owner"], "true") {
		owner = ownerElement
	}
	return r.ok(l.entries(owner))
}

// insideMark starts the token of a page that ends inside a folder which it has not shown. It is no letter of base64.
const insideMark = "."

func tokenAfter(page object.Page) string {
	token := base64.RawURLEncoding.EncodeToString([]byte(page.Next))
	if page.Inside {
		return insideMark + token
	}
	return token
}
