package format

import (
	"testing"

	"keyroute.example/keyroute/internal/seal"
	"keyroute.example/keyroute/mesh/identity"
)

func TestAStretchsKeyOpensNothingElse(t *testing.T) {
	s := Segment{Key: seal.NewKey(), Size: 2*Stretch + 1, Digests: Digests{Stretched: true}}
	signer := identity.Generate()
	s.Signer = signer.Key()
	c := Content{Summary: Summary{Size: s.Size}, Detail: Detail{Segments: []Segment{s}}}
	e, found := c.ExtentAt(Stretch, Stretch)
	if !found {
		t.Fatal("the second stretch is no extent")
	}
	for seq := range s.Blocks() {
		cipher, first := s.Cipher(seq)
		chunk := make([]byte, 1+seal.Overhead)
		cipher.Seal(signer, first, chunk)
		opens := seal.NewContent(e.Key).Verify(first, chunk) == nil
		if opens != (seq/StretchBlocks == 1) {
			t.Errorf("block %d opens: %t", seq, opens)
		}
	}
	for _, r := range [][2]int64{{0, 1}, {1, Stretch}, {Stretch, Stretch + 1}, {0, 2 * Stretch}} {
		if _, found := c.ExtentAt(r[0], r[1]); found {
			t.Errorf("the range %v has a key of its own", r)
		}
	}
}
