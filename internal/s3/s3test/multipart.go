package s3test

import (
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
)

const minPartSize = 5 << 20

// completing lists parts, given as numbers and contents in turn.
func completing(parts ...any) string {
	list := "<CompleteMultipartUpload>"
	for i := 0; i < len(parts); i += 2 {
		list += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", parts[i],
			etagOf(parts[i+1].(string)))
	}
	return list + "</CompleteMultipartUpload>"
}

func multipartUpload(t *testing.T, f *Client) {
	big, small := Random(minPartSize), "tail"
	f.Do("PUT", "/box/source", "the tail end").Is(200)
	upload := "/box/a?uploadId=" + f.Do("POST", "/box/a?uploads", "", "X-Amz-Meta-Who", "me").Is(200).Field("UploadId")
	f.Do("PUT", upload+"&partNumber=2", big).Is(200)
	f.Do("PUT", upload+"&partNumber=1", small).Is(200)
	f.Do("PUT", upload+"&partNumber=2", "damaged", "Content-MD5", ChecksumOf("MD5", big)).Is(400, "BadDigest")
	f.Do("PUT", upload+"&partNumber=10001", small).Is(400, "InvalidArgument")
	f.Do("PUT", upload, small).Is(400, "InvalidArgument")
	f.Do("PUT", upload+"&partNumber=5", "", "X-Amz-Copy-Source", "box/source", "X-Amz-Copy-Source-Range",
		"bytes=4-12").Is(400)
	f.Do("PUT", upload+"&partNumber=5", "", "X-Amz-Copy-Source", "box/source", "X-Amz-Copy-Source-Range",
		"bytes=4-7").Is(200)

	page := f.Do("GET", upload+"&max-parts=2", "")
	Equal(t, "first page", fmt.Sprint(page.Fields("PartNumber"), page.Field("IsTruncated"),
		page.Field("NextPartNumberMarker")), "[1 2]true2")
	Equal(t, "second page", fmt.Sprint(f.Do("GET", upload+"&part-number-marker=2", "").Fields("PartNumber")), "[5]")

	f.Do("POST", upload, completing()).Is(400, "MalformedXML")
	f.Do("POST", upload, completing(5, small, 2, big)).Is(400, "InvalidPartOrder")
	f.Do("POST", upload, completing(2, "other")).Is(400, "InvalidPart")
	f.Do("POST", upload, completing(1, small, 2, big)).Is(400, "EntityTooSmall")
	f.Do("POST", upload, completing(2, big, 5, small), "If-Match", "*").Is(404, "NoSuchKey")
	f.Do("POST", upload, completing(2, big, 5, small), "X-Amz-Mp-Object-Size", "1").Is(400)
	f.Do("HEAD", "/box/a", "").Is(404)

	first, second := md5.Sum([]byte(big)), md5.Sum([]byte(small))
	want := fmt.Sprintf(`"%x-2"`, md5.Sum(append(first[:], second[:]...)))
	Equal(t, "ETag", f.Do("POST", upload, completing(2, big, 5, small)).Is(200).Field("ETag"), want)
	f.Holds("/box/a", big+small)
	last := f.Do("GET", "/box/a?partNumber=2", "").Is(206)
	Equal(t, "second part", last.Body+last.Header.Get("X-Amz-Mp-Parts-Count")+last.Header.Get("X-Amz-Meta-Who"),
		"tail2me")
	f.Do("GET", "/box/a?partNumber=3", "").Is(416)

	f.Do("PUT", "/box/a", "newer").Is(200)
	Equal(t, "repeated", f.Do("POST", upload, completing(2, big, 5, small)).Is(200).Field("ETag"), want)
	f.Holds("/box/a", "newer")
}

func multipartChecksums(t *testing.T, f *Client) {
	big, small := Random(minPartSize+7), "tail"
	raw := func(name, content string) string {
		sum, _ := base64.StdEncoding.DecodeString(ChecksumOf(name, content))
		return string(sum)
	}
	for _, c := range []struct{ name, kind, want string }{
		{"CRC64NVME", "FULL_OBJECT", ChecksumOf("CRC64NVME", big+small)},
		{"CRC32C", "FULL_OBJECT", ChecksumOf("CRC32C", big+small)},
		{"SHA256", "COMPOSITE", ChecksumOf("SHA256", raw("SHA256", big)+raw("SHA256", small)) + "-2"},
	} {
		header := "X-Amz-Checksum-" + c.name
		upload := "/box/a?uploadId=" + f.Do("POST", "/box/a?uploads", "", "X-Amz-Checksum-Algorithm", c.name,
			"X-Amz-Checksum-Type", c.kind).Field("UploadId")
		f.Do("PUT", upload+"&partNumber=1", big, header, ChecksumOf(c.name, big)).Is(200)
		f.Do("PUT", upload+"&partNumber=2", small, header, ChecksumOf(c.name, small)).Is(200)
		list := completing(1, big, 2, small)
		f.Do("POST", upload, list, header, ChecksumOf(c.name, "other")).Is(400, "BadDigest")
		f.Do("POST", upload, strings.Replace(list, "</Part>", "<Checksum"+c.name+">AAAA</Checksum"+c.name+"></Part>",
			1)).Is(400, "InvalidPart")
		f.Do("POST", upload, list, header, c.want).Is(200)
		head := f.Do("HEAD", "/box/a", "", "X-Amz-Checksum-Mode", "ENABLED").Header
		Equal(t, c.name, head.Get(header)+head.Get("X-Amz-Checksum-Type"), c.want+c.kind)
	}
}

func listingAndAbortingUploads(t *testing.T, f *Client) {
	var id string
	for _, key := range []string{"a", "a", "d/1", "d/2", "z"} {
		id = f.Do("POST", "/box/"+key+"?uploads", "").Field("UploadId")
	}
	walk := func(delimiter string) (names []string) {
		for markers := ""; len(names) < 10; {
			a := f.Do("GET", "/box?uploads&max-uploads=1&delimiter="+delimiter+markers, "").Is(200)
			names = append(append(names, a.Fields("Key")...), a.Fields("Prefix")[1:]...)
			if a.Field("IsTruncated") != "true" {
				break
			}
			markers = "&key-marker=" + a.Field("NextKeyMarker") + "&upload-id-marker=" + a.Field("NextUploadIdMarker")
		}
		return names
	}
	Equal(t, "all", fmt.Sprint(walk("")), "[a a d/1 d/2 z]")
	f.Do("DELETE", "/box/z?uploadId="+id, "").Is(204)
	Equal(t, "grouped", fmt.Sprint(walk("/")), "[a a d/]")
	f.Do("PUT", "/box/z?partNumber=1&uploadId="+id, "x").Is(404, "NoSuchUpload")
	f.Do("DELETE", "/box/z?uploadId=", "").Is(404, "NoSuchUpload")
	Equal(t, "objects", len(f.Do("GET", "/box", "").Fields("Key")), 0)
}
