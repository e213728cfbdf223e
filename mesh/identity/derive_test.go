package identity

import "testing"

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
