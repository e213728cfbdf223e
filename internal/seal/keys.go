// Package seal holds all encryption of members' data: names, records and contents. Only gateways
// import it.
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
}

// NewMember derives a member's storage keys from the member's secret.
func NewMember(secret identity.Secret) Member {
	seed := secret.Seed()
	root, _ := hkdf.Extract(sha256.New, seed[:], []byte("keyroute storage v1")) // fails only for weak parameters
	return Member{secret: secret, root: Key(root)}
}

// Key is the member's public key.
func (m Member) Key() identity.Key { return m.secret.Key() }

// Salt stands for a bucket's name wherever hosts can see it.
func (m Member) Salt(bucket string) [16]byte {
	sum := m.root.derive("bucket", []byte(bucket))
	return [16]byte(sum[:16])
}

// Own returns the keys of one of the member's buckets, past and future rotations included.
func (m Member) Own(salt [16]byte) *Bucket {
	base := m.root.derive("bucket keys", salt[:])
	return &Bucket{
		base:    base,
		nameKey: base.derive("names", nil),
		recordKey: func(id KeyID) (Key, bool) {
			return base.derive("records", id[:]), true
		},
	}
}

func (k Key) derive(purpose string, input []byte) Key {
	mac := hmac.New(sha256.New, k[:])
	mac.Write(append([]byte(purpose), 0))
	mac.Write(input)
	return Key(mac.Sum(nil))
}
