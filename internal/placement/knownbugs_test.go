package placement

import (
	"math/rand/v2"
	"testing"

	"keyroute.example/keyroute/internal/knownbug"
)

// With three copies alone, 2.7% of volumes cannot be read while 30% of the laptops sleep.
func TestFilmsGetMoreThanThreeCopiesBesideManyPreviews(t *testing.T) {
	if knownbug.Open(t, "spread-films", `\d+% of the films' bytes have neither`) {
		return
	}
	const preview, film, films, homes = 150_000, 100_000_000, 45, 220 // previews are two fifths of the store
	s := stockOf(rand.New(rand.NewPCG(1, 2)), [2]int64{preview, 20_000}, [2]int64{film, films})
	r, bare := Ration{}.Next(s, homes), int64(0)
	for cell, bytes := range s.Bytes {
		if Kind(cell/Lots) == KindOf(film) && r.Spares(cell) == 0 && !r.Covers(cell) {
			bare += bytes
		}
	}
	if bare > 0 {
		t.Errorf("%d%% of the films' bytes have neither parity nor a spare copy", 100*bare/(film*films))
	}
}
