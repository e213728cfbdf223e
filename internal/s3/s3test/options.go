package s3test

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	sdk "github.com/aws/aws-sdk-go-v2/service/s3"
)

// Tagging is the document for tags, given as keys and values in turn.
func Tagging(tags ...string) string {
	var set strings.Builder
	for i := 0; i < len(tags); i += 2 {
		fmt.Fprintf(&set, "<Tag><Key>%s</Key><Value>%s</Value></Tag>", tags[i], tags[i+1])
	}
	return "<Tagging><TagSet>" + set.String() + "</TagSet></Tagging>"
}

// Tags reads tags, and returns them as "a=1 b=2".
func (f *Client) Tags(target string) string {
	f.Helper()
	answer := f.Do("GET", target, "").Is(200)
	pairs := answer.Fields("Key")
	for i, value := range answer.Fields("Value") {
		pairs[i] += "=" + value
	}
	return strings.Join(pairs, " ")
}

func bucketTags(t *testing.T, f *Client) {
	f.Do("GET", "/box?tagging", "").Is(404, "NoSuchTagSet")
	f.Do("PUT", "/box?tagging", Tagging("für", "a&amp;b=c", "empty", "")).Is(204)
	f.Do("PUT", "/box?tagging", Tagging("a", "1", "a", "2")).Is(400, "InvalidTag")
	f.Do("PUT", "/box?tagging", "<Tagging/>").Is(400, "MalformedXML")
	Equal(t, "tags", f.Tags("/box?tagging"), "empty= für=a&b=c")
	f.Do("DELETE", "/box?tagging", "").Is(204)
	f.Do("GET", "/box?tagging", "").Is(404, "NoSuchTagSet")

	tags := "<Tags><Tag><Key>a</Key><Value>1</Value></Tag></Tags>"
	f.Do("PUT", "/tagged", "<CreateBucketConfiguration>"+tags+"</CreateBucketConfiguration>").Is(200)
	Equal(t, "a new bucket's tags", f.Tags("/tagged?tagging"), "a=1")
	f.Do("DELETE", "/tagged", "").Is(204)
	f.Do("PUT", "/tagged", "").Is(200)
	f.Do("GET", "/tagged?tagging", "").Is(404, "NoSuchTagSet")
}

func objectTags(t *testing.T, f *Client) {
	f.Do("PUT", "/box/a", "text", "X-Amz-Tagging", "b=x+y&a").Is(200)
	for _, bad := range []string{
		"a=1&a=2", "a=%zz", "a=%01", "aws:a=1", "=1", "a=" + strings.Repeat("v", 257), "a&b&c&d&e&f&g&h&i&j&k",
	} {
		f.Do("PUT", "/box/a", "other", "X-Amz-Tagging", bad).Is(400)
	}
	Equal(t, "tags", f.Tags("/box/a?tagging"), "a= b=x y")
	Equal(t, "their count", f.Do("HEAD", "/box/a", "").Header.Get("X-Amz-Tagging-Count"), "2")

	for _, metadata := range []string{"COPY", "REPLACE"} {
		for directive, want := range map[string]string{"COPY": "a= b=x y", "REPLACE": "c=3"} {
			f.Do("PUT", "/box/b", "", "X-Amz-Copy-Source", "box/a", "X-Amz-Metadata-Directive", metadata,
				"X-Amz-Tagging-Directive", directive, "X-Amz-Tagging", "c=3").Is(200)
			Equal(t, "a copy's tags", f.Tags("/box/b?tagging"), want)
		}
	}
	f.Do("PUT", "/box/b", "new").Is(200)
	Equal(t, "tags after an overwrite", f.Tags("/box/b?tagging"), "")
}

func harmlessOptions(t *testing.T, f *Client) {
	const encryption = "X-Amz-Server-Side-Encryption"
	put := f.Do("PUT", "/box/a", "text", encryption, "AES256", "X-Amz-Storage-Class", "STANDARD_IA",
		"X-Amz-Expected-Bucket-Owner", "111122223333").Is(200)
	Equal(t, "a PUT's encryption", put.Header.Get(encryption), "AES256")
	Equal(t, "a HEAD's encryption", f.Do("HEAD", "/box/a", "").Header.Get(encryption), "AES256")
	f.Do("PUT", "/box/a", "other", encryption, "aws:kms").Is(501)
	f.Do("PUT", "/box/a", "other", encryption, "rot13").Is(400, "InvalidArgument")
	f.Holds("/box/a", "text")

	for setting, change := range map[string][2]string{
		"encryption":        {"AES256", "aws:kms"},
		"publicAccessBlock": {"true", "false"},
		"ownershipControls": {"BucketOwnerEnforced", "ObjectWriter"},
		"requestPayment":    {"BucketOwner", "Requester"},
	} {
		asItIs := f.Do("GET", "/box?"+setting, "").Is(200).Body
		f.Do("PUT", "/box?"+setting, asItIs).Is(200)
		f.Do("PUT", "/none?"+setting, asItIs).Is(404, "NoSuchBucket")
		f.Do("PUT", "/box?"+setting, strings.Replace(asItIs, change[0], change[1], 1)).Is(501)
	}
}

func checksumsOfParts(t *testing.T, f *Client) {
	contents := []string{Random(5 << 20), "the end"}
	f.Do("PUT", "/box/source", contents[1]).Is(200)
	id := f.Do("POST", "/box/a?uploads", "", "X-Amz-Checksum-Algorithm", "SHA256").Is(200).Field("UploadId")
	upload := "/box/a?uploadId=" + id
	sent := f.Do("PUT", upload+"&partNumber=1", contents[0]).Is(200)
	copied := f.Do("PUT", upload+"&partNumber=7", "", "X-Amz-Copy-Source", "box/source").Is(200)
	Equal(t, "a copied part's", copied.Field("ChecksumSHA256"), ChecksumOf("SHA256", contents[1]))
	const part = "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>"
	parts := fmt.Sprintf(part+part, 1, sent.Header.Get("ETag"), 7, copied.Field("ETag"))
	f.Do("POST", upload, "<CompleteMultipartUpload>"+parts+"</CompleteMultipartUpload>").Is(200)
	f.Do("PUT", "/box/b", "", "X-Amz-Copy-Source", "box/a", "X-Amz-Metadata-Directive", "REPLACE").Is(200)

	var sums []string
	for i, content := range contents {
		sums = append(sums, ChecksumOf("SHA256", content))
		got, err := f.SDK().GetObject(t.Context(), &sdk.GetObjectInput{
			Bucket: aws.String("box"), Key: aws.String("a"), PartNumber: aws.Int32(int32(i + 1)),
			ChecksumMode: "ENABLED",
		})
		Must(t, err)
		Equal(t, "a part's", aws.ToString(got.ChecksumSHA256), sums[i])
		_, err = io.Copy(io.Discard, got.Body) // which the SDK checks
		Must(t, err)
	}
	described := f.Do("GET", "/box/b?attributes", "", "X-Amz-Object-Attributes", "ObjectParts").Is(200)
	Equal(t, "those of a copy's parts", fmt.Sprint(described.Fields("ChecksumSHA256")), fmt.Sprint(sums))
}
