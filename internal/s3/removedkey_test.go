package s3

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/config"
)

// withChangingKey has the gateway find, under any id, whatever the result holds.
func (d *desk) withChangingKey() *atomic.Pointer[config.S3Key] {
	key := new(atomic.Pointer[config.S3Key])
	key.Store(&fullKey)
	d.handler = New(Config{Store: d.gateway, Keys: func(string) (config.S3Key, error) {
		if found := key.Load(); found != nil {
			return *found, nil
		}
		return config.S3Key{}, config.ErrNoKey
	}})
	return key
}

func TestAWriteUnderWayEndsWithItsKey(t *testing.T) {
	for name, changed := range map[string]*config.S3Key{
		"removed":        nil,
		"a new secret":   {ID: fullKey.ID, Secret: "another"},
		"made read-only": {ID: fullKey.ID, Secret: fullKey.Secret, ReadOnly: true},
	} {
		t.Run(name, func(t *testing.T) {
			app, member := twoDesks(t)
			member.expect(200, "PUT", "/box/source", "ransom")
			url, completion := member.startUpload("/box/k", "ransom")
			member.expect(200, "PUT", "/box/k", "restored")
			key := app.withChangingKey()
			app.beforeReserve = func() { key.Store(changed) }
			for _, call := range [][]string{
				{"PUT", "/box/k", "ransom"},
				{"PUT", "/box/k", "ransom", "If-Match", "*"},
				{"PUT", "/box/k", "", "X-Amz-Copy-Source", "box/source"},
				{"DELETE", "/box/k", ""},
				{"POST", "/box?delete", "<Delete><Object><Key>k</Key></Object></Delete>"},
				{"POST", url, completion},
			} {
				key.Store(&fullKey)
				app.expect(503, call[0], call[1], call[2], call[3:]...)
			}
			equal(t, "content", member.expect(200, "GET", "/box/k", "").Body.String(), "restored")
		})
	}
}

// onWrite calls a function at each write of an answer's body.
type onWrite struct {
	*httptest.ResponseRecorder
	call func()
}

func (w onWrite) Write(p []byte) (int, error) {
	w.call()
	return w.ResponseRecorder.Write(p)
}

func TestADownloadBreaksOffWhenItsKeyIsRemoved(t *testing.T) {
	app, member := twoDesks(t)
	member.expect(200, "PUT", "/box/k", random(3*format.PlainBlock))
	key := app.withChangingKey()
	w := onWrite{httptest.NewRecorder(), func() { key.Store(nil) }}
	r := httptest.NewRequest("GET", "http://localhost/box/k", nil)
	sign(t, r, fullKey, time.Now())
	defer func() {
		equal(t, "how it ended", recover(), any(http.ErrAbortHandler))
		equal(t, "at most the piece in hand was sent", w.Body.Len() <= format.PlainBlock, true)
	}()
	app.handler.ServeHTTP(w, r)
}
