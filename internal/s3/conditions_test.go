package s3

import (
	"net/http"
	"testing"
	"time"
)

func TestADateWithADayOfOneDigitIsHonoured(t *testing.T) {
	a, _ := twoDesks(t)
	a.expect(200, "PUT", "/box/k", "content")
	const past, future = "Fri, 3 Jan 2020 10:00:00 GMT", "Sun, 3 Jan 2100 10:00:00 +0100"
	a.expect(412, "GET", "/box/k", "", "If-Unmodified-Since", past)
	a.expect(304, "GET", "/box/k", "", "If-Modified-Since", future)
	a.expect(412, "PUT", "/box/copy", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Copy-Source-If-Unmodified-Since", past)
	a.expect(412, "PUT", "/box/copy", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Copy-Source-If-Modified-Since", future)
}

func TestAConditionSeesWritesThroughASlowClock(t *testing.T) {
	a, slow := twoDesks(t)
	slow.ahead.Store(int64(-time.Hour))
	a.expect(200, "PUT", "/box/k", "old")
	seen := a.expect(200, "GET", "/box/k", "").Header().Get("Last-Modified")
	url, completion := slow.startUpload("/box/k", "joined")
	for _, write := range []func(){
		func() { slow.expect(200, "PUT", "/box/k", "new") },
		func() { slow.expect(200, "PUT", "/box/k", "") },
		func() { slow.expect(204, "DELETE", "/box/k", ""); slow.expect(200, "POST", url, completion) },
		func() {
			slow.expect(200, "PUT", "/box/k", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Metadata-Directive", "REPLACE")
		},
	} {
		write()
		own := a.expect(200, "GET", "/box/k", "", "If-Modified-Since", seen).Header().Get("Last-Modified")
		a.expect(412, "GET", "/box/k", "", "If-Unmodified-Since", seen)
		a.expect(412, "PUT", "/box/copy", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Copy-Source-If-Unmodified-Since", seen)
		for _, unchanged := range []string{own, time.Now().Add(time.Hour).UTC().Format(http.TimeFormat)} {
			a.expect(304, "GET", "/box/k", "", "If-Modified-Since", unchanged)
			a.expect(200, "GET", "/box/k", "", "If-Unmodified-Since", unchanged)
		}
	}
}

func TestAConditionSeesAWriteThroughASlowClockAfterADeletion(t *testing.T) {
	a, slow := twoDesks(t)
	slow.ahead.Store(int64(-time.Hour))
	a.expect(200, "PUT", "/box/k", "old")
	seen := a.expect(200, "GET", "/box/k", "").Header().Get("Last-Modified")
	for range 2 {
		a.expect(204, "DELETE", "/box/k", "")
	}
	slow.expect(200, "PUT", "/box/k", "new")
	a.expect(200, "GET", "/box/k", "", "If-Modified-Since", seen)
	a.expect(412, "GET", "/box/k", "", "If-Unmodified-Since", seen)
}
