// Package control is a node's loopback API: how a route is declared, served and called, the tokens' scopes, and the
// routes that only a running node can answer.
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
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/admit/lobby"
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

	// Any user of this machine can connect, and must not use up the node's memory or its files.
	maxConnections = 256
	maxHead        = 64 << 10 // a browser adds the cookies of every other port of this machine
	maxOpenRequest = 1 << 10  // to a route that needs no token
)

// Address says how to reach a running node. Only its owner can read the file that holds it.
type Address struct {
	URL        string `json:"url"`
	Token      string `json:"token"`
	S3Endpoint string `json:"s3_endpoint,omitempty"`
	// Secret is never sent. With it the node proves itself, and signs links.
	Secret string `json:"secret,omitempty"`
}

var (
	_ = declare(http.MethodGet, "/debug/pprof/", Everything, plain(http.HandlerFunc(pprof.Index)))
	_ = declare(http.MethodGet, "/debug/pprof/profile", Everything, plain(http.HandlerFunc(pprof.Profile)))
)

// plain adapts a handler that needs nothing of the site.
func plain(h http.Handler) func(Site, http.ResponseWriter, *http.Request) {
	return func(_ Site, w http.ResponseWriter, r *http.Request) { h.ServeHTTP(w, r) }
}

// Server answers for one directory, with or without its node.
type Server struct {
	dir     string
	address Address
	node    atomic.Pointer[node.Node]
	most    Scope  // that any token has here
	phone   string // the name of the one that it serves, if it is a phone's
	passes  passes
	choices *lru.Cache[string, []string] // see link.Choice
	entered func()                       // is told when a pass is spent
	phones  phones
	http    *http.Server
	ended   chan error

	// These are for AwaitSetUp.
	starts         chan chan<- error
	started, stops chan struct{}
}

func newServer(site Site, address Address) *Server {
	s := &Server{
		dir: site.Dir, address: address, most: Everything, ended: make(chan error, 1), entered: func() {},
		starts: make(chan chan<- error), started: make(chan struct{}), stops: make(chan struct{}, 1),
	}
	s.choices, _ = lru.New[string, []string](maxChoices) // fails only for a size below one
	s.node.Store(site.Node)
	s.http = &http.Server{Handler: loopbackOnly(s.routes()), ReadHeaderTimeout: headerTimeout, MaxHeaderBytes: maxHead}
	return s
}

// Handler serves every declared route for a site, to those whose token has its scope. The site need have no node.
func Handler(site Site, address Address) http.Handler { return newServer(site, address).http.Handler }

func (s *Server) routes() http.Handler {
	mux := http.NewServeMux()
	for _, e := range endpoints {
		mux.HandleFunc(e.Method+" "+e.Path, func(w http.ResponseWriter, r *http.Request) {
			confine(w.Header())
			if !s.allows(r, e.Scope) {
				http.Error(w, e.Scope.refusal(), http.StatusUnauthorized)
				return
			}
			if e.Scope == Anyone {
				r.Body = http.MaxBytesReader(w, r.Body, maxOpenRequest)
			} else {
				lobby.LetIn(r.Context())
			}
			r.Body = http.MaxBytesReader(w, r.Body, bodyLimit(e.Path))
			site, err := Site{Dir: s.dir, Node: s.node.Load(), server: s}.forRequest(r)
			if err != nil {
				refuse(w, err)
				return
			}
			e.serve(site, w, r)
		})
	}
	return mux
}

func (s *Server) allows(r *http.Request, scope Scope) bool {
	if min(s.address.scopeOf(r), s.most) >= scope {
		return true
	}
	onOwnPort := s.most == Everything // and not on a phone's
	return scope == Metrics && onOwnPort && hasMetricsToken(s.dir, r)
}

// confine keeps a browser from running any reply, storing it, or giving it to another site. A reply may hold a guest's
// file, a new phrase or a key. Only the pages' own files loosen the first rule.
func confine(header http.Header) {
	header.Set("Content-Security-Policy", "sandbox; default-src 'none'; frame-ancestors 'none'")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
	header.Set("Referrer-Policy", "no-referrer")
}

// listen begins to serve.
func listen(ctx context.Context, at string, site Site) (*Server, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", at)
	if err != nil {
		return nil, fmt.Errorf("%w; choose another \"control\" address in config.json", err)
	}
	s := newServer(site, Address{URL: "http://" + listener.Addr().String(), Token: rand.Text(), Secret: rand.Text()})
	listener = lobby.Limit(s.http, listener, maxConnections)
	go func() { s.ended <- s.http.Serve(listener) }()
	return s, nil
}

// Serve answers until ctx ends.
func Serve(ctx context.Context, n *node.Node) error {
	s, err := listen(ctx, n.Config.Control, Site{Dir: n.Dir, Node: n})
	if err != nil {
		return err
	}
	return s.Serve(ctx, n)
}

// Serve goes on answering, as the node's server, until ctx ends.
func (s *Server) Serve(ctx context.Context, n *node.Node) error {
	address := s.address
	if n.Gateway != nil {
		address.S3Endpoint = n.Gateway.URL
	}
	if err := makeMetricsToken(n.Dir); err != nil {
		n.Log.Warn("there is no lasting token for the metrics", "error", err)
	}
	announce(n, address)
	defer announce(n, Address{})
	announcing, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	watching.Go(func() { keepAnnounced(announcing, n, address) })
	watching.Go(func() { s.phones.serve(announcing, Site{Dir: n.Dir, Node: n}) })
	defer watching.Wait()
	defer stop()
	context.AfterFunc(ctx, func() { _ = s.http.Close() })
	if err := <-s.ended; !errors.Is(err, http.ErrServerClosed) {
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
