package s3test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"

	"keyroute.example/keyroute/internal/config"
)

func signatureCoversTheRequest(t *testing.T, f *Client) {
	f.Do("PUT", "/box/a", "old").Is(200)
	for name, c := range map[string]struct {
		change func(*http.Request)
		status int
		code   string
	}{
		"unsigned": {func(r *http.Request) { r.Header.Del("Authorization") }, 403, "AccessDenied"},
		"version 2": {
			func(r *http.Request) { r.Header.Set("Authorization", "AWS full:abc") }, 403, "AccessDenied",
		},
		"other method":   {func(r *http.Request) { r.Method = "DELETE" }, 403, "SignatureDoesNotMatch"},
		"other key":      {func(r *http.Request) { r.URL.Path = "/box/b" }, 403, "SignatureDoesNotMatch"},
		"other host":     {func(r *http.Request) { r.Host = "other.localhost" }, 403, "SignatureDoesNotMatch"},
		"new parameter":  {func(r *http.Request) { r.URL.RawQuery = "x-id=1" }, 403, "SignatureDoesNotMatch"},
		"changed header": {func(r *http.Request) { r.Header.Set("X-Amz-Meta-A", "2") }, 403, "SignatureDoesNotMatch"},
		"new header":     {func(r *http.Request) { r.Header.Set("X-Amz-Meta-B", "2") }, 403, "AccessDenied"},
		"wrong secret": {
			func(r *http.Request) { Sign(t, r, config.S3Key{ID: f.Key.ID, Secret: "x"}, time.Now()) }, 403,
			"SignatureDoesNotMatch",
		},
		"unknown key": {
			func(r *http.Request) { Sign(t, r, config.S3Key{ID: "x", Secret: "x"}, time.Now()) }, 403,
			"InvalidAccessKeyId",
		},
		"old": {
			func(r *http.Request) { Sign(t, r, f.Key, time.Now().Add(-time.Hour)) }, 403, "RequestTimeTooSkewed",
		},
		"early": {
			func(r *http.Request) { Sign(t, r, f.Key, time.Now().Add(time.Hour)) }, 403, "RequestTimeTooSkewed",
		},
	} {
		r := f.Request("PUT", "/box/a", "new", "X-Amz-Meta-A", "1")
		c.change(r)
		a := f.Send(r)
		a.What = name
		a.Is(c.status, c.code)
	}
	f.Holds("/box/a", "old")
	f.Do("PUT", "/box/a", "new", "X-Amz-Meta-A", "runs   of  spaces", "X-Amz-Meta-A", "twice").Is(200)
}

func presignedURLs(t *testing.T, f *Client) {
	presigner := sdk.NewPresignClient(f.SDK())
	use := func(method, url, body string, header http.Header) Answer {
		r, err := http.NewRequest(method, url, strings.NewReader(body))
		Must(t, err)
		r.Header = header.Clone()
		return f.Send(r)
	}
	bucket, key := aws.String("box"), aws.String("a b+c/é")
	put, err := presigner.PresignPutObject(t.Context(), &sdk.PutObjectInput{
		Bucket: bucket, Key: key, Metadata: map[string]string{"who": "me"},
	})
	Must(t, err)
	use("PUT", put.URL, "content", put.SignedHeader).Is(200)

	get, err := presigner.PresignGetObject(t.Context(), &sdk.GetObjectInput{
		Bucket: bucket, Key: key, ResponseContentType: aws.String("text/html"),
	})
	Must(t, err)
	a := use("GET", get.URL, "", http.Header{}).Is(200)
	Equal(t, "body", a.Body, "content")
	Equal(t, "metadata", a.Header.Get("X-Amz-Meta-Who"), "me")
	Equal(t, "type", a.Header.Get("Content-Type"), "text/html")
	Equal(t, "sandboxed", strings.HasPrefix(a.Header.Get("Content-Security-Policy"), "sandbox;"), true)
	Equal(t, "sniffing", a.Header.Get("X-Content-Type-Options"), "nosniff")

	use("DELETE", get.URL, "", http.Header{}).Is(403)
	use("GET", strings.Replace(get.URL, "X-Amz-Expires=900", "X-Amz-Expires=901", 1), "", http.Header{}).Is(403)
	put.SignedHeader.Set("X-Amz-Copy-Source", "box/other")
	use("PUT", put.URL, "", put.SignedHeader).Is(403, "AccessDenied")
}
