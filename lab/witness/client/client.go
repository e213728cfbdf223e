// Package client is the witness's S3 client. It sends each request once, on a connection of its own, and notes the reply.
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"keyroute.example/keyroute/lab/witness/record"
)

const (
	// patience is far beyond the 45 s after which a gateway promises to give up.
	patience   = 2 * time.Minute
	metaHeader = "X-Amz-Meta-Content"
)

// Config says how to reach one gateway.
type Config struct {
	Name, Endpoint       string
	AccessKey, SecretKey string
	// Skew is how far the gateway's clock is off. Signatures follow it.
	Skew time.Duration
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
	// Epoch is the zero of the record's times.
	Epoch time.Time
	// By is what the record calls the caller. Aliases has the names under which it knows other members' buckets.
	By      []string
	Aliases map[string]string
}

// Client speaks to one gateway.
type Client struct {
	Config
	// The transport repeats a request only on a connection that it has used before.
	transport *http.Transport
	signer    *v4.Signer
}

// New returns a client.
func New(cfg Config) *Client {
	return &Client{cfg, &http.Transport{DialContext: cfg.Dial, DisableKeepAlives: true, DisableCompression: true}, v4.NewSigner()}
}

// Do sends the request that op describes, and returns it with the reply filled in.
func (c *Client) Do(ctx context.Context, op record.Op) record.Op {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	op.Gateway, op.By, op.Start = c.Name, c.By, time.Since(c.Epoch)
	switch op.Kind {
	case record.Put:
		c.put(ctx, &op)
	case record.Multipart:
		c.multipart(ctx, &op)
	case record.Copy:
		c.copy(ctx, &op)
	case record.Delete, record.RemoveBucket:
		c.call(ctx, &op, http.MethodDelete, op.Key, nil, nil, nil)
	case record.List:
		c.list(ctx, &op)
	case record.Buckets:
		c.buckets(ctx, &op)
	case record.MakeBucket:
		c.call(ctx, &op, http.MethodPut, op.Key, nil, nil, nil)
	case record.HeadBucket:
		c.call(ctx, &op, http.MethodHead, op.Key, nil, nil, nil)
	default:
		c.read(ctx, &op)
	}
	op.End, op.Abandoned = time.Since(c.Epoch), op.Status == 0 && ctx.Err() != nil
	return op
}

// CreateBucket succeeds too if the bucket is already the caller's.
func (c *Client) CreateBucket(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var op record.Op
	if c.call(ctx, &op, http.MethodPut, name, nil, nil, nil) == nil && op.Code != "BucketAlreadyOwnedByYou" {
		return fmt.Errorf("creating %s through %s: %d %s %s", name, c.Name, op.Status, op.Code, op.Error)
	}
	return nil
}

// Local returns a path that starts with a bucket, with the caller's name for that bucket.
func (c *Client) Local(path string) string {
	end := strings.IndexAny(path+"/", "/?")
	return cmp.Or(c.Aliases[path[:end]], path[:end]) + path[end:]
}

// failure is the document of an S3 error.
type failure struct {
	XMLName       xml.Name `xml:"Error"`
	Code, Message string
}

// send returns a successful reply, whose body the caller closes. Otherwise it notes the failure and returns nil.
func (c *Client) send(ctx context.Context, op *record.Op, method, path string, header http.Header, body []byte) *http.Response {
	op.Status = 0
	req, err := http.NewRequestWithContext(ctx, method, c.Endpoint+"/"+c.Local(path), bytes.NewReader(body))
	if err != nil {
		op.Error = err.Error()
		return nil
	}
	if header != nil {
		req.Header = header
	}
	sum := sha256.Sum256(body)
	hash := hex.EncodeToString(sum[:])
	req.Header.Set("X-Amz-Content-Sha256", hash)
	keys := aws.Credentials{AccessKeyID: c.AccessKey, SecretAccessKey: c.SecretKey}
	began := time.Now()
	var resp *http.Response
	if err = c.signer.SignHTTP(ctx, keys, req, hash, "s3", "keyroute", began.Add(c.Skew)); err == nil {
		resp, err = c.transport.RoundTrip(req)
	}
	op.Silence = max(op.Silence, time.Since(began))
	if err != nil {
		op.Error, op.Unsent = err.Error(), errors.Is(err, syscall.ECONNREFUSED)
		return nil
	}
	if op.Status = resp.StatusCode; op.Accepted() {
		return resp
	}
	defer resp.Body.Close()
	var f failure
	if err := xml.NewDecoder(resp.Body).Decode(&f); err != nil && method != http.MethodHead {
		op.Status, op.Error = 0, fmt.Sprintf("%s, and then: %v", resp.Status, err)
		return nil
	}
	op.Code, op.Error = cmp.Or(f.Code, resp.Header.Get("X-Amz-Error-Code")), cmp.Or(f.Message, resp.Header.Get("X-Amz-Error-Message"))
	return nil
}

// call is send for a reply that is empty or a document. It returns the header of a success, or nil.
func (c *Client) call(ctx context.Context, op *record.Op, method, path string, header http.Header, body []byte, into any) http.Header {
	resp := c.send(ctx, op, method, path, header, body)
	if resp == nil {
		return nil
	}
	defer resp.Body.Close()
	document, err := io.ReadAll(resp.Body)
	var late failure
	switch {
	// A slow call can fail after its 200. The element may then be left unclosed, and the connection broken.
	case err == nil && xml.Unmarshal(document, &late) == nil,
		err != nil && ctx.Err() == nil && xml.Unmarshal(append(document, "</Error>"...), &late) == nil:
		op.Code, op.Error = late.Code, late.Message
		op.Status = cmp.Or(lateStatus[late.Code], http.StatusInternalServerError)
	case err != nil:
		op.Status, op.Error = 0, err.Error()
	case into != nil && xml.Unmarshal(document, into) != nil:
		op.Status, op.Wrong = 0, fmt.Sprintf("unreadable reply %.200q", document)
	default:
		return resp.Header
	}
	return nil
}

var lateStatus = map[string]int{
	"ServiceUnavailable": 503, "SlowDown": 503, "InsufficientStorage": 507, "NoSuchKey": 404, "AccessDenied": 403,
	"PreconditionFailed": 412, "ConditionalRequestConflict": 409,
}

func unquote(etag string) string { return strings.Trim(etag, `"`) }
