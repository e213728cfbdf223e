package scratch

import (
	"bytes"
	"syscall"
	"testing"
)

// A limit on the size of files stands in for a disk that fills in the middle of a write.
func TestAPieceOutlastsAReplacementThatFails(t *testing.T) {
	f, old := In(t.TempDir()), bytes.Repeat([]byte{1}, 2*inMemory)
	place, err := f.Replace(Place{}, old)
	var usual syscall.Rlimit
	if err != nil || syscall.Getrlimit(syscall.RLIMIT_FSIZE, &usual) != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 2 * inMemory, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	_, failure := f.Replace(place, make([]byte, len(old)+1))
	if err := syscall.Setrlimit(syscall.RLIMIT_FSIZE, &usual); err != nil || failure == nil {
		t.Fatal(err, failure)
	}
	if got, err := f.Read(place); err != nil || !bytes.Equal(got, old) {
		t.Fatalf("the piece has changed: %v", err)
	}
}
