package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// cramped returns a directory in which an index file cannot be rewritten. As a full disk has no room for the new
// file, this one's path has none for its name.
func cramped(t *testing.T, file []byte) string {
	const length = syscall.PathMax - len(FileName) - 2
	dir := t.TempDir()
	for length-len(dir) > 250 {
		dir = filepath.Join(dir, strings.Repeat("d", 200))
	}
	dir = filepath.Join(dir, strings.Repeat("d", length-len(dir)-1))
	if err := errors.Join(os.MkdirAll(dir, 0o700), os.WriteFile(filepath.Join(dir, FileName), file, 0o600)); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestAnEarlierFileOutlastsAFullDisk(t *testing.T) {
	all, files := earlierFiles(t)
	for name, file := range files {
		config := Config{Dir: cramped(t, file), Boot: 2}
		s := open(t, config)
		whole := expectWholeOrBlank(t, s, all)
		s.Close()
		left, _ := os.ReadFile(s.path())
		if name == "format 3" && whole != sampledPartitions {
			t.Errorf("%s needs no room, yet %d partitions serve", name, whole)
		} else if name != "format 3" && !bytes.Equal(left, file) {
			t.Errorf("%s was changed", name)
		}

		roomy := filepath.Join(t.TempDir(), "index")
		if err := os.Rename(config.Dir, roomy); err != nil {
			t.Fatal(err)
		}
		s = open(t, Config{Dir: roomy, Boot: 3})
		if whole := expectWholeOrBlank(t, s, all); whole != sampledPartitions {
			t.Errorf("%s: with room, %d partitions are whole", name, whole)
		}
		s.Close()
	}
}
