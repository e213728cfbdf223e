package s3test

import (
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func plusInACopySourceIsASpace(t *testing.T, f *Client) {
	f.Do("PUT", "/box/my%20photo.jpg", "with a space").Is(200)
	f.Do("PUT", "/box/my%2Bphoto.jpg", "with a plus").Is(200)
	for source, want := range map[string]string{
		"my+photo.jpg": "with a space", "my%20photo.jpg": "with a space", "my%2Bphoto.jpg": "with a plus",
	} {
		f.Do("PUT", "/box/copy", "", "X-Amz-Copy-Source", "box/"+source).Is(200)
		f.Holds("/box/copy", want)
	}
}

// Use follows a link with no more than a browser would send.
func (f *Client) Use(method, link, body string, headers ...string) Answer {
	f.Helper()
	r, err := http.NewRequest(method, link, strings.NewReader(body))
	Must(f, err)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Add(headers[i], headers[i+1])
	}
	return f.Send(r)
}

// Link presigns a target with SigV4.
func (f *Client) Link(method, target string) string {
	r, err := http.NewRequest(method, f.URL+target+"&X-Amz-Expires=900", nil)
	Must(f, err)
	link, _, err := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = true }).PresignHTTP(f.Context(),
		aws.Credentials{AccessKeyID: f.Key.ID, SecretAccessKey: f.Key.Secret}, r,
		"UNSIGNED-PAYLOAD", "s3", region, time.Now())
	Must(f, err)
	return link
}

// The queries are those that the two JavaScript SDKs make at their defaults.
func uploadLinks(t *testing.T, f *Client) {
	f.Use("PUT", f.Link("PUT",
		"/box/v3?x-amz-checksum-crc32=AAAAAA%3D%3D&x-amz-sdk-checksum-algorithm=CRC32&x-amz-meta-a=b&x-id=PutObject"),
		"three").Is(200)
	f.Holds("/box/v3", "three")
	f.Use("PUT", f.Link("PUT", "/box/v3?x-amz-checksum-crc32="+url.QueryEscape(ChecksumOf("CRC32", "other"))),
		"changed").Is(400, "BadDigest")

	md5 := ChecksumOf("MD5", "two")
	headers := "Cache-Control=no-cache&Content-Type=image%2Fpng&x-amz-acl=private&x-amz-meta-a=b&Content-MD5=" +
		url.QueryEscape(md5)
	v2 := func(lasts time.Duration) string {
		expires := time.Now().Add(lasts).Unix()
		mac := hmac.New(sha1.New, []byte(f.Key.Secret))
		mac.Write(fmt.Appendf(nil, "PUT\n%s\nimage/png\n%d\nx-amz-acl:private\nx-amz-meta-a:b\n/box/v2", md5, expires))
		return fmt.Sprintf("%s/box/v2?AWSAccessKeyId=%s&Expires=%d&Signature=%s&%s", f.URL, f.Key.ID, expires,
			url.QueryEscape(base64.StdEncoding.EncodeToString(mac.Sum(nil))), headers)
	}
	for _, link := range []string{f.Link("PUT", "/box/v2?"+headers), v2(time.Minute)} {
		f.Do("DELETE", "/box/v2", "").Is(204)
		f.Use("PUT", link, "2").Is(400, "BadDigest")
		f.Use("PUT", link, "two", "X-Amz-Copy-Source", "box/v3").Is(403)
		f.Use("PUT", link+"&acl", "two").Is(403)
		f.Use("PUT", strings.Replace(link, "/v2?", "/v3?", 1), "two").Is(403)
		f.Use("DELETE", link, "").Is(403)
		f.Use("PUT", link, "two", "Content-Type", "application/x-www-form-urlencoded").Is(200)
		got := f.Do("GET", "/box/v2", "").Is(200)
		Equal(t, "stored", fmt.Sprint(got.Body, got.Header["Content-Type"], got.Header["Cache-Control"],
			got.Header["X-Amz-Meta-A"], got.Header["Expires"]), "two[image/png] [no-cache] [b] []")
	}
	f.Use("PUT", v2(-time.Hour), "two").Is(403, "AccessDenied")
	f.Use("PUT", v2(8*24*time.Hour), "two").Is(200)
}

func anUnversionedPrivateBucket(t *testing.T, f *Client) {
	client, box := f.SDK(), aws.String("box")
	for _, key := range []string{"a", "b", "dir/c"} {
		f.Do("PUT", "/box/"+key, "four", "X-Amz-Checksum-Crc32", ChecksumOf("CRC32", "four")).Is(200)
	}
	var listed []string
	pages := sdk.NewListObjectVersionsPaginator(client, &sdk.ListObjectVersionsInput{
		Bucket: box, Delimiter: aws.String("/"), MaxKeys: aws.Int32(1),
	})
	for pages.HasMorePages() {
		page, err := pages.NextPage(t.Context())
		Must(t, err)
		for _, v := range page.Versions {
			listed = append(listed, fmt.Sprintf("%s %s %t %d", *v.Key, *v.VersionId, *v.IsLatest, *v.Size))
		}
		for _, p := range page.CommonPrefixes {
			listed = append(listed, *p.Prefix)
		}
	}
	Equal(t, "versions", strings.Join(listed, ", "), "a null true 4, b null true 4, dir/")

	f.Do("PUT", "/box?acl", "", "X-Amz-Acl", "private").Is(200)
	f.Do("PUT", "/box/a?acl", f.Do("GET", "/box/a?acl", "").Body).Is(200)
	f.Do("PUT", "/box/a?acl", strings.Replace(f.Do("GET", "/box/a?acl", "").Body, "FULL_CONTROL", "READ", 1)).Is(501)
	f.Do("PUT", "/box/a?acl", "", "X-Amz-Acl", "public-read").Is(501)
	f.Do("PUT", "/box/a?acl", "new").Is(400, "MalformedACLError")
	f.Do("PUT", "/box/none?acl", "", "X-Amz-Acl", "private").Is(404, "NoSuchKey")
	f.Do("GET", "/box?policy", "").Is(404, "NoSuchBucketPolicy")
	f.Do("GET", "/none?policy", "").Is(404, "NoSuchBucket")
	f.Holds("/box/a", "four")

	got, err := client.GetObjectAttributes(t.Context(), &sdk.GetObjectAttributesInput{
		Bucket: box, Key: aws.String("a"), ObjectAttributes: []types.ObjectAttributes{
			"ObjectSize", "Checksum", "ObjectParts",
		},
	})
	Must(t, err)
	Equal(t, "attributes", fmt.Sprintln(*got.ObjectSize, *got.Checksum.ChecksumCRC32, got.ETag, got.ObjectParts),
		fmt.Sprintln(4, ChecksumOf("CRC32", "four"), nil, nil))
}

func detailsOfTheReference(t *testing.T, f *Client) {
	etag := f.Do("PUT", "/box/a", "text", "Cache-Control", "max-age=60", "X-Amz-Checksum-Crc32",
		ChecksumOf("CRC32", "text")).Header.Get("ETag")
	Equal(t, "a 304's Cache-Control",
		f.Do("GET", "/box/a", "", "If-None-Match", etag).Is(304).Header.Get("Cache-Control"), "max-age=60")

	copied := f.Do("PUT", "/box/b", "", "X-Amz-Copy-Source", "box/a", "X-Amz-Checksum-Algorithm", "SHA256").Is(200)
	Equal(t, "a copy's new checksum", copied.Field("ChecksumSHA256"), ChecksumOf("SHA256", "text"))
	kept := f.Do("HEAD", "/box/b", "", "X-Amz-Checksum-Mode", "ENABLED").Header
	Equal(t, "the checksums kept", kept.Get("X-Amz-Checksum-Crc32")+kept.Get("X-Amz-Checksum-Sha256"),
		ChecksumOf("SHA256", "text"))

	missing := f.Do("GET", "/box/%3Cnone%3E", "").Is(404, "NoSuchKey")
	Equal(t, "the error's subject", missing.Field("BucketName")+" "+missing.Field("Key"), "box <none>")
	id := missing.Header.Get("X-Amz-Request-Id")
	Equal(t, "the request's id", id != "" && id == missing.Field("RequestId"), true)
	f.Do("PATCH", "/box/a", "new").Is(405, "MethodNotAllowed")
	for _, name := range []string{"a.-b", "a-.b", "xn--abc", "abc-s3alias", "abc--x-s3"} {
		f.Do("PUT", "/"+name, "").Is(400, "InvalidBucketName")
	}

	upload := "/box/c?uploadId=" +
		f.Do("POST", "/box/c?uploads", "", "X-Amz-Checksum-Algorithm", "CRC64NVME").Field("UploadId")
	f.Do("PUT", upload+"&partNumber=1", "part", "X-Amz-Checksum-Crc64nvme", ChecksumOf("CRC64NVME", "part")).Is(200)
	for range 2 {
		Equal(t, "a Complete's checksum", f.Do("POST", upload,
			completing(1, "part")).Is(200).Field("ChecksumCRC64NVME"), ChecksumOf("CRC64NVME", "part"))
	}
	parts := f.Do("GET", "/box/c?attributes", "", "X-Amz-Object-Attributes", "ObjectParts").Is(200)
	Equal(t, "its parts", fmt.Sprint(parts.Fields("PartsCount"), parts.Fields("Size"), parts.Fields("IsTruncated")),
		"[1] [4] [false]")
}

func crossOriginRules(t *testing.T, f *Client) {
	const page = "https://app.example.org"
	ask := func(bucket, origin, method, headers string) Answer {
		return f.Use("OPTIONS", f.URL+"/"+bucket+"/a", "", "Origin", origin, "Access-Control-Request-Method", method,
			"Access-Control-Request-Headers", headers)
	}
	put := func() http.Header {
		return f.Use("PUT", f.Link("PUT", "/box/a?x-id=PutObject"), "text", "Origin", page).Is(200).Header
	}
	ask("box", page, "PUT", "").Is(403, "AccessForbidden")
	ask("none", page, "PUT", "").Is(403, "AccessForbidden")
	f.Do("GET", "/box?cors", "").Is(404, "NoSuchCORSConfiguration")
	Equal(t, "allowed by default", put().Get("Access-Control-Allow-Origin"), "")

	rules := "<CORSConfiguration><CORSRule><AllowedOrigin>https://*.example.org</AllowedOrigin><AllowedMethod>PUT</AllowedMethod><AllowedHeader>content-*</AllowedHeader><ExposeHeader>ETag</ExposeHeader><MaxAgeSeconds>60</MaxAgeSeconds></CORSRule></CORSConfiguration>"
	f.Do("PUT", "/box?cors", strings.Replace(rules, "PUT", "PATCH", 1)).Is(400, "InvalidRequest")
	f.Do("PUT", "/none?cors", rules).Is(404, "NoSuchBucket")
	f.Do("PUT", "/box?cors", rules).Is(200)
	Equal(t, "the rules", f.Do("GET", "/box?cors", "").Is(200).Field("AllowedOrigin"), "https://*.example.org")
	allowed := ask("box", page, "PUT", "Content-Type").Is(200).Header
	Equal(t, "preflight", fmt.Sprint(allowed["Access-Control-Allow-Origin"], allowed["Access-Control-Allow-Headers"],
		allowed["Access-Control-Max-Age"]), "["+page+"] [Content-Type] [60]")
	Equal(t, "exposed", put().Get("Access-Control-Expose-Headers"), "ETag")
	ask("box", page+".elsewhere.test", "PUT", "").Is(403)
	ask("box", page, "DELETE", "").Is(403)
	ask("box", page, "PUT", "x-amz-acl").Is(403)
	f.Use("PUT", f.URL+"/box/a", "unsigned", "Origin", page).Is(403, "AccessDenied")
	Equal(t, "objects", fmt.Sprint(f.Do("GET", "/box", "").Fields("Key")), "[a]")

	f.Do("DELETE", "/box?cors", "").Is(204)
	ask("box", page, "PUT", "").Is(403)

	f.Do("PUT", "/box?cors", rules).Is(200)
	f.Wipe()
	f.Do("PUT", "/box", "").Is(200)
	ask("box", page, "PUT", "").Is(403)
}
