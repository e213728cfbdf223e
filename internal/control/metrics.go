package control

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/safefile"
)

const (
	// MetricsTokenFile has a token that opens only the metrics, and outlasts a restart.
	MetricsTokenFile = "metrics.token"
	// shortestToken keeps a file that has been emptied or cut short from opening anything.
	shortestToken = 16
)

var (
	_ = stream(http.MethodGet, "/metrics", Metrics, func(n *node.Node, w http.ResponseWriter, r *http.Request) {
		serveMetrics(n.Metrics, w, r)
	})
	// This is a route of its own because it asks every laptop, which one node's collector should do, and not each's.
	_ = stream(http.MethodGet, "/metrics/cooperative", Metrics, cooperativeMetrics)
)

func serveMetrics(metrics prometheus.Gatherer, w http.ResponseWriter, r *http.Request) {
	promhttp.HandlerFor(metrics, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
}

func cooperativeMetrics(n *node.Node, w http.ResponseWriter, r *http.Request) {
	registry := prometheus.NewRegistry()
	collector, err := n.Status.Metrics(r.Context())
	if err == nil {
		err = registry.Register(collector)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	serveMetrics(registry, w, r)
}

// makeMetricsToken leaves a token that is there.
func makeMetricsToken(dir string) error {
	path := filepath.Join(dir, MetricsTokenFile)
	_, err := os.Lstat(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return safefile.Write(path, []byte(rand.Text()+"\n"), 0o600)
}

// hasMetricsToken reads the file each time, so that deleting or replacing it ends the old token at once.
func hasMetricsToken(dir string, r *http.Request) bool {
	file, _ := os.ReadFile(filepath.Join(dir, MetricsTokenFile)) // without one, nothing matches
	token, _ := config.Text(file)
	token = bytes.TrimSpace(token)
	return len(token) >= shortestToken && bears(r, string(token))
}
