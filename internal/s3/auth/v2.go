package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"errors"
	"maps"
	"net/http"
	"net/mail"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/s3/refusal"
)

// checkV2 checks a version 2 signature of one of the texts.
func (a *Verifier) checkV2(id, signature string, texts ...string) (Signer, error) {
	key, err := a.key(id)
	if err != nil {
		return Signer{}, err
	}
	for _, text := range texts {
		mac := hmac.New(sha1.New, []byte(key.Secret))
		mac.Write([]byte(text))
		if hmac.Equal(base64.StdEncoding.AppendEncode(nil, mac.Sum(nil)), []byte(signature)) {
			return Signer{Key: key, Region: a.Region, Payload: UnsignedPayload}, nil
		}
	}
	return Signer{}, refusal.Signature
}

// verifyV2Header checks a request as older clients sign it.
func (a *Verifier) verifyV2Header(r *Request, credential string) (Signer, error) {
	id, signature, whole := strings.Cut(credential, ":")
	if !whole {
		return Signer{}, refusal.InvalidArgument.Because("a version 2 Authorization is AWS KEY:SIGNATURE")
	}
	date := r.Header.Get("Date")
	dateLine := date
	if preferred, has := r.Header["X-Amz-Date"]; has { // which is signed as any x-amz- header is
		date = preferred[0]
		dateLine = ""
	}
	signed, err := mail.ParseDate(date)
	if err != nil || signed.Unix() < 0 {
		return Signer{}, errUndated
	}
	if err := a.checkAge(r, signed, 0); err != nil {
		return Signer{}, err
	}
	if r.Method != http.MethodGet {
		return a.checkV2Request(r, id, signature, dateLine, nil)
	}
	// A link's signature cannot get here, as its expiry is no date.
	return a.checkV2Request(r, id, signature, dateLine, a.Omitted)
}

// checkV2Request checks a version 2 signature, from a header or a link. It need not cover the optional parameters.
func (a *Verifier) checkV2Request(r *Request, id, signature, date string, optional []string) (Signer, error) {
	for name, value := range r.Query {
		if !slices.Contains(a.Unsigned, name) && a.readsAsMore(name+"="+value) {
			return Signer{}, refusal.InvalidArgument.Because("a version 2 signature cannot cover the parameter %q, "+
				"which holds a line break or another parameter: use version 4", name)
		}
	}
	s, err := a.checkV2(id, signature, append(a.v2Texts(r, date, nil), a.v2Texts(r, date, optional)...)...)
	if errors.Is(err, refusal.Signature) {
		if _, partly := a.checkV2(id, signature, a.v2Texts(r, date, a.Omitted)...); partly == nil {
			err = refusal.Signature.Because("this version 2 signature leaves out what is asked for: use version 4")
		}
	}
	if err != nil {
		return Signer{}, err
	}
	s.Payload = cmp.Or(r.Header.Get("X-Amz-Content-Sha256"), s.Payload)
	return s, nil
}

// readsAsMore reports whether a parameter would look like several things in the signed text. Version 2 escapes
// nothing there, so the signature might then be that of another request.
func (a *Verifier) readsAsMore(parameter string) bool {
	isParameter := func(piece string) bool {
		name, _, _ := strings.Cut(piece, "=")
		return slices.Contains(a.Signed, name)
	}
	return strings.Contains(parameter, "\n") || slices.ContainsFunc(strings.Split(parameter, "&")[1:], isParameter)
}

// v2Texts are the spellings of what a version 2 signature covers. A link has its expiry for the date.
func (a *Verifier) v2Texts(r *Request, date string, without []string) []string {
	lines := []string{r.Method, r.Header.Get("Content-Md5"), r.Header.Get("Content-Type"), date}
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
	query, separator := "", "?"
	for _, name := range slices.Sorted(maps.Keys(r.Query)) {
		if !slices.Contains(a.Unsigned, name) && !slices.Contains(without, name) {
			query += separator + name
			separator = "&"
			if value := r.Query[name]; value != "" {
				query += "=" + value
			}
		}
	}
	path := r.URL.EscapedPath()
	if r.HostBucket != "" {
		path = "/" + r.HostBucket + path
	}
	text := strings.Join(append(lines, path), "\n")
	if strings.Count(path, "/") == 1 { // boto3 signs a bucket's path with a slash that it does not send
		return []string{text + query, text + "/" + query}
	}
	return []string{text + query}
}
