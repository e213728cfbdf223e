package auth

import (
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base64"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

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
func (a *Verifier) liftParameters(r *Request) {
	for name, value := range r.Query {
		header, lower := http.CanonicalHeaderKey(name), strings.ToLower(name)
		switch {
		case slices.Contains(signatureParams, header):
		case lower == "x-amz-checksum-crc32" && value == "AAAAAA==":
			// Unasked, version 3 of the JavaScript SDK sums the empty body that it has when it makes the link.
		case strings.HasPrefix(lower, "x-amz-"), lower == "content-md5", slices.Contains(a.Lifted, lower):
			r.Header[header] = []string{value}
		default:
			continue
		}
		delete(r.Query, name)
	}
}

// verifyV2Link checks a link with a version 2 signature, which is what version 2 of the JavaScript SDK makes
// by default, and boto3 for old regions.
func (a *Verifier) verifyV2Link(r *Request) (Signer, error) {
	key, err := a.key(r.Query["AWSAccessKeyId"])
	if err != nil {
		return Signer{}, err
	}
	expires, signature := r.Query["Expires"], r.Query["Signature"]
	delete(r.Query, "Expires")
	a.liftParameters(r)
	mac := hmac.New(sha1.New, []byte(key.Secret))
	mac.Write([]byte(a.v2Text(r, expires)))
	if !hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(signature)) {
		return Signer{}, refusal.Signature
	}
	seconds, err := strconv.ParseInt(expires, 10, 64)
	if err != nil {
		return Signer{}, refusal.Presigned.Because("Expires must be a time in seconds")
	}
	// Such a link does not say when it was made, so its life cannot be limited: it lasts as long as its maker signed for.
	if time.Unix(seconds, 0).Before(a.Now()) {
		return Signer{}, refusal.Expired
	}
	return Signer{Key: key, Region: a.Region, Payload: UnsignedPayload}, a.checkRefused(signature, seconds)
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
		return refusal.Presigned.Because("this link was refused before, and will never work: make one with another expiry")
	}
	return nil
}

// v2Text is what a version 2 signature covers.
func (a *Verifier) v2Text(r *Request, expires string) string {
	lines := []string{r.Method, r.Header.Get("Content-Md5"), r.Header.Get("Content-Type"), expires}
	var amz []string
	for name := range r.Header {
		if strings.HasPrefix(name, "X-Amz-") {
			amz = append(amz, strings.ToLower(name))
		}
	}
	slices.Sort(amz)
	for _, name := range amz {
		lines = append(lines, name+":"+strings.Join(r.Header.Values(name), ","))
	}
	resource, separator := r.URL.EscapedPath(), "?"
	if r.HostBucket != "" {
		resource = "/" + r.HostBucket + resource
	}
	for _, name := range slices.Sorted(maps.Keys(r.Query)) {
		if !slices.Contains(a.Unsigned, name) {
			resource, separator = resource+separator+name, "&"
			if value := r.Query[name]; value != "" {
				resource += "=" + value
			}
		}
	}
	return strings.Join(append(lines, resource), "\n")
}
