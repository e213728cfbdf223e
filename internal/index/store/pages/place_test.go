package pages

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// Each seek takes a spinning disk 17 ms, and a seat whose commit takes 5 s gives up.
func TestScatteredWritesTakeFewSeeksAndBoundedRoom(t *testing.T) {
	t.Parallel()
	const keys, commits, group = 8000, 500, 16
	random := rand.New(rand.NewPCG(1, 2))
	d := &memoryDisk{}
	f := mustOpen(t, d)
	commit(t, f, func(set func(int, []byte)) {
		for key := range keys {
			set(key, make([]byte, 500))
		}
	})
	size, seeks, written := d.Size(), d.seeks, d.written
	sweep := Sweep{Done: true}
	for range commits {
		if sweep.Done && f.Sparse() {
			sweep = Sweep{}
		}
		tx := f.Write()
		for !sweep.Done && tx.Changed() < 128 {
			if err := tx.Sweep(&sweep); err != nil {
				t.Fatal(err)
			}
		}
		for range group {
			if err := tx.Set([]byte("a"), fmt.Appendf(nil, "%06d", random.IntN(keys)), make([]byte, 500)); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := tx.Commit(); err != nil {
			t.Fatal(err)
		}
		tx.Show()
	}
	each := float64(d.seeks-seeks) / commits
	t.Logf("%.1f seeks and %d KiB a commit; the file went from %d to %d KiB",
		each, (d.written-written)/commits>>10, size>>10, d.Size()>>10)
	if each > 5 || d.Size() > size*7/4 {
		t.Error("that is too much")
	}
	reader := f.Read()
	defer reader.End()
	expectSound(t, d, contents(t, reader))
}
