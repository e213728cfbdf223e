package identity

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func TestAnybodyDerivesAKeyWithWhichOnlyItsParentSigns(t *testing.T) {
	parent, message := Generate(), []byte("message")
	derived, other := parent.Derive([]byte("one")), parent.Derive([]byte("two"))
	if key, err := parent.Key().Derive([]byte("one")); err != nil || key != derived.Key() {
		t.Fatalf("the public half gives %v, %v, and the secret %v", key, err, derived.Key())
	}
	signature := derived.Sign("test", message)
	if !derived.Key().Verify("test", message, signature) {
		t.Error("its signature does not pass")
	}
	if parent.Key().Verify("test", message, signature) || other.Key().Verify("test", message, signature) ||
		derived.Key().Verify("test", message, parent.Sign("test", message)) {
		t.Error("a signature passes for a related key")
	}
	for _, related := range []Signature{parent.Sign("test", message), other.Sign("test", message), derived.Sign("test", nil)} {
		if [32]byte(related[:]) == [32]byte(signature[:]) {
			t.Error("a nonce has served twice")
		}
	}
}

// The roster works a group's devices out anew at each start, and stored blocks name them.
func TestDerivedKeysNeverChange(t *testing.T) {
	if got := FromSeed([32]byte{1}).Derive([]byte("one")).Key().String(); got != "3343eb997054825bc94b3ce5364e3089b1247edc89b134d31c932798ba2ddf5e" {
		t.Error(got)
	}
}

func TestDerivedKeysSignAsTheLibraryDoes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{2})
	for size := range 300 { // past two blocks of the hash
		var seed [32]byte
		message := make([]byte, size)
		random.Read(seed[:])
		random.Read(message)
		parent, expanded := FromSeed(seed), sha512.Sum512(seed[:])

		// With the library's own scalar and prefix for nonces, the signature must be the same.
		scalar, _ := new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32])
		plain := Secret{private: slices.Concat(expanded[32:], parent.private[32:]), derived: scalar}
		if got := plain.signDerived(message); !bytes.Equal(got[:], ed25519.Sign(parent.private, message)) {
			t.Fatalf("seed %x signs %d bytes differently", seed, size)
		}

		key, err := parent.Key().Derive(message)
		signature := parent.Derive(message).signDerived(message)
		if err != nil || !ed25519.Verify(key[:], message, signature[:]) || !key.verifyBy(tableOf(key), message, signature) {
			t.Fatalf("the key from seed %x and %d bytes does not pass: %v", seed, size, err)
		}
	}
}

// Two devices with one delegate could sign for each other.
func TestOddKeysDeriveKeysOfTheirOwnOrNone(t *testing.T) {
	derived := map[Key]bool{}
	for _, odd := range oddEncodings() {
		_, offCurve := new(edwards25519.Point).SetBytes(odd[:])
		key, err := odd.Derive([]byte("one"))
		if (err != nil) != (offCurve != nil) || err == nil && derived[key] {
			t.Errorf("%s gives %s, %v", odd, key, err)
		}
		derived[key] = true
	}
}
