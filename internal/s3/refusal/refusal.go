// Package refusal has S3's errors, and says which of them a failure of the store is.
package refusal

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle"
)

// Error is a refusal in S3's terms.
type Error struct {
	Status  int
	Code    string
	Message string
}

// New makes a refusal.
func New(status int, code, message string) *Error { return &Error{status, code, message} }

func (e *Error) Error() string { return e.Code + ": " + e.Message }

// Because returns the same refusal with a message of its own.
func (e *Error) Because(format string, args ...any) *Error {
	return &Error{e.Status, e.Code, fmt.Sprintf(format, args...)}
}

// The refusals that several operations share.
var (
	AccessDenied = &Error{403, "AccessDenied", ""}
	Expired      = &Error{403, "AccessDenied", "Request has expired"}
	Method       = &Error{405, "MethodNotAllowed", "S3 has no such method"}
	UnknownKey   = &Error{403, "InvalidAccessKeyId", "this gateway has no such access key"}
	Signature    = &Error{403, "SignatureDoesNotMatch", "the signature does not match: check the secret key"}
	Skewed       = &Error{
		403, "RequestTimeTooSkewed", "the client's clock and the gateway's are more than 15 minutes apart",
	}
	Authorization   = &Error{400, "AuthorizationHeaderMalformed", ""}
	Presigned       = &Error{400, "AuthorizationQueryParametersError", ""}
	InvalidRequest  = &Error{400, "InvalidRequest", ""}
	InvalidArgument = &Error{400, "InvalidArgument", ""}
	InvalidURI      = &Error{400, "InvalidURI", "the URL cannot be parsed"}
	BucketName      = &Error{
		400, "InvalidBucketName",
		"a bucket's name is 3 to 63 lower-case letters, digits, dots and hyphens, and starts and ends with a letter " +
			"or digit, as does each part between dots; S3 also reserves a few prefixes and suffixes",
	}
	KeyTooLong   = &Error{400, "KeyTooLongError", "a key is at most 1024 bytes"}
	MetadataSize = &Error{
		400, "MetadataTooLarge", "user metadata is at most 2 KiB, and all stored headers at most 8 KiB",
	}
	MalformedXML   = &Error{400, "MalformedXML", ""}
	TooLarge       = &Error{400, "EntityTooLarge", ""}
	Incomplete     = &Error{400, "IncompleteBody", "the body is not of the declared length"}
	BodyTimeout    = &Error{400, "RequestTimeout", "the client stopped sending the body"}
	InvalidDigest  = &Error{400, "InvalidDigest", "Content-MD5 is not 16 bytes in base64"}
	BadDigest      = &Error{400, "BadDigest", ""}
	PayloadHash    = &Error{400, "XAmzContentSHA256Mismatch", "the body does not match x-amz-content-sha256"}
	InvalidPart    = &Error{400, "InvalidPart", ""}
	Conflict       = &Error{409, "ConditionalRequestConflict", ""}
	NoLength       = &Error{411, "MissingContentLength", "the body's length must be declared"}
	Precondition   = &Error{412, "PreconditionFailed", "a precondition does not hold"}
	Range          = &Error{416, "InvalidRange", "the range is outside the object"}
	PartNumber     = &Error{416, "InvalidPartNumber", "the object has no such part"}
	ClientGone     = &Error{499, "ClientClosedRequest", "the client went away"}
	NotImplemented = &Error{501, "NotImplemented", ""}
	SlowDown       = &Error{503, "SlowDown", ""}
	Overdue        = &Error{503, "ServiceUnavailable", "the cooperative's laptops did not answer in time"}
)

var storeErrors = []struct {
	err    error
	status int
	code   string
}{
	// First, so that a failure to find out is never reported as an absence.
	{object.ErrOverloaded, 503, "SlowDown"},
	{admit.ErrHeld, 503, "SlowDown"},
	{object.ErrUnavailable, 503, "ServiceUnavailable"},
	{object.ErrChanged, 503, "ServiceUnavailable"},
	{object.ErrSuperseded, 400, "RequestTimeout"}, // which clients send again by themselves
	{object.ErrNoBucket, 404, "NoSuchBucket"},
	{object.ErrNoKey, 404, "NoSuchKey"},
	{object.ErrNoUpload, 404, "NoSuchUpload"},
	{object.ErrBucketExists, 409, "BucketAlreadyOwnedByYou"},
	{object.ErrConflict, 409, "ConditionalRequestConflict"},
	{object.ErrNotEmpty, 409, "BucketNotEmpty"},
	{object.ErrInvalidPart, 400, "InvalidPart"},
	{object.ErrPartOrder, 400, "InvalidPartOrder"},
	{object.ErrPartTooSmall, 400, "EntityTooSmall"},
	{object.ErrTooManyParts, 400, "EntityTooLarge"},
	{object.ErrNoVersion, 404, "NoSuchVersion"},
	{object.ErrBadVersion, 400, "InvalidArgument"},
	{object.ErrLocked, 403, "AccessDenied"},
	{object.ErrNoLocking, 400, "InvalidRequest"},
	{object.ErrLockTooLong, 400, "InvalidRetentionPeriod"},
	{object.ErrBucketState, 409, "InvalidBucketState"},
	{lifecycle.ErrMalformed, 400, "MalformedXML"},
	{lifecycle.ErrValue, 400, "InvalidArgument"},
	{lifecycle.ErrConflict, 400, "InvalidRequest"},
	{lifecycle.ErrUnsupported, 501, "NotImplemented"},
	{object.ErrDenied, 403, "AccessDenied"},
	{object.ErrNoSpace, 507, "InsufficientStorage"},
}

// Of returns the refusal that a request's failure calls for.
func Of(ctx context.Context, err error) *Error {
	if refusal := own(err); refusal != nil {
		return refusal
	}
	cause := own(context.Cause(ctx))
	overdue := cause != nil && cause.Code == Overdue.Code
	if ctx.Err() != nil && !overdue {
		return ClientGone
	}
	for _, known := range storeErrors {
		if errors.Is(err, known.err) {
			return &Error{known.status, known.code, err.Error()}
		}
	}
	if overdue {
		return cause
	} else if errors.Is(err, context.DeadlineExceeded) {
		return Overdue
	}
	return &Error{http.StatusInternalServerError, "InternalError", err.Error()}
}

// own returns the refusal for a failure that is the gateway's own, and not the store's. It is nil for any other.
func own(err error) *Error {
	if refusal, ok := errors.AsType[*Error](err); ok {
		return refusal
	}
	switch {
	case errors.Is(err, admit.ErrGone):
		return ClientGone
	case errors.Is(err, admit.ErrOverdue):
		return Overdue
	case errors.Is(err, admit.ErrSlept):
		return Overdue.Because("%v", admit.ErrSlept)
	case errors.Is(err, admit.ErrSilent):
		return Overdue.Because("%v", err)
	case errors.Is(err, admit.ErrCrowded):
		return SlowDown.Because("%v", admit.ErrCrowded)
	}
	return nil
}
