package seat

import (
	"crypto/sha256"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
)

// verified remembers the latest votes that were made here or found good. A node meets each several times
// within moments: in a chain, in the proof that it extends its own, and from every host at a hearing.
var verified, _ = lru.New[[sha256.Size]byte, struct{}](512) // only a size of zero fails

// fingerprint covers all that a verification reads. The purposes hold no zero byte.
func (v Vote) fingerprint(purpose string, message []byte) [sha256.Size]byte {
	return sha256.Sum256(slices.Concat(v.Key[:], v.Signature[:], []byte(purpose), []byte{0}, message))
}

func (v Vote) verify(purpose string, message []byte) bool {
	id := v.fingerprint(purpose, message)
	if verified.Contains(id) {
		return true
	}
	good := v.Key.Verify(purpose, message, v.Signature)
	if good {
		verified.Add(id, struct{}{})
	}
	return good
}
