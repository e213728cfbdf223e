package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
)

// Contents are sealed in chunks, so that a range can be read and authenticated alone.
const (
	PlainChunk  = 16 << 10
	Overhead    = 16
	SealedChunk = PlainChunk + Overhead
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

// SealedSize is the length of the ciphertext of size bytes.
func SealedSize(size int) int { return size + (size+PlainChunk-1)/PlainChunk*Overhead }

// Content seals and opens the chunks of one upload. A chunk's number is its nonce, so a chunk opens
// only in its own place. It is safe for concurrent use.
type Content struct{ aead cipher.AEAD }

// NewContent prepares a content key for use.
func NewContent(key Key) Content {
	// Neither call can fail with a 32-byte key.
	block, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCM(block)
	return Content{aead: aead}
}

// Seal encrypts chunk in place. Its last Overhead bytes are room for the tag.
func (c Content) Seal(number int64, chunk []byte) {
	c.aead.Seal(chunk[:0], chunkNonce(number), chunk[:len(chunk)-Overhead], nil)
}

// Open appends to dst the plaintext of a run of chunks that starts with number first.
func (c Content) Open(dst []byte, first int64, sealed []byte) ([]byte, error) {
	for ; len(sealed) > 0; first++ {
		n := min(len(sealed), SealedChunk)
		var err error
		if dst, err = c.aead.Open(dst, chunkNonce(first), sealed[:n], nil); err != nil {
			return nil, ErrForged
		}
		sealed = sealed[n:]
	}
	return dst, nil
}

// Verify authenticates a run of chunks without keeping their plaintext.
func (c Content) Verify(first int64, sealed []byte) error {
	scratch := make([]byte, 0, min(len(sealed), PlainChunk))
	for ; len(sealed) > 0; first++ {
		n := min(len(sealed), SealedChunk)
		if _, err := c.Open(scratch, first, sealed[:n]); err != nil {
			return err
		}
		sealed = sealed[n:]
	}
	return nil
}

func chunkNonce(number int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(number))
}
