package seal

import (
	"crypto/cipher"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	// A sealed field starts with its format and its key's id. An id of era 0 leaves the era out.
	firstEraFormat, laterEraFormat = 1, 2
	padding                        = 16 // hosts learn the length of a name or of metadata only to this step
)

// ErrUnknownKey means that a record is sealed under a key that this member has not been given.
var ErrUnknownKey = errors.New("the record is sealed under a key that was not shared")

// ErrLaterFormat means that a field claims a format which this program does not know.
var ErrLaterFormat = errors.New("needs a newer keyroute")

// Bucket hashes the names and seals the records of one bucket.
type Bucket struct {
	base      func(era int) (Key, error) // only the owner has it
	nameKey   Key
	recordKey func(KeyID) (Key, error)
	ciphers   sync.Map // KeyID to cipher.AEAD, for keys that have proved themselves
}

// Name is the keyed hash under which hosts know a name.
func (b *Bucket) Name(name string) [16]byte { return b.NameKey().Name(name) }

// NameKey hashes a bucket's names. It never changes, so a guest may keep it.
type NameKey Key

// NameKey returns the bucket's.
func (b *Bucket) NameKey() NameKey { return NameKey(b.nameKey) }

// Name is the keyed hash under which hosts know a name.
func (k NameKey) Name(name string) [16]byte {
	sum := Key(k).derive("name", []byte(name))
	return [16]byte(sum[:16])
}

// Seal encrypts plain, padded with zeros, so that it opens only at the same place. The nonce is a hash
// of the place, which must therefore never be used for other bytes: it includes a random version.
func (b *Bucket) Seal(id KeyID, place, plain []byte) ([]byte, error) {
	aead, err := b.cipher(id)
	if err != nil {
		return nil, err
	}
	header := append([]byte{firstEraFormat}, id.bytes()...)
	if id.Era() > 0 {
		header[0] = laterEraFormat
	}
	padded := make([]byte, (len(plain)+padding-1)/padding*padding)
	copy(padded, plain)
	return append(header, aead.Seal(nil, nonceAt(place), padded, header)...), nil
}

// IDOf names the key under which a field claims to be sealed. Open checks the claim.
func IDOf(sealed []byte) (id KeyID) {
	if len(sealed) > len(id) && sealed[0] == laterEraFormat {
		copy(id[:], sealed[1:])
	} else if len(sealed) > len(id) {
		copy(id[:drawnSize], sealed[1:])
	}
	return id
}

// Open reverses Seal. The padding stays on.
func (b *Bucket) Open(place, sealed []byte) ([]byte, error) {
	var id KeyID
	headerSize := 1 + len(id)
	if len(sealed) < headerSize { // a tag follows even the shorter header
		return nil, ErrForged
	}
	if sealed[0] == firstEraFormat {
		headerSize = 1 + drawnSize
	} else if sealed[0] != laterEraFormat {
		return nil, fmt.Errorf("the record has format %d, which %w", sealed[0], ErrLaterFormat)
	}
	copy(id[:], sealed[1:headerSize])
	aead, err := b.cipher(id)
	if err != nil {
		return nil, err
	}
	plain, err := aead.Open(nil, nonceAt(place), sealed[headerSize:], sealed[:headerSize])
	if err != nil {
		return nil, ErrForged
	}
	b.ciphers.LoadOrStore(id, aead)
	return plain, nil
}

func (b *Bucket) cipher(id KeyID) (cipher.AEAD, error) {
	if known, ok := b.ciphers.Load(id); ok {
		return known.(cipher.AEAD), nil
	}
	key, err := b.recordKey(id)
	if err != nil {
		return nil, err
	}
	return chacha20poly1305.NewX(key[:])
}

func nonceAt(place []byte) []byte {
	sum := sha256.Sum256(place)
	return sum[:chacha20poly1305.NonceSizeX]
}
