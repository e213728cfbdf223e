package auth

import (
	"bufio"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"keyroute.example/keyroute/internal/s3/refusal"
)

// The content encoding of a chunked body, and its payload modes.
const (
	AWSChunked            = "aws-chunked"
	SignedChunks          = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	SignedChunksTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	UnsignedChunksTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"

	// maxTrailerLines leaves room for a checksum, a signature and the blank lines that SDKs differ over.
	maxTrailerLines = 8
)

var errFraming = refusal.Incomplete.Because("the aws-chunked body is cut short or malformed")

// ChunkReader decodes an aws-chunked body in constant memory. A chunk's bytes are passed on before its
// signature is checked, which is safe because nothing commits before io.EOF.
type ChunkReader struct {
	in         *bufio.Reader // its size bounds a line
	signer     *Signer       // nil if the chunks are unsigned
	HasTrailer bool

	inChunk   bool
	left      int64
	hash      hash.Hash
	signature string

	TrailerName, TrailerValue string // set by io.EOF
}

// NewChunkReader reads chunks that s has signed, or unsigned ones if s is nil.
func NewChunkReader(in io.Reader, s *Signer, hasTrailer bool) *ChunkReader {
	return &ChunkReader{in: bufio.NewReader(in), signer: s, HasTrailer: hasTrailer, hash: sha256.New()}
}

// Read must not be called again after an error.
func (c *ChunkReader) Read(p []byte) (int, error) {
	if c.left == 0 {
		if err := c.nextChunk(); err != nil {
			return 0, framingError(err)
		}
		if c.left == 0 {
			if err := c.readEnd(); err != nil {
				return 0, err
			}
			return 0, io.EOF
		}
	}
	n, err := c.in.Read(p[:min(int64(len(p)), c.left)])
	c.left -= int64(n)
	if c.signer != nil {
		c.hash.Write(p[:n])
	}
	if n > 0 && errors.Is(err, io.EOF) {
		err = nil // the next read reports it
	}
	return n, framingError(err)
}

// framingError keeps the connection's end from passing for the content's.
func framingError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, bufio.ErrBufferFull) {
		return errFraming
	}
	return err
}

func (c *ChunkReader) line() (string, error) {
	line, err := c.in.ReadSlice('\n')
	return strings.TrimRight(string(line), "\r\n"), err
}

func (c *ChunkReader) nextChunk() error {
	if c.inChunk {
		if rest, err := c.line(); err != nil {
			return err
		} else if rest != "" {
			return errFraming
		}
		if err := c.checkChunk(); err != nil {
			return err
		}
	}
	line, err := c.line()
	if err != nil {
		return err
	}
	digits, signature, _ := strings.Cut(line, ";chunk-signature=")
	size, err := strconv.ParseUint(digits, 16, 63)
	if err != nil {
		return errFraming
	}
	c.inChunk, c.left, c.signature = true, int64(size), signature
	return nil
}

func (c *ChunkReader) checkChunk() error {
	if c.signer == nil {
		return nil
	}
	sum := hex.EncodeToString(c.hash.Sum(nil))
	c.hash.Reset()
	if !c.signer.check(sigV4+"-PAYLOAD", c.signature, c.signer.previous, emptySHA256, sum) {
		return refusal.Signature.Because("a chunk does not match its signature")
	}
	return nil
}

// readEnd checks the final, empty chunk and all that follows it.
func (c *ChunkReader) readEnd() error {
	if err := c.checkChunk(); err != nil {
		return err
	}
	signature, err := c.readTrailer()
	if err != nil || c.signer == nil || !c.HasTrailer {
		return err
	}
	sum := sha256.Sum256([]byte(c.TrailerName + ":" + c.TrailerValue + "\n"))
	if !c.signer.check(sigV4+"-TRAILER", signature, c.signer.previous, hex.EncodeToString(sum[:])) {
		return refusal.Signature.Because("the trailer does not match its signature")
	}
	return nil
}

func (c *ChunkReader) readTrailer() (signature string, _ error) {
	for range maxTrailerLines {
		line, err := c.line()
		if err != nil && !errors.Is(err, io.EOF) {
			return "", framingError(err)
		}
		name, value, _ := strings.Cut(line, ":")
		name, value = strings.ToLower(name), strings.TrimSpace(value)
		switch {
		case line == "":
		case !c.HasTrailer:
			return "", errFraming
		case name == "x-amz-trailer-signature":
			signature = value
		case c.TrailerName == "" && name != "":
			c.TrailerName, c.TrailerValue = name, value
		default:
			return "", errFraming
		}
		if err != nil {
			return signature, nil
		}
	}
	return "", errFraming
}
