//go:build linux

package main

// Contents that name themselves, so that any reply shows which write it came from.

import (
	"crypto/md5"
	"encoding/binary"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Every content, key, bucket name and metadata value has the marker in it, so that one search finds any of them on a
// host.
const (
	marker       = "zqsecret"
	emptyContent = 1
	anyContent   = -1 // of a copy that failed
	minPart      = 5 << 20
	never        = 1e9
)

var (
	serial atomic.Int64
	etags  sync.Map // ETag to content
	web    = &http.Client{
		Timeout:   280 * time.Second,
		Transport: &http.Transport{MaxIdleConnsPerHost: 64, IdleConnTimeout: 20 * time.Second},
	}
)

var tags sync.Map // content to ETag

type content struct {
	id   int64
	size int
}

func next() int64 { return serial.Add(1) + emptyContent }

// bytes gives part of a content. Each 24 bytes name the content and their place in it.
func (c content) bytes(from, length int) []byte {
	out := make([]byte, 0, length+48)
	for cell := from / 24; len(out) < length+from%24; cell++ {
		out = binary.BigEndian.AppendUint64(
			binary.BigEndian.AppendUint64(append(out, marker...), uint64(c.id)),
			uint64(cell),
		)
	}
	return out[from%24:][:length]
}

func newContent(size int) (content, []byte) {
	c := content{emptyContent, size}
	if size > 0 {
		c.id = next()
	}
	data := c.bytes(0, size)
	tag := fmt.Sprintf("%x", md5.Sum(data))
	etags.Store(tag, c)
	tags.Store(c.id, tag)
	return c, data
}

func contentOf(etag string) (content, bool) {
	c, ok := etags.Load(strings.Trim(etag, `"`))
	if !ok {
		return content{}, false
	}
	return c.(content), true
}

func metadata(write int64) map[string]string {
	header := map[string]string{"X-Amz-Meta-Write": marker + strconv.FormatInt(write, 10)}
	pad := padding(write)
	if pad != "" {
		header["Content-Disposition"] = pad
	}
	return header
}

// padding makes one record in three too large for any seat but the lead to send.
func padding(write int64) string {
	if write%3 != 0 {
		return ""
	}
	return strings.Repeat(fmt.Sprintf("%010d", write), 500)
}
