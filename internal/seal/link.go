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

// Post encrypts the bucket's name key and the listed record keys for whoever has the link.
func (b *Bucket) Post(link KeyID, bucket [16]byte, ids []KeyID) ([]byte, error) {
	keys, err := b.export(ids)
	if err != nil {
		return nil, err
	}
	key, err := b.Link(link)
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
func OpenPosted(link Key, bucket [16]byte, posted []byte) (*Bucket, error) {
	aead, err := chacha20poly1305.NewX(link[:])
	if err != nil || len(posted) < aead.NonceSize() {
		return nil, ErrForged
	}
	keys, err := aead.Open(nil, posted[:aead.NonceSize()], posted[aead.NonceSize():], bucket[:])
	if err != nil {
		return nil, ErrForged
	}
	return importKeys(keys)
}
