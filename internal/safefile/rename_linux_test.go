package safefile

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/safefile/disktest"
)

func TestCreateReplacesNothingWithOrWithoutHardLinks(t *testing.T) {
	for name, format := range map[string]func(*testing.T, int64) disktest.Image{"ext4": disktest.Ext4, "exFAT": disktest.ExFAT} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			format(t, 16).Mount(dir)
			path := filepath.Join(dir, "file")
			if err := Create(path, []byte("first"), 0o600); err != nil {
				t.Fatal(err)
			}
			err := Create(path, []byte("second"), 0o600)
			if got, _ := os.ReadFile(path); !errors.Is(err, fs.ErrExist) || string(got) != "first" {
				t.Errorf("the second gives %v, and leaves %q", err, got)
			}
		})
	}
}
