package s3

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"strconv"
	"strings"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3/auth"
	"keyroute.example/keyroute/internal/s3/checksum"
	"keyroute.example/keyroute/internal/s3/refusal"
)

// payload is a body's content. It returns io.EOF only after its length, signatures and checksums have all
// been found right, and the store commits only after io.EOF.
type payload struct {
	source     io.Reader
	chunks     *auth.ChunkReader // source, if the body is aws-chunked
	size, read int64
	err        error

	sha256     hash.Hash // nil unless the signature covers a hash of the whole
	wantSHA256 []byte
	wantMD5    []byte

	algorithm    *checksum.Algorithm // nil without an x-amz-checksum
	checksum     hash.Hash
	wantChecksum string // empty until the trailer, if it comes there

	// A part also gets the checksum that its upload is to have, if its request has another or none.
	uploadAlgorithm *checksum.Algorithm
	uploadChecksum  hash.Hash
}

// openPayload prepares to read at most limit bytes. withChecksum is false where an x-amz-checksum header
// describes something other than the body.
func (r *request) openPayload(limit int64, withChecksum bool) (*payload, error) {
	p := &payload{source: r.x.Body(), size: r.ContentLength}
	if err := p.chooseMode(r); err != nil {
		return nil, err
	}
	if p.size > limit {
		return nil, refusal.TooLarge.Because("the body is over this operation's limit of %d bytes", limit)
	}
	if err := p.chooseMD5(r); err != nil {
		return nil, err
	}
	if p.size < 0 {
		p.source = io.LimitReader(p.source, limit)
	}
	if !withChecksum {
		return p, nil
	}
	return p, p.chooseChecksum(r)
}

func (p *payload) chooseMD5(r *request) (err error) {
	values, asked := r.Header["Content-Md5"]
	if !asked {
		return nil
	}
	p.wantMD5, err = base64.StdEncoding.DecodeString(values[0])
	if err != nil || len(p.wantMD5) != md5.Size {
		return refusal.InvalidDigest
	}
	return nil
}

func (p *payload) chooseMode(r *request) (err error) {
	mode := r.signer.Payload
	switch mode {
	case auth.UnsignedPayload:
	case auth.SignedChunks, auth.SignedChunksTrailer:
		p.chunks = auth.NewChunkReader(p.source, &r.signer, mode == auth.SignedChunksTrailer)
	case auth.UnsignedChunksTrailer:
		p.chunks = auth.NewChunkReader(p.source, nil, true)
	default:
		if strings.HasPrefix(mode, "STREAMING-") {
			return refusal.NotImplemented.Because("Keyroute does not support the payload mode %s", mode)
		}
		if p.wantSHA256, err = hex.DecodeString(mode); err != nil || len(p.wantSHA256) != sha256.Size {
			return refusal.InvalidArgument.Because("x-amz-content-sha256 is neither a SHA-256 nor a payload mode")
		}
		p.sha256 = sha256.New()
	}
	declared := r.Header.Get("X-Amz-Decoded-Content-Length")
	if p.chunks == nil {
		if declared != "" && strings.Contains(r.Header.Get("Content-Encoding"), auth.AWSChunked) {
			// Taking it as it is would store the framing.
			return refusal.InvalidRequest.Because("an aws-chunked body needs a STREAMING mode in x-amz-content-sha256")
		}
		return nil
	}
	p.source = p.chunks
	if p.size, err = strconv.ParseInt(declared, 10, 64); err != nil || p.size < 0 {
		return refusal.NoLength
	}
	return nil
}

func (p *payload) chooseChecksum(r *request) (err error) {
	if p.algorithm, p.wantChecksum, err = checksum.InHeader(r.Header); err != nil {
		return err
	}
	if trailer := r.Header.Get("X-Amz-Trailer"); trailer != "" {
		if p.algorithm != nil || p.chunks == nil || !p.chunks.HasTrailer {
			return refusal.InvalidRequest.Because("x-amz-trailer needs a payload mode with a trailer, " +
				"and no other checksum")
		}
		p.algorithm = checksum.OfHeader(trailer)
		if p.algorithm == nil {
			return refusal.NotImplemented.Because("Keyroute does not support the trailer %s", trailer)
		}
	}
	if p.algorithm != nil {
		p.checksum = p.algorithm.New()
	}
	return nil
}

// alsoSum comes before the first Read of a part.
func (p *payload) alsoSum(upload object.Attributes) {
	if a := checksum.Named(upload[algorithmAttribute]); a != nil && a != p.algorithm {
		p.uploadAlgorithm, p.uploadChecksum = a, a.New()
	}
}

func (p *payload) Read(b []byte) (int, error) {
	if p.err != nil {
		return 0, p.err
	}
	n, err := p.source.Read(b)
	p.read += int64(n)
	if p.size >= 0 && p.read > p.size {
		n, err = 0, refusal.Incomplete
	}
	for _, sum := range [...]hash.Hash{p.sha256, p.checksum, p.uploadChecksum} {
		if sum != nil {
			sum.Write(b[:n])
		}
	}
	if errors.Is(err, io.EOF) {
		if mismatch := p.verify(); mismatch != nil {
			// The bytes are withheld too, since io.ReadFull drops an error that comes with all it asked for.
			n, err = 0, mismatch
		}
	}
	p.err = err
	return n, err
}

func (p *payload) verify() error {
	if p.size >= 0 && p.read != p.size {
		return refusal.Incomplete
	}
	if p.sha256 != nil && !bytes.Equal(p.sha256.Sum(nil), p.wantSHA256) {
		return refusal.PayloadHash
	}
	if p.chunks != nil && p.chunks.TrailerName != "" {
		if p.algorithm == nil || p.wantChecksum != "" || p.chunks.TrailerName != p.algorithm.Header {
			return refusal.InvalidRequest.Because("the trailer is not the one that x-amz-trailer announced")
		}
		p.wantChecksum = p.chunks.TrailerValue
	}
	if p.algorithm != nil && base64.StdEncoding.EncodeToString(p.checksum.Sum(nil)) != p.wantChecksum {
		return refusal.BadDigest.Because("the body does not match its %s checksum", p.algorithm.Name)
	}
	return nil
}

func (p *payload) checkMD5(sum [md5.Size]byte) error {
	if p.wantMD5 != nil && !bytes.Equal(sum[:], p.wantMD5) {
		return refusal.BadDigest.Because("the body does not match Content-MD5")
	}
	return nil
}

func (p *payload) checkMD5Of(data []byte) error { return p.checkMD5(md5.Sum(data)) }

// finish is the last word before a commit. It returns the checksums to keep.
func (p *payload) finish(sum [md5.Size]byte) (object.Attributes, error) {
	if _, err := io.Copy(io.Discard, p); err != nil { // whatever the store did, the checks have now run
		return nil, err
	}
	kept := object.Attributes{}
	if p.algorithm != nil {
		kept[p.algorithm.Header] = p.wantChecksum
	}
	if p.uploadAlgorithm != nil {
		kept[p.uploadAlgorithm.Header] = base64.StdEncoding.EncodeToString(p.uploadChecksum.Sum(nil))
	}
	return kept, p.checkMD5(sum)
}

// openContent prepares the body of an object or a part.
func (r *request) openContent() (*payload, object.Body, error) {
	p, err := r.openPayload(object.MaxPutSize, true)
	if err != nil {
		return nil, object.Body{}, err
	}
	// Without a length HTTP takes the body for empty, whatever follows.
	if p.size < 0 || r.ContentLength == 0 && r.Header.Get("Content-Length") == "" {
		return nil, object.Body{}, refusal.NoLength
	}
	return p, object.Body{Reader: p, Size: p.size, Finish: p.finish}, nil
}

// acknowledge sets the headers that answer a write of content.
func (r *request) acknowledge(p *payload, etag string) {
	setETag(r.w.Header(), etag)
	r.sayEncrypted()
	if p.algorithm != nil {
		r.w.Header().Set(p.algorithm.Header, p.wantChecksum)
	}
}
