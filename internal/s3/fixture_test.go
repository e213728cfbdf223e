package s3

import (
	"bytes"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"

	s3conn "keyroute.example/keyroute/internal/s3/conn"

	"github.com/prometheus/client_golang/prometheus"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/lifecycle"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/s3/s3test"
	"keyroute.example/keyroute/mesh/identity"
)

var must, random, sign = s3test.Must, s3test.Random, s3test.Sign

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	s3test.Equal(t, what, got, want)
}

var (
	fullKey    = config.S3Key{ID: "full", Secret: "secret-1"}
	readKey    = config.S3Key{ID: "reader", Secret: "secret-2", ReadOnly: true}
	limitedKey = config.S3Key{ID: "limited", Secret: "secret-3", Bucket: "own"}
)

func testKeys(id string) (config.S3Key, error) {
	key, ok := map[string]config.S3Key{"full": fullKey, "reader": readKey, "limited": limitedKey}[id]
	if !ok {
		return key, config.ErrNoKey
	}
	return key, nil
}

// fixture is a served gateway with the bucket "box".
type fixture struct {
	s3test.Client
	hosts   *objecttest.Hosts
	store   *object.Gateway
	log     *lockedBuffer
	metrics *prometheus.Registry
}

type lockedBuffer struct {
	sync.Mutex
	text bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.Lock()
	defer b.Unlock()
	return b.text.Write(p)
}

func serve(t *testing.T, server, client *tls.Config) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	f := &fixture{
		Client: s3test.Client{
			T: t, URL: "http://" + listener.Addr().String(), Key: fullKey,
			HTTP: &http.Client{Transport: &http.Transport{TLSClientConfig: client, DisableCompression: true}},
		},
		hosts: objecttest.NewHosts(), log: new(lockedBuffer), metrics: prometheus.NewRegistry(),
	}
	if server != nil {
		f.URL = "https://" + listener.Addr().String()
	}
	f.store = f.hosts.Gateway(identity.Generate())
	must(t, f.store.CreateBucket(t.Context(), "box"))
	handler := New(Config{Store: f.store, Keys: testKeys, Log: slog.New(slog.NewTextHandler(f.log, nil)), Metrics: f.metrics})
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- s3conn.Serve(ctx, listener, handler, server) }()
	t.Cleanup(func() {
		f.HTTP.CloseIdleConnections()
		cancel()
		must(t, <-done)
	})
	return f
}

func setup(t *testing.T) *fixture { return serve(t, nil, nil) }

func (f *fixture) as(key config.S3Key) *fixture {
	other := *f
	other.Key = key
	return &other
}

func TestFromOutside(t *testing.T) {
	s3test.Run(t, func(t *testing.T) *s3test.Client { return &setup(t).Client })
}

// noRules is the base of a store that has only the methods which its test calls.
type noRules struct{ object.Store }

func (noRules) Expiry(context.Context, string) func(object.Object) lifecycle.Due {
	return object.NeverDue
}

func (noRules) EarlierCopy(context.Context, string, string) (*object.Object, error) { return nil, nil }
