package s3test

import (
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func etagOf(content string) string { return fmt.Sprintf(`"%x"`, md5.Sum([]byte(content))) }

func buckets(t *testing.T, f *Client) {
	for _, name := range []string{"ab", "Upper", "a_b", "a..b", "-ab", "192.0.2.1", strings.Repeat("a", 64)} {
		f.Do("PUT", "/"+name, "").Is(400, "InvalidBucketName")
	}
	f.Do("PUT", "/new/", "<CreateBucketConfiguration/>").Is(200)
	f.Do("PUT", "/new", "").Is(409, "BucketAlreadyOwnedByYou")
	f.Do("HEAD", "/new", "").Is(200)
	Equal(t, "location", f.Do("GET", "/new?location", "").Field("LocationConstraint"), region)
	Equal(t, "buckets", fmt.Sprint(f.Do("GET", "/", "").Fields("Name")), "[box new]")
	token := f.Do("GET", "/?max-buckets=1", "").Field("ContinuationToken")
	Equal(t, "second page", fmt.Sprint(f.Do("GET", "/?continuation-token="+token, "").Fields("Name")), "[new]")

	r := f.Request("PUT", "/a/b", "by host name")
	r.Host = "new.localhost:1"
	Sign(t, r, f.Key, time.Now())
	f.Send(r).Is(200)
	f.Holds("/new/a/b", "by host name")

	f.Do("DELETE", "/new", "").Is(409, "BucketNotEmpty")
	f.Do("DELETE", "/new/a/b", "").Is(204)
	f.Do("DELETE", "/new/a/b", "").Is(204)
	f.Do("DELETE", "/new", "").Is(204)
	f.Do("GET", "/new", "").Is(404, "NoSuchBucket")
}

func keysAreOpaque(t *testing.T, f *Client) {
	keys := []string{
		"a", "a/", "a//b", "a/../b", "a/./b", "/a", ".", "..", "a b", "a+b", "a%2Fb", "a?b#c",
		"a;b=c&d", `<a href="b">`, "tab\tline\nreturn\r", "\x00\x01", "é", "e\u0301", "😀", `a\b`, " ",
		strings.Repeat("k", 1024),
	}
	client, bucket := f.SDK(), aws.String("box")
	for _, key := range keys {
		_, err := client.PutObject(t.Context(), &sdk.PutObjectInput{
			Bucket: bucket, Key: &key, Body: strings.NewReader(key),
		})
		Must(t, err)
	}
	var listed []string
	pages := sdk.NewListObjectsV2Paginator(client, &sdk.ListObjectsV2Input{
		Bucket: bucket, MaxKeys: aws.Int32(3), EncodingType: types.EncodingTypeUrl,
	})
	for pages.HasMorePages() {
		page, err := pages.NextPage(t.Context())
		Must(t, err)
		for _, o := range page.Contents {
			key, err := url.QueryUnescape(*o.Key)
			Must(t, err)
			listed = append(listed, key)
			Equal(t, "ETag", *o.ETag, etagOf(key))
			got, err := client.GetObject(t.Context(), &sdk.GetObjectInput{Bucket: bucket, Key: &key})
			Must(t, err)
			content, err := io.ReadAll(got.Body)
			Must(t, err)
			Equal(t, "content", string(content), key)
		}
	}
	slices.Sort(keys)
	if !slices.Equal(listed, keys) {
		t.Errorf("listed %q, want %q", listed, keys)
	}
	Equal(t, "unencoded", f.Do("GET", "/box?prefix=tab", "").Field("Key"), "tab\tline\nreturn\r")
	Equal(t, "unencoded", f.Do("GET", "/box?prefix=%3C", "").Field("Key"), `<a href="b">`)
	f.Do("PUT", "/box/"+strings.Repeat("k", 1025), "").Is(400, "KeyTooLongError")
}

func listings(t *testing.T, f *Client) {
	for _, key := range []string{"a", "d/1", "d/2", "d/e/3", "d0", "f/4", "z"} {
		f.Do("PUT", "/box/"+key, "").Is(200)
	}
	for query, want := range map[string]string{
		"":                                       "[a d/1 d/2 d/e/3 d0 f/4 z] [] false ",
		"delimiter=/":                            "[a d0 z] [d/ f/] false ",
		"delimiter=/&prefix=d/":                  "[d/1 d/2] [d/e/] false ",
		"delimiter=/&max-keys=2":                 "[a] [d/] true d/",
		"delimiter=/&max-keys=2&marker=d/":       "[d0] [f/] true f/",
		"max-keys=0":                             "[] [] false ",
		"max-keys=7":                             "[a d/1 d/2 d/e/3 d0 f/4 z] [] false ",
		"list-type=2&start-after=d/2&delimiter=": "[d/e/3 d0 f/4 z] [] false ",
		"list-type=2&prefix=none":                "[] [] false ",
	} {
		a := f.Do("GET", "/box?"+query, "").Is(200)
		Equal(t, query, fmt.Sprint(a.Fields("Key"), a.Fields("Prefix")[1:], " ", a.Field("IsTruncated"), " ",
			a.Field("NextMarker")), want)
	}
	for _, query := range []string{
		"max-keys=-1", "max-keys=x", "encoding-type=x", "list-type=3", "list-type=2&continuation-token=*",
	} {
		f.Do("GET", "/box?"+query, "").Is(400, "InvalidArgument")
	}
}

func ranges(t *testing.T, f *Client) {
	f.Do("PUT", "/box/a", "0123456789").Is(200)
	f.Do("PUT", "/box/empty", "").Is(200)
	for header, want := range map[string]string{
		"bytes=2-4": "206 bytes 2-4/10 234", "bytes=7-": "206 bytes 7-9/10 789", "bytes=-2": "206 bytes 8-9/10 89",
		"bytes=9-9": "206 bytes 9-9/10 9", "bytes=8-99999999999999999999": "206 bytes 8-9/10 89",
		"bytes=-11": "206 bytes 0-9/10 0123456789",
		"bytes=4-2": "200  0123456789", "bytes=0-1,4-5": "200  0123456789", "lines=1-2": "200  0123456789",
		"bytes=-": "200  0123456789",
	} {
		a := f.Do("GET", "/box/a", "", "Range", header)
		Equal(t, header, fmt.Sprint(a.Status, " ", a.Header.Get("Content-Range"), " ", a.Body), want)
	}
	f.Do("GET", "/box/a", "", "Range", "bytes=10-").Is(416, "InvalidRange")
	f.Do("GET", "/box/a", "", "Range", "bytes=-0").Is(416, "InvalidRange")
	f.Do("GET", "/box/empty", "", "Range", "bytes=0-0").Is(416, "InvalidRange")
	f.Holds("/box/empty", "")
	Equal(t, "HEAD", f.Do("HEAD", "/box/a", "", "Range", "bytes=2-4").Is(206).Header.Get("Content-Length"), "3")
}

// conditionalReads has a key of its own. One that an earlier check deleted in this very second would get no 304 for a
// date.
func conditionalReads(t *testing.T, f *Client) {
	etag := f.Do("PUT", "/box/dated", "content").Header.Get("ETag")
	modified := f.Do("HEAD", "/box/dated", "").Header.Get("Last-Modified")
	past := time.Now().Add(-time.Hour).UTC().Format(http.TimeFormat)
	for _, c := range []struct {
		status  int
		headers []string
	}{
		{200, []string{"If-Match", `"x", ` + etag}},
		{200, []string{"If-Match", "*"}},
		{412, []string{"If-Match", `"x"`}},
		{304, []string{"If-None-Match", etag}},
		{200, []string{"If-None-Match", `"x"`, "If-Modified-Since", modified}},
		{304, []string{"If-Modified-Since", modified}},
		{200, []string{"If-Modified-Since", past}},
		{412, []string{"If-Unmodified-Since", past}},
		{200, []string{"If-Unmodified-Since", past, "If-Match", etag}},
		{206, []string{"If-Range", etag, "Range", "bytes=1-"}},
		{200, []string{"If-Range", `"x"`, "Range", "bytes=1-"}},
	} {
		Equal(t, fmt.Sprint(c.headers), f.Do("GET", "/box/dated", "", c.headers...).Status, c.status)
		Equal(t, fmt.Sprint(c.headers), f.Do("HEAD", "/box/dated", "", c.headers...).Status, c.status)
	}
}

func metadataAndCopies(t *testing.T, f *Client) {
	f.Do("PUT", "/other", "").Is(200)
	f.Do("PUT", "/box/a%20b", "content", "Content-Type", "text/plain", "X-Amz-Meta-Who", "Zoë", "Cache-Control",
		"no-store").Is(200)
	describe := func(target string) string {
		f.Holds(target, "content")
		h := f.Do("HEAD", target, "").Header
		return strings.Join([]string{h.Get("Content-Type"), h.Get("X-Amz-Meta-Who"), h.Get("Cache-Control")}, "|")
	}
	source := []string{"X-Amz-Copy-Source", "/box/a%20b", "X-Amz-Object-Annotation-Directive", "EXCLUDE"}
	for _, target := range []string{"/box/b", "/other/b"} {
		Equal(t, "ETag", f.Do("PUT", target, "", source...).Is(200).Field("ETag"), etagOf("content"))
		Equal(t, target, describe(target), "text/plain|Zoë|no-store")
	}
	f.Do("PUT", "/box/a%20b", "", source...).Is(400, "InvalidRequest")
	f.Do("PUT", "/box/a%20b", "", append(source, "X-Amz-Metadata-Directive", "REPLACE", "X-Amz-Meta-Who",
		"me")...).Is(200)
	Equal(t, "replaced", describe("/box/a%20b"), "binary/octet-stream|me|")
	f.Do("PUT", "/box/c", "", append(source, "X-Amz-Copy-Source-If-Match", `"x"`)...).Is(412)
	f.Do("PUT", "/box/c", "", append(source, "X-Amz-Copy-Source-If-None-Match", etagOf("content"))...).Is(412)
	f.Do("PUT", "/box/c", "", "X-Amz-Copy-Source", "box/absent").Is(404, "NoSuchKey")
	f.Do("PUT", "/box/c", "", "X-Amz-Copy-Source", "").Is(400, "InvalidArgument")
	f.Do("PUT", "/box/c", "", "X-Amz-Meta-Big", strings.Repeat("x", 2046)).Is(400, "MetadataTooLarge")
	f.Do("HEAD", "/box/c", "").Is(404)
}

func batchDelete(t *testing.T, f *Client) {
	for _, key := range []string{"a", "%20b%26", "c"} {
		f.Do("PUT", "/box/"+key, "x").Is(200)
	}
	batch := func(objects string, headers ...string) Answer {
		return f.Do("POST", "/box?delete", "<Delete>"+objects+"</Delete>", headers...)
	}
	c := "<Object><Key>c</Key></Object>"
	batch(c, "Content-MD5", ChecksumOf("MD5", "other")).Is(400, "BadDigest")
	batch(strings.Repeat(c, 1001)).Is(400, "MalformedXML")
	batch(c+"<Object>").Is(400, "MalformedXML")
	batch(c+strings.Repeat(" ", 4<<20)).Is(400, "EntityTooLarge")
	batch("<Object><Key>c</Key><ETag>x</ETag></Object><Quiet>true</Quiet>").Is(200, "PreconditionFailed")
	batch("<Object><Key>c</Key><ETag/></Object>").Is(400)
	batch("<Object><Key>c</Key><Size>1</Size></Object>").Is(501)
	batch("<Object><Key>c</Key><VersionId>1</VersionId></Object>").Is(200, "InvalidArgument")
	etag := f.Do("PUT", "/box/d", "x").Header.Get("ETag")
	batch("<Object><Key>d</Key><ETag>"+etag+"</ETag></Object>").Is(200, "")
	deleted := batch("<Object><Key>a</Key></Object><Object><Key> " +
		"b&amp;</Key></Object><Object><Key>absent</Key></Object>").Is(200)
	Equal(t, "deleted", len(deleted.Fields("Key")), 3)
	Equal(t, "left", fmt.Sprint(f.Do("GET", "/box", "").Fields("Key")), "[c]")
}

func unsupportedRequestsChangeNothing(t *testing.T, f *Client) {
	f.Do("PUT", "/box/a", "old").Is(200)
	for _, call := range []string{
		"PUT /box/a?renameObject", "PUT /box/a?partNumber=1", "PUT /box/a?versionId=null", "PUT /box/a?future=1",
		"DELETE /box/a?retention", "DELETE /box/a?legal-hold", "GET /box/a?torrent", "POST /box/a?restore", "POST /box",
		"PUT /box?replication", "PUT /new?policy", "DELETE /box?versioning",
	} {
		method, target, _ := strings.Cut(call, " ")
		f.Do(method, target, "new").Is(501, "NotImplemented")
	}
	for name, value := range map[string]string{
		"If-Unmodified-Since": "Mon, 02 Jan 2006 15:04:05 GMT", "Content-Range": "bytes 0-2/9",
		"X-Amz-Write-Offset-Bytes": "3", "X-Amz-Acl": "public-read", "X-Amz-Grant-Read": "id=a",
		"X-Amz-Storage-Class": "GLACIER", "X-Amz-Mfa": "device 123456",
		"X-Amz-Server-Side-Encryption-Customer-Algorithm": "AES256", "X-Amz-Checksum-Future": "x",
		"X-Amz-Copy-Source-Range": "bytes=0-1", "X-Amz-If-Match-Size": "3",
	} {
		f.Do("PUT", "/box/a", "new", name, value).Is(501, "NotImplemented")
		f.Do("DELETE", "/box/a", "", name, value).Is(501, "NotImplemented")
	}
	f.Do("PUT", "/box/a", "new", "X-Amz-Content-Sha256", "STREAMING-AWS4-ECDSA-P256-SHA256-PAYLOAD").Is(501)
	f.Holds("/box/a", "old")
	f.Do("HEAD", "/new", "").Is(404)
}
