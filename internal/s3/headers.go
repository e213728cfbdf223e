package s3

import (
	"net/http"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/s3/checksum"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// honoured lists x-amz- headers, each with the values that are honoured, or nil for any. A header that is in no such
// list may ask for something that would not be done, and so gets 501.
type honoured map[string][]string

func (h honoured) has(name string, values []string) bool {
	allowed, known := h[name]
	if !known || allowed == nil {
		return known
	}
	return len(values) == 1 && slices.Contains(allowed, values[0])
}

// commonHeaders may come with any operation.
var commonHeaders = honoured{
	"X-Amz-Date":                   nil,
	"X-Amz-Content-Sha256":         nil,
	"X-Amz-Decoded-Content-Length": nil,
	"X-Amz-Trailer":                nil,
	"X-Amz-Sdk-Checksum-Algorithm": nil,
	"X-Amz-Checksum-Algorithm":     nil,
	"X-Amz-Checksum-Mode":          nil,
	"X-Amz-Checksum-Type":          {checksum.FullObject, checksum.Composite},
	"X-Amz-Mp-Object-Size":         nil,
	"X-Amz-Metadata-Directive":     nil,
	"X-Amz-Object-Attributes":      nil,
	"X-Amz-Max-Parts":              nil,
	"X-Amz-Part-Number-Marker":     nil,

	"X-Amz-Bypass-Governance-Retention": nil,
	"X-Amz-Bucket-Object-Lock-Enabled":  {"false", "False", "true", "True"},

	// These ask for what is so anyway.
	"X-Amz-Acl":               {"", "private", "bucket-owner-read", "bucket-owner-full-control"},
	"X-Amz-Tagging":           {""},
	"X-Amz-Tagging-Directive": {"ACCESS"}, // MinIO's client asks a read for the tags
	"X-Amz-Object-Ownership":  {"BucketOwnerEnforced"},
	encryptionHeader:          {ownEncryption},
	// These classes differ only in price. The others also keep an object from being read.
	"X-Amz-Storage-Class": {
		"", "STANDARD", "STANDARD_IA", "ONEZONE_IA", "REDUCED_REDUNDANCY", "INTELLIGENT_TIERING", "GLACIER_IR",
	},
	// These guard against a stranger who has taken a bucket's name. Here a name says whose the bucket is.
	"X-Amz-Expected-Bucket-Owner":        nil,
	"X-Amz-Source-Expected-Bucket-Owner": nil,

	// These change nothing about the result.
	"X-Amz-User-Agent":                       nil,
	"X-Amz-Api-Version":                      nil,
	transitionSizeHeader:                     nil,
	"X-Amz-Te":                               nil,
	"X-Amz-Request-Payer":                    nil,
	"X-Amz-Security-Token":                   nil,
	"X-Amz-Optional-Object-Attributes":       nil,
	encryptionHeader + "-Bucket-Key-Enabled": nil,
}

// copyHeaders may come with a copy.
var copyHeaders = honoured{
	"X-Amz-Copy-Source":                     nil,
	"X-Amz-Copy-Source-Range":               nil,
	"X-Amz-Copy-Source-If-Match":            nil,
	"X-Amz-Copy-Source-If-None-Match":       nil,
	"X-Amz-Copy-Source-If-Modified-Since":   nil,
	"X-Amz-Copy-Source-If-Unmodified-Since": nil,
}

// objectHeaders may come with an operation that describes a new object.
var objectHeaders = honoured{
	"X-Amz-Tagging":                   nil,
	"X-Amz-Website-Redirect-Location": nil,
	lockModeHeader:                    nil,
	lockUntilHeader:                   nil,
	holdHeader:                        nil,
}

func checkHeaders(header http.Header, op *operation) error {
	if err := checkEncryption(header, op); err != nil {
		return err
	}
	for name, values := range header {
		if !op.honours(name, values) {
			return refusal.NotImplemented.Because("Keyroute does not support this use of the header %s", name)
		}
	}
	return nil
}

func (op *operation) honours(name string, values []string) bool {
	switch {
	case strings.HasPrefix(name, "If-"), name == "Content-Range":
		return !op.writes() || op.takesCondition(name)
	case !strings.HasPrefix(name, "X-Amz-"), strings.HasPrefix(name, "X-Amz-Meta-"):
		return true
	case op.copies && strings.HasSuffix(name, "-Directive"):
		return true // beside metadata and tags, they speak of annotations and the like, which no object here has
	case op.copies && copyHeaders.has(name, values):
		return true
	case op.makesKey() && objectHeaders.has(name, values):
		return true
	case checksum.OfHeader(name) != nil: // those that store an object without its bytes cannot check them
		return !op.copies && op.name != "CreateMultipartUpload"
	}
	return commonHeaders.has(name, values)
}
