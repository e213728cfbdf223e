package seal

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"errors"

	"keyroute.example/keyroute/mesh/identity"
)

// ErrForged means that ciphertext was not made by a holder of the key, or not for this place.
var ErrForged = errors.New("the ciphertext fails authentication")

// Key is a symmetric key.
type Key [32]byte

// Member derives every key of a member's own buckets, so that the recovery phrase alone restores them.
type Member struct {
	secret identity.Secret
	root   Key
	eras   Eras
}

// NewMember derives a member's storage keys from the member's secret. It has those of era 0 only.
func NewMember(secret identity.Secret) Member {
	return Member{secret: secret, root: rootOf(secret), eras: OneEra(secret)}
}

func rootOf(secret identity.Secret) Key {
	seed := secret.Seed()
	root, _ := hkdf.Extract(sha256.New, seed[:], []byte("keyroute storage v1")) // fails only for weak parameters
	return Key(root)
}

// Key is the member's public key.
func (m Member) Key() identity.Key { return m.secret.Key() }

// Salt stands for a bucket's name wherever hosts can see it.
func (m Member) Salt(bucket string) [16]byte {
	sum := m.root.derive("bucket", []byte(bucket))
	return [16]byte(sum[:16])
}

// Mark is what only this member can make of the key that signs an upload's chunks.
func (m Member) Mark(signer identity.Key) [8]byte {
	sum := m.root.derive("signer", signer[:])
	return [8]byte(sum[:8])
}

// Own returns the keys of one of the member's buckets, past and future rotations included.
func (m Member) Own(salt [16]byte) *Bucket {
	first := m.root.derive("bucket keys", salt[:])
	base := func(era int) (Key, error) {
		if era == 0 {
			return first, nil
		}
		in, err := m.InEra(era)
		return in.root.derive("bucket keys", salt[:]), err
	}
	return &Bucket{
		base:    base,
		nameKey: first.derive("names", nil),
		recordKey: func(id KeyID) (Key, error) {
			key, err := base(id.Era())
			return key.derive("records", id.bytes()), err
		},
	}
}

func (k Key) derive(purpose string, input []byte) Key {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(append([]byte(purpose), 0))
	mac.Write(input)
	return Key(mac.Sum(nil))
}
