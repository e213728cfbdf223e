package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// ErrNotRunning means that no node answers for a directory.
var ErrNotRunning = errors.New("the node is not running; start it with `keyroute run`")

// frozenAfter is how long a node may take over a question that needs no other node.
const frozenAfter = 20 * time.Second

// watchEvery is how long a call waits between such questions. It is longer, so that those ask none themselves.
const watchEvery = 30 * time.Second

var errFrozen = fmt.Errorf("the node runs, but has not answered in %v. If it was suspended, as by Ctrl-Z, resume it. "+
	"Otherwise check its disk, and restart it", frozenAfter)

// Error is a node's refusal.
type Error struct {
	Status  int
	Message string
}

func (e *Error) Error() string { return e.Message }

// Is lets a caller know two errors that have come over HTTP. Only the first has a status of its own.
func (e *Error) Is(target error) bool {
	if target == consent.ErrChanged {
		return e.Status == http.StatusConflict
	}
	return target == ErrNotRunning && e.Message == target.Error()
}

// Client calls a running node.
type Client struct {
	Address
	HTTP  *http.Client
	Group identity.Key // as in Site
}

// Dial finds the node that runs in a directory.
func Dial(dir string) (*Client, error) {
	text, err := os.ReadFile(filepath.Join(dir, AddressFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, ErrNotRunning
	} else if err != nil {
		return nil, err
	}
	c := &Client{HTTP: http.DefaultClient}
	if json.Unmarshal(text, &c.Address) != nil || c.URL == "" { // as left by a power cut, or by a node that has stopped
		return nil, ErrNotRunning
	}
	return c, nil
}

// Ready returns nil once the node has found the mesh.
func (c *Client) Ready(ctx context.Context) error {
	_, err := isReady.Call(ctx, c, None{})
	return err
}

// Self asks what a node knows of itself, which takes it no time. So it also tells a frozen node from a slow one.
func (c *Client) Self(ctx context.Context) (status.Self, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, frozenAfter, errFrozen)
	defer cancel()
	self, err := Self.Call(ctx, c, None{})
	if errors.Is(context.Cause(ctx), errFrozen) && err != nil {
		err = errFrozen
	}
	return self, err
}

// BlameVersion adds to a failure that the node in dir speaks another protocol, if it promptly says so. It does between
// an upgrade and its restart. failure may be nil.
func BlameVersion(ctx context.Context, dir string, failure error) error {
	c, err := Dial(dir)
	if failure == nil || err != nil {
		return failure
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if self, err := c.Self(ctx); err != nil || self.Protocol == rpc.Protocol {
		return failure
	}
	return fmt.Errorf("%w. The running node is another version of Keyroute than this program. Restart the node first",
		failure)
}

// Stop asks the node to end, as an interrupt would.
func (c *Client) Stop(ctx context.Context) error { return c.Post(ctx, stopNode.Path, nil, nil) }

// Get decodes the reply to a GET of path. Like Post and Open, it is for tests that stand for other programs.
// The product calls a Route.
func (c *Client) Get(ctx context.Context, path string, reply any) error {
	return c.call(ctx, http.MethodGet, path, nil, reply)
}

// Post sends request as JSON and decodes the reply, unless reply is nil.
func (c *Client) Post(ctx context.Context, path string, request, reply any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	return c.call(ctx, http.MethodPost, path, body, reply)
}

func (c *Client) call(ctx context.Context, method, path string, body []byte, reply any) error {
	stream, err := c.Open(ctx, method, path, body)
	if err != nil {
		return err
	}
	defer stream.Close()
	if reply == nil {
		return nil
	}
	return json.NewDecoder(stream).Decode(reply)
}

// Open returns the body of a successful reply. Some calls rightly take hours, so it has no time limit. It ends if the
// node is frozen.
func (c *Client) Open(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	ctx, end := context.WithCancelCause(ctx)
	go c.endIfFrozen(ctx, end)
	stream, err := c.open(ctx, method, path, body)
	if err != nil {
		end(nil)
		return nil, err
	}
	return watchedReply{stream, end}, nil
}

// endIfFrozen runs until ctx ends. It takes two silences in a row, as a busy machine can cause one.
func (c *Client) endIfFrozen(ctx context.Context, end func(error)) {
	for wasSilent := false; wake.After(ctx, watchEvery); {
		_, err := c.Self(ctx)
		isSilent := errors.Is(err, errFrozen)
		if isSilent && wasSilent {
			end(err)
		}
		wasSilent = isSilent
	}
}

type watchedReply struct {
	io.ReadCloser
	end func(error)
}

func (r watchedReply) Close() error {
	defer r.end(nil)
	return r.ReadCloser.Close()
}

func (c *Client) open(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.Token)
	if !c.Group.IsZero() {
		request.Header.Set(groupHeader, c.Group.String())
	}
	response, err := c.HTTP.Do(request)
	if op, ok := errors.AsType[*net.OpError](err); ok && op.Op == "dial" {
		return nil, fmt.Errorf("%w (%w)", ErrNotRunning, op)
	} else if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	message, _ := io.ReadAll(io.LimitReader(response.Body, maxRequest)) // the status alone will do
	return nil, &Error{Status: response.StatusCode, Message: strings.TrimSpace(string(message))}
}
