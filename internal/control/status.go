package control

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// probeWait bounds one ping or trace, the search for its target included.
const probeWait = 5 * time.Second

// Step is a node that answered a ping, or is on a traced route.
type Step struct {
	Key  identity.Key  `json:"key"`
	Name string        `json:"name"` // empty for a stranger
	RTT  time.Duration `json:"rtt_ns"`
	Path string        `json:"path,omitempty"`
	Hops int           `json:"hops,omitempty"`
}

// pageToken opens GET /v1/status and nothing else. It goes where the real token should not: into a
// browser's history, and into output that people paste when they ask for help.
func pageToken(token string) string {
	sum := sha256.Sum256([]byte("keyroute status page\x00" + token))
	return hex.EncodeToString(sum[:16])
}

// PageURL is the link to the node's status page.
func (a Address) PageURL() string { return a.URL + status.PagePath + "#" + pageToken(a.Token) }

func init() {
	handleJSON("GET /v1/releases", func(n *node.Node, r *http.Request) ([]status.Release, error) {
		return n.Status.Releases(r.Context())
	})
	routes = append(routes, func(mux *http.ServeMux, n *node.Node, token string) {
		mux.Handle("GET "+status.PagePath, status.Page())
		mux.Handle("GET /{$}", http.RedirectHandler(status.PagePath, http.StatusFound))
		mux.HandleFunc("GET /v1/status", func(w http.ResponseWriter, r *http.Request) {
			if !bears(r, token) && !bears(r, pageToken(token)) {
				http.Error(w, "this needs the link that `keyroute status` prints", http.StatusUnauthorized)
				return
			}
			if report, err := n.Status.Report(r.Context(), status.Depth(r.FormValue("data"))); err == nil { // or the caller has gone
				w.Header().Set("Content-Type", "application/json")
				_ = json.NewEncoder(w).Encode(report)
			}
		})
	})
	handleJSON("GET /v1/self", func(n *node.Node, _ *http.Request) (status.Self, error) { return n.Status.Self(), nil })
	handlePost("/v1/ping", probe(func(ctx context.Context, m *mesh.Node, to identity.Key) ([]Step, error) {
		pong, err := m.Ping(ctx, to)
		return []Step{{Key: to, RTT: pong.RTT, Path: pong.Via.String(), Hops: pong.Hops}}, err
	}))
	handlePost("/v1/trace", probe(func(ctx context.Context, m *mesh.Node, to identity.Key) (steps []Step, _ error) {
		hops, err := m.Trace(ctx, to)
		for _, hop := range hops {
			steps = append(steps, Step{Key: hop.Key, RTT: hop.RTT})
		}
		return steps, err
	}))
}

func bears(r *http.Request, token string) bool {
	return subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) == 1
}

// probe finds the node that a request names, and names the nodes in the answer.
func probe(send func(context.Context, *mesh.Node, identity.Key) ([]Step, error)) func(context.Context, *node.Node, string) ([]Step, error) {
	return func(ctx context.Context, n *node.Node, target string) ([]Step, error) {
		ctx, cancel := context.WithTimeout(ctx, probeWait)
		defer cancel()
		names := status.Names(n.Roster.State())
		key, err := status.Find(ctx, target, names, n.Mesh.Resolve)
		if err != nil {
			return nil, err
		}
		steps, err := send(ctx, n.Mesh, key)
		if errors.Is(err, context.DeadlineExceeded) {
			return nil, fmt.Errorf("no answer from %s in %v: it may be asleep", key.Address(), probeWait)
		}
		for i := range steps {
			steps[i].Name = names[steps[i].Key]
		}
		return steps, err
	}
}
