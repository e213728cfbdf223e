package s3

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/s3/s3test"
)

// linkFor is a version 2 link with the signature of a text. params are names and values in turn.
func (f *fixture) linkFor(text, path, expires string, params ...string) string {
	query := url.Values{"AWSAccessKeyId": {fullKey.ID}, "Expires": {expires}, "Signature": {signV2(text)}}
	for i := 0; i < len(params); i += 2 {
		query.Set(params[i], params[i+1])
	}
	return f.URL + path + "?" + query.Encode()
}

func inAnHour() string { return fmt.Sprint(time.Now().Add(time.Hour).Unix()) }

func TestALineBreakInASignedValueOpensNoOtherObject(t *testing.T) {
	t.Parallel()
	f, soon := setup(t), inAnHour()
	f.Do("PUT", "/box/diary", "private").Is(200)

	// The visitor has chosen the download's name, and hides the true expiry and path in a header.
	hidden := "\n" + soon + "\n/box/cat?response-content-disposition=cat"
	text := "GET\n\n" + hidden + "\n9999999999\n/box/diary"
	f.Use("GET", f.linkFor(text, "/box/diary", "9999999999", "content-type", hidden), "").Is(400, "InvalidArgument")

	// The visitor has chosen the type, and hides them in a parameter.
	hidden = "\n" + soon + "\n/box/cat"
	text = "GET\n\n\n9999999999\n/box/diary?response-expires=" + hidden
	f.Use("GET", f.linkFor(text, "/box/diary", "9999999999", "response-expires", hidden), "").Is(400, "InvalidArgument")
}

func TestOneSignedParameterCannotSwallowAnother(t *testing.T) {
	t.Parallel()
	f, soon := setup(t), inAnHour()
	f.Do("PUT", "/box/k", "the current version").Is(200)
	for name, status := range map[string]int{"a&versionId=old": 400, "Tom & Jerry&co=1": 200} {
		text := "GET\n\n\n" + soon + "\n/box/k?response-content-disposition=" + name
		f.Use("GET", f.linkFor(text, "/box/k", soon, "response-content-disposition", name), "").Is(status)
	}
}

func TestALinkStoresNothingThatWasNotSigned(t *testing.T) {
	t.Parallel()
	f, soon := setup(t), inAnHour()
	plain := "PUT\n\n\n" + soon + "\n/box/k"
	for _, name := range []string{"x-amz-meta-u\u0130d", "x-amz-meta-\u212aey", "x-amz-webs\u0130te-redirect-location", "x-amz-a b"} {
		f.Use("PUT", f.linkFor(plain, "/box/k", soon, name, "0"), "content").Is(400, "InvalidArgument")
	}

	r, err := http.NewRequest("PUT", f.linkFor("PUT\n\nimage/png\n"+soon+"\n/box/k", "/box/k", soon), strings.NewReader("content"))
	must(t, err)
	r.Header["Content-Type"] = []string{"image/png", "text/html"}
	f.Send(r).Is(403, "SignatureDoesNotMatch")

	hash := fmt.Sprintf("%x", sha256.Sum256([]byte("content")))
	link := f.linkFor("PUT\n\n\n"+soon+"\nx-amz-content-sha256:"+hash+"\n/box/k", "/box/k", soon, "x-amz-content-sha256", hash)
	f.Use("PUT", link, "another").Is(400, "XAmzContentSHA256Mismatch")
	f.Do("HEAD", "/box/k", "").Is(404)
	f.Use("PUT", link, "content").Is(200)
}

// Two lines of a header are signed just as one with a comma is.
func TestASignedHeaderCannotBeCutAtAComma(t *testing.T) {
	t.Parallel()
	f := setup(t)
	f.Do("PUT", "/box/a", "private").Is(200)
	f.Do("PUT", "/box/a,b", "public").Is(200)
	r := f.Request("PUT", "/box/copy", "", "X-Amz-Copy-Source", "box/a,b")
	r.Header["X-Amz-Copy-Source"] = []string{"box/a", "b"}
	f.Send(r).Is(200)
	f.Holds("/box/copy", "public")
}

// sendV2 sends a request that has in its header a version 2 signature of the path that is given as signed.
func (f *fixture) sendV2(method, target, signed string, body ...string) s3test.Answer {
	r, err := http.NewRequest(method, f.URL+target, strings.NewReader(strings.Join(body, "")))
	must(f.T, err)
	date, amz := time.Now().UTC().Format(http.TimeFormat), ""
	r.Header.Set("Date", date)
	if strings.HasSuffix(target, "?attributes") {
		r.Header.Set("X-Amz-Object-Attributes", "ETag")
		amz = "x-amz-object-attributes:ETag\n"
	}
	r.Header.Set("Authorization", "AWS full:"+signV2(method+"\n\n\n"+date+"\n"+amz+signed))
	return f.Send(r)
}

// boto3 signs only the parameters on an old list, which lacks these.
func TestReadsAsBoto3SignsThemWithVersion2(t *testing.T) {
	t.Parallel()
	f, soon := setup(t), inAnHour()
	f.Do("PUT", "/safe", "", "X-Amz-Bucket-Object-Lock-Enabled", "true").Is(200)
	f.Do("PUT", "/safe/k", "text", lockModeHeader, "GOVERNANCE", "X-Amz-Object-Lock-Legal-Hold", "ON",
		"X-Amz-Object-Lock-Retain-Until-Date", time.Now().Add(time.Hour).UTC().Format(time.RFC3339)).Is(200)
	for _, target := range []string{
		"/safe/k?retention", "/safe/k?legal-hold", "/safe/k?attributes",
		"/safe/?encryption", "/safe/?policyStatus", "/safe/?publicAccessBlock", "/safe/?ownershipControls",
	} {
		path, selector, _ := strings.Cut(target, "?")
		f.sendV2("GET", target, target).Is(200)
		f.sendV2("GET", target, path).Is(200)
		f.Use("GET", f.linkFor("GET\n\n\n"+soon+"\n"+path, path, soon, selector, ""), "").Is(403, "SignatureDoesNotMatch")
	}
	for _, target := range []string{"/safe/k?tagging", "/safe/k?retention&versionId=null"} {
		f.sendV2("GET", target, "/safe/k").Is(403, "SignatureDoesNotMatch")
	}
}

func TestAVersion2SignatureOfOneWriteOpensNoOther(t *testing.T) {
	t.Parallel()
	f := setup(t)
	f.sendV2("DELETE", "/box/?encryption", "/box/?encryption").Is(204)
	for _, target := range []string{"PUT /box/k?legal-hold", "PUT /box/k?retention", "DELETE /box/?encryption"} {
		method, target, _ := strings.Cut(target, " ")
		path, _, _ := strings.Cut(target, "?")
		answer := f.sendV2(method, target, path).Is(403, "SignatureDoesNotMatch")
		if !strings.Contains(answer.Field("Message"), "use version 4") {
			t.Errorf("%s gives %q", target, answer.Body)
		}
	}
}

func TestALegalHoldAsBoto3SignsItWithVersion2(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "sigv2-refuses-some-settings", `got 403 .*use version 4`) {
		return
	}
	f := setup(t)
	f.Do("PUT", "/safe", "", "X-Amz-Bucket-Object-Lock-Enabled", "true").Is(200)
	f.Do("PUT", "/safe/k", "text").Is(200)
	f.sendV2("PUT", "/safe/k?legal-hold", "/safe/k", "<LegalHold><Status>ON</Status></LegalHold>").Is(200)
}
