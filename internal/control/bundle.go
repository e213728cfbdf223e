package control

// A browser opens only six connections to a node, and storing a file takes several rounds among the laptops. Thousands of
// small files would then leave the line idle. So the page sends many requests in one, and they are served side by side.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"slices"
)

const (
	bundlePath = "/v1/files/bundle"
	// These bound the memory that one takes. The page's bundles.js must stay within them.
	maxBundled, maxBundle = 64, 8 << 20
)

// bundledPaths are the routes that a bundle may ask of. None has a long reply.
var bundledPaths = []string{uploadPath, storeFromDiskPath, keepTilesPath}

var _ = streamAt(http.MethodPost, bundlePath, Files, serveBundle)

// bundledReply is one line of a bundle's reply. They come in the order in which the requests end.
type bundledReply struct {
	Part    int         `json:"part"`
	Status  int         `json:"status"`
	Headers http.Header `json:"headers"`
	Body    string      `json:"body"`
}

func (b *bundledReply) Header() http.Header    { return b.Headers }
func (b *bundledReply) WriteHeader(status int) { b.Status = status }

func (b *bundledReply) Write(p []byte) (int, error) {
	b.Body += string(p)
	return len(p), nil
}

// serveBundle takes a multipart form. Each part is a request's body, and is named by its path and query. Nothing is done unless
// all of them have arrived.
func serveBundle(site Site, w http.ResponseWriter, r *http.Request) {
	requests, err := readBundle(r)
	if err != nil {
		_, _ = io.Copy(io.Discard, r.Body) // as for an upload
		refuse(w, &Error{Status: http.StatusBadRequest, Message: "malformed bundle: " + err.Error()})
		return
	}
	site.isAmongMany = len(requests) > 1
	replies := make(chan *bundledReply, len(requests))
	for i, request := range requests {
		go func() {
			reply := &bundledReply{Part: i, Status: http.StatusOK, Headers: http.Header{}}
			e := endpoints[slices.IndexFunc(endpoints, func(e Endpoint) bool { return e.Path == request.URL.Path })]
			request.Method = e.Method
			if site.server.allows(r, e.Scope) {
				e.serve(site, reply, request)
			} else {
				http.Error(reply, e.Scope.refusal(), http.StatusUnauthorized)
			}
			replies <- reply
		}()
	}
	out := json.NewEncoder(w)
	for range requests {
		_ = out.Encode(<-replies) // if the caller has gone, the requests' context ends
		if len(replies) == 0 {
			_ = http.NewResponseController(w).Flush()
		}
	}
}

func readBundle(r *http.Request) (requests []*http.Request, _ error) {
	parts, err := r.MultipartReader()
	if err != nil {
		return nil, err
	}
	for {
		part, err := parts.NextRawPart()
		if err == io.EOF { //nolint:errorlint // one that is wrapped means that the form was cut short
			_, err = io.Copy(io.Discard, r.Body) // to its end, or net/http would not notice that the caller has gone
			return requests, err
		}
		if err != nil {
			return nil, err
		}
		if len(requests) == maxBundled {
			return nil, fmt.Errorf("it has over %d requests", maxBundled)
		}
		request, err := readBundled(r, part)
		if err != nil {
			return nil, err
		}
		requests = append(requests, request)
	}
}

func readBundled(r *http.Request, part *multipart.Part) (*http.Request, error) {
	target, err := url.Parse(part.FormName())
	if err != nil || !slices.Contains(bundledPaths, target.Path) {
		return nil, errors.New("one of its requests cannot be bundled")
	}
	body, err := io.ReadAll(part)
	request := r.Clone(r.Context())
	request.URL, request.Body, request.ContentLength = target, io.NopCloser(bytes.NewReader(body)), int64(len(body))
	return request, err
}
