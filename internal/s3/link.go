package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A link is a presigned URL. Its maker moves the request's headers into the query, so that whoever holds
// the link need send none.

// signatureParams are those that belong to a link's signature, of either version, as header names.
var signatureParams = []string{
	"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Expires", "X-Amz-Signedheaders", "X-Amz-Signature",
	"Awsaccesskeyid", "Signature",
}

// liftParameters removes the signature from the parameters, and turns those that were headers back into headers.
func liftParameters(r *request) {
	for name, value := range r.query {
		header, lower := http.CanonicalHeaderKey(name), strings.ToLower(name)
		switch a := algorithmOfHeader(name); {
		case slices.Contains(signatureParams, header):
		case a != nil && value == base64.StdEncoding.EncodeToString(a.new().Sum(nil)):
			// Version 3 of the JavaScript SDK sums the empty body that it has when it makes the link.
		case strings.HasPrefix(lower, "x-amz-"), lower == "content-md5", slices.Contains(contentHeaders, lower):
			r.Header[header] = []string{value}
		default:
			continue
		}
		delete(r.query, name)
	}
}

// verifyV2Link checks a link with a version 2 signature, which is what version 2 of the JavaScript SDK makes
// by default, and boto3 for old regions.
func (a *authenticator) verifyV2Link(r *request) (signer, error) {
	key, ok := a.keys(r.query["AWSAccessKeyId"])
	if !ok || key.Secret == "" {
		return signer{}, errUnknownKey
	}
	expires, signature := r.query["Expires"], r.query["Signature"]
	delete(r.query, "Expires")
	liftParameters(r)
	mac := hmac.New(sha1.New, []byte(key.Secret))
	mac.Write([]byte(v2Text(r, expires)))
	if !hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(signature)) {
		return signer{}, errSignature
	}
	seconds, err := strconv.ParseInt(expires, 10, 64)
	switch left := time.Unix(seconds, 0).Sub(a.now()); {
	case err != nil || left > maxPresigned+maxSkew:
		return signer{}, errPresigned.because("a presigned URL lasts from a second to 7 days")
	case left < 0:
		return signer{}, errExpired
	}
	return signer{key: key, region: Region, payload: unsignedPayload}, nil
}

// v2Unsigned are the parameters that a version 2 signature leaves out. They only shape a listing.
var v2Unsigned = slices.Concat(listParams, listV2Params, uploadsParams, bucketsParams, partsParams, versionsParams, []string{"list-type", "x-id"})

// v2Text is what a version 2 signature covers.
func v2Text(r *request, expires string) string {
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
	if bucket, virtual := r.virtualHost(); virtual {
		resource = "/" + bucket + resource
	}
	for _, name := range slices.Sorted(maps.Keys(r.query)) {
		if !slices.Contains(v2Unsigned, name) {
			resource, separator = resource+separator+name, "&"
			if value := r.query[name]; value != "" {
				resource += "=" + value
			}
		}
	}
	return strings.Join(append(lines, resource), "\n")
}
