package s3

import (
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/tags"
	"keyroute.example/keyroute/internal/s3/auth"
	"keyroute.example/keyroute/internal/s3/refusal"
)

const (
	metaPrefix        = "x-amz-meta-"
	redirectAttribute = "x-amz-website-redirect-location"
	// maxMetadata and maxAttributes are S3's limits on user metadata and on all stored headers.
	maxMetadata   = 2 << 10
	maxAttributes = 8 << 10
)

// contentHeaders are the standard headers that are kept with an object.
var contentHeaders = []string{
	"cache-control", "content-disposition", "content-encoding", "content-language", "content-type", "expires",
	redirectAttribute,
}

// readAttributes picks from a write's headers those to keep.
func readAttributes(header http.Header) (object.Attributes, error) {
	attributes := object.Attributes{}
	for name, values := range header {
		name = strings.ToLower(name)
		isMeta := strings.HasPrefix(name, metaPrefix)
		if !isMeta && !slices.Contains(contentHeaders, name) {
			continue
		}
		value := strings.Join(values, ",")
		if name == "content-encoding" {
			value = withoutAWSChunked(value)
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) { // from a form
			return nil, refusal.InvalidArgument.Because("metadata must be fit to send as a header")
		}
		if isMeta || value != "" {
			attributes[name] = value
		}
	}
	if err := checkSize(attributes); err != nil {
		return nil, err
	}
	text, err := tagsInHeader(header)
	setTags(attributes, text)
	return attributes, err
}

// checkSize counts only the attributes that are stored headers.
func checkSize(attributes object.Attributes) error {
	var metadata, total int
	for name, value := range attributes {
		field, isMeta := strings.CutPrefix(name, metaPrefix)
		if isMeta {
			metadata += len(field) + len(value)
		}
		if isMeta || slices.Contains(contentHeaders, name) {
			total += len(name) + len(value)
		}
	}
	if metadata > maxMetadata || total > maxAttributes {
		return refusal.MetadataSize
	}
	return nil
}

func withoutAWSChunked(encodings string) string {
	kept := slices.DeleteFunc(strings.Split(encodings, ","), func(e string) bool {
		return strings.TrimSpace(e) == auth.AWSChunked
	})
	return strings.TrimSpace(strings.Join(kept, ","))
}

// writeAttributes sets an object's stored headers. Another member may have written them, so only the names
// that readAttributes keeps get through.
func (r *request) writeAttributes(attributes object.Attributes) {
	header := r.w.Header()
	header["Content-Type"] = defaultContentType
	for name, value := range attributes {
		if strings.HasPrefix(name, metaPrefix) {
			header[name] = []string{value} // in lower case, as boto3 passes the spelling on
		} else if slices.Contains(contentHeaders, name) {
			header.Set(name, value)
		}
	}
	if text := attributes[object.TagsAttribute]; text != "" {
		set, _ := tags.Decode(text)
		header.Set("X-Amz-Tagging-Count", strconv.Itoa(len(set)))
	}
	for name, value := range r.query {
		if override, ok := strings.CutPrefix(name, "response-"); ok {
			header.Set(override, value)
		}
	}
}

// Header values that every answer shares, and none changes.
var (
	defaultContentType = []string{"binary/octet-stream"}
	sandbox            = []string{
		"sandbox; default-src 'none'; style-src 'unsafe-inline'; img-src data:; media-src 'self'",
	}
	mediaSandbox = []string{
		"sandbox allow-same-origin; default-src 'none'; style-src 'unsafe-inline'; img-src data:; media-src 'self'",
	}
	noSniff    = []string{"nosniff"}
	noReferrer = []string{"no-referrer"}
)

// confine makes an answer inert in a browser. A stored page, opened by a presigned URL, runs no script, has
// no origin to share with the gateway or the members' page, and tells no other site its URL. The player that a
// browser builds around a sound or a film fetches the link again, so it keeps its origin. It runs no script either.
func confine(header http.Header) {
	header["Content-Security-Policy"] = sandbox
	if kind := strings.ToLower(header.Get("Content-Type")); strings.HasPrefix(kind, "video/") ||
		strings.HasPrefix(kind, "audio/") || kind == "application/ogg" {
		header["Content-Security-Policy"] = mediaSandbox
	}
	header["X-Content-Type-Options"] = noSniff
	header["Referrer-Policy"] = noReferrer
}

func setETag(header http.Header, etag string) {
	header["ETag"] = []string{`"` + etag + `"`} // S3's spelling, which some clients match exactly
}
