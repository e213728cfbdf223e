package turns

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAskingForAColdPageDoesNotStartTheDisk(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	file.Write(make([]byte, 1<<20))
	file.Sync()
	page := make([]byte, 4096)
	cached := readCached(file, page, 1<<19)
	if Evict(file, 0, 0); !cached || readCached(file, page, 1<<19) {
		t.Skip("this file system does not say what it has cached, or keeps its files in memory")
	}
	if time.Sleep(200 * time.Millisecond); readCached(file, page, 1<<19) {
		t.Error("the page has been read")
	}
}
