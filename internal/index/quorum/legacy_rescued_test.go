package quorum

import (
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/safefile"
)

func TestADeviceBelievesNoRottenCountOfRescues(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rescues")
	if err := safefile.WriteChecked(path, codec.Marshal(wire.Rescues{7: 1})); err != nil {
		t.Fatal(err)
	}
	remembered := func() map[uint16]*pastRescue {
		var d Directory
		d.RecallRescues(path)
		return d.rescues
	}
	whole, _ := os.ReadFile(path)
	if got := remembered(); got[7] == nil || got[7].number != 1 {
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
