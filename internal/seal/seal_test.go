package seal_test

import (
	"bytes"
	"errors"
	"testing"

	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

func TestRecordOpensOnlyInItsPlaceAndUnchanged(t *testing.T) {
	member := seal.NewMember(identity.Generate())
	keys := member.Own(member.Salt("photos"))
	sealed, err := keys.Seal(seal.KeyID{}, []byte("here"), []byte("secret"))
	if err != nil {
		t.Fatal(err)
	}
	if plain, err := keys.Open([]byte("here"), sealed); err != nil || !bytes.HasPrefix(plain, []byte("secret")) {
		t.Fatalf("got %q, %v", plain, err)
	}
	if _, err := keys.Open([]byte("there"), sealed); err == nil {
		t.Error("opened in another place")
	}
	if _, err := member.Own(member.Salt("films")).Open([]byte("here"), sealed); err == nil {
		t.Error("opened in another bucket")
	}
	for i := range sealed {
		changed := bytes.Clone(sealed)
		changed[i] ^= 1
		if _, err := keys.Open([]byte("here"), changed); err == nil {
			t.Errorf("opened with byte %d changed", i)
		}
		if _, err := keys.Open([]byte("here"), sealed[:i]); err == nil {
			t.Errorf("opened when cut to %d bytes", i)
		}
	}
}

func TestSharedKeysOpenOnlyWhatWasShared(t *testing.T) {
	owner, friend, other := seal.NewMember(identity.Generate()), seal.NewMember(identity.Generate()), seal.NewMember(identity.Generate())
	keys, bucket, rotated := owner.Own(owner.Salt("photos")), [16]byte{1}, seal.NewKeyID(0)
	wrapped, err := keys.Wrap(friend.Key(), bucket, []seal.KeyID{{}})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := other.Unwrap(bucket, wrapped); err == nil {
		t.Error("another member unwrapped the keys")
	}
	if _, err := friend.Unwrap([16]byte{2}, wrapped); err == nil {
		t.Error("the keys were unwrapped for another bucket")
	}
	shared, err := friend.Unwrap(bucket, wrapped)
	if err != nil || shared.Name("a") != keys.Name("a") {
		t.Fatalf("the shared keys hash names differently: %v", err)
	}
	before, _ := keys.Seal(seal.KeyID{}, []byte("1"), []byte("x"))
	after, _ := keys.Seal(rotated, []byte("2"), []byte("x"))
	if _, err := shared.Open([]byte("1"), before); err != nil {
		t.Error(err)
	}
	if _, err := shared.Open([]byte("2"), after); !errors.Is(err, seal.ErrUnknownKey) {
		t.Errorf("after a rotation: %v", err)
	}
}

func TestChunksCannotBeMovedOrCut(t *testing.T) {
	content := seal.NewContent(seal.NewKey())
	run := make([]byte, 2*seal.SealedChunk)
	content.Seal(identity.Generate(), 7, run[:seal.SealedChunk])
	content.Seal(identity.Generate(), 8, run[seal.SealedChunk:])
	if plain, err := content.Open(nil, 7, run); err != nil || !bytes.Equal(plain, make([]byte, 2*seal.PlainChunk)) {
		t.Fatalf("round trip: %v", err)
	}
	swapped := append(bytes.Clone(run[seal.SealedChunk:]), run[:seal.SealedChunk]...)
	for name, err := range map[string]error{
		"moved":       content.Verify(8, run),
		"swapped":     content.Verify(7, swapped),
		"cut":         content.Verify(7, run[:len(run)-1]),
		"another key": seal.NewContent(seal.NewKey()).Verify(7, run),
	} {
		if !errors.Is(err, seal.ErrForged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func BenchmarkChunks(b *testing.B) {
	content, signer := seal.NewContent(seal.NewKey()), identity.Generate()
	chunk := make([]byte, seal.SealedChunk)
	measure := func(name string, step func() error) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(seal.PlainChunk)
			for b.Loop() {
				if err := step(); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	measure("seal", func() error { content.Seal(signer, 0, chunk); return nil })
	measure("tag", func() error { return content.Verify(0, chunk) })
	measure("signature", func() error { return seal.VerifySignatures(signer.Key(), chunk) })
}
