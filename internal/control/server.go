// Package control is a node's loopback API, for its own commands and status page.
package control

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// AddressFile is where a running node writes its Address.
	AddressFile = "control.json"

	addressSize   = 511 // padded, so that each address covers the last
	maxRequest    = 1 << 20
	headerTimeout = 10 * time.Second
)

// Address says how to reach a running node. Only its owner can read the file that holds it.
type Address struct {
	URL        string `json:"url"`
	Token      string `json:"token"`
	S3Endpoint string `json:"s3_endpoint,omitempty"`
}

// routes is filled by the init function of each file that adds some.
var routes []func(mux *http.ServeMux, n *node.Node, token string)

// handle adds a route that needs the token.
func handle(pattern string, handler func(*node.Node, http.ResponseWriter, *http.Request)) {
	routes = append(routes, func(mux *http.ServeMux, n *node.Node, token string) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			if !bears(r, token) {
				http.Error(w, "this needs the token in the node's "+AddressFile, http.StatusUnauthorized)
				return
			}
			handler(n, w, r)
		})
	})
}

// handleJSON adds a route that needs the token and answers with JSON, or with 503 and an error's text.
func handleJSON[Reply any](pattern string, answer func(*node.Node, *http.Request) (Reply, error)) {
	handle(pattern, func(n *node.Node, w http.ResponseWriter, r *http.Request) {
		reply, err := answer(n, r)
		if err != nil {
			http.Error(w, err.Error(), statusOf(err))
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(reply) // the caller has gone
	})
}

// handlePost is handleJSON for a POST whose body is JSON.
func handlePost[Request, Reply any](path string, answer func(context.Context, *node.Node, Request) (Reply, error)) {
	handleJSON("POST "+path, func(n *node.Node, r *http.Request) (reply Reply, err error) {
		var request Request
		if err := json.NewDecoder(r.Body).Decode(&request); err != nil {
			return reply, fmt.Errorf("malformed request: %w", err)
		}
		return answer(r.Context(), n, request)
	})
}

func init() {
	handle("GET /metrics", func(n *node.Node, w http.ResponseWriter, r *http.Request) {
		promhttp.HandlerFor(n.Metrics, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(w, r)
	})
	handle("GET /debug/pprof/", func(_ *node.Node, w http.ResponseWriter, r *http.Request) { pprof.Index(w, r) })
	handle("GET /debug/pprof/profile", func(_ *node.Node, w http.ResponseWriter, r *http.Request) { pprof.Profile(w, r) })
}

// Serve answers until ctx ends.
func Serve(ctx context.Context, n *node.Node) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", n.Config.Control)
	if err != nil {
		return fmt.Errorf("%w; choose another \"control\" address in config.json", err)
	}
	address := Address{URL: "http://" + listener.Addr().String(), Token: rand.Text()}
	if n.Gateway != nil {
		address.S3Endpoint = n.Gateway.URL
	}
	mux := http.NewServeMux()
	for _, add := range routes {
		add(mux, n, address.Token)
	}
	announce(n, address)
	defer announce(n, Address{})
	announcing, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { keepAnnounced(announcing, n, address) })
	defer watching.Wait()
	defer stop()
	server := &http.Server{Handler: loopbackOnly(http.MaxBytesHandler(mux, maxRequest)), ReadHeaderTimeout: headerTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// keepAnnounced puts the address back whenever a restored backup has replaced it with that of an earlier run.
func keepAnnounced(ctx context.Context, n *node.Node, address Address) {
	for wake.After(ctx, node.FileCheckEvery) {
		found, err := Dial(n.Dir)
		if err == nil && found.Address == address {
			continue
		}
		if config.IsThere(n.Dir) {
			_ = writeAddress(n.Dir, address) // the start has reported a disk that takes no writes
		}
	}
}

// announce overwrites the address file in place, which needs no free space. A host whose disk is full
// must still serve what it holds, so a failure is only logged.
func announce(n *node.Node, address Address) {
	if err := writeAddress(n.Dir, address); err != nil {
		n.Log.Error("commands will not find this node", "error", err)
	}
}

func writeAddress(dir string, address Address) error {
	text, _ := json.Marshal(address) // strings always encode
	f, err := os.OpenFile(filepath.Join(dir, AddressFile), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(f, "%-*s\n", addressSize, text)
	return errors.Join(err, f.Close())
}

// loopbackOnly refuses requests for any other host name, which is how a web site that has pointed its
// own name at this machine would arrive.
func loopbackOnly(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name, _, _ := net.SplitHostPort(r.Host)
		if ip, _ := netip.ParseAddr(name); name != "localhost" && !ip.IsLoopback() {
			http.Error(w, "use the loopback address", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}
