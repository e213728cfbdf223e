package seal

import (
	"crypto/rand"

	"golang.org/x/crypto/chacha20poly1305"
)

// Link is the key in the code of a bucket that is shared with everyone. id tells one such code from the next.
func (b *Bucket) Link(id KeyID) (Key, error) {
	base, err := b.base(id.Era())
	return base.derive("link", id.bytes()), err
}

// Gate is the key that a member needs beside such a code. id tells one from the next.
func (b *Bucket) Gate(id KeyID) (Key, error) {
	base, err := b.base(id.Era())
	return base.derive("gate", id.bytes()), err
}

// Behind joins a link and a gate's key into one that neither gives alone.
func (k Key) Behind(gate Key) Key { return k.derive("behind", gate[:]) }

// Check tells a gate's key from any other, and does not give it away.
func (k Key) Check() Key { return k.derive("check", nil) }

// Post encrypts the bucket's name key and the listed record keys for whoever has key.
func (b *Bucket) Post(key Key, bucket [16]byte, ids []KeyID) ([]byte, error) {
	keys, err := b.export(ids)
	if err != nil {
		return nil, err
	}
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil {
		return nil, err
	}
	nonce := make([]byte, aead.NonceSize())
	rand.Read(nonce)
	return aead.Seal(nonce, nonce, keys, bucket[:]), nil
}

// OpenPosted reverses Post.
func OpenPosted(key Key, bucket [16]byte, posted []byte) (*Bucket, error) {
	aead, err := chacha20poly1305.NewX(key[:])
	if err != nil || len(posted) < aead.NonceSize() {
		return nil, ErrForged
	}
	keys, err := aead.Open(nil, posted[:aead.NonceSize()], posted[aead.NonceSize():], bucket[:])
	if err != nil {
		return nil, ErrForged
	}
	return importKeys(keys)
}
