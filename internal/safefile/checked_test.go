package safefile

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/codec"
)

func TestNoFlippedBitOrTornEndPassesForAValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	read := func(file []byte) ([]byte, error) {
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		return ReadChecked(path)
	}
	for _, value := range [][]byte{codec.Marshal(10), codec.Marshal([]int{10, 300}), []byte(`{"week": 3}`)} {
		if err := WriteChecked(path, value); err != nil {
			t.Fatal(err)
		}
		whole, _ := os.ReadFile(path)
		for _, file := range [][]byte{whole, value} {
			if got, err := read(file); err != nil || !bytes.Equal(got, value) {
				t.Errorf("%q gives %q, %v", file, got, err)
			}
		}
		for bit := range 8 * len(whole) {
			flipped := bytes.Clone(whole)
			flipped[bit/8] ^= 1 << (bit % 8)
			for _, file := range [][]byte{flipped, whole[:bit/8]} {
				var number uint64
				var list []int
				got, err := read(file)
				if err == nil && (json.Valid(got) || codec.Unmarshal(got, &number) == nil || codec.Unmarshal(got, &list) == nil) {
					t.Errorf("%q passes for %q", file, got)
				}
			}
		}
	}
}
