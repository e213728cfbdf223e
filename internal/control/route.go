package control

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/mesh/identity"
)

// Site is a node's directory, as this process sees it.
type Site struct {
	Dir string
	// Node is nil unless the directory's node runs in this process.
	Node *node.Node
	// Group, unless it is zero, is the group whose buckets are meant. For sets it.
	Group identity.Key
	// Waiting, if not nil, is called when an action has to wait for a node that is starting or stopping.
	Waiting func()

	isAmongMany bool    // the request has come in a bundle with others
	server      *Server // set if the request has come over HTTP
}

// None is a request or a reply that says nothing.
type None struct{}

// Endpoint is where a route is served, and to whom.
type Endpoint struct {
	Method string
	Path   string
	Scope  Scope

	serve func(Site, http.ResponseWriter, *http.Request)
}

// endpoints is all that Handler serves. Only declare adds to it, so nothing is served without a scope.
var endpoints []Endpoint

// Endpoints lists every route that this program has declared.
func Endpoints() []Endpoint { return slices.Clone(endpoints) }

// declare runs as the program starts, so a mistake in it stops every test.
func declare(method, path string, scope Scope, serve func(Site, http.ResponseWriter, *http.Request)) Endpoint {
	if scope < Anyone || scope > Everything {
		panic("the route " + path + " has no scope")
	}
	e := Endpoint{Method: method, Path: path, Scope: scope, serve: serve}
	endpoints = append(endpoints, e)
	return e
}

// stream declares a route of the running node that writes its own reply.
func stream(method, path string, scope Scope, serve func(*node.Node, http.ResponseWriter, *http.Request)) Endpoint {
	return streamAt(method, path, scope, func(site Site, w http.ResponseWriter, r *http.Request) { serve(site.Node, w, r) })
}

// streamAt is stream for a route that must know where its request came in.
func streamAt(method, path string, scope Scope, serve func(Site, http.ResponseWriter, *http.Request)) Endpoint {
	return declare(method, path, scope, func(site Site, w http.ResponseWriter, r *http.Request) {
		if site.Node == nil {
			refuse(w, ErrNotRunning)
			return
		}
		serve(site, w, r)
	})
}

// Route is a typed request and its reply. A refusal is an HTTP status with a sentence for the user.
type Route[Request, Reply any] struct {
	Endpoint

	needsNode bool
	answer    func(context.Context, Site, Request) (Reply, error)
}

// Declare adds a POST that works from the directory, whether or not there is a node.
func Declare[Request, Reply any](
	path string, scope Scope, answer func(context.Context, Site, Request) (Reply, error),
) Route[Request, Reply] {
	r := Route[Request, Reply]{answer: answer}
	r.Endpoint = declare(http.MethodPost, path, scope, r.serveJSON)
	return r
}

// nodeAnswer is what the running node does for a route.
type nodeAnswer[Request, Reply any] = func(context.Context, *node.Node, Request) (Reply, error)

// get declares a question for the running node. Its request travels in the URL, and so has only strings in it.
func get[Request, Reply any](path string, scope Scope, answer nodeAnswer[Request, Reply]) Route[Request, Reply] {
	return ofNode(http.MethodGet, path, scope, answer)
}

// post declares something that the running node does.
func post[Request, Reply any](path string, scope Scope, answer nodeAnswer[Request, Reply]) Route[Request, Reply] {
	return ofNode(http.MethodPost, path, scope, answer)
}

// postAt is post for a route that must know where its request came in.
func postAt[Request, Reply any](
	path string, scope Scope, answer func(context.Context, Site, Request) (Reply, error),
) Route[Request, Reply] {
	return ofSite(http.MethodPost, path, scope, answer)
}

func ofNode[Request, Reply any](
	method, path string, scope Scope, answer nodeAnswer[Request, Reply],
) Route[Request, Reply] {
	return ofSite(method, path, scope, func(ctx context.Context, site Site, request Request) (Reply, error) {
		return answer(ctx, site.Node, request)
	})
}

func ofSite[Request, Reply any](
	method, path string, scope Scope, answer func(context.Context, Site, Request) (Reply, error),
) Route[Request, Reply] {
	r := Route[Request, Reply]{needsNode: true}
	r.answer = func(ctx context.Context, site Site, request Request) (reply Reply, err error) {
		if site.Node == nil {
			return reply, ErrNotRunning
		}
		return answer(ctx, site, request)
	}
	r.Endpoint = declare(method, path, scope, r.serveJSON)
	return r
}

// At answers in this process if it can, and otherwise calls the directory's node.
//
// So a route from Declare never sends its request anywhere. That matters for the recovery phrase: after a crash the
// address file names a port that another user of the machine may have taken.
func (r Route[Request, Reply]) At(ctx context.Context, site Site, request Request) (reply Reply, err error) {
	if r.needsNode && site.Node == nil {
		client, err := site.Dial()
		if err != nil {
			return reply, err
		}
		return r.Call(ctx, client, request)
	}
	answered, err := r.answer(ctx, site, request)
	if err != nil {
		return reply, err
	}
	// A command gets only what a page would get, so the commands' tests hold for both.
	err = recode(answered, &reply)
	return reply, err
}

// Call asks over HTTP.
func (r Route[Request, Reply]) Call(ctx context.Context, c *Client, request Request) (reply Reply, err error) {
	var into any = &reply
	if isNone[Reply]() {
		into = nil
	}
	if r.Method == http.MethodPost {
		err = c.Post(ctx, r.Path, request, into)
		return reply, err
	}
	var fields map[string]string
	if err := recode(request, &fields); err != nil {
		return reply, err
	}
	query := url.Values{}
	for name, value := range fields {
		query.Set(name, value)
	}
	target := url.URL{Path: r.Path, RawQuery: query.Encode()}
	err = c.Get(ctx, target.String(), into)
	return reply, err
}

func (r Route[Request, Reply]) serveJSON(site Site, w http.ResponseWriter, incoming *http.Request) {
	request, err := readRequest[Request](incoming)
	if err != nil {
		refuse(w, err)
		return
	}
	reply, err := r.answer(incoming.Context(), site, request)
	if err != nil {
		refuse(w, blame(site.Node, err))
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(reply) // the caller has gone
}

func readRequest[Request any](r *http.Request) (request Request, err error) {
	body, err := io.ReadAll(r.Body) // to its end, or net/http would not notice that the caller has gone
	switch {
	case err != nil || isNone[Request]():
	case r.Method == http.MethodPost:
		err = json.Unmarshal(body, &request)
	default:
		fields := map[string]string{}
		for name, values := range r.URL.Query() {
			fields[name] = values[0]
		}
		err = recode(fields, &request)
	}
	if err != nil {
		return request, &Error{Status: http.StatusBadRequest, Message: fmt.Sprintf("malformed request: %v", err)}
	}
	return request, nil
}

func isNone[T any]() bool {
	_, none := any(new(T)).(*None)
	return none
}

// recode passes a value through JSON.
func recode(from, to any) error {
	text, err := json.Marshal(from)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, to)
}
