package s3

import "testing"

func TestADateWithADayOfOneDigitIsHonoured(t *testing.T) {
	a, _ := twoDesks(t)
	a.expect(200, "PUT", "/box/k", "content")
	const past, future = "Fri, 3 Jan 2020 10:00:00 GMT", "Sun, 3 Jan 2100 10:00:00 +0100"
	a.expect(412, "GET", "/box/k", "", "If-Unmodified-Since", past)
	a.expect(304, "GET", "/box/k", "", "If-Modified-Since", future)
	a.expect(412, "PUT", "/box/copy", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Copy-Source-If-Unmodified-Since", past)
	a.expect(412, "PUT", "/box/copy", "", "X-Amz-Copy-Source", "box/k", "X-Amz-Copy-Source-If-Modified-Since", future)
}
