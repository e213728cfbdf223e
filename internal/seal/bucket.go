package seal

import (
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/crypto/chacha20poly1305"
)

const (
	recordFormat = 1
	headerSize   = 1 + len(KeyID{})
	padding      = 16 // hosts learn the length of a name or of metadata only to this step
)

// ErrUnknownKey means that a record is sealed under a key that this member has not been given.
var ErrUnknownKey = errors.New("the record is sealed under a key that was not shared")

// KeyID names one of a bucket's record keys. The first is zero, and each rotation draws another.
type KeyID [4]byte

// NewKeyID draws the name of a fresh record key.
func NewKeyID() (id KeyID) {
	rand.Read(id[:])
	return id
}

// Bucket hashes the names and seals the records of one bucket.
type Bucket struct {
	base      Key // only the owner has it
	nameKey   Key
	recordKey func(KeyID) (Key, bool)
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
	header := append([]byte{recordFormat}, id[:]...)
	padded := make([]byte, (len(plain)+padding-1)/padding*padding)
	copy(padded, plain)
	return append(header, aead.Seal(nil, nonceAt(place), padded, header)...), nil
}

// Open reverses Seal. The padding stays on.
func (b *Bucket) Open(place, sealed []byte) ([]byte, error) {
	if len(sealed) < headerSize {
		return nil, ErrForged
	}
	if sealed[0] != recordFormat {
		return nil, fmt.Errorf("the record has format %d, which needs a newer keyroute", sealed[0])
	}
	id := KeyID(sealed[1:headerSize])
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
	key, ok := b.recordKey(id)
	if !ok {
		return nil, ErrUnknownKey
	}
	return chacha20poly1305.NewX(key[:])
}

func nonceAt(place []byte) []byte {
	sum := sha256.Sum256(place)
	return sum[:chacha20poly1305.NonceSizeX]
}
