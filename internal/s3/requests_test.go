package s3

import (
	"crypto/md5"
	"fmt"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/s3test"
)

// With the bucket in a host name that the gateway does not know, a key is all that the path has.
func TestABodyIsNeverDroppedWithA200(t *testing.T) {
	a, _ := twoDesks(t)
	for _, body := range []string{"a picture", "\n", "<svg/>"} {
		a.expect(400, "PUT", "/cat.jpg", body)
		a.expect(400, "PUT", "/box", body)
	}
	a.expect(400, "PUT", "/empty.txt?x-id=PutObject", "")
	a.expect(400, "GET", "/box?x-id=GetObject", "")
	a.expect(400, "DELETE", "/box?x-id=DeleteObject", "")
	a.expect(501, "PUT", "/zonal", "<CreateBucketConfiguration><Bucket><Type>Directory</Type></Bucket></CreateBucketConfiguration>")
	a.expect(400, "POST", "/box/k?uploads", "a picture")
	equal(t, "buckets", strings.Count(a.expect(200, "GET", "/?x-id=ListBuckets", "").Body.String(), "<Bucket>"), 1)
	a.expect(200, "PUT", "/placed", "<CreateBucketConfiguration><LocationConstraint>eu</LocationConstraint></CreateBucketConfiguration>")

	a.expect(200, "PUT", "/box/source", "content")
	copied := httptest.NewRequest("PUT", "http://localhost/box/k", strings.NewReader("a picture"))
	copied.ContentLength, copied.Header["X-Amz-Copy-Source"] = -1, []string{"box/source"}
	sign(t, copied, fullKey, time.Now())
	equal(t, "a copy with a body of no declared length", record(a.handler, copied).Code, 400)
}

func TestAKeyThatIsNotUTF8IsRefusedButOneThatIsStoredCanBeFetchedAndDeleted(t *testing.T) {
	a, _ := twoDesks(t)
	const latin = "/box/caf%E9"
	a.expect(200, "PUT", "/box/source", "content")
	a.expect(400, "PUT", latin, "content")
	a.expect(400, "PUT", latin, "", "X-Amz-Copy-Source", "box/source")
	a.expect(400, "POST", latin+"?uploads", "")
	a.expect(404, "GET", latin, "")

	_, err := a.gateway.Put(t.Context(), "box", "caf\xe9", nil, object.Body{Reader: strings.NewReader("old"), Size: 3})
	must(t, err)
	equal(t, "listed", field(a.expect(200, "GET", "/box?encoding-type=url", ""), "Key"), "caf%E9")
	equal(t, "content", a.expect(200, "GET", latin, "").Body.String(), "old")
	a.expect(200, "PUT", "/box/cafe", "", "X-Amz-Copy-Source", latin)
	a.expect(204, "DELETE", latin, "")
	a.expect(404, "GET", latin, "")
}

func TestACopyKeepsAChecksumOfPartsOnlyWithTheParts(t *testing.T) {
	a, _ := twoDesks(t)
	a.expect(200, "PUT", "/other", "")
	url, completion := a.startUpload("/box/k", "content")
	ofParts, ofBytes := field(a.expect(200, "POST", url, completion), "ChecksumSHA256"), s3test.ChecksumOf("SHA256", "content")
	for _, c := range []struct{ target, asked, want string }{
		{"/box/copy", "", ofParts}, {"/box/copy", "SHA256", ofBytes}, {"/other/k", "", ""}, {"/other/k", "SHA256", ofBytes},
	} {
		a.expect(200, "PUT", c.target, "", "X-Amz-Copy-Source", "box/k", "X-Amz-Checksum-Algorithm", c.asked)
		got := a.expect(200, "HEAD", c.target, "", "X-Amz-Checksum-Mode", "ENABLED").Header().Get("X-Amz-Checksum-Sha256")
		equal(t, c.target+" "+c.asked, got, c.want)
	}
}

// A guest's altered program starts an upload with a kind of checksum that S3 does not have.
func TestAGuestsUploadRecordDoesNotCrashItsOwner(t *testing.T) {
	owner, guest, shared := ownerAndGuest(t)
	id, err := guest.gateway.CreateUpload(t.Context(), shared, "k", object.Attributes{algorithmAttribute: "SHA256", typeAttribute: "neither"})
	must(t, err)
	owner.expect(200, "PUT", "/box/k?partNumber=1&uploadId="+id, "x", "X-Amz-Checksum-Sha256", s3test.ChecksumOf("SHA256", "x"))
	done := owner.expect(200, "POST", "/box/k?uploadId="+id, onlyPart("x"))
	equal(t, "checksum", field(done, "ChecksumSHA256"), "")
}

func TestAFailedListBucketsNamesTheBucketOnlyToKeysThatMaySeeIt(t *testing.T) {
	a, _ := twoDesks(t)
	a.expect(200, "PUT", "/divorce-papers", "")
	var asleep index.Bucket
	a.beforeGet = func(b index.Bucket) error { asleep = b; return nil }
	a.expect(200, "HEAD", "/divorce-papers", "")
	a.beforeGet = func(b index.Bucket) error {
		if b == asleep {
			return index.ErrNoQuorum
		}
		return nil
	}
	equal(t, "a full key is told", strings.Contains(field(a.expect(503, "GET", "/", ""), "Message"), "divorce-papers"), true)
	a.key = limitedKey
	equal(t, "a limited key is told", strings.Contains(a.expect(503, "GET", "/", "").Body.String(), "divorce"), false)
	equal(t, "the log is told", strings.Contains(a.log.text.String(), "divorce"), false)
	err := a.gateway.RenewShared(t.Context())
	equal(t, "background work is told", err == nil || strings.Contains(err.Error(), "divorce"), false)
}

func TestABatchDeleteGets403OnlyIfItHadNoEffect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner, guest, shared := ownerAndGuest(t)
		batch := "<Delete>"
		for i := range maxBatch {
			owner.expect(200, "PUT", fmt.Sprint("/box/", i), "")
			batch += fmt.Sprint("<Object><Key>", i, "</Key></Object>")
		}
		const inTime = 384
		var reserved atomic.Int32
		guest.beforeReserve = func() {
			if reserved.Add(1) > inTime {
				time.Sleep(time.Second)
			}
			time.Sleep(time.Second)
		}
		time.AfterFunc(1500*time.Millisecond, func() { _ = owner.gateway.Unshare(t.Context(), "box", guest.gateway.Member.Key()) })
		guest.expect(503, "POST", "/"+shared+"?delete", batch+"</Delete>")
		guest.expect(403, "POST", "/"+shared+"?delete", batch+"</Delete>")
		equal(t, "keys left", field(owner.expect(200, "GET", "/box?list-type=2", ""), "KeyCount"), fmt.Sprint(maxBatch-inTime))
		time.Sleep(time.Minute)
	})
}

func TestACopyOntoItselfGetsItsTurnAmongWritersThatNeverRest(t *testing.T) {
	if knownbug.Open(t, "self-copy-gets-503", "has changed since it was read") {
		return
	}
	a, b := twoDesks(t)
	b.expect(200, "PUT", "/box/k", "old")
	a.beforeReserve = func() { b.expect(200, "PUT", "/box/k", "new") }
	a.expect(200, "PUT", "/box/k", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Metadata-Directive", "REPLACE")
}

func TestACopyOntoItselfStartsAgainFromAWriteThatCameBetween(t *testing.T) {
	a, b := twoDesks(t)
	for _, c := range []struct {
		method, body, condition string
		copied, got             int
	}{{"PUT", "new", "", 200, 200}, {"PUT", "new", fmt.Sprintf("%x", md5.Sum([]byte("old"))), 412, 200}, {"DELETE", "", "", 404, 404}} {
		b.expect(200, "PUT", "/box/k", "old")
		a.beforeReserve = sync.OnceFunc(func() { b.do(c.method, "/box/k", c.body) })
		headers := []string{"X-Amz-Copy-Source", "box/k", "X-Amz-Metadata-Directive", "REPLACE", "Content-Language", "eo"}
		if c.condition != "" {
			headers = append(headers, "X-Amz-Copy-Source-If-Match", c.condition)
		}
		a.expect(c.copied, "PUT", "/box/k", "", headers...)
		if w := b.expect(c.got, "GET", "/box/k", ""); c.got == 200 {
			equal(t, "content", w.Body.String(), "new")
			equal(t, "has the copy's metadata", w.Header().Get("Content-Language") == "eo", c.copied == 200)
		}
	}
}
