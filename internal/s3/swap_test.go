package s3

import (
	"net/http/httptest"
	"testing"
)

func etagIn(w *httptest.ResponseRecorder) string {
	return w.Header()["ETag"][0] //nolint:staticcheck // it is sent in this case
}

func (d *desk) holds(target, content string) {
	d.t.Helper()
	equal(d.t, target, d.expect(200, "GET", target, "").Body.String(), content)
}

func TestEachKindOfWriteTakesConditions(t *testing.T) {
	for kind, write := range map[string]func(d *desk, status int, headers ...string){
		"put": func(d *desk, status int, headers ...string) { d.expect(status, "PUT", "/box/k", "new", headers...) },
		"copy": func(d *desk, status int, headers ...string) {
			d.expect(status, "PUT", "/box/k", "", append(headers, "X-Amz-Copy-Source", "box/source")...)
		},
		"copy from another bucket": func(d *desk, status int, headers ...string) {
			d.expect(status, "PUT", "/box/k", "", append(headers, "X-Amz-Copy-Source", "other/source")...)
		},
		"complete": func(d *desk, status int, headers ...string) {
			url, completion := d.startUpload("/box/k", "new")
			d.expect(status, "POST", url, completion, headers...)
			if status != 200 {
				d.expect(204, "DELETE", url, "") // the upload has stayed open
			}
		},
	} {
		t.Run(kind, func(t *testing.T) {
			a, b := twoDesks(t)
			a.expect(200, "PUT", "/other", "")
			a.expect(200, "PUT", "/other/source", "new")
			a.expect(200, "PUT", "/box/source", "new")
			write(a, 404, "If-Match", "*")
			etag := etagIn(b.expect(200, "PUT", "/box/k", "old"))
			write(a, 412, "If-None-Match", "*")
			write(a, 412, "If-None-Match", `"*"`)
			write(a, 412, "If-None-Match", etag)
			write(a, 412, "If-Match", `"other"`)
			write(a, 412, "If-Match", "W/"+etag)
			write(a, 412, "If-Match", etag, "If-None-Match", "*")
			write(a, 400, "If-Match", "")
			write(a, 501, "If-Unmodified-Since", "Mon, 02 Jan 2006 15:04:05 GMT")
			b.holds("/box/k", "old")
			write(a, 200, "If-Match", `"other", `+etag)
			b.holds("/box/k", "new")
			b.expect(412, "DELETE", "/box/k", "", "If-Match", etag)
			b.expect(204, "DELETE", "/box/k", "", "If-Match", "*")
			write(a, 200, "If-None-Match", "*")
		})
	}
}

func TestARetryIsNotRefusedForItsOwnWrite(t *testing.T) {
	a, b := twoDesks(t)
	create := []string{"If-None-Match", "*", "Amz-Sdk-Invocation-Id", "first"}
	etag := etagIn(a.expect(200, "PUT", "/box/k", "mine", create...))
	equal(t, "ETag", etagIn(b.expect(200, "PUT", "/box/k", "mine", create...)), etag)
	b.expect(412, "PUT", "/box/k", "other", create...)
	b.expect(412, "PUT", "/box/k", "mine", "If-None-Match", "*", "Amz-Sdk-Invocation-Id", "second")
	b.expect(412, "PUT", "/box/k", "mine", "If-None-Match", "*")

	remove := []string{"If-Match", etag, "Amz-Sdk-Invocation-Id", "third"}
	a.expect(204, "DELETE", "/box/k", "", remove...)
	b.expect(200, "PUT", "/box/k", "mine", "If-None-Match", "*") // the next holder's lease has the same ETag
	a.expect(204, "DELETE", "/box/k", "", remove...)
	a.holds("/box/k", "mine")
}

func TestAConditionalCompleteThatLosesARaceEndsItsUpload(t *testing.T) {
	a, b := twoDesks(t)
	url, completion := a.startUpload("/box/k", "slow")
	a.beforeReserve = func() {
		a.beforeReserve = func() {}
		b.expect(200, "PUT", "/box/k", "quick")
	}
	equal(t, "code", field(a.expect(409, "POST", url, completion, "If-None-Match", "*"), "Code"), "ConditionalRequestConflict")
	a.expect(404, "POST", url, completion)
	a.holds("/box/k", "quick")
}

func TestAConditionalCompleteIsNotRefusedForItsTwin(t *testing.T) {
	a, b := twoDesks(t)
	url, completion := a.startUpload("/box/k", "joined")
	a.beforeReserve = func() {
		a.beforeReserve = func() {}
		b.expect(200, "POST", url, completion, "If-None-Match", "*")
	}
	a.expect(200, "POST", url, completion, "If-None-Match", "*")
	a.expect(200, "POST", url, completion, "If-None-Match", "*")
	a.holds("/box/k", "joined")
}
