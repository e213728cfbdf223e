package identity

// A derived key is its parent plus a multiple of the base point, which a hash of the parent and a context chooses. So anybody
// can work it out, and only the parent's holder can sign with it. Its signatures are ordinary ones of Ed25519.

import (
	"crypto/sha512"
	"slices"

	"filippo.io/edwards25519"
)

// Derive returns the public half of Secret.Derive. It fails for a key that is not on the curve.
func (k Key) Derive(context []byte) (Key, error) {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil {
		return Key{}, err
	}
	return Key(point.Add(point, new(edwards25519.Point).ScalarBaseMult(k.offset(context))).Bytes()), nil
}

func (k Key) offset(context []byte) *edwards25519.Scalar {
	return hashToScalar(framed("keyroute derived key v1", k[:]), context)
}

// Derive makes another key with which the same holder signs. It gives this one's secret away, so it must be kept as close.
// It can only sign: its seed does not rebuild it.
func (s Secret) Derive(context []byte) Secret {
	expanded := sha512.Sum512(s.private.Seed())
	scalar, _ := new(edwards25519.Scalar).SetBytesWithClamping(expanded[:32]) // fails only for another length
	scalar.Add(scalar, s.Key().offset(context))
	key := new(edwards25519.Point).ScalarBaseMult(scalar).Bytes()
	// A nonce that served under two keys would give both away, so each derived key has a seed of its own for those.
	seed := sha512.Sum512_256(framed("keyroute derived nonces v1", slices.Concat(expanded[32:], key)))
	return Secret{private: slices.Concat(seed[:], key), derived: scalar}
}

// signDerived is the signing of RFC 8032, from its step 2. The standard library begins only with a seed.
func (s Secret) signDerived(message []byte) Signature {
	key := s.Key()
	nonce := hashToScalar(s.private.Seed(), message)
	commitment := new(edwards25519.Point).ScalarBaseMult(nonce).Bytes()
	proof := new(edwards25519.Scalar).MultiplyAdd(hashToScalar(commitment, key[:], message), s.derived, nonce)
	return Signature(append(commitment, proof.Bytes()...))
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	sum := sha512.Sum512(slices.Concat(parts...))
	scalar, _ := new(edwards25519.Scalar).SetUniformBytes(sum[:]) // fails only for another length
	return scalar
}
