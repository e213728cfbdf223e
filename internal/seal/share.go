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

// WrappedKeySize is what each record key adds to a result of Wrap, and to a Ring.
const WrappedKeySize = 1 + len(KeyID{}) + 2 + len(Key{})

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

// NewRing shares the bucket's name key and the listed record keys.
func (b *Bucket) NewRing(to []identity.Key, bucket [16]byte, ids []KeyID) (*Ring, error) {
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
	for _, member := range to {
		if ring.Holders[member], err = wrap(member, ringPurpose, bucket, key[:]); err != nil {
			return nil, err
		}
	}
	return ring, nil
}

// OpenRing returns the keys on a ring, or nil if this member is not among its holders.
func (m Member) OpenRing(bucket [16]byte, ring *Ring) (*Bucket, error) {
	wrapped, ok := ring.Holders[m.Key()]
	if !ok {
		return nil, nil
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
		key, ok := b.recordKey(id)
		if !ok {
			return nil, ErrUnknownKey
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
		recordKey: func(id KeyID) (Key, bool) {
			key, ok := keys.Records[id]
			return key, ok
		},
	}, nil
}

func wrap(to identity.Key, purpose string, bucket [16]byte, plain []byte) ([]byte, error) {
	public, err := to.X25519()
	if err != nil {
		return nil, err
	}
	recipient, err := hpke.NewDHKEMPublicKey(public)
	if err != nil {
		return nil, err
	}
	return hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), append([]byte(purpose), bucket[:]...), plain)
}

func (m Member) unwrap(purpose string, bucket [16]byte, wrapped []byte) ([]byte, error) {
	private, err := m.secret.X25519()
	if err != nil {
		return nil, err
	}
	recipient, err := hpke.NewDHKEMPrivateKey(private)
	if err != nil {
		return nil, err
	}
	plain, err := hpke.Open(recipient, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), append([]byte(purpose), bucket[:]...), wrapped)
	if err != nil {
		return nil, ErrForged
	}
	return plain, nil
}
