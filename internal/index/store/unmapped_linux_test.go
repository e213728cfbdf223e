package store

import (
	"bytes"
	"os"
	"testing"
)

// A thread that waits for a mapped page cannot be paused, so on a hung disk the next collection would stop the process.
func TestTheFileIsNeverMapped(t *testing.T) {
	s := open(t, Config{Dir: t.TempDir()})
	defer s.Close()
	expectWholeOrBlank(t, s, sample(t, s, 20))
	if maps, err := os.ReadFile("/proc/self/maps"); err != nil || bytes.Contains(maps, []byte(s.path())) {
		t.Errorf("it is mapped (%v)", err)
	}
}
