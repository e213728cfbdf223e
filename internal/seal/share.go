package seal

import (
	"crypto/hpke"
	"crypto/rand"
	"fmt"

	"golang.org/x/crypto/chacha20poly1305"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	sharePurpose = "keyroute bucket share v1"
	ringPurpose  = "keyroute bucket ring v1"
)

type sharedKeys struct {
	_       struct{} `cbor:",toarray"`
	Name    Key
	Records map[KeyID]Key
}

// Wrap encrypts the bucket's name key and the listed record keys to another member. bucket is the
// bucket's id, without which the result does not open.
func (b *Bucket) Wrap(to identity.Key, bucket [16]byte, ids []KeyID) ([]byte, error) {
	keys, err := b.export(ids)
	if err != nil {
		return nil, err
	}
	return wrap(to, sharePurpose, bucket, keys)
}

// Unwrap opens the keys that a bucket's owner wrapped to this member.
func (m Member) Unwrap(bucket [16]byte, wrapped []byte) (*Bucket, error) {
	keys, err := m.unwrap(sharePurpose, bucket, wrapped)
	if err != nil {
		return nil, err
	}
	return importKeys(keys)
}

// Ring gives many members the same keys as Wrap, and holds those only once.
type Ring struct {
	_       struct{}                `cbor:",toarray"`
	Keys    []byte                  // sealed under a key that is drawn for this ring alone
	Holders map[identity.Key][]byte // that key, wrapped to each
}

// NewRing shares the bucket's name key and the listed record keys. to gives each member's present public key.
func (b *Bucket) NewRing(to map[identity.Key]identity.Key, bucket [16]byte, ids []KeyID) (*Ring, error) {
	keys, err := b.export(ids)
	if err != nil {
		return nil, err
	}
	var key Key
	rand.Read(key[:])
	aead, err := chacha20poly1305.New(key[:])
	if err != nil {
		return nil, err
	}
	ring := &Ring{Keys: aead.Seal(nil, make([]byte, aead.NonceSize()), keys, nil), Holders: map[identity.Key][]byte{}}
	for member, public := range to {
		// A member chooses their later keys, and with one that is unusable must shut out only themselves.
		if wrapped, err := wrap(public, ringPurpose, bucket, key[:]); err == nil {
			ring.Holders[member] = wrapped
		} else if public == member {
			return nil, err
		}
	}
	return ring, nil
}

// OpenRing returns the keys on a ring, or nil if this member is not among its holders. era is the member's
// when the ring was made.
func (m Member) OpenRing(bucket [16]byte, ring *Ring, era int) (*Bucket, error) {
	wrapped, ok := ring.Holders[m.Key()]
	if !ok {
		return nil, nil
	}
	m, err := m.InEra(era)
	if err != nil {
		return nil, err
	}
	key, err := m.unwrap(ringPurpose, bucket, wrapped)
	if err != nil {
		return nil, err
	}
	aead, err := chacha20poly1305.New(key)
	if err != nil {
		return nil, ErrForged
	}
	keys, err := aead.Open(nil, make([]byte, aead.NonceSize()), ring.Keys, nil)
	if err != nil {
		return nil, ErrForged
	}
	return importKeys(keys)
}

func (b *Bucket) export(ids []KeyID) ([]byte, error) {
	keys := sharedKeys{Name: b.nameKey, Records: map[KeyID]Key{}}
	for _, id := range ids {
		key, err := b.recordKey(id)
		if err != nil {
			return nil, err
		}
		keys.Records[id] = key
	}
	return codec.Marshal(keys), nil
}

func importKeys(plain []byte) (*Bucket, error) {
	var keys sharedKeys
	if err := codec.Unmarshal(plain, &keys); err != nil {
		return nil, fmt.Errorf("malformed shared keys: %w", err)
	}
	return &Bucket{
		nameKey: keys.Name,
		recordKey: func(id KeyID) (Key, error) {
			key, ok := keys.Records[id]
			if !ok {
				return key, ErrUnknownKey
			}
			return key, nil
		},
	}, nil
}

func wrap(to identity.Key, purpose string, bucket [16]byte, plain []byte) ([]byte, error) {
	return WrapTo(to, purpose+string(bucket[:]), plain)
}

func (m Member) unwrap(purpose string, bucket [16]byte, wrapped []byte) ([]byte, error) {
	return UnwrapWith(m.secret, purpose+string(bucket[:]), wrapped)
}

// UnwrapIn opens what was wrapped to this member's key of an era.
func (m Member) UnwrapIn(era int, purpose string, wrapped []byte) ([]byte, error) {
	m, err := m.InEra(era)
	if err != nil {
		return nil, err
	}
	return UnwrapWith(m.secret, purpose, wrapped)
}

// WrapTo encrypts plain with HPKE, so that it opens only with the key's secret and for the same purpose.
func WrapTo(to identity.Key, purpose string, plain []byte) ([]byte, error) {
	public, err := to.X25519()
	if err != nil {
		return nil, err
	}
	recipient, err := hpke.NewDHKEMPublicKey(public)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(purpose), plain)
}

// UnwrapWith reverses WrapTo.
func UnwrapWith(secret identity.Secret, purpose string, wrapped []byte) ([]byte, error) {
	private, err := secret.X25519()
	if err != nil {
		return nil, err
	}
	recipient, err := hpke.NewDHKEMPrivateKey(private)
	if err != nil {
		return nil, err
	}
	plain, err := hpke.Open(recipient, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(purpose), wrapped)
	if err != nil {
		return nil, ErrForged
	}
	return plain, nil
}
