package status

import (
	"os"
	"path/filepath"
	"testing"
)

func TestDoctorMeasuresTheDiskThatHoldsTheBlocks(t *testing.T) {
	dir := t.TempDir()
	if err := os.Symlink("/proc", filepath.Join(dir, "blocks")); err != nil { // a file system with nothing free
		t.Fatal(err)
	}
	says(t, DiagnoseDisk(dir, &Disk{Offered: 1e6}).Answer, Trouble, "Only 0 B is free")
}
