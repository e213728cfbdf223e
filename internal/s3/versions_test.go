package s3

import "testing"

func TestAnEmptyVersionIDIsRefusedAndChangesNothing(t *testing.T) {
	d, _ := twoDesks(t)
	d.expect(200, "PUT", "/box/k", "content")
	url, _ := d.startUpload("/box/parts", "part")
	for _, request := range [][]string{
		{"DELETE", "/box/k?versionId=", ""},
		{"DELETE", "/box/k?versionId", ""},
		{"GET", "/box/k?versionId=", ""},
		{"HEAD", "/box/k?versionId=", ""},
		{"GET", "/box/k?attributes&versionId=", "", "X-Amz-Object-Attributes", "ETag"},
		{"GET", "/box/k?acl&versionId=", ""},
		{"PUT", "/box/k?acl&versionId=", ""},
		{"GET", "/box/k?tagging&versionId=", ""},
		{"POST", "/box?delete", "<Delete><Object><Key>k</Key><VersionId></VersionId></Object></Delete>"},
		{"PUT", "/box/copy", "", "X-Amz-Copy-Source", "box/k?versionId="},
		{"PUT", url + "&partNumber=2", "", "X-Amz-Copy-Source", "box/k?versionId="},
	} {
		d.expect(400, request[0], request[1], request[2], request[3:]...)
	}
	equal(t, "the object", d.expect(200, "GET", "/box/k?versionId=null", "").Body.String(), "content")
	d.expect(404, "GET", "/box/copy", "")
	d.expect(200, "GET", "/box?versions&version-id-marker=", "")
}

// A client repeats a Complete whose answer was lost. Its write did take effect, whatever has been written since.
func TestARepeatedCompleteIsAnsweredAndReplacesNoLaterWrite(t *testing.T) {
	d, other := twoDesks(t)
	url, completion := d.startUpload("/box/k", "joined")
	etag := field(d.expect(200, "POST", url, completion), "ETag")
	other.expect(200, "PUT", "/box/k", "later")
	equal(t, "the repeat's ETag", field(d.expect(200, "POST", url, completion), "ETag"), etag)
	equal(t, "the object", d.expect(200, "GET", "/box/k", "").Body.String(), "later")
	other.expect(204, "DELETE", "/box/k", "")
	d.expect(200, "POST", url, completion)
	d.expect(404, "GET", "/box/k", "")
}
