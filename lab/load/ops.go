package load

import (
	"bytes"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/lab/workload"
)

// Each version carries its number in user metadata, so that a HEAD identifies it.
const (
	versionHeader = "X-Amz-Meta-Version"
	versionPrefix = workload.Marker + "-"
	maxXML        = 4 << 20 // a page of 1,000 keys takes a tenth of this
)

type s3Error struct {
	Status        int `xml:"-"`
	Code, Message string
}

func (e *s3Error) Error() string { return fmt.Sprintf("%d %s: %s", e.Status, e.Code, e.Message) }

type wrongError string

func (e wrongError) Error() string { return string(e) }

func wrongf(format string, args ...any) error { return wrongError(fmt.Sprintf(format, args...)) }

// readXML reads a whole reply: into v if it is a success and v is not nil, else as an error.
func readXML(reply *http.Response, v any) error {
	body, err := io.ReadAll(io.LimitReader(reply.Body, maxXML))
	if err != nil {
		return err
	}
	if len(body) == maxXML {
		return errors.New("the reply is too long")
	}
	// CompleteMultipartUpload may report an error under status 200.
	if reply.StatusCode/100 != 2 || bytes.Contains(body, []byte("<Error>")) {
		e := &s3Error{reply.StatusCode, reply.Header.Get("X-Amz-Error-Code"), reply.Header.Get("X-Amz-Error-Message")}
		if len(body) > 0 && xml.Unmarshal(body, e) != nil {
			e.Message = fmt.Sprintf("%.200s", body)
		}
		return e
	}
	if v == nil {
		return nil
	}
	return xml.Unmarshal(body, v)
}

// call is one request in flight. It fills in its record.
type call struct {
	*Record
	plan    *workload.Plan
	content Content
	client  *client
	stream  workload.Stream
	start   time.Time
}

func (c call) run(ctx context.Context) {
	c.Sent = time.Since(c.start)
	var err error
	switch c.Op {
	case workload.Put:
		err = c.put(ctx)
	case workload.Multipart:
		err = c.multipart(ctx)
	case workload.Delete:
		err = c.do(ctx, request{method: http.MethodDelete, target: c.path()}, func(reply *http.Response) error { return readXML(reply, nil) })
	case workload.List:
		err = c.list(ctx)
	default:
		err = c.read(ctx)
	}
	c.Done = time.Since(c.start)
	refusal, refused := errors.AsType[*s3Error](err)
	_, wrong := errors.AsType[wrongError](err)
	switch {
	case err == nil:
		c.Outcome = Answered
	case wrong:
		c.Outcome, c.Message = Wrong, err.Error()
	case refused && refusal.Code == "NoSuchBucket":
		c.Outcome, c.Message = Wrong, "a bucket that was created does not exist"
	case refused:
		c.Outcome, c.Status, c.Code, c.Message = Refused, refusal.Status, refusal.Code, refusal.Message
	case ctx.Err() != nil:
		c.Outcome = Unfinished
	default:
		c.Outcome, c.Message = Broken, err.Error()
	}
}

func (c call) path() string {
	return c.plan.Buckets[c.Bucket].NameAt(c.Gateway) + "/" + workload.KeyName(c.Key)
}

// do makes the exchange whose reply the record describes.
func (c call) do(ctx context.Context, q request, handle func(*http.Response) error) error {
	return c.client.do(ctx, q, func(reply *http.Response) error {
		c.FirstByte, c.Status = time.Since(c.start), reply.StatusCode
		return handle(reply)
	})
}

func (c call) labelled(q request) request {
	q.header, q.value = versionHeader, versionPrefix+strconv.FormatUint(uint64(c.Version), 10)
	return q
}

func (c call) put(ctx context.Context) error {
	q := request{method: http.MethodPut, target: c.path(), body: c.content.Reader(c.Version, 0, c.Size), size: c.Size}
	return c.do(ctx, c.labelled(q), func(reply *http.Response) error {
		err := readXML(reply, nil)
		if err == nil {
			c.Tag = TagOf(reply.Header.Get("ETag"))
		}
		return err
	})
}

func (c call) multipart(ctx context.Context) error {
	path, partBytes := c.path(), c.stream.PartBytes
	var created struct {
		ID string `xml:"UploadId"`
	}
	err := c.client.do(ctx, c.labelled(request{method: http.MethodPost, target: path + "?uploads="}),
		func(reply *http.Response) error { return readXML(reply, &created) })
	if err != nil {
		return err
	}
	upload := path + "?uploadId=" + url.QueryEscape(created.ID)
	type part struct {
		PartNumber int
		ETag       string
	}
	parts := make([]part, max((c.Size+partBytes-1)/partBytes, 1))
	group, partCtx := errgroup.WithContext(ctx)
	group.SetLimit(c.stream.PartsInFlight)
	for i := 0; i < len(parts) && partCtx.Err() == nil; i++ {
		group.Go(func() error {
			offset := int64(i) * partBytes
			size := min(partBytes, c.Size-offset)
			q := request{method: http.MethodPut, target: fmt.Sprintf("%s&partNumber=%d", upload, i+1), body: c.content.Reader(c.Version, offset, size), size: size}
			return c.client.do(partCtx, q, func(reply *http.Response) error {
				parts[i] = part{i + 1, reply.Header.Get("ETag")}
				return readXML(reply, nil)
			})
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return err
	}
	body, err := xml.Marshal(struct {
		XMLName xml.Name `xml:"http://s3.amazonaws.com/doc/2006-03-01/ CompleteMultipartUpload"`
		Part    []part
	}{Part: parts})
	if err != nil {
		return err
	}
	return c.do(ctx, request{method: http.MethodPost, target: upload, body: bytes.NewReader(body), size: int64(len(body))}, func(reply *http.Response) error {
		var completed struct{ ETag string }
		err := readXML(reply, &completed)
		if err == nil {
			c.Tag = TagOf(completed.ETag)
		}
		return err
	})
}

func (c call) read(ctx context.Context) error {
	q := request{method: http.MethodGet, target: c.path()}
	switch c.Op { //nolint:exhaustive // a get needs nothing more
	case workload.Head:
		q.method = http.MethodHead
	case workload.Range:
		q.header, q.value = "Range", fmt.Sprintf("bytes=%d-%d", c.Offset, c.Offset+c.stream.RangeBytes-1)
	}
	return c.do(ctx, q, func(reply *http.Response) error {
		if reply.StatusCode/100 == 2 {
			return c.checkObject(reply)
		}
		err := readXML(reply, nil)
		refusal, refused := errors.AsType[*s3Error](err)
		switch {
		case !refused:
			return err
		case refusal.Status == http.StatusNotFound && refusal.Code != "NoSuchBucket":
			c.Seen = true
		case refusal.Status == http.StatusRequestedRangeNotSatisfiable && c.Op == workload.Range:
			// This answer is right if a shorter version has replaced the object. Package history checks that.
		default:
			return err
		}
		c.Bytes = 0
		return nil
	})
}

func (c call) checkObject(reply *http.Response) error {
	label := reply.Header.Get(versionHeader)
	number, err := strconv.ParseUint(strings.TrimPrefix(label, versionPrefix), 10, 32)
	size, known := c.plan.WriteSize(workload.WriteID(number))
	if err != nil || !known {
		return wrongf("the metadata %q names no version", label)
	}
	c.Seen, c.Version, c.Size, c.Tag = true, workload.WriteID(number), size, TagOf(reply.Header.Get("ETag"))
	length := size
	if c.Op == workload.Range {
		length = min(c.stream.RangeBytes, size-c.Offset)
		got, want := reply.Header.Get("Content-Range"), fmt.Sprintf("bytes %d-%d/%d", c.Offset, c.Offset+length-1, size)
		if got != want && size > 0 {
			return wrongf("Content-Range is %q, not %q", got, want)
		}
	}
	// With the length declared, package http reports a body that stops short.
	if reply.ContentLength != length {
		return wrongf("Content-Length is %d, not %d", reply.ContentLength, length)
	}
	if c.Op == workload.Head {
		return nil
	}
	c.Bytes = length
	return c.content.verify(reply.Body, c.Version, c.Offset)
}

func (c call) list(ctx context.Context) error {
	var page struct {
		XMLName     xml.Name `xml:"ListBucketResult"`
		IsTruncated bool
		Contents    []listedObject
	}
	limit := c.stream.MaxKeys
	q := request{method: http.MethodGet, target: fmt.Sprintf("%s?list-type=2&max-keys=%d", c.plan.Buckets[c.Bucket].NameAt(c.Gateway), limit)}
	if err := c.do(ctx, q, func(reply *http.Response) error { return readXML(reply, &page) }); err != nil {
		return err
	}
	used := slices.IndexFunc(page.Contents, func(o listedObject) bool { return strings.HasPrefix(o.Key, workload.PlantedPrefix) })
	if used < 0 {
		used = len(page.Contents)
	}
	if err := c.checkPlanted(page.Contents[used:], page.IsTruncated); err != nil {
		return err
	}
	listed := make([]Entry, used)
	for i, object := range page.Contents[:used] {
		key, known := c.plan.FindKey(object.Key)
		if !known || c.plan.Keys[key].Bucket != c.Bucket {
			return wrongf("the listing has %q, which was never written to this bucket", object.Key)
		}
		if i > 0 && page.Contents[i-1].Key >= object.Key {
			return wrongf("the listing has %q after %q", object.Key, page.Contents[i-1].Key)
		}
		listed[i] = Entry{Key: int32(key), Tag: TagOf(object.ETag), Size: object.Size}
	}
	count := len(page.Contents)
	if count > limit {
		return wrongf("the listing has %d keys, but max-keys was %d", count, limit)
	}
	if count < limit && page.IsTruncated { // S3 allows it, but it is less than was asked for
		return fmt.Errorf("the listing stops after %d of %d keys", count, limit)
	}
	// A page that reaches the planted objects has shown every other key of the bucket.
	c.Listed, c.Truncated = listed, page.IsTruncated && used == count
	return nil
}

type listedObject struct {
	Key, ETag string
	Size      int64
}

// checkPlanted checks the end of a bucket's first page. Nothing changes the planted objects, so they are known exactly.
func (c call) checkPlanted(listed []listedObject, truncated bool) error {
	planted := c.plan.Buckets[c.Bucket].Planted
	for i, object := range listed {
		if i >= planted || object.Key != workload.PlantedName(i) || object.Size != workload.PlantedSize {
			return wrongf("the listing has %q, of %d bytes, in place of planted object %d of %d", object.Key, object.Size, i, planted)
		}
	}
	if !truncated && len(listed) < planted {
		return wrongf("the listing ends after %d of %d planted objects", len(listed), planted)
	}
	return nil
}
