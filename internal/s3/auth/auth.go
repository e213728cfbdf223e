// Package auth checks the signatures of S3 requests: in a header, in a link, and on the chunks of a body.
package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// UnsignedPayload is the mode of a body that the signature does not cover.
const UnsignedPayload = "UNSIGNED-PAYLOAD"

const (
	sigV4       = "AWS4-HMAC-SHA256"
	stampLayout = "20060102T150405Z"
	emptySHA256 = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"

	// maxSkew and maxPresigned are S3's limits on the age of a signature.
	maxSkew      = 15 * time.Minute
	maxPresigned = 7 * 24 * time.Hour
)

var errUndated = refusal.AccessDenied.Because("the request has no valid x-amz-date or Date")

// claim is what a request says of its own signature.
type claim struct {
	credential, headers, signature string
	stamp                          string
	payload                        string
	lifetime                       time.Duration // of a presigned URL; zero otherwise
}

// Signer is who signed a request, and the state that its chunks' signatures continue from.
type Signer struct {
	Key        config.S3Key
	Region     string
	Payload    string // a SHA-256 in hex, or the name of a mode
	stamp      string
	scope      string
	signingKey []byte
	previous   string // the last signature
}

// SignedAt is the second in which the signature was made. It is zero for one of version 2.
func (s *Signer) SignedAt() time.Time {
	signed, _ := time.Parse(stampLayout, s.stamp)
	return signed
}

// check verifies the next signature in the chain, made over the given lines.
func (s *Signer) check(algorithm, signature string, lines ...string) bool {
	mac := hmac.New(sha256.New, s.signingKey)
	mac.Write([]byte(algorithm + "\n" + s.stamp + "\n" + s.scope + "\n" + strings.Join(lines, "\n")))
	if !hmac.Equal(hex.AppendEncode(nil, mac.Sum(nil)), []byte(signature)) {
		return false
	}
	s.previous = signature
	return true
}

// Request is a request whose URL has been parsed.
type Request struct {
	*http.Request
	Query      map[string]string
	HostBucket string // the bucket, if the host's name gives it
}

// Verifier checks requests against a gateway's access keys.
type Verifier struct {
	Keys func(id string) (config.S3Key, error)
	Now  func() time.Time
	// Names are hosts that a request may be signed for, though a proxy has given it another.
	Names []string
	// Lifted are the standard headers, in lower case, that a link may carry as parameters.
	Lifted []string
	// Region is what a version 2 signature is taken to be for.
	Region string
	// Signed and Unsigned are the operations' parameters that a version 2 signature covers, and those it leaves out.
	Signed, Unsigned []string
	// Omitted are those of Signed that a GET may leave out, if it is signed in its header.
	Omitted []string
	// Refused lists the version 2 links that must not work. It may be nil.
	Refused *config.RefusedLinks

	last atomic.Pointer[derivedKey] // a signing key serves a whole day, and most gateways have one client
}

type derivedKey struct {
	credential, secret string
	key                []byte
}

func (a *Verifier) signingKey(credential, secret, scope string) []byte {
	if last := a.last.Load(); last != nil && last.credential == credential && last.secret == secret {
		return last.key
	}
	key := []byte("AWS4" + secret)
	for part := range strings.SplitSeq(scope, "/") {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(part))
		key = mac.Sum(nil)
	}
	a.last.Store(&derivedKey{credential, secret, key})
	return key
}

// key tells a key that is unknown from one that could not be looked up, since clients do not retry a 403.
func (a *Verifier) key(id string) (config.S3Key, error) {
	key, err := a.Keys(id)
	switch {
	case errors.Is(err, config.ErrUnvouched):
		return key, refusal.New(http.StatusServiceUnavailable, "ServiceUnavailable", err.Error())
	case errors.Is(err, nodestate.ErrCopy): // its own text has a path, and this client has yet to show a key
		return key, refusal.Overdue.Because("%v. Check `keyroute key list` there, and run `keyroute accept keys`", nodestate.ErrCopy)
	case err != nil && !errors.Is(err, config.ErrNoKey):
		return key, refusal.New(http.StatusServiceUnavailable,
			"ServiceUnavailable", "this gateway cannot read its access keys just now")
	case err != nil || key.Secret == "":
		return key, refusal.UnknownKey
	}
	return key, nil
}

// errKeyEnded is no 403, which would say that the request has had no effect. Its repeat gets one.
var errKeyEnded = refusal.Overdue.Because("the access key was removed or changed during the request")

// StillHolds fails if a key has been removed since it signed a request, or been given another secret or other limits.
func (a *Verifier) StillHolds(signed config.S3Key) error {
	key, err := a.key(signed.ID)
	key.Label = signed.Label
	if errors.Is(err, refusal.UnknownKey) || err == nil && key != signed {
		return errKeyEnded
	}
	return err
}

// Verify checks a request's signature, which covers all but its body. It removes a link's signature from Query.
func (a *Verifier) Verify(r *Request) (Signer, error) {
	joinRepeated(r.Header)
	if _, v2 := r.Query["AWSAccessKeyId"]; v2 && r.Header.Get("Authorization") == "" {
		return a.verifyV2Link(r)
	}
	if credential, v2 := strings.CutPrefix(r.Header.Get("Authorization"), "AWS "); v2 {
		return a.verifyV2Header(r, credential)
	}
	c, err := readClaim(r)
	if err != nil {
		return Signer{}, err
	}
	s, signed, err := a.signerOf(c)
	if err != nil {
		return Signer{}, err
	}
	names := strings.Split(c.headers, ";")
	if err := checkCovered(r.Header, names); err != nil {
		return Signer{}, err
	}
	fits := func(as spelling) bool { return s.check(sigV4, c.signature, canonicalHash(r, as, names, c)) }
	if !slices.ContainsFunc(spellings, fits) && !slices.ContainsFunc(a.renamed(r), fits) {
		return Signer{}, mismatch(r, names)
	}
	if err := a.checkAge(r, signed, c.lifetime); err != nil {
		return Signer{}, err
	}
	return s, a.liftParameters(r)
}

// joinRepeated gives each header one value. A signature covers the lines of a header joined by commas, so whoever holds
// it can cut a value in two. An operation that read only the first line would then act on what nobody has signed.
func joinRepeated(header http.Header) {
	for name, values := range header {
		if len(values) > 1 {
			header[name] = []string{strings.Join(values, ",")}
		}
	}
}

// signerOf returns who claims to have signed, and when.
func (a *Verifier) signerOf(c claim) (Signer, time.Time, error) {
	id, scope, _ := strings.Cut(c.credential, "/")
	day, rest, _ := strings.Cut(scope, "/")
	region, forS3 := strings.CutSuffix(rest, "/s3/aws4_request")
	signed, err := time.Parse(stampLayout, c.stamp)
	if err != nil {
		return Signer{}, signed, errUndated
	}
	if !forS3 || day != c.stamp[:8] {
		return Signer{}, signed, refusal.Authorization.Because(
			"the credential must be KEY/DATE/REGION/s3/aws4_request, with the request's date")
	}
	key, err := a.key(id)
	if err != nil {
		return Signer{}, signed, err
	}
	s := Signer{
		Key: key, Region: region, Payload: c.payload, stamp: c.stamp, scope: scope,
		signingKey: a.signingKey(c.credential, key.Secret, scope),
	}
	return s, signed, nil
}

// checkAge takes a lifetime of zero for a signature in a header.
func (a *Verifier) checkAge(r *Request, signed time.Time, lifetime time.Duration) error {
	switch age := a.Now().Sub(signed); {
	case lifetime == 0 && IsLocal(r.RemoteAddr) && time.Since(signed).Abs() <= maxSkew: // by the clock that Now corrects
	case age < -maxSkew, lifetime == 0 && age > maxSkew:
		return refusal.Skewed
	case lifetime != 0 && age > lifetime:
		return refusal.Expired
	}
	return nil
}

// IsLocal reports whether a request's remote address is on this machine.
func IsLocal(address string) bool {
	from, err := netip.ParseAddrPort(address)
	return err == nil && from.Addr().IsLoopback()
}

func readClaim(r *Request) (claim, error) {
	authorization := r.Header.Get("Authorization")
	_, presigned := r.Query["X-Amz-Algorithm"]
	fields, isV4 := strings.CutPrefix(authorization, sigV4+" ")
	switch {
	case presigned && authorization != "":
		return claim{}, refusal.InvalidArgument.Because("a request is signed in its URL or in a header, not both")
	case presigned:
		return readPresignedClaim(r)
	case authorization == "":
		return claim{}, refusal.AccessDenied.Because("the request is not signed")
	case !isV4:
		return claim{}, refusal.InvalidRequest.Because("The authorization mechanism you have provided is not " +
			"supported. Please use AWS4-HMAC-SHA256.")
	}
	c := claim{stamp: r.Header.Get("X-Amz-Date"), payload: r.Header.Get("X-Amz-Content-Sha256")}
	for field := range strings.SplitSeq(fields, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(field), "="); name {
		case "Credential":
			c.credential = value
		case "SignedHeaders":
			c.headers = value
		case "Signature":
			c.signature = value
		}
	}
	if c.stamp == "" {
		if date, err := http.ParseTime(r.Header.Get("Date")); err == nil {
			c.stamp = date.UTC().Format(stampLayout)
		}
	}
	if c.payload == "" {
		if r.ContentLength != 0 {
			return claim{}, refusal.InvalidRequest.Because("a request with a body needs x-amz-content-sha256")
		}
		c.payload = emptySHA256
	}
	return c, nil
}

func readPresignedClaim(r *Request) (claim, error) {
	seconds, err := strconv.ParseInt(r.Query["X-Amz-Expires"], 10, 32)
	c := claim{
		credential: r.Query["X-Amz-Credential"], headers: r.Query["X-Amz-SignedHeaders"],
		signature: r.Query["X-Amz-Signature"], stamp: r.Query["X-Amz-Date"],
		payload: UnsignedPayload, lifetime: time.Duration(seconds) * time.Second,
	}
	if r.Query["X-Amz-Algorithm"] != sigV4 || err != nil || c.lifetime <= 0 || c.lifetime > maxPresigned {
		return claim{}, refusal.Presigned.Because("a presigned URL uses %s and lasts from a second to 7 days", sigV4)
	}
	if hash := r.Query["X-Amz-Content-Sha256"]; hash != "" {
		c.payload = hash
	} else if hash := r.Header.Get("X-Amz-Content-Sha256"); hash != "" {
		c.payload = hash
	}
	return c, nil
}

// checkCovered refuses headers that change a request's meaning and are not signed. Otherwise whoever holds
// a presigned PUT could add x-amz-copy-source to it.
func checkCovered(header http.Header, signed []string) error {
	if !slices.Contains(signed, "host") {
		return refusal.Authorization.Because("the Host header must be signed")
	}
	for name := range header {
		if strings.HasPrefix(name, "X-Amz-") && name != "X-Amz-Content-Sha256" && // the signature covers that anyway
			!slices.ContainsFunc(signed, func(s string) bool { return strings.EqualFold(s, name) }) {
			return refusal.AccessDenied.Because("the header %s is not signed", name)
		}
	}
	return nil
}

// spelling is one of the ways in which clients write the same request when they sign it.
type spelling struct {
	pathAsSent bool   // and not in SigV4's own escaping
	tabsAsSent bool   // and not as spaces
	host       string // if not the one that arrived
}

var spellings = []spelling{{}, {pathAsSent: true}, {tabsAsSent: true}, {pathAsSent: true, tabsAsSent: true}}

// canonicalHash is the SHA-256, in hex, of SigV4's canonical request.
func canonicalHash(r *Request, as spelling, headers []string, c claim) string {
	path := AppendEscaped(nil, r.URL.Path, true)
	if as.pathAsSent {
		path = []byte(r.URL.EscapedPath())
	}
	b := make([]byte, 0, 1024)
	b = append(append(b, r.Method...), '\n')
	b = append(append(b, path...), '\n')
	b = append(appendCanonicalQuery(b, r.Query), '\n')
	for _, name := range headers {
		b = append(append(b, name...), ':')
		values := headerValues(r, name)
		if name == "host" && as.host != "" {
			values = []string{as.host}
		}
		for i, value := range values {
			if i > 0 {
				b = append(b, ',')
			}
			if !as.tabsAsSent {
				value = strings.ReplaceAll(value, "\t", " ")
			}
			b = appendSqueezed(b, value)
		}
		b = append(b, '\n')
	}
	b = append(append(append(append(b, '\n'), c.headers...), '\n'), c.payload...)
	sum := sha256.Sum256(b)
	return hex.EncodeToString(sum[:])
}

func appendCanonicalQuery(b []byte, query map[string]string) []byte {
	if len(query) == 0 {
		return b
	}
	separator := ""
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if name != "X-Amz-Signature" {
			b = append(AppendEscaped(append(b, separator...), name, false), '=')
			b = AppendEscaped(b, query[name], false)
			separator = "&"
		}
	}
	return b
}

// headerValues also finds the headers that net/http moves out of the map, and those that a link signs as headers but
// carries as parameters.
func headerValues(r *Request, name string) []string {
	switch values := r.Header.Values(name); {
	case values != nil:
		return values
	case name == "host":
		return []string{r.Host}
	case name == "transfer-encoding":
		return r.TransferEncoding
	case name == "content-length":
		return []string{strconv.FormatInt(r.ContentLength, 10)}
	}
	if value, carried := r.Query[name]; carried {
		return []string{value}
	}
	return nil
}

// appendSqueezed appends a header's value with each run of spaces made one.
func appendSqueezed(b []byte, value string) []byte {
	for i := range len(value) {
		if value[i] != ' ' || i > 0 && value[i-1] != ' ' {
			b = append(b, value[i])
		}
	}
	return b
}

// AppendEscaped percent-encodes all but the unreserved characters of RFC 3986.
func AppendEscaped(b []byte, s string, keepSlash bool) []byte {
	const digits = "0123456789ABCDEF"
	for i := range len(s) {
		switch c := s[i]; {
		case 'a' <= c && c <= 'z', 'A' <= c && c <= 'Z', '0' <= c && c <= '9',
			c == '-', c == '_', c == '.', c == '~', c == '/' && keepSlash:
			b = append(b, c)
		default:
			b = append(b, '%', digits[c>>4], digits[c&15])
		}
	}
	return b
}
