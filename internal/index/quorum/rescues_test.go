package quorum

import (
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/index/wire"
)

func TestADeviceBelievesNoRottenCountOfRescues(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rescues")
	(&rescues{path: path, counts: wire.Rescues{}}).set(7, 1)
	remembered := func() wire.Rescues {
		var d Directory
		d.RememberRescues(path)
		return d.rescues.counts
	}
	whole, _ := os.ReadFile(path)
	if got := remembered(); got[7] != 1 {
		t.Fatalf("the whole file gives %v", got)
	}
	for bit := range 8 * len(whole) {
		whole[bit/8] ^= 1 << (bit % 8)
		if err := os.WriteFile(path, whole, 0o600); err != nil {
			t.Fatal(err)
		}
		if got := remembered(); len(got) > 0 {
			t.Errorf("with bit %d flipped it gives %v", bit, got)
		}
		whole[bit/8] ^= 1 << (bit % 8)
	}
}
