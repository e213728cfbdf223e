package auth

import (
	"crypto/sha256"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"keyroute.example/keyroute/internal/s3/refusal"
)

// A link is a presigned URL. Its maker moves the request's headers into the query, so that whoever holds
// the link need send none.

// signatureParams are those that belong to a link's signature, of either version, as header names.
var signatureParams = []string{
	"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Expires", "X-Amz-Signedheaders", "X-Amz-Signature",
	"Awsaccesskeyid", "Signature",
}

// liftParameters removes the signature from the parameters, and turns those that were headers back into headers.
//
// A parameter can hold any bytes. A line break would shift the lines of the signed text, and a name that is not ASCII
// would escape the checks that go by its prefix. So what no real header could be is refused.
func (a *Verifier) liftParameters(r *Request) error {
	for name, value := range r.Query {
		header, lower := http.CanonicalHeaderKey(name), strings.ToLower(name)
		switch {
		case slices.Contains(signatureParams, header):
		case lower == "x-amz-checksum-crc32" && value == "AAAAAA==":
			// Unasked, version 3 of the JavaScript SDK sums the empty body that it has when it makes the link.
		case strings.HasPrefix(lower, "x-amz-"), lower == "content-md5", slices.Contains(a.Lifted, lower):
			if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
				return refusal.InvalidArgument.Because("the parameter %q must be fit to send as a header", name)
			}
			r.Header[header] = []string{value}
		default:
			continue
		}
		delete(r.Query, name)
	}
	return nil
}

// verifyV2Link checks a link with a version 2 signature, which is what version 2 of the JavaScript SDK makes
// by default, and boto3 for old regions.
func (a *Verifier) verifyV2Link(r *Request) (Signer, error) {
	id := r.Query["AWSAccessKeyId"]
	expires, signature := r.Query["Expires"], r.Query["Signature"]
	delete(r.Query, "Expires")
	if err := a.liftParameters(r); err != nil {
		return Signer{}, err
	}
	s, err := a.checkV2Request(r, id, signature, expires, nil)
	if err != nil {
		return Signer{}, err
	}
	seconds, err := strconv.ParseInt(expires, 10, 64)
	if err != nil {
		return Signer{}, refusal.Presigned.Because("Expires must be a time in seconds")
	}
	// Such a link does not say when it was made, so its life cannot be limited: it lasts as long as its maker signed
	// for.
	if time.Unix(seconds, 0).Before(a.Now()) {
		return Signer{}, refusal.Expired
	}
	return s, a.checkRefused(signature, seconds)
}

// checkRefused keeps the word of release 0.4, which told the holders of some links that they would never work.
func (a *Verifier) checkRefused(signature string, expires int64) error {
	if a.Refused == nil {
		return nil
	}
	hash := sha256.Sum256([]byte(signature))
	refused, err := a.Refused.Has(expires, hash[:])
	if err != nil {
		return refusal.Overdue.Because("this gateway cannot read its list of refused links just now")
	}
	if refused {
		return refusal.Presigned.Because("this link was refused before, and will never work: " +
			"make one with another expiry")
	}
	return nil
}
