package portmap

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"

	"github.com/huin/goupnp"
)

// upnpBytes is for all the answers of one search or one mapping. A router's description has a few thousand.
const upnpBytes = 1 << 20

var (
	errLongAnswer = errors.New("the answers are too long for a router's")
	errElsewhere  = errors.New("the router's answer leads elsewhere")
)

// A router may be hostile, as on shared Wi-Fi, and goupnp keeps all that it is sent. Its one hook is this variable.
func init() { goupnp.HTTPClientDefault = &http.Client{Transport: rationed{}} }

// toRouter takes no proxy from the environment, which could not reach the router. Calls are minutes apart.
var toRouter = &http.Transport{DisableKeepAlives: true}

type rationKey struct{}

type ration struct {
	router string
	used   atomic.Int64
}

// withRation limits where the requests of a context go and what they read, if they go by rationed.
func withRation(ctx context.Context, router string) context.Context {
	return context.WithValue(ctx, rationKey{}, &ration{router: router})
}

// rationed is the default transport to a request that has no ration.
type rationed struct{}

func (rationed) RoundTrip(r *http.Request) (*http.Response, error) {
	limits, ok := r.Context().Value(rationKey{}).(*ration)
	if redirected := r.Response != nil; ok && (redirected || r.URL.Hostname() != limits.router) {
		return nil, errElsewhere
	}
	if !ok {
		return http.DefaultTransport.RoundTrip(r)
	}
	response, err := toRouter.RoundTrip(r)
	if err == nil {
		response.Body = rationedBody{response.Body, &limits.used}
	}
	return response, err
}

type rationedBody struct {
	io.ReadCloser
	used *atomic.Int64
}

func (b rationedBody) Read(p []byte) (int, error) {
	if b.used.Load() >= upnpBytes {
		return 0, errLongAnswer
	}
	n, err := b.ReadCloser.Read(p)
	b.used.Add(int64(n))
	return n, err
}
