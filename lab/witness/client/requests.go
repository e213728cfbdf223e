package client

import (
	"context"
	"crypto/md5" //nolint:gosec // S3's ETag
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"keyroute.example/keyroute/lab/witness/record"
)

const partSize = 5 << 20

func metadata(id uint64) http.Header {
	return http.Header{metaHeader: {fmt.Sprintf("%s-%d", Marker, id)}}
}

func withCondition(header http.Header, op *record.Op) http.Header {
	if op.If == record.NoObject {
		header.Set("If-None-Match", "*")
	} else if op.If != "" {
		header.Set("If-Match", `"`+op.If+`"`)
	}
	return header
}

func (c *Client) put(ctx context.Context, op *record.Op) {
	body := content(op.Sent.Content, 0, op.Sent.Size)
	op.Sent.ETag = fmt.Sprintf("%x", md5.Sum(body)) //nolint:gosec // S3's ETag
	op.Start = time.Since(c.Epoch)
	if reply := c.call(ctx, op, http.MethodPut, op.Key, withCondition(metadata(op.Sent.Content), op), body, nil); reply != nil {
		op.Got.ETag = unquote(reply.Get("ETag"))
	}
}

// multipart sets Sent.ETag, and moves Start, only as it asks for completion: until then nothing may be visible.
func (c *Client) multipart(ctx context.Context, op *record.Op) {
	var created struct {
		ID string `xml:"UploadId"`
	}
	if c.call(ctx, op, http.MethodPost, op.Key+"?uploads=", metadata(op.Sent.Content), nil, &created) == nil {
		return
	}
	upload, parts := op.Key+"?uploadId="+url.QueryEscape(created.ID), 0
	var sums []byte
	list := []byte("<CompleteMultipartUpload>")
	body := content(op.Sent.Content, 0, op.Sent.Size)
	op.MD5 = fmt.Sprintf("%x", md5.Sum(body)) //nolint:gosec // S3's ETag
	for part := range slices.Chunk(body, partSize) {
		parts++
		if c.call(ctx, op, http.MethodPut, fmt.Sprintf("%s&partNumber=%d", upload, parts), nil, part, nil) == nil {
			return
		}
		sum := md5.Sum(part) //nolint:gosec // S3's ETag
		sums = append(sums, sum[:]...)
		list = fmt.Appendf(list, `<Part><PartNumber>%d</PartNumber><ETag>"%x"</ETag></Part>`, parts, sum)
	}
	op.Sent.ETag, op.Start = fmt.Sprintf("%x-%d", md5.Sum(sums), parts), time.Since(c.Epoch) //nolint:gosec // S3's ETag
	var result struct{ ETag string }
	c.call(ctx, op, http.MethodPost, upload, withCondition(http.Header{}, op), append(list, "</CompleteMultipartUpload>"...), &result)
	op.Got.ETag = unquote(result.ETag)
}

func (c *Client) copy(ctx context.Context, op *record.Op) {
	var result struct{ ETag string }
	c.call(ctx, op, http.MethodPut, op.Key, http.Header{"X-Amz-Copy-Source": {"/" + c.Local(op.Source)}}, nil, &result)
	op.Got.ETag = unquote(result.ETag)
}

func (c *Client) read(ctx context.Context, op *record.Op) {
	method, header := http.MethodGet, http.Header{}
	switch op.Kind {
	case record.Head:
		method = http.MethodHead
	case record.Range:
		header.Set("Range", fmt.Sprintf("bytes=%d-%d", op.Offset, op.Offset+op.Length-1))
	}
	resp := c.send(ctx, op, method, op.Key, header, nil)
	if resp == nil {
		return
	}
	defer resp.Body.Close()
	op.Got = record.Object{Size: resp.ContentLength, ETag: unquote(resp.Header.Get("ETag"))}
	op.Got.Content, _ = strconv.ParseUint(strings.TrimPrefix(resp.Header.Get(metaHeader), Marker+"-"), 10, 64)
	length := op.Got.Size
	if op.Kind == record.Range {
		var first, last int64
		answered := resp.Header.Get("Content-Range")
		_, err := fmt.Sscanf(answered, "bytes %d-%d/%d", &first, &last, &op.Got.Size)
		if length = min(op.Length, op.Got.Size-op.Offset); err != nil || first != op.Offset || last != first+length-1 {
			op.Wrong = fmt.Sprintf("the range is %q", answered)
			return
		}
	}
	switch {
	case op.Got.Content == 0 || length < 0:
		op.Wrong = fmt.Sprintf("the metadata is %q, and the length %d", resp.Header.Get(metaHeader), length)
	case op.Kind != record.Head:
		var cut error
		if op.Wrong, cut = compare(resp.Body, op.Got.Content, op.Offset, length); cut != nil {
			op.Error = cut.Error()
		}
	}
}

func (c *Client) buckets(ctx context.Context, op *record.Op) {
	var all struct {
		Names []string `xml:"Buckets>Bucket>Name"`
	}
	c.call(ctx, op, http.MethodGet, "", nil, nil, &all)
	for _, name := range all.Names {
		for owners, alias := range c.Aliases {
			if name == alias {
				name = owners
			}
		}
		op.Entries = append(op.Entries, record.Entry{Key: name})
	}
}

func (c *Client) list(ctx context.Context, op *record.Op) {
	bucket, prefix, _ := strings.Cut(op.Key, "/")
	query := url.Values{"list-type": {"2"}, "prefix": {prefix}, "max-keys": {strconv.FormatInt(op.Length, 10)}}
	if op.After != "" {
		query.Set("start-after", strings.TrimPrefix(op.After, bucket+"/"))
	}
	var page struct {
		IsTruncated bool
		Contents    []struct {
			Key, ETag string
			Size      int64
		}
	}
	c.call(ctx, op, http.MethodGet, bucket+"?"+query.Encode(), nil, nil, &page)
	op.Truncated = page.IsTruncated
	for _, e := range page.Contents {
		op.Entries = append(op.Entries, record.Entry{Key: bucket + "/" + e.Key, Object: record.Object{Size: e.Size, ETag: unquote(e.ETag)}})
	}
}
