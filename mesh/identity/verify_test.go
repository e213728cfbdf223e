package identity

import (
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
)

func randomScalar(random *rand.ChaCha8) *edwards25519.Scalar {
	wide := make([]byte, 64)
	random.Read(wide)
	s, _ := edwards25519.NewScalar().SetUniformBytes(wide)
	return s
}

func TestATableMultipliesAsTheLibraryDoes(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	point := new(edwards25519.Point).ScalarBaseMult(randomScalar(random))
	one, _ := edwards25519.NewScalar().SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	scalars := []*edwards25519.Scalar{edwards25519.NewScalar(), one, edwards25519.NewScalar().Negate(one)}
	for b := range 256 { // each digit's extremes, and long carries
		s, _ := edwards25519.NewScalar().SetCanonicalBytes(append(slices.Repeat([]byte{byte(b)}, 31), byte(b)&15))
		scalars = append(scalars, s, randomScalar(random))
	}
	for _, bits := range []int{keyBits, baseBits} {
		table := multiplesOf(point, bits)
		for _, s := range scalars {
			got := edwards25519.NewIdentityPoint()
			if table.addTo(got, s); got.Equal(new(edwards25519.Point).ScalarMult(s, point)) != 1 {
				t.Fatalf("%d bits, scalar %x", bits, s.Bytes())
			}
		}
	}
}

// Nodes that judged one signature differently would never agree on their records. Implementations differ most on keys and
// nonces that have a part of small order, and on scalars that are not reduced.
func TestBothWaysAcceptTheSameSignatures(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	encoded, _ := hex.DecodeString("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
	eighth, err := new(edwards25519.Point).SetBytes(encoded)
	if err != nil {
		t.Fatal(err)
	}
	small := []*edwards25519.Point{edwards25519.NewIdentityPoint()}
	for range 7 {
		small = append(small, new(edwards25519.Point).Add(small[len(small)-1], eighth))
	}
	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	accepted := 0
	for n := range 2 * len(small) {
		secret := randomScalar(random)
		if n >= len(small) {
			secret = edwards25519.NewScalar()
		}
		point := new(edwards25519.Point).ScalarBaseMult(secret)
		key := Key(point.Add(point, small[n%len(small)]).Bytes())
		if n == len(small) {
			key[31] |= 0x80 // the neutral point, in a form that is not canonical
		}
		table := tableOf(key)
		for i := range 32 {
			message, nonce := []byte{byte(i)}, randomScalar(random)
			r := new(edwards25519.Point).ScalarBaseMult(nonce)
			r.Add(r, small[i%len(small)])
			hash := sha512.Sum512(slices.Concat(r.Bytes(), key[:], message))
			h, _ := edwards25519.NewScalar().SetUniformBytes(hash[:])
			sig := Signature(slices.Concat(r.Bytes(), h.MultiplyAdd(h, secret, nonce).Bytes()))
			flipped, unreduced, carry := sig, sig, 0
			flipped[random.Uint64()%64] ^= 1 << (i % 8)
			for at, b := range order {
				carry += int(sig[32+at]) + int(b)
				unreduced[32+at], carry = byte(carry), carry>>8
			}
			for _, s := range []Signature{sig, flipped, unreduced} {
				want := ed25519.Verify(key[:], message, s[:])
				if key.verifyBy(table, message, s) != want || key.verify(message, s) != want {
					t.Fatalf("key %s, signature %x: the library says %v", key, s, want)
				}
				if want {
					accepted++
				}
			}
		}
	}
	if accepted < 32 {
		t.Errorf("only %d signatures were valid", accepted)
	}
}

// oddEncodings has every y that is not reduced, the same ones reduced, and -1, each with both signs. Some are of small order,
// and some are not on the curve.
func oddEncodings() (all []Key) {
	prime := Key(slices.Concat([]byte{0xed}, slices.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	minusOne := prime
	minusOne[0]--
	all = append(all, minusOne)
	for y := range byte(19) {
		unreduced := prime
		unreduced[0] += y
		all = append(all, Key{y}, unreduced)
	}
	for _, key := range all {
		key[31] |= 0x80
		all = append(all, key)
	}
	return all
}

func TestBothWaysJudgeOddKeysAndNoncesAlike(t *testing.T) {
	accepted := 0
	for _, key := range oddEncodings() {
		table := tableOf(key)
		for i, nonce := range oddEncodings() {
			message, sig := []byte{byte(i)}, Signature(slices.Concat(nonce[:], make([]byte, 32)))
			want := ed25519.Verify(key[:], message, sig[:])
			if want {
				accepted++
			}
			if key.verify(message, sig) != want || (table != nil && key.verifyBy(table, message, sig)) != want {
				t.Fatalf("key %s, nonce %s: the library says %v", key, nonce, want)
			}
		}
	}
	if accepted == 0 {
		t.Error("no signature was valid")
	}
}

func TestOnlyFrequentKeysHaveTables(t *testing.T) {
	var counts keyCounts
	busy := FromSeed([32]byte{}).Key()
	rival := Key(append([]byte{busy[0]}, make([]byte, 31)...))
	for range mostPoints {
		counts.use(busy)
	}
	if counts.use(rival) != nil || counts.use(busy) == nil {
		t.Error("the table is not the busy key's alone")
	}
	for n := range keySlots * mostPoints {
		if counts.use(Key{byte(n), byte(n >> 8)}) != nil {
			t.Fatal("a key that is used once has a table")
		}
	}
	if slices.ContainsFunc(counts.slots[:], func(s keySlot) bool { return s.table != nil }) {
		t.Error("a table outlasts its use")
	}
}

func BenchmarkVerifyByOneKey(b *testing.B) {
	secret, message := FromSeed([32]byte{}), make([]byte, 600)
	key, sig := secret.Key(), secret.Sign("test", message)
	b.Run("with a table", func(b *testing.B) {
		for b.Loop() {
			key.Verify("test", message, sig)
		}
	})
	b.Run("without", func(b *testing.B) {
		for b.Loop() {
			ed25519.Verify(key[:], framed("test", message), sig[:])
		}
	})
}
