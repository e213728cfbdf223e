package s3

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"net/http"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/s3/s3test"
	"keyroute.example/keyroute/internal/seal"
)

func signV2(text string) string {
	mac := hmac.New(sha1.New, []byte(fullKey.Secret))
	mac.Write([]byte(text))
	return base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// A form does not say how long its file is.
func TestAPostedFileMayEndAnywhereInABlock(t *testing.T) {
	t.Parallel()
	f := setup(t)
	for _, edge := range []int{1, seal.PlainChunk, format.PlainBlock, 2 * format.PlainBlock} {
		for size := edge - 1; size <= edge+1; size++ {
			for _, most := range []int{size, 1 << 30} {
				form := f.SignForm("k", []any{"content-length-range", size, most})
				f.Post("box", form.Encode(t, random(size))).Is(204)
				f.Holds("/box/k", random(size))
			}
		}
	}
}

func TestAFormThatIsCutShortStoresNoPartOfItsFile(t *testing.T) {
	t.Parallel()
	f := setup(t)
	content := "begins\r\n--between-the-fields-not-quite\r\nends"
	body := f.SignForm("k").Encode(t, content)
	for length := strings.Index(string(body), "filename"); length < strings.Index(string(body), "ends\r\n")+20; length++ {
		f.Post("box", body[:length]).Is(400)
	}
	f.Do("HEAD", "/box/k", "").Is(404)
}

func TestAFormDoesOnlyWhatItsPolicyAndItsKeyAllow(t *testing.T) {
	t.Parallel()
	f := setup(t)
	f.Do("PUT", "/other", "").Is(200)
	f.Do("PUT", "/box/k", "old").Is(200)
	anything := func(field string) []any { return []any{"starts-with", "$" + field, ""} }
	byHand := func(policy string) s3test.Form {
		encoded := base64.StdEncoding.EncodeToString([]byte(policy))
		return s3test.Form{"key": "k", "policy": encoded, "AWSAccessKeyId": fullKey.ID, "signature": signV2(encoded)}
	}
	const sound = `{"expiration": "2200-01-01T00:00:00.000Z", "conditions": [{"bucket": "box"}, ["eq", "$key", "k"]]}`
	plain := f.SignForm("k")
	images := f.SignForm("k", []any{"starts-with", "$content-type", "image/"})
	for name, c := range map[string]struct {
		form   s3test.Form
		status int
	}{
		"unsigned":             {s3test.Form{"key": "k"}, 403},
		"another key":          {f.SignForm("j").With("key", "k"), 403},
		"another policy":       {plain.With("policy", f.SignForm("k", anything("acl"))["policy"]), 403},
		"an extra field":       {plain.With("x-amz-meta-a", "b"), 403},
		"a field twice":        {plain.With("KEY", "k"), 400},
		"a list of types":      {images.With("content-type", "image/png, text/html"), 403},
		"a missing field":      {images, 403},
		"a read-only key":      {f.as(readKey).SignForm("k"), 403},
		"another bucket's key": {f.as(limitedKey).SignForm("k"), 403},
		"too large":            {f.SignForm("k", []any{"content-length-range", 0, 2}), 400},
		"too small":            {f.SignForm("k", []any{"content-length-range", "4", "9"}), 400},
		"endless fields":       {plain.With("x-ignore-me", strings.Repeat("x", 100<<10)), 400},
		"expired":              {byHand(strings.Replace(sound, "2200", "2020", 1)), 403},
		"for any bucket":       {byHand(strings.Replace(sound, `{"bucket": "box"}, `, "", 1)), 403},
		"a strange condition":  {byHand(strings.Replace(sound, "eq", "ends-with", 1)), 400},
		"public":               {f.SignForm("k", anything("acl")).With("acl", "public-read"), 501},
		"a copy":               {f.SignForm("k", anything("x-amz-copy-source")).With("x-amz-copy-source", "box/j"), 501},
		"damaged":              {f.SignForm("k", anything("x-amz-checksum-crc32")).With("x-amz-checksum-crc32", "AAAAAA=="), 400},
	} {
		answer := f.Post("box", c.form.Encode(t, "new"))
		answer.What = name
		answer.Is(c.status)
	}
	f.Post("other", plain.With("bucket", "box").Encode(t, "new")).Is(403)
	f.Post("box", plain.Encode(t, "new"), "If-None-Match", "*").Is(501)
	f.Holds("/box/k", "old")
	f.Post("box", byHand(sound).Encode(t, "new")).Is(204)
	f.Holds("/box/k", "new")
}

func TestAFormSendsTheBrowserOnOnlyToAWebAddress(t *testing.T) {
	t.Parallel()
	f := setup(t)
	f.HTTP.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	form := f.SignForm("a&b", []any{"starts-with", "$success_action_redirect", ""})
	sent := f.Post("box", form.With("success_action_redirect", "http://localhost/done?n=1#top").Encode(t, "")).Is(303)
	equal(t, "the page", sent.Header.Get("Location"),
		"http://localhost/done?n=1&bucket=box&key=a%26b&etag=%22d41d8cd98f00b204e9800998ecf8427e%22#top")
	f.Post("box", form.With("success_action_redirect", "javascript:alert(1)").Encode(t, "")).Is(204)
}

func TestAVersion2SignatureInAHeader(t *testing.T) {
	t.Parallel()
	f := setup(t)
	signed := "/box/k"
	send := func(at time.Time, target, by string) s3test.Answer {
		r, err := http.NewRequest("PUT", f.URL+target, strings.NewReader("by "+by))
		must(t, err)
		date := at.UTC().Format(http.TimeFormat)
		r.Header.Set("Date", date)
		r.Header.Set("X-Amz-Meta-By", by)
		r.Header.Set("Authorization", "AWS full:"+signV2("PUT\n\n\n"+date+"\nx-amz-meta-by:ann\n"+signed))
		return f.Send(r)
	}
	send(time.Now(), "/box/k", "ann").Is(200)
	send(time.Now(), "/box/k", "eve").Is(403, "SignatureDoesNotMatch")
	send(time.Now(), "/box/k?acl", "ann").Is(403, "SignatureDoesNotMatch")
	send(time.Now().Add(-time.Hour), "/box/k", "ann").Is(403, "RequestTimeTooSkewed")
	f.Holds("/box/k", "by ann")
	signed = "/box/k/"
	send(time.Now(), "/box/k", "ann").Is(403, "SignatureDoesNotMatch")
	signed = "/box/?acl"
	send(time.Now(), "/box?acl", "ann").Is(400, "MalformedACLError")
}
