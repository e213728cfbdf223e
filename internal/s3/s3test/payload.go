package s3test

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"net"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"
	"time"
)

func hexSHA256(content string) string {
	sum := sha256.Sum256([]byte(content))
	return hex.EncodeToString(sum[:])
}

func damagedBodyKeepsTheOldObject(t *testing.T, f *Client) {
	f.Do("PUT", "/box/a", "old").Is(200)
	for _, content := range []string{"", "new", Random(3 << 20)} {
		f.Do("PUT", "/box/a", content, "X-Amz-Content-Sha256", hexSHA256("other")).Is(400, "XAmzContentSHA256Mismatch")
		f.Do("PUT", "/box/a", content, "Content-MD5", ChecksumOf("MD5", "other")).Is(400, "BadDigest")
		f.Do("PUT", "/box/a", content, "Content-MD5", "").Is(400, "InvalidDigest")
		for name := range checksums {
			f.Do("PUT", "/box/a", content, "X-Amz-Checksum-"+name, ChecksumOf(name, "other")).Is(400, "BadDigest")
		}
	}
	f.Holds("/box/a", "old")
	f.Do("PUT", "/box/a", "new", "X-Amz-Content-Sha256", hexSHA256("new"),
		"Content-MD5", ChecksumOf("MD5", "new")).Is(200)
	f.Holds("/box/a", "new")
}

// exchange sends bytes, ends its half of the connection if told to, and reads one answer.
func (f *Client) exchange(wire []byte, hangUp bool) (status int) {
	conn, err := net.Dial("tcp", strings.TrimPrefix(f.URL, "http://"))
	Must(f, err)
	defer conn.Close()
	_, err = conn.Write(wire)
	Must(f, err)
	if hangUp {
		Must(f, conn.(*net.TCPConn).CloseWrite())
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	Must(f, err)
	conn.Close() // first, so that closing the body reads no more
	response.Body.Close()
	return response.StatusCode
}

func onTheWire(t *testing.T, r *http.Request) []byte {
	var wire bytes.Buffer
	Must(t, r.Write(&wire))
	return wire.Bytes()
}

func cutUploadKeepsTheOldObject(t *testing.T, f *Client) {
	f.Do("PUT", "/box/a", "old").Is(200)
	wire := onTheWire(t, f.Request("PUT", "/box/a", Random(2<<20)))
	for _, missing := range []int{1, 1 << 20, 2 << 20} {
		Equal(t, "status", f.exchange(wire[:len(wire)-missing], true), 400)
	}
	f.Holds("/box/a", "old")
}

func expectContinue(t *testing.T, f *Client) {
	for _, c := range []struct {
		target, body string
		first        int
	}{
		{"/box/a", "content", 100}, {"/box/empty", "", 100}, {"/absent/a", "content", 404},
		{"/absent/again", "content", 404},
	} {
		wire := onTheWire(t, f.Request("PUT", c.target, c.body, "Expect", "100-continue"))
		Equal(t, c.target, f.exchange(wire[:len(wire)-len(c.body)], false), c.first)
	}
	// The empty PUT was whole when its client left, so it may yet take effect, unless a later write shuts it out.
	f.Do("DELETE", "/box/empty", "").Is(204)
}

func refusalReachesAClientThatSendsFirst(t *testing.T, f *Client) {
	for _, headers := range [][]string{nil, {"Expect", "100-continue"}} {
		Equal(t, "status", f.exchange(onTheWire(t, f.Request("PUT", "/absent/a", Random(16<<20), headers...)), false),
			404)
	}
}

func unsignedTrailer(t *testing.T, f *Client) {
	f.Do("PUT", "/box/a", "old").Is(200)
	put := func(length int, body string) Answer {
		return f.Do("PUT", "/box/a", body, "X-Amz-Content-Sha256", unsignedTrailerMode,
			"Content-Encoding", "gzip, aws-chunked",
			"X-Amz-Trailer", "x-amz-checksum-crc32", "X-Amz-Decoded-Content-Length", strconv.Itoa(length))
	}
	chunks, trailer := "2\r\nne\r\n1\r\nw\r\n0\r\n", "x-amz-checksum-crc32:"+ChecksumOf("CRC32", "new")+"\r\n\r\n"
	put(3, chunks+"\r\n").Is(400, "BadDigest")
	put(3, chunks+"x-amz-checksum-crc32:AAAAAA==\r\n\r\n").Is(400, "BadDigest")
	put(3, chunks+"x-amz-checksum-sha1:"+ChecksumOf("SHA1", "new")+"\r\n\r\n").Is(400, "InvalidRequest")
	put(2, chunks+trailer).Is(400, "IncompleteBody")
	put(4, chunks+trailer).Is(400, "IncompleteBody")
	put(3, "2\r\nne\r\n1\r\nw\r\n").Is(400, "IncompleteBody")
	put(3, "ffffffffffffffff\r\n").Is(400, "IncompleteBody")
	f.Do("PUT", "/box/a", "", "X-Amz-Content-Sha256", unsignedTrailerMode,
		"X-Amz-Decoded-Content-Length", "6000000000").Is(400, "EntityTooLarge")
	f.Holds("/box/a", "old")
	put(3, chunks+trailer).Is(200)
	f.Holds("/box/a", "new")
	Equal(t, "encoding", f.Do("HEAD", "/box/a", "").Header.Get("Content-Encoding"), "gzip")
}

func bodyOfUnknownLength(t *testing.T, f *Client) {
	r, err := http.NewRequest("PUT", f.URL+"/box/a", iotest.OneByteReader(strings.NewReader("content")))
	Must(t, err)
	Sign(t, r, f.Key, time.Now())
	f.Send(r).Is(411, "MissingContentLength")
}

func everyChecksum(t *testing.T, f *Client) {
	content := Random(200_000)
	for name := range checksums {
		header, sum := "X-Amz-Checksum-"+name, ChecksumOf(name, content)
		f.Do("PUT", "/box/"+name, content, header, sum).Is(200)
		f.Holds("/box/"+name, content)
		Equal(t, name, f.Do("HEAD", "/box/"+name, "", "X-Amz-Checksum-Mode", "ENABLED").Header.Get(header), sum)
	}
}
