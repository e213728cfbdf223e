package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"slices"

	"github.com/zeebo/blake3"

	"keyroute.example/keyroute/mesh/identity"
)

// Contents are sealed in chunks, so that a range can be read and authenticated alone.
//
// Whoever may read an upload has its content key, and could make other chunks that open. So each chunk is also signed,
// with a secret that its writer draws for that upload and then forgets.
const (
	PlainChunk  = 16 << 10
	Overhead    = tagSize + signatureSize
	SealedChunk = PlainChunk + Overhead

	tagSize       = 16
	signatureSize = 64
	chunkPurpose  = "keyroute chunk v1"
)

// NewKey draws a content key. Each upload has its own and seals each chunk number once, so no nonce
// repeats across retries, parts or restarts.
func NewKey() (key Key) {
	rand.Read(key[:])
	return key
}

// Stretch is the content key of one stretch of an upload that has this key. It gives away none of the others.
func (k Key) Stretch(number uint32) Key {
	return k.derive("stretch", binary.BigEndian.AppendUint32(nil, number))
}

// SealedSize is the length that size bytes have once they are sealed.
func SealedSize(size int) int { return Content{overhead: Overhead}.SealedSize(size) }

// Content seals and opens the chunks of one upload. A chunk's number is its nonce, so a chunk opens
// only in its own place. It is safe for concurrent use.
type Content struct {
	aead     cipher.AEAD
	overhead int // of each chunk
}

// NewContent prepares a content key for use.
func NewContent(key Key) Content {
	// Neither call can fail with a 32-byte key.
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCM(block)
	return Content{aead: aead, overhead: Overhead}
}

// Unsigned opens the chunks of releases up to 0.4, which end with their tags.
func (c Content) Unsigned() Content {
	c.overhead = tagSize
	return c
}

// SealedSize is the length of the chunks that hold size bytes.
func (c Content) SealedSize(size int) int { return size + (size+PlainChunk-1)/PlainChunk*c.overhead }

// Seal encrypts and signs chunk in place. Its last Overhead bytes are room for the tag and the signature.
func (c Content) Seal(signer identity.Secret, number int64, chunk []byte) {
	encrypted := c.aead.Seal(chunk[:0], chunkNonce(number), chunk[:len(chunk)-Overhead], nil)
	hash := blake3.Sum256(encrypted)
	signature := signer.Sign(chunkPurpose, hash[:])
	copy(chunk[len(encrypted):], signature[:])
}

// Open appends to dst the plaintext of a run of chunks that starts with number first. It checks no signature.
func (c Content) Open(dst []byte, first int64, sealed []byte) (_ []byte, err error) {
	for chunk := range slices.Chunk(sealed, PlainChunk+c.overhead) {
		if len(chunk) < c.overhead {
			return nil, ErrForged
		}
		dst, err = c.aead.Open(dst, chunkNonce(first), chunk[:len(chunk)-c.overhead+tagSize], nil)
		if err != nil {
			return nil, ErrForged
		}
		first++
	}
	return dst, nil
}

// Verify is Open without the plaintext.
func (c Content) Verify(first int64, sealed []byte) error {
	scratch := make([]byte, 0, min(len(sealed), PlainChunk))
	for chunk := range slices.Chunk(sealed, PlainChunk+c.overhead) {
		if _, err := c.Open(scratch, first, chunk); err != nil {
			return err
		}
		first++
	}
	return nil
}

// VerifySignatures checks that signer sealed each of a run of chunks. Their tags show whether they are in their places.
func VerifySignatures(signer identity.Key, sealed []byte) error {
	for chunk := range slices.Chunk(sealed, SealedChunk) {
		end := len(chunk) - signatureSize
		if end < 0 {
			return ErrForged
		}
		hash := blake3.Sum256(chunk[:end])
		if !signer.Verify(chunkPurpose, hash[:], identity.Signature(chunk[end:])) {
			return ErrForged
		}
	}
	return nil
}

func chunkNonce(number int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(number))
}
