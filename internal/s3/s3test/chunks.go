package s3test

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const (
	signedChunksMode    = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	unsignedTrailerMode = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
	chunkSize           = 64 << 10
)

// chunked makes a PUT of signed chunks, followed by a signed trailer if one is given as "name:value". It
// returns the body's pieces, and a function that sends any pieces under the request's signature.
func (f *Client) chunked(target, content, trailer string) (pieces []string, send func(...string) Answer) {
	headers := []string{
		"X-Amz-Content-Sha256", signedChunksMode, "Content-Encoding", "aws-chunked", "X-Amz-Decoded-Content-Length",
		strconv.Itoa(len(content)),
	}
	if name, _, ok := strings.Cut(trailer, ":"); ok {
		headers[1] += "-TRAILER"
		headers = append(headers, "X-Amz-Trailer", name)
	}
	r := f.Request("PUT", target, "", headers...) // an empty body leaves its length unsigned
	stamp := r.Header.Get("X-Amz-Date")
	scope := []string{stamp[:8], region, "s3", "aws4_request"}
	mac := func(key []byte, text string) []byte {
		h := hmac.New(sha256.New, key)
		h.Write([]byte(text))
		return h.Sum(nil)
	}
	key := []byte("AWS4" + f.Key.Secret)
	for _, part := range scope {
		key = mac(key, part)
	}
	_, signature, _ := strings.Cut(r.Header.Get("Authorization"), "Signature=")
	next := func(kind string, hashes ...string) string {
		lines := append([]string{"AWS4-HMAC-SHA256-" + kind, stamp, strings.Join(scope, "/"), signature}, hashes...)
		signature = hex.EncodeToString(mac(key, strings.Join(lines, "\n")))
		return signature
	}
	for chunk := range slices.Chunk([]byte(content), chunkSize) {
		pieces = append(pieces, fmt.Sprintf("%x;chunk-signature=%s\r\n%s\r\n", len(chunk),
			next("PAYLOAD", hexSHA256(""), hexSHA256(string(chunk))), chunk))
	}
	end := "0;chunk-signature=" + next("PAYLOAD", hexSHA256(""), hexSHA256("")) + "\r\n"
	if trailer != "" {
		end += trailer + "\r\nx-amz-trailer-signature:" + next("TRAILER", hexSHA256(trailer+"\n")) + "\r\n"
	}
	return append(pieces, end+"\r\n"), func(pieces ...string) Answer {
		f.Helper()
		put, err := http.NewRequest("PUT", f.URL+target, strings.NewReader(strings.Join(pieces, "")))
		Must(f, err)
		put.Header = r.Header
		return f.Send(put)
	}
}

func signedChunksAndTrailers(t *testing.T, f *Client) {
	content := Random(3<<20 + 5) // some blocks are stored before the damage is seen
	crc := "x-amz-checksum-crc32c:"
	for _, trailer := range []string{"", crc + ChecksumOf("CRC32C", content)} {
		f.Do("PUT", "/box/a", "old").Is(200)
		pieces, send := f.chunked("/box/a", content, trailer)
		n := len(pieces)
		start, full, short, end := strings.Join(pieces[:n-3], ""), pieces[n-3], pieces[n-2], pieces[n-1]
		flip := func(piece string, fromEnd int) string {
			data := []byte(piece)
			data[len(data)-fromEnd] ^= 1
			return string(data)
		}
		send(start, flip(full, 100), short, end).Is(403, "SignatureDoesNotMatch")
		send(start, short, full, end).Is(403, "SignatureDoesNotMatch")
		send(start, full, end).Is(403, "SignatureDoesNotMatch")
		send(start, full, short, flip(end, 5)).Is(403, "SignatureDoesNotMatch")
		send(start, full, short).Is(400, "IncompleteBody")
		send(start, full[:5000]).Is(400, "IncompleteBody")
		wrong, sendWrong := f.chunked("/box/a", content, crc+ChecksumOf("CRC32C", "other"))
		sendWrong(wrong...).Is(400, "BadDigest")
		f.Holds("/box/a", "old")
		Equal(t, "ETag", send(pieces...).Is(200).Header.Get("ETag"), etagOf(content))
		f.Holds("/box/a", content)
	}
}
