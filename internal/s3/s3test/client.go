package s3test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"encoding/xml"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/credentials"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/internal/config"
)

const region = "anywhere-1"

// Client makes requests to a gateway. They are signed by the AWS SDK, which shares no code with the handler.
type Client struct {
	*testing.T
	URL  string
	HTTP *http.Client
	Key  config.S3Key
}

var checksums = map[string]func() hash.Hash{
	"CRC32":     func() hash.Hash { return crc32.NewIEEE() },
	"CRC32C":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	"CRC64NVME": func() hash.Hash { return crc64.New(crc64.MakeTable(0x9a6c9329ac4bc9b5)) },
	"SHA1":      sha1.New, "SHA256": sha256.New, "SHA512": sha512.New, "MD5": md5.New,
}

// ChecksumOf is a checksum as its header carries it.
func ChecksumOf(name, content string) string {
	h := checksums[name]()
	h.Write([]byte(content))
	return base64.StdEncoding.EncodeToString(h.Sum(nil))
}

func Must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func Equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %.200s, want %.200s", what, fmt.Sprint(got), fmt.Sprint(want))
	}
}

func Random(size int) string {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8), byte(size >> 16)}).Read(data)
	return string(data)
}

func (f *Client) SDK() *sdk.Client {
	return sdk.New(sdk.Options{
		BaseEndpoint: &f.URL, Region: region, UsePathStyle: true, HTTPClient: f.HTTP, Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(f.Key.ID, f.Key.Secret, ""),
	})
}

func Sign(t testing.TB, r *http.Request, key config.S3Key, at time.Time) {
	if r.Header.Get("X-Amz-Content-Sha256") == "" {
		r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	}
	Must(t, v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }).SignHTTP(t.Context(),
		aws.Credentials{AccessKeyID: key.ID, SecretAccessKey: key.Secret}, r, r.Header.Get("X-Amz-Content-Sha256"),
		"s3", region, at))
}

// Request makes a signed request. headers are names and values in turn.
func (f *Client) Request(method, target, body string, headers ...string) *http.Request {
	r, err := http.NewRequest(method, f.URL+target, bytes.NewBufferString(body))
	Must(f, err)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Add(headers[i], headers[i+1])
	}
	Sign(f, r, f.Key, time.Now())
	return r
}

type Answer struct {
	t      *testing.T
	What   string
	Status int
	Header http.Header
	Body   string
}

func (f *Client) Send(r *http.Request) Answer {
	f.Helper()
	response, err := f.HTTP.Do(r)
	Must(f, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	Must(f, err)
	return Answer{f.T, r.Method + " " + r.URL.RequestURI(), response.StatusCode, response.Header, string(body)}
}

func (f *Client) Do(method, target, body string, headers ...string) Answer {
	f.Helper()
	return f.Send(f.Request(method, target, body, headers...))
}

// Is checks the status, and the error's code if one is given.
func (a Answer) Is(status int, code ...string) Answer {
	a.t.Helper()
	if a.Status != status || len(code) > 0 && a.Field("Code") != code[0] {
		a.t.Errorf("%.200s: got %d %.300q, want %d %v", a.What, a.Status, a.Body, status, code)
	}
	return a
}

// Fields returns the text of every element of a name.
func (a Answer) Fields(name string) (values []string) {
	decoder := xml.NewDecoder(bytes.NewBufferString(a.Body))
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return values
		}
		Must(a.t, err)
		if start, ok := token.(xml.StartElement); ok && start.Name.Local == name {
			var value string
			Must(a.t, decoder.DecodeElement(&value, &start))
			values = append(values, value)
		}
	}
}

func (a Answer) Field(name string) string { return append(a.Fields(name), "")[0] }

func (f *Client) Holds(target, want string) {
	f.Helper()
	if got := f.Do("GET", target, "").Is(200).Body; got != want {
		f.Errorf("%s holds %d bytes %.40q, want %d bytes %.40q", target, len(got), got, len(want), want)
	}
}
