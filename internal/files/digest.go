package files

// A file may be saved again while it is sent, and Firefox then sends a mix of the two versions without a word. So a file
// is read twice: once for its digest, and once to send it. If both readings are equal, the file had those very contents
// between the two.

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"
)

// digestChunk must equal chunkSize in the page's digest.js. A browser can hash only what it holds in memory, so a
// file's digest is the SHA-256 of its chunks' SHA-256s.
const digestChunk = 4 << 20

// ErrAltered refuses an upload whose bytes are not those of its digest.
var ErrAltered = errors.New("the file has changed while it was read. Add it again")

// chunked hashes each chunk of what is written to it.
type chunked struct {
	newHash func() hash.Hash
	size    int64 // of a chunk

	sums  []byte
	chunk hash.Hash // nil between chunks
	left  int64     // of that chunk
}

func newDigest() *chunked { return &chunked{newHash: sha256.New, size: digestChunk} }

func (c *chunked) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		if c.chunk == nil {
			c.chunk, c.left = c.newHash(), c.size
		}
		n := min(int64(len(rest)), c.left)
		c.chunk.Write(rest[:n])
		rest = rest[n:]
		c.left -= n
		if c.left == 0 {
			c.sums, c.chunk = c.chunk.Sum(c.sums), nil
		}
	}
	return len(p), nil
}

func (c *chunked) allSums() []byte {
	if c.chunk == nil {
		return c.sums
	}
	return c.chunk.Sum(slices.Clip(c.sums))
}

// sum is the hash of all the chunks' hashes.
func (c *chunked) sum() []byte {
	whole := c.newHash()
	whole.Write(c.allSums())
	return whole.Sum(nil)
}

// asETag is the ETag of an object whose parts are the chunks, or that is one chunk with no parts. The hash must be MD5.
func (c *chunked) asETag(inParts bool) string {
	switch sums := c.allSums(); {
	case inParts:
		return fmt.Sprintf("%x-%d", c.sum(), len(sums)/md5.Size)
	case len(sums) == 0:
		return fmt.Sprintf("%x", c.sum())
	default:
		return fmt.Sprintf("%x", sums)
	}
}

// checked reads just so many bytes. It withholds the last unless all have the digest, so that no write can complete.
type checked struct {
	from   io.Reader
	left   int64
	want   []byte // nil takes any bytes
	digest *chunked
	failed error
}

func (c *checked) Read(p []byte) (int, error) {
	if c.failed != nil {
		return 0, c.failed
	}
	if c.left == 0 {
		return 0, io.EOF
	}
	n, err := c.from.Read(p[:min(int64(len(p)), c.left)])
	c.left -= int64(n)
	_, _ = c.digest.Write(p[:n]) // which never fails
	switch {
	case c.left == 0 && c.want != nil && !bytes.Equal(c.digest.sum(), c.want):
		c.failed = ErrAltered
		return 0, c.failed
	case c.left == 0:
		return n, nil
	case errors.Is(err, io.EOF):
		return n, io.ErrUnexpectedEOF
	}
	return n, err
}
