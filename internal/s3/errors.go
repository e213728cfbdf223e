package s3

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"unicode"
	"unicode/utf8"

	"keyroute.example/keyroute/internal/object"
)

// apiError is a refusal in S3's terms.
type apiError struct {
	status  int
	code    string
	message string
}

func (e *apiError) Error() string { return e.code + ": " + e.message }

// because returns the same refusal with a message of its own.
func (e *apiError) because(format string, args ...any) *apiError {
	return &apiError{e.status, e.code, fmt.Sprintf(format, args...)}
}

// reportedError is a failure that the body of a 200 answer has already told the client about.
type reportedError struct{ error }

func (e reportedError) Unwrap() error { return e.error }

var (
	errAccessDenied    = &apiError{403, "AccessDenied", ""}
	errExpired         = &apiError{403, "AccessDenied", "Request has expired"}
	errMethod          = &apiError{405, "MethodNotAllowed", "S3 has no such method"}
	errUnknownKey      = &apiError{403, "InvalidAccessKeyId", "this gateway has no such access key"}
	errSignature       = &apiError{403, "SignatureDoesNotMatch", "the signature does not match: check the secret key"}
	errSkewed          = &apiError{403, "RequestTimeTooSkewed", "the client's clock and the gateway's are more than 15 minutes apart"}
	errAuthorization   = &apiError{400, "AuthorizationHeaderMalformed", ""}
	errPresigned       = &apiError{400, "AuthorizationQueryParametersError", ""}
	errInvalidRequest  = &apiError{400, "InvalidRequest", ""}
	errInvalidArgument = &apiError{400, "InvalidArgument", ""}
	errInvalidURI      = &apiError{400, "InvalidURI", "the URL cannot be parsed"}
	errBucketName      = &apiError{400, "InvalidBucketName", "a bucket's name is 3 to 63 lower-case letters, digits, dots and hyphens, and starts and ends with a letter or digit, as does each part between dots; S3 also reserves a few prefixes and suffixes"}
	errKeyTooLong      = &apiError{400, "KeyTooLongError", "a key is at most 1024 bytes"}
	errMetadataSize    = &apiError{400, "MetadataTooLarge", "user metadata is at most 2 KiB, and all stored headers at most 8 KiB"}
	errMalformedXML    = &apiError{400, "MalformedXML", ""}
	errTooLarge        = &apiError{400, "EntityTooLarge", ""}
	errIncomplete      = &apiError{400, "IncompleteBody", "the body is not of the declared length"}
	errBodyTimeout     = &apiError{400, "RequestTimeout", "the client stopped sending the body"}
	errInvalidDigest   = &apiError{400, "InvalidDigest", "Content-MD5 is not 16 bytes in base64"}
	errBadDigest       = &apiError{400, "BadDigest", ""}
	errPayloadHash     = &apiError{400, "XAmzContentSHA256Mismatch", "the body does not match x-amz-content-sha256"}
	errInvalidPart     = &apiError{400, "InvalidPart", ""}
	errNoLength        = &apiError{411, "MissingContentLength", "the body's length must be declared"}
	errPrecondition    = &apiError{412, "PreconditionFailed", "a precondition does not hold"}
	errRange           = &apiError{416, "InvalidRange", "the range is outside the object"}
	errPartNumber      = &apiError{416, "InvalidPartNumber", "the object has no such part"}
	errClientGone      = &apiError{499, "ClientClosedRequest", "the client went away"}
	errNotImplemented  = &apiError{501, "NotImplemented", ""}
	errSlowDown        = &apiError{503, "SlowDown", ""}
	errOverdue         = &apiError{503, "ServiceUnavailable", "the cooperative's hosts did not answer in time"}
)

var storeErrors = []struct {
	err    error
	status int
	code   string
}{
	// First, so that a failure to find out is never reported as an absence.
	{object.ErrOverloaded, 503, "SlowDown"},
	{object.ErrUnavailable, 503, "ServiceUnavailable"},
	{object.ErrNoBucket, 404, "NoSuchBucket"},
	{object.ErrNoKey, 404, "NoSuchKey"},
	{object.ErrNoUpload, 404, "NoSuchUpload"},
	{object.ErrBucketExists, 409, "BucketAlreadyOwnedByYou"},
	{object.ErrNotEmpty, 409, "BucketNotEmpty"},
	{object.ErrInvalidPart, 400, "InvalidPart"},
	{object.ErrPartOrder, 400, "InvalidPartOrder"},
	{object.ErrPartTooSmall, 400, "EntityTooSmall"},
	{object.ErrDenied, 403, "AccessDenied"},
	{object.ErrNoSpace, 507, "InsufficientStorage"},
}

func classify(ctx context.Context, err error) *apiError {
	if refusal, ok := errors.AsType[*apiError](err); ok {
		return refusal
	}
	overdue := errors.Is(context.Cause(ctx), errOverdue)
	if ctx.Err() != nil && !overdue {
		return errClientGone
	}
	for _, known := range storeErrors {
		if errors.Is(err, known.err) {
			return &apiError{known.status, known.code, err.Error()}
		}
	}
	if overdue || errors.Is(err, context.DeadlineExceeded) {
		return errOverdue
	}
	return &apiError{http.StatusInternalServerError, "InternalError", err.Error()}
}

func (r *request) errorDocument(e *apiError) *document {
	d := newBareDocument("Error")
	d.text("Code", e.code)
	d.text("Message", e.message)
	// A name with control characters would make the XML, and so the code, unreadable.
	for _, subject := range [][2]string{{"BucketName", r.bucket}, {"Key", r.key}} {
		if name := subject[1]; name != "" && utf8.ValidString(name) && !strings.ContainsFunc(name, unicode.IsControl) {
			d.text(subject[0], name)
		}
	}
	d.text("Resource", r.URL.EscapedPath())
	d.text("RequestId", r.w.Header().Get(requestID))
	return d
}

func (r *request) refuse(e *apiError) {
	if r.Method == http.MethodHead { // which has no body to name the cause in
		r.w.Header().Set("X-Amz-Error-Code", e.code)
		r.w.Header().Set("X-Amz-Error-Message", e.message)
	}
	r.send(e.status, r.errorDocument(e))
}
