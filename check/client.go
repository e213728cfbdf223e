//go:build linux

package main

// Signing and sending one request.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Client speaks S3 to one gateway. It repeats a request only if it is an sdk.
type Client struct {
	*Node
	record   *Record
	names    sync.Map       // the owner's name for a shared bucket, to the guest's
	want     int            // the status that its writes must get
	doubts   atomic.Int64   // odd while its access is changing
	patience func() float64 // seconds after which it hangs up, if it ever does
	repeats  int            // how often it may repeat a write
	between  func()         // if set, a write loses its first answer, and this runs before its repeat

	next   *Client // if set, its repeats go through this other gateway
	heldUp bool    // its first attempt arrives after its second

	by            []string // all whose rights its requests need, if those are recorded
	original      *Client  // whose changes of access this client shares, if not its own
	keyID, secret string   // if it has an access key of its own
}

func (c *Client) unsure() bool { return c.doubts.Load()%2 == 1 }

func (c *Client) setUnsure(unsure bool) {
	if unsure != c.unsure() {
		c.doubts.Add(1)
	}
}

func (c *Client) name(bucket string) string {
	if name, ok := c.names.Load(bucket); ok {
		return name.(string)
	}
	if c.original != nil {
		return c.original.name(bucket)
	}
	return bucket
}

type request struct {
	method string
	query  url.Values
	header map[string]string
	body   []byte
	stall  func() // half way through the body
	short  bool   // give up half way through the body
	bucket bool   // it goes to the bucket, although it is about one key
	stream bool   // leave a good reply's body to the caller
}

type response struct {
	Header        http.Header
	ContentLength int64
	Body          io.ReadCloser // still open only for a good reply to a request with stream
}

type pause struct {
	wait func()
	err  error
}

func (p pause) Read([]byte) (int, error) {
	p.wait()
	return 0, p.err
}

func escape(s string) string { return strings.ReplaceAll(url.QueryEscape(s), "+", "%20") }

func (c *Client) path(bucket, key string) string {
	return strings.TrimSuffix("/"+c.name(bucket)+"/"+strings.ReplaceAll(escape(key), "%2F", "/"), "/")
}

func (c *Client) sign(r *http.Request) {
	stamp := c.stamp()
	r.Header.Set("X-Amz-Date", stamp)
	r.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
	signed := map[string]string{"host": r.URL.Host}
	for name, values := range r.Header {
		signed[strings.ToLower(name)] = values[0]
	}
	names := slices.Sorted(maps.Keys(signed))
	lines := ""
	for _, name := range names {
		lines += name + ":" + signed[name] + "\n"
	}
	list := strings.Join(names, ";")
	const form = "AWS4-HMAC-SHA256 Credential=%s, SignedHeaders=%s, Signature=%s"
	r.Header.Set("Authorization", fmt.Sprintf(form, c.credential(stamp), list, c.signature(r, stamp, lines, list)))
}

func scope(stamp string) string { return stamp[:8] + "/keyroute/s3/aws4_request" }

func (c *Client) credential(stamp string) string {
	return cmp.Or(c.keyID, accessID) + "/" + scope(stamp)
}

func (c *Client) stamp() string { return time.Now().Add(c.skew).UTC().Format("20060102T150405Z") }

func (c *Client) signature(r *http.Request, stamp, headers, names string) string {
	canonical := []string{r.Method, r.URL.EscapedPath(), r.URL.RawQuery, headers, names, "UNSIGNED-PAYLOAD"}
	sum := sha256.Sum256([]byte(strings.Join(canonical, "\n")))
	text := fmt.Sprintf("AWS4-HMAC-SHA256\n%s\n%s\n%x", stamp, scope(stamp), sum)
	key := []byte("AWS4" + cmp.Or(c.secret, accessSecret))
	for _, step := range append(strings.Split(scope(stamp), "/"), text) {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(step))
		key = mac.Sum(nil)
	}
	return fmt.Sprintf("%x", key)
}

// link presigns a GET.
func (c *Client) link(bucket, key string, days int) string {
	stamp := c.stamp()
	query := url.Values{
		"X-Amz-Algorithm":     {"AWS4-HMAC-SHA256"},
		"X-Amz-Credential":    {c.credential(stamp)},
		"X-Amz-Date":          {stamp},
		"X-Amz-Expires":       {fmt.Sprint(days * 86400)},
		"X-Amz-SignedHeaders": {"host"},
	}
	r, err := http.NewRequest("GET", "http://"+c.s3+c.path(bucket, key)+"?"+query.Encode(), nil)
	must(err)
	return r.URL.String() + "&X-Amz-Signature=" + c.signature(r, stamp, "host:"+c.s3+"\n", "host")
}

// statusOfCode gives the status that goes with an error which comes inside a 200.
var statusOfCode = map[string]int{
	"AccessDenied":               403,
	"NoSuchBucket":               404,
	"NoSuchKey":                  404,
	"NoSuchUpload":               404,
	"NoSuchVersion":              404,
	"ConditionalRequestConflict": 409,
	"PreconditionFailed":         412,
	"ServiceUnavailable":         503,
	"SlowDown":                   503,
	"InsufficientStorage":        507,
}

// sending is every request that is under way. A record that lacked one could not explain the others.
var sending underWay

type underWay struct {
	requests atomic.Int64
	halted   atomic.Bool
}

// begin never returns after a halt.
func (u *underWay) begin() (end func()) {
	if u.requests.Add(1); u.halted.Load() {
		u.requests.Add(-1)
		select {}
	}
	return func() { u.requests.Add(-1) }
}

// halt lets no request begin, and says whether the others have ended in time.
func (u *underWay) halt() bool {
	u.halted.Store(true)
	defer sleep(2) // in which their bodies are read, and they are recorded
	return within(answerLimit, func() bool { return u.requests.Load() == 0 })
}

// send makes one request and fills in the outcome. The caller records it with done.
func (c *Client) send(o *Op, q request) (response, []byte) {
	defer sending.begin()()
	var body io.Reader = bytes.NewReader(q.body)
	half := len(q.body) / 2
	if q.short {
		body = io.MultiReader(
			bytes.NewReader(q.body[:half]),
			pause{func() { sleep(0.05) }, errors.New("the client gave up")},
		)
	} else if q.stall != nil {
		body = io.MultiReader(bytes.NewReader(q.body[:half]), pause{q.stall, io.EOF}, bytes.NewReader(q.body[half:]))
		o.Slow = true
	}
	path := c.path(o.Bucket, o.Key)
	if q.bucket {
		path = c.path(o.Bucket, "")
	}
	r, err := http.NewRequest(
		q.method,
		"http://"+c.s3+cmp.Or(path, "/")+"?"+strings.ReplaceAll(q.query.Encode(), "+", "%20"),
		body,
	)
	must(err)
	r.ContentLength = int64(len(q.body))
	o.Size = len(q.body)
	for name, value := range q.header {
		r.Header.Set(name, value)
	}
	c.sign(r)
	if c.patience != nil {
		ctx, cancel := context.WithCancel(context.Background())
		defer time.AfterFunc(time.Duration(c.patience()*1e9), cancel).Stop()
		r = r.WithContext(ctx)
	}
	freezes, outages := c.freezes.Load(), c.outages.Load()
	access := cmp.Or(c.original, c)
	doubts := access.doubts.Load()
	o.Via, o.Punctual, o.By = c.Name, c.punctual, c.by
	o.Old = c.by != nil && cmp.Or(c.program, program) != os.Getenv("KEYROUTE")
	o.Start = c.record.now()
	reply, err := cmp.Or(c.web, web).Do(r)
	var data []byte
	if err == nil && (!q.stream || reply.StatusCode/100 != 2) {
		data, err = io.ReadAll(reply.Body)
		reply.Body.Close()
	}
	o.End = c.record.now()
	o.Slow = o.Slow || freezes%2 == 1 || freezes != c.freezes.Load()
	o.Unsure = doubts%2 == 1 || doubts != access.doubts.Load()
	o.Struck = outages%2 == 1 || outages != c.outages.Load() || outages > 0 && errors.Is(err, syscall.ECONNREFUSED)
	if err != nil {
		o.Code = "Broken"
		// A slow request that fails after its head may leave the element unclosed, and break the connection.
		if len(data) > 0 && errors.Is(err, io.ErrUnexpectedEOF) && o.readError(append(data, "</Error>"...), 200) {
			return response{}, nil
		}
		if errors.Is(err, syscall.ECONNREFUSED) && o.End-o.Start < 0.05 {
			o.Code = "NotRunning"
		} else if errors.Is(err, context.Canceled) {
			sleep(0.1) // for the gateway to have been told
			o.Code = "HungUp"
			o.End = c.record.now()
		} else if e, ok := errors.AsType[*url.Error](err); ok && e.Timeout() {
			o.Code, o.End = "NoAnswer", never
		}
		return response{}, nil
	}
	o.Status = reply.StatusCode
	o.Code = reply.Header.Get("X-Amz-Error-Code")
	o.Message = reply.Header.Get("X-Amz-Error-Message")
	o.readError(data, reply.StatusCode)
	return response{reply.Header, reply.ContentLength, reply.Body}, data
}

// readError takes the outcome from a body, if that is an Error. A slow request can have one inside its 200.
func (o *Op) readError(body []byte, status int) bool {
	var failure struct {
		XMLName       xml.Name `xml:"Error"`
		Code, Message string
	}
	if xml.Unmarshal(body, &failure) != nil {
		return false
	}
	o.Status, o.Code, o.Message = status, failure.Code, failure.Message
	if status == 200 {
		o.Status = cmp.Or(statusOfCode[o.Code], 500)
	}
	return true
}

func (c *Client) done(o *Op) *Op {
	if o.Code == "NotRunning" {
		time.Sleep(100 * time.Millisecond)
	}
	c.record.add(o)
	return o
}

func field(document []byte, name string) (text string) {
	for in := xml.NewDecoder(bytes.NewReader(document)); ; {
		token, err := in.Token()
		if err != nil {
			return ""
		}
		if start, ok := token.(xml.StartElement); ok && start.Name.Local == name {
			_ = in.DecodeElement(&text, &start)
			return text
		}
	}
}
