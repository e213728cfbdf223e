package load

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// Dial connects to one gateway's S3 port.
type Dial = func(ctx context.Context) (net.Conn, error)

const (
	// A connection is not reused after this long, which is less than any server's own limit. A server
	// that closed it first would be blamed for a miss.
	idleLimit = 20 * time.Second
	// Every request names this host. Dial decides where it goes.
	endpoint = "http://127.0.0.1"
	// The generator checks the bytes itself, and hashing them would triple its CPU.
	unsignedPayload = "UNSIGNED-PAYLOAD"
)

// client speaks HTTP/1.1 to one gateway. It stands in for http.Transport, which silently repeats a GET
// whose connection was closed before the reply.
type client struct {
	dial        Dial
	signer      *v4.Signer
	credentials aws.Credentials
	region      string
	skew        time.Duration // a member's S3 client shares its gateway's clock

	mu   sync.Mutex
	idle []*conn // oldest first
}

type conn struct {
	net.Conn
	reader *bufio.Reader
	since  time.Time
}

func (c *client) take(ctx context.Context) (*conn, error) {
	c.mu.Lock()
	for len(c.idle) > 0 && time.Since(c.idle[0].since) > idleLimit {
		_ = c.idle[0].Close()
		c.idle = c.idle[1:]
	}
	if last := len(c.idle) - 1; last >= 0 {
		defer c.mu.Unlock()
		k := c.idle[last]
		c.idle = c.idle[:last]
		return k, nil
	}
	c.mu.Unlock()
	raw, err := c.dial(ctx)
	if err != nil {
		return nil, err
	}
	return &conn{Conn: raw, reader: bufio.NewReader(raw)}, nil
}

func (c *client) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.idle {
		_ = k.Close()
	}
	c.idle = nil
}

// request is what varies between S3 calls.
type request struct {
	method, target string
	header, value  string // optional
	body           io.Reader
	size           int64
}

// do sends q once and passes the reply to handle, which reads the body to its end unless it fails.
func (c *client) do(ctx context.Context, q request, handle func(*http.Response) error) error {
	if q.size == 0 {
		q.body = nil
	}
	req, err := http.NewRequestWithContext(ctx, q.method, endpoint+"/"+q.target, q.body)
	if err != nil {
		return err
	}
	req.ContentLength = q.size
	req.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	if q.header != "" {
		req.Header.Set(q.header, q.value)
	}
	if err := c.signer.SignHTTP(ctx, c.credentials, req, unsignedPayload, "s3", c.region, time.Now().Add(c.skew)); err != nil {
		return err
	}
	k, err := c.take(ctx)
	if err != nil {
		return err
	}
	stop := context.AfterFunc(ctx, func() { _ = k.Close() })
	written := make(chan error, 1)
	if q.body == nil {
		written <- req.Write(k)
	} else { // a server may refuse before it has read the body
		go func() { written <- req.Write(k) }()
	}
	reply, err := http.ReadResponse(k.reader, req)       //nolint:bodyclose // the connection is drained or closed below
	for err == nil && reply.StatusCode < http.StatusOK { // an interim answer, which has no body
		reply, err = http.ReadResponse(k.reader, req) //nolint:bodyclose // likewise
	}
	if err == nil {
		err = handle(reply)
	}
	_, refused := err.(*s3Error) //nolint:errorlint // a wrapped one would not have been read to its end
	if stop() && (err == nil || refused) && !reply.Close && finished(written) {
		k.since = time.Now()
		c.mu.Lock()
		c.idle = append(c.idle, k)
		c.mu.Unlock()
	} else {
		_ = k.Close()
	}
	return err
}

func finished(written <-chan error) bool {
	select {
	case err := <-written:
		return err == nil
	default:
		return false
	}
}
