package pages

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestEveryHandleReadsWhatWasWritten(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "index"))
	must(t, err)
	d, err := withReadHandles(file.Name(), file)
	must(t, err)
	var readers sync.WaitGroup
	for i := range byte(4 * readHandles) {
		_, err := d.WriteAt([]byte{i}, int64(i))
		must(t, err)
		readers.Go(func() {
			got := make([]byte, 1)
			if _, err := d.ReadAt(got, int64(i)); err != nil || got[0] != i {
				t.Errorf("byte %d is %v, %v", i, got, err)
			}
		})
	}
	readers.Wait()
	must(t, d.Close())
	for range readHandles {
		if _, err := d.ReadAt(make([]byte, 1), 0); !errors.Is(err, os.ErrClosed) {
			t.Errorf("a read after Close: %v", err)
		}
	}
}
