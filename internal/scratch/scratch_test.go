package scratch

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"testing"
)

func TestPiecesKeepTheirContentsAsTheFileMovesToTheDisk(t *testing.T) {
	random, f := rand.New(rand.NewPCG(1, 2)), In(filepath.Join(t.TempDir(), "new"))
	var places [100]Place
	var pieces [100][]byte
	for round := range 1000 {
		i := random.IntN(len(pieces))
		got, err := f.Read(places[i])
		if err != nil || !bytes.Equal(got, pieces[i]) {
			t.Fatalf("piece %d has changed by round %d: %v", i, round, err)
		}
		pieces[i] = bytes.Repeat([]byte{byte(round)}, random.IntN(20_000))
		if places[i], err = f.Replace(places[i], pieces[i]); err != nil {
			t.Fatal(err)
		}
	}
	if f.disk == nil || f.memory != nil {
		t.Fatal("megabytes are in memory")
	}
	f.disk.Close() // so that Windows can remove the directory
}
