// Package identity holds the keys that name nodes and the addresses derived from them.
package identity

import (
	"bytes"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"net/netip"

	"filippo.io/edwards25519"
)

// addressPrefix puts every address in the unique local range fd00::/8.
const addressPrefix = 0xfd

// Key is an Ed25519 public key.
type Key [ed25519.PublicKeySize]byte

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

// ParseKey reads the form that String writes.
func ParseKey(text string) (Key, error) {
	var k Key
	err := k.UnmarshalText([]byte(text))
	return k, err
}

// Address is the key's IPv6-shaped address: one fixed byte and 120 bits of its hash.
func (k Key) Address() netip.Addr {
	sum := sha256.Sum256(framed("keyroute address v1", k[:]))
	sum[0] = addressPrefix
	return netip.AddrFrom16([16]byte(sum[:16]))
}

// Verify reports whether sig is this key's signature of message for the given purpose.
func (k Key) Verify(purpose string, message []byte, sig Signature) bool {
	return k.verify(framed(purpose, message), sig)
}

// X25519 is the same key in the form that Diffie-Hellman uses.
func (k Key) X25519() (*ecdh.PublicKey, error) {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil {
		return nil, fmt.Errorf("key %s is not on the curve: %w", k.Short(), err)
	}
	return ecdh.X25519().NewPublicKey(point.BytesMontgomery())
}

// Compare orders keys by their bytes.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

// IsZero reports whether k names nobody.
func (k Key) IsZero() bool { return k == Key{} }

func (k Key) String() string { return hex.EncodeToString(k[:]) }

// Short is a prefix of String, for logs and tables.
func (k Key) Short() string { return hex.EncodeToString(k[:4]) }

// MarshalText writes the key in hexadecimal.
func (k Key) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads a key in hexadecimal.
func (k *Key) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil || len(raw) != len(k) {
		return fmt.Errorf("%q is not a key: a key is %d hexadecimal digits", text, 2*len(k))
	}
	copy(k[:], raw)
	return nil
}

// Secret is a private key. It prints as its public half, so that it cannot leak into a log.
type Secret struct {
	private ed25519.PrivateKey
	derived *edwards25519.Scalar // nil unless Derive has made it
}

// Generate makes a new random secret.
func Generate() Secret {
	var seed [ed25519.SeedSize]byte
	rand.Read(seed[:])
	return FromSeed(seed)
}

// FromSeed rebuilds the secret that Seed describes.
func FromSeed(seed [ed25519.SeedSize]byte) Secret {
	return Secret{private: ed25519.NewKeyFromSeed(seed[:])}
}

// IsZero reports a Secret that was never made. Its other methods panic.
func (s Secret) IsZero() bool { return s.private == nil }

// Seed is the 32 bytes from which the secret is derived.
func (s Secret) Seed() [ed25519.SeedSize]byte { return [ed25519.SeedSize]byte(s.private.Seed()) }

// Key is the public half.
func (s Secret) Key() Key { return Key(s.private[ed25519.SeedSize:]) }

// Sign signs message. The signature is valid for this purpose alone.
func (s Secret) Sign(purpose string, message []byte) Signature {
	if s.derived != nil {
		return s.signDerived(framed(purpose, message))
	}
	return Signature(ed25519.Sign(s.private, framed(purpose, message)))
}

// X25519 is the private half of Key.X25519.
func (s Secret) X25519() (*ecdh.PrivateKey, error) {
	scalar := sha512.Sum512(s.private.Seed())
	return ecdh.X25519().NewPrivateKey(scalar[:32])
}

func (s Secret) String() string { return "secret of " + s.Key().Short() }

func framed(purpose string, message []byte) []byte {
	out := make([]byte, 0, len(purpose)+1+len(message))
	return append(append(append(out, purpose...), 0), message...)
}
