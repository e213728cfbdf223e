package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/s3/s3test"
)

func TestPresignedURLsExpire(t *testing.T) {
	f := setup(t)
	f.Do("PUT", "/box/a", "content").Is(200)
	get, err := sdk.NewPresignClient(f.SDK()).PresignGetObject(t.Context(), &sdk.GetObjectInput{Bucket: aws.String("box"), Key: aws.String("a")})
	must(t, err)
	r, err := http.NewRequest("GET", get.URL, nil)
	must(t, err)
	for later, want := range map[time.Duration]int{10 * time.Minute: 200, 16 * time.Minute: 403} {
		handler := New(Config{Store: f.store, Keys: testKeys, Now: func() time.Time { return time.Now().Add(later) }})
		equal(t, "status after "+later.String(), record(handler, r.Clone(t.Context())).Code, want)
	}
}

func TestKeyLimits(t *testing.T) {
	f := setup(t)
	f.Do("PUT", "/box/a", "secret").Is(200)
	id := f.Do("POST", "/box/a?uploads", "").Field("UploadId")

	reader := f.as(readKey)
	reader.Holds("/box/a", "secret")
	for _, call := range []string{
		"PUT /box/a", "DELETE /box/a", "POST /box?delete", "PUT /new", "DELETE /box", "POST /box/a?uploads",
		"PUT /box/a?partNumber=1&uploadId=" + id, "POST /box/a?uploadId=" + id, "DELETE /box/a?uploadId=" + id,
	} {
		method, target, _ := strings.Cut(call, " ")
		reader.Do(method, target, "").Is(403, "AccessDenied")
	}

	limited := f.as(limitedKey)
	limited.Do("PUT", "/own", "").Is(200)
	limited.Do("PUT", "/own/a", "mine").Is(200)
	limited.Do("PUT", "/own/b", "", "X-Amz-Copy-Source", "/own/a").Is(200)
	for _, target := range []string{"/box", "/box/a", "/box?uploads", "/absent/a"} {
		limited.Do("GET", target, "").Is(403, "AccessDenied")
	}
	limited.Do("GET", "/own/../box/a", "").Is(404, "NoSuchKey")
	id = limited.Do("POST", "/own/c?uploads", "").Field("UploadId")
	for _, target := range []string{"/own/c", "/own/c?partNumber=1&uploadId=" + id} {
		limited.Do("PUT", target, "", "X-Amz-Copy-Source", "box/a").Is(403, "AccessDenied")
		limited.Do("PUT", target, "", "X-Amz-Copy-Source", "%2Fbox%2Fa").Is(403, "AccessDenied")
	}
	if names := limited.Do("GET", "/", "").Fields("Name"); !slices.Equal(names, []string{"own"}) {
		t.Errorf("a limited key lists the buckets %q", names)
	}
	f.Holds("/box/a", "secret")
}

// Over TLS the SDK sends unsigned chunks with the checksum in a trailer.
func TestTLSAndEveryChecksum(t *testing.T) {
	dir := t.TempDir()
	_, err := TLSConfig(dir)
	must(t, err)
	certificate, err := os.ReadFile(filepath.Join(dir, CertificateFile))
	must(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(certificate)
	reloaded, err := TLSConfig(dir)
	must(t, err)

	content := random(200_000)
	for _, f := range []*fixture{serve(t, reloaded, &tls.Config{RootCAs: roots}), setup(t)} {
		for _, name := range []string{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
			_, err := f.SDK().PutObject(t.Context(), &sdk.PutObjectInput{
				Bucket: aws.String("box"), Key: &name, Body: strings.NewReader(content), ChecksumAlgorithm: types.ChecksumAlgorithm(name),
			})
			must(t, err)
			f.Holds("/box/"+name, content)
			a := f.Do("HEAD", "/box/"+name, "", "X-Amz-Checksum-Mode", "ENABLED")
			equal(t, name, a.Header.Get("X-Amz-Checksum-"+name), s3test.ChecksumOf(name, content))
			equal(t, "encoding", a.Header.Get("Content-Encoding"), "")
			a = f.Do("GET", "/box/"+name, "", "X-Amz-Checksum-Mode", "ENABLED", "Range", "bytes=1-")
			equal(t, "checksum of a range", a.Header.Get("X-Amz-Checksum-"+name), "")
		}
	}
}

// boto3 signs a tab as a space, and the Go SDK as it is.
func TestATabInAHeaderMayBeSignedEitherWay(t *testing.T) {
	f := setup(t)
	for _, signed := range []string{"a b", "a \tb"} {
		r := f.Request("PUT", "/box/a", "content", "X-Amz-Meta-Title", signed)
		r.Header.Set("X-Amz-Meta-Title", "a \tb")
		f.Send(r).Is(200)
	}
}

// Version 2 of the JavaScript SDK names the header among those that are signed, and puts it in the query.
func TestALinkMaySignAHeaderThatItCarriesAsAParameter(t *testing.T) {
	f := setup(t)
	r, err := http.NewRequest("PUT", f.URL+"/box/a?X-Amz-Expires=60&x-amz-acl=private", nil)
	must(t, err)
	r.Header.Set("X-Amz-Acl", "private")
	link, _, err := v4.NewSigner().PresignHTTP(t.Context(), aws.Credentials{AccessKeyID: fullKey.ID, SecretAccessKey: fullKey.Secret}, r,
		"UNSIGNED-PAYLOAD", "s3", Region, time.Now(), func(o *v4.SignerOptions) { o.DisableHeaderHoisting = true })
	must(t, err)
	equal(t, "the header is signed", strings.Contains(link, "host%3Bx-amz-acl"), true)
	f.Use("PUT", link, "content").Is(200)
	f.Use("PUT", strings.Replace(link, "=private", "=public-read", 1), "other").Is(403)
	f.Holds("/box/a", "content")
}

func TestAClientOnTheSameMachineMaySignByItsUncorrectedClock(t *testing.T) {
	a, _ := twoDesks(t)
	a.ahead.Store(int64(time.Hour))
	for _, c := range []struct {
		from   string
		ahead  time.Duration
		status int
	}{{"127.0.0.1:1", 0, 200}, {"[::1]:1", 0, 200}, {"127.0.0.1:1", time.Hour, 200}, {"127.0.0.1:1", 30 * time.Minute, 403}, {"192.0.2.1:1", 0, 403}} {
		r := httptest.NewRequest("HEAD", "http://localhost/box", nil)
		r.RemoteAddr = c.from
		sign(t, r, fullKey, time.Now().Add(c.ahead))
		equal(t, c.from+" "+c.ahead.String(), record(a.handler, r).Code, c.status)
	}
}

const day = 24 * time.Hour

// version2Link opens /box/k.
func version2Link(lasts time.Duration) string {
	expires, mac := time.Now().Add(lasts).Unix(), hmac.New(sha1.New, []byte(fullKey.Secret))
	fmt.Fprintf(mac, "GET\n\n\n%d\n/box/k", expires)
	return fmt.Sprintf("http://localhost/box/k?AWSAccessKeyId=%s&Expires=%d&Signature=%s", fullKey.ID, expires,
		url.QueryEscape(base64.StdEncoding.EncodeToString(mac.Sum(nil))))
}

// linkOpener starts the gateway afresh for each link, so long after the present.
func linkOpener(t *testing.T, dir string) func(link string, after time.Duration) (status int) {
	a, _ := twoDesks(t)
	a.expect(200, "PUT", "/box/k", "secret")
	return func(link string, after time.Duration) int {
		a.ahead.Store(int64(after))
		handler := New(Config{Store: a.gateway, Keys: testKeys, Now: a.gateway.Now, RefusedLinks: config.RefusedLinksIn(dir)})
		return record(handler, httptest.NewRequest("GET", link, nil)).Code
	}
}

func TestAVersion2LinkThatWasRefusedNeverWorks(t *testing.T) {
	dir, link := t.TempDir(), version2Link(30*day)
	parsed, err := url.Parse(link)
	must(t, err)
	name := fmt.Sprintf("%s-%x", parsed.Query().Get("Expires"), sha256.Sum256([]byte(parsed.Query().Get("Signature"))))
	must(t, os.Mkdir(filepath.Join(dir, "refused-links"), 0o700))
	must(t, os.WriteFile(filepath.Join(dir, "refused-links", name), nil, 0o600)) // as 0.4 did
	open := linkOpener(t, dir)
	equal(t, "at first", open(link, 0), 400)
	equal(t, "24 days later", open(link, 24*day), 400)
	equal(t, "with a parameter that is not signed", open(link+"&x-id=GetObject", 24*day), 400)
	equal(t, "another link", open(version2Link(29*day), 24*day), 200)
}

func TestAVersion2LinkWorksForAllOfItsTermAndNoLonger(t *testing.T) {
	open, link := linkOpener(t, t.TempDir()), version2Link(30*day)
	equal(t, "at first", open(link, 0), 200)
	equal(t, "after 24 days", open(link, 24*day), 200)
	equal(t, "after 31 days", open(link, 31*day), 403)
}
