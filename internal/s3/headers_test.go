package s3

import "testing"

func TestAHeaderOfACopyOrACompleteIsHonouredOrRefused(t *testing.T) {
	t.Parallel()
	const redirect = "X-Amz-Website-Redirect-Location"
	f := setup(t)
	f.Do("PUT", "/box/a", "content", redirect, "/old").Is(200)
	for _, wanted := range []string{"/new", ""} {
		f.Do("PUT", "/box/b", "", "X-Amz-Copy-Source", "box/a", redirect, wanted).Is(200)
		equal(t, "the copy's redirect", f.Do("HEAD", "/box/b", "").Header.Get(redirect), wanted)
	}

	upload := "/box/c?uploadId=" + f.Do("POST", "/box/c?uploads", "", "X-Amz-Checksum-Algorithm", "SHA256").Field("UploadId")
	for name, value := range map[string]string{"If-Match": "", "If-None-Match": "", "Range": "", "If-Unmodified-Since": "noon"} {
		for _, target := range []string{"/box/c", upload + "&partNumber=1"} {
			f.Do("PUT", target, "", "X-Amz-Copy-Source", "box/a", "X-Amz-Copy-Source-"+name, value).Is(400, "InvalidArgument")
		}
	}
	f.Do("PUT", "/box/c", "", "X-Amz-Copy-Source", "box/a", "X-Amz-Checksum-Crc32", "AAAAAQ==").Is(501)

	etag := f.Do("PUT", upload+"&partNumber=1", "part").Header.Get("ETag")
	parts := "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" + etag + "</ETag></Part></CompleteMultipartUpload>"
	f.Do("POST", upload, parts, "X-Amz-Checksum-Type", "FULL_OBJECT").Is(400, "BadDigest")
	f.Do("HEAD", "/box/c", "").Is(404)
	done := f.Do("POST", upload, parts, "X-Amz-Checksum-Type", "COMPOSITE").Is(200)
	equal(t, "the object's kind of checksum", done.Field("ChecksumType"), "COMPOSITE")
}
