package s3

import (
	"cmp"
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

func (r *request) list(ctx context.Context, root, after string) (l listing, err error) {
	query := object.Query{Prefix: r.query["prefix"], Delimiter: r.query["delimiter"], After: after}
	if query.Max, err = r.count("max-keys", maxPage); err != nil {
		return l, err
	}
	if l.encoded, err = r.urlEncoded(); err != nil {
		return l, err
	}
	if query.Max == 0 {
		err = r.store.StatBucket(ctx, r.bucket)
	} else {
		l.Page, err = r.store.List(ctx, r.bucket, query)
	}
	if err != nil {
		return l, err
	}
	l.document = newDocument(root)
	l.text("Name", r.bucket)
	l.scope(query.Prefix, query.Delimiter, l.encoded)
	l.number("MaxKeys", int64(query.Max))
	l.flag("IsTruncated", l.Truncated)
	return l, nil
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

// entries writes each object as an element of a name, with the markup that all share.
func (l listing) entries(element, markup string) *document {
	for _, o := range l.Objects {
		l.open(element)
		l.key("Key", o.Key, l.encoded)
		l.time("LastModified", o.Modified)
		l.etag(o.ETag)
		l.number("Size", o.Size)
		l.raw(markup)
		l.raw("<StorageClass>STANDARD</StorageClass>")
		l.close(element)
	}
	l.commonPrefixes(l.Prefixes, l.encoded)
	return l.document
}

func (r *request) listObjects(ctx context.Context) error {
	l, err := r.list(ctx, "ListBucketResult", r.query["marker"])
	if err != nil {
		return err
	}
	l.key("Marker", r.query["marker"], l.encoded)
	if l.Truncated {
		l.key("NextMarker", l.Next, l.encoded)
	}
	return r.ok(l.entries("Contents", ownerElement))
}

// listVersions answers as a bucket that never had versioning does: each object has one version, named null.
func (r *request) listVersions(ctx context.Context) error {
	if err := checkVersion(cmp.Or(r.query["version-id-marker"], "null"), true); err != nil {
		return err
	}
	l, err := r.list(ctx, "ListVersionsResult", r.query["key-marker"])
	if err != nil {
		return err
	}
	l.key("KeyMarker", r.query["key-marker"], l.encoded)
	l.text("VersionIdMarker", r.query["version-id-marker"])
	if l.Truncated {
		l.key("NextKeyMarker", l.Next, l.encoded)
		l.text("NextVersionIdMarker", "null")
	}
	return r.ok(l.entries("Version", "<VersionId>null</VersionId><IsLatest>true</IsLatest>"+ownerElement))
}

func (r *request) listObjectsV2(ctx context.Context) error {
	if r.query["list-type"] != "2" {
		return refusal.InvalidArgument.Because("the only list-type is 2")
	}
	after := r.query["start-after"]
	token, continued := r.query["continuation-token"]
	if token != "" {
		last, err := base64.RawURLEncoding.DecodeString(token)
		if err != nil {
			return refusal.InvalidArgument.Because("the continuation token is not one that a listing gave")
		}
		after = string(last)
	}
	l, err := r.list(ctx, "ListBucketResult", after)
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
		l.text("NextContinuationToken", base64.RawURLEncoding.EncodeToString([]byte(l.Next)))
	}
	owner := ""
	if strings.EqualFold(r.query["fetch-owner"], "true") {
		owner = ownerElement
	}
	return r.ok(l.entries("Contents", owner))
}
