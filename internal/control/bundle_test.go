package control

import (
	"bytes"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/node"
)

func TestABundleOpensNoMoreThanItsTokenAndNothingIfItIsCutShort(t *testing.T) {
	address := Address{Token: "token"}
	handler := Handler(Site{Node: &node.Node{}}, address) // which has no gateway, and says so
	post := func(scope Scope, cut int, paths ...string) *httptest.ResponseRecorder {
		var body bytes.Buffer
		form := multipart.NewWriter(&body)
		for _, path := range paths {
			form.WriteField(path, "{}")
		}
		form.Close()
		r := httptest.NewRequest(http.MethodPost, "http://127.0.0.1:1"+bundlePath, bytes.NewReader(body.Bytes()[:body.Len()-cut]))
		r.Header.Set("Content-Type", form.FormDataContentType())
		r.Header.Set("Authorization", "Bearer "+address.TokenFor(scope))
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, r)
		return w
	}
	if reply := post(Files, 0, storeFromDiskPath, uploadPath).Body.String(); !strings.Contains(reply, `{"part":0,"status":401`) ||
		strings.Count(reply, "401") != 1 || strings.Count(reply, "\n") != 2 {
		t.Errorf("a phone's bundle gives %s", reply)
	}
	if reply := post(Everything, 0, storeFromDiskPath).Body.String(); !strings.Contains(reply, errNoGateway.Error()) {
		t.Errorf("the owner's gives %s", reply)
	}
	for what, w := range map[string]*httptest.ResponseRecorder{
		"another route": post(Everything, 0, uploadPath, "/v1/stop"),
		"a bundle":      post(Everything, 0, bundlePath),
		"too many":      post(Everything, 0, slices.Repeat([]string{uploadPath}, maxBundled+1)...),
		"a cut":         post(Everything, 68, uploadPath, uploadPath),
	} {
		if w.Code != http.StatusBadRequest {
			t.Errorf("%s gives %d: %s", what, w.Code, w.Body)
		}
	}
}
