//go:build unix

package e2e

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/e2e/coop"
	"keyroute.example/keyroute/internal/api"
	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/phrase"
)

// openTo is every route that takes less than the owner's token. It is spelt out, so that opening one takes two edits.
var openTo = map[control.Scope][]string{
	control.Anyone:  {"/{$}", "/app/", "/v1/page/enter", "/v1/prove", "/v1/files/fetch"},
	control.Metrics: {"/metrics", "/metrics/cooperative"},
	control.Files: {
		"/v1/status", "/v1/needs", "/v1/members", "/v1/devices/names", "/v1/access", "/v1/usage",
		"/v1/share/plan", "/v1/share/confirm", "/v1/unshare/plan", "/v1/unshare/confirm", "/v1/accept/plan", "/v1/accept/confirm",
		"/v1/bucket/share", "/v1/bucket/unshare", "/v1/bucket/accept", "/v1/bucket/grants", "/v1/bucket/shared-with-all",
		"/v1/history", "/v1/history/buckets", "/v1/undo/plan", "/v1/undo/confirm", "/v1/history/losses", "/v1/changes",
		"/v1/files/buckets", "/v1/files/buckets/make", "/v1/files/buckets/remove", "/v1/files/list", "/v1/files/usage",
		"/v1/files/change/plan", "/v1/files/change/confirm", "/v1/files/content", "/v1/files/link",
		"/v1/files/timeline", "/v1/files/mark", "/v1/files/tile", "/v1/files/tiles/keep", "/v1/files/tiles/remove",
		"/v1/lists", "/v1/lists/save", "/v1/bucket/lists", "/v1/bucket/lists/save",
		"/v1/offers", "/v1/offers/decline", "/v1/bucket/offers", "/v1/bucket/decline",
		"/v1/files/bundle", "/v1/groups", "/v1/group/find",
	},
}

func TestEveryRouteAgainstEveryToken(t *testing.T) {
	t.Parallel()
	c := coop.Start(t, "--homes", "3", "--laptops-per-home", "1")
	node, stranger := c.Gateway(0).Control().Address, c.Hosts()[0].Control().Address
	lasting, err := os.ReadFile(filepath.Join(c.Gateway(0).Dir, control.MetricsTokenFile))
	coop.Must(t, err)
	tokens := []struct {
		name, token string
		has         control.Scope
	}{
		{"no token", "", control.Anyone},
		{"half a token", node.Token[:len(node.Token)/2], control.Anyone},
		{"another node's token", stranger.Token, control.Anyone},
		{"another node's token for files", stranger.TokenFor(control.Files), control.Anyone},
		{"the token for metrics", strings.TrimSpace(string(lasting)), control.Metrics},
		{"the token for files", node.TokenFor(control.Files), control.Files},
		{"the owner's token", node.Token, control.Everything},
	}
	routes := control.Endpoints()
	stop := slices.IndexFunc(routes, func(e control.Endpoint) bool { return e.Path == "/v1/stop" })
	routes = slices.Concat(routes[:stop], routes[stop+1:], routes[stop:stop+1])
	for _, route := range routes {
		needs := control.Everything
		for scope, paths := range openTo {
			if slices.Contains(paths, route.Path) {
				needs = scope
			}
		}
		for _, with := range tokens {
			// The body is malformed, so a route that lets the call in does nothing grave.
			target := node.URL + strings.TrimSuffix(route.Path, "{$}") + "?seconds=1&data=none"
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			request, err := http.NewRequestWithContext(ctx, route.Method, target, strings.NewReader("{"))
			coop.Must(t, err)
			if with.token != "" {
				request.Header.Set("Authorization", "Bearer "+with.token)
			}
			response, err := http.DefaultClient.Do(request)
			coop.Must(t, err)
			response.Body.Close()
			cancel()
			// A route that the node lacks would answer 404 or 405 to no token, and fail here too.
			if refused := response.StatusCode == http.StatusUnauthorized; refused != (with.has < needs) {
				t.Errorf("%s %s with %s: %s", route.Method, route.Path, with.name, response.Status)
			}
		}
	}
	t.Logf("%d routes, %d tokens", len(routes), len(tokens))
}

// page calls a machine's node as a browser does, so the node runs the actions itself.
func (m *machine) page(scope control.Scope) *control.Client {
	client, err := control.Dial(m.dir)
	coop.Must(m.t, err)
	client.Token = client.TokenFor(scope)
	return client
}

func click[Q, P, R any](t *testing.T, page *control.Client, action api.Action[Q, P, R], q Q, words api.Words) api.Done[R] {
	t.Helper()
	planned, err := action.Plan.Call(t.Context(), page, q)
	coop.Must(t, err)
	done, err := action.Confirm.Call(t.Context(), page, api.Confirmation[Q]{Request: q, Digest: planned.Digest, Phrase: words})
	coop.Must(t, err)
	if done.Failure != "" || done.Stopped || done.Unheard {
		t.Fatalf("%s: %+v", action.Confirm.Path, done)
	}
	return done
}

func TestAPageDoesWhatTheCommandsDo(t *testing.T) {
	v := found(t)
	ann, bob := v.people[0], v.people[1]
	owner, phone := ann.page(control.Everything), ann.page(control.Files)
	ann.store("album", "first", nil)
	code := click(t, phone, api.Share, api.ShareRequest{Bucket: "album", Member: "bob"}, "").Result
	if name := click(t, bob.page(control.Files), api.Accept, api.Pasted{Text: code}, "").Result; !strings.Contains(name, "album") {
		t.Errorf("the bucket is called %q", name)
	}
	ann.prints("may read it", "bucket", "access", "album")

	// Cat's expulsion is planned, and she then adds a device that it would shut out.
	request := api.Named{Name: "cat"}
	planned, err := api.Expel.Plan.Call(t.Context(), owner, request)
	coop.Must(t, err)
	v.machine("tablet").setUp("recover", "--phrase-file", v.people[2].phrase, v.laptops[0].run("ticket"))
	coop.Eventually(t, 30*time.Second, func() error {
		if now, err := api.Expel.Plan.Call(t.Context(), owner, request); err != nil || len(now.Plan.Own) != 2 {
			return fmt.Errorf("%+v, %v", now, err)
		}
		return nil
	})
	_, err = api.Expel.Confirm.Call(t.Context(), owner, api.Confirmation[api.Named]{Request: request, Digest: planned.Digest})
	if refusal, ok := errors.AsType[*control.Error](err); !ok || refusal.Status != http.StatusConflict {
		t.Errorf("a plan that is out of date: %v", err)
	}
	if out := ann.run("members"); strings.Contains(out, "expel Cat") {
		t.Errorf("a vote was cast all the same:\n%s", out)
	}
	click(t, owner, api.Expel, request, "")
	bob.sees("expel Cat", "members")

	words, err := os.ReadFile(ann.phrase)
	coop.Must(t, err)
	click(t, owner, api.Rekey, api.None{}, api.Words(words))
	guests, err := api.FindGuests.Call(t.Context(), owner, api.None{})
	if coop.Must(t, err); len(guests.Buckets) != 1 || guests.Buckets[0].Access[0].Member.Name != "Bob" {
		t.Fatalf("after a change of keys: %+v", guests)
	}
	_, err = api.RenewGuests.Call(t.Context(), owner, guests.Buckets)
	coop.Must(t, err)
	ann.store("album", "second", nil)

	// The test's folders hold every node's directory and log.
	logs := 0
	coop.Must(t, filepath.WalkDir(filepath.Dir(filepath.Dir(ann.dir)), func(path string, entry fs.DirEntry, _ error) error {
		if entry == nil || !entry.Type().IsRegular() || entry.Name() == "phrase" {
			return nil
		}
		if entry.Name() == "log" {
			logs++
		}
		if text, _ := os.ReadFile(path); phrase.In(string(text)) {
			t.Errorf("%s holds a phrase", path)
		}
		return nil
	}))
	if logs < len(v.running) {
		t.Errorf("only %d logs were searched", logs)
	}
}
