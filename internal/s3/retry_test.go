package s3

import (
	"testing"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
)

// loseAnswer has the next conditional write take effect, and then fail.
func (d *desk) loseAnswer() {
	d.afterUpdate = func() error {
		d.afterUpdate = nil
		return index.ErrNoQuorum
	}
}

func (d *desk) restart(dir string) {
	d.handler = New(Config{Store: d.gateway, Keys: testKeys, Attempts: object.NewAttempts(dir)})
}

func TestARetryWithoutANameIsNotRefusedForItsOwnWrite(t *testing.T) {
	for kind, c := range map[string]struct {
		method, body string
		headers      []string
		refusal      int
	}{
		"put":    {"PUT", "mine", []string{"If-Match", "ETAG"}, 412},
		"copy":   {"PUT", "", []string{"If-Match", "ETAG", "X-Amz-Copy-Source", "box/source"}, 412},
		"delete": {"DELETE", "", []string{"If-Match", "ETAG"}, 404},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(kind, func(t *testing.T) {
				a, _ := twoDesks(t)
				dir := t.TempDir()
				a.restart(dir)
				a.expect(200, "PUT", "/box/source", "mine")
				c.headers[1] = etagIn(a.expect(200, "PUT", "/box/k", "old"))
				a.loseAnswer()
				for _, status := range []int{503, 409, c.refusal} {
					a.expect(status, c.method, "/box/k", c.body, c.headers...)
					if restarts {
						a.restart(dir)
					}
					a.expect(c.refusal, "PUT", "/box/k", "a rival's", c.headers[:2]...)
				}
			})
		}
	}
}

func TestARetryWithoutANameIsNotWrittenTwice(t *testing.T) {
	a, b := twoDesks(t)
	a.loseAnswer()
	a.expect(503, "PUT", "/box/k", "mine", "If-None-Match", "*")
	b.expect(204, "DELETE", "/box/k", "", "If-Match", "*")
	a.expect(409, "PUT", "/box/k", "mine", "If-None-Match", "*")
	b.expect(404, "GET", "/box/k", "")
	a.expect(200, "PUT", "/box/k", "mine", "If-None-Match", "*")
}

func TestARefusedCopyMakesNoLaterOneARetry(t *testing.T) {
	a, _ := twoDesks(t)
	a.expect(200, "PUT", "/box/source", "first")
	headers := []string{"X-Amz-Copy-Source", "box/source", "X-Amz-Copy-Source-If-Match", "other"}
	a.expect(400, "PUT", "/box/k", "a copy has no body", headers...)
	a.expect(412, "PUT", "/box/k", "", headers...)
}

func TestARetriedCopyIsNotRefusedForItsChangedSource(t *testing.T) {
	a, b := twoDesks(t)
	etag := etagIn(a.expect(200, "PUT", "/box/source", "first"))
	copyAs := func(status int, invocation, attempt string, conditions ...string) string {
		headers := []string{"X-Amz-Copy-Source", "box/source", "Amz-Sdk-Invocation-Id", invocation}
		headers = append(headers, "Amz-Sdk-Request", "attempt="+attempt+"; max=3")
		return field(a.expect(status, "PUT", "/box/"+invocation, "", append(headers, conditions...)...), "ETag")
	}
	made := copyAs(200, "one", "1", "If-None-Match", "*")
	copyAs(200, "two", "1", "X-Amz-Copy-Source-If-Match", etag)
	b.expect(200, "PUT", "/box/source", "second")
	equal(t, "ETag", copyAs(200, "one", "2", "If-None-Match", "*"), made)
	a.holds("/box/one", "first")
	equal(t, "ETag", copyAs(200, "two", "2", "X-Amz-Copy-Source-If-Match", etag), made)
	copyAs(409, "unseen", "2", "X-Amz-Copy-Source-If-Match", etag) // its first attempt may be under way elsewhere
	copyAs(412, "three", "1", "X-Amz-Copy-Source-If-Match", etag)
}

func TestARetryWithoutANameIsNotRefusedByAnotherGateway(t *testing.T) {
	if knownbug.Open(t, "unmarked-retry", `412`) {
		return
	}
	a, b := twoDesks(t)
	a.loseAnswer()
	a.expect(503, "PUT", "/box/k", "mine", "If-None-Match", "*")
	b.expect(409, "PUT", "/box/k", "mine", "If-None-Match", "*")
}
