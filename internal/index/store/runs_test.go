package store

import (
	"bytes"
	"os"
	"testing"
)

// A file that is mended at a start may have lost a commit unnoticed, which its keeper cannot know.
func TestRunsFromBeforeDamageAreLeftOut(t *testing.T) {
	config := Config{Dir: t.TempDir()}
	start := func(want int) *Store {
		t.Helper()
		config.Boot++
		s := open(t, config)
		if runs := s.Runs(); len(runs) != want || runs[want-1].Boot != config.Boot || runs[0].Began == 0 {
			t.Fatalf("run %d has %+v", config.Boot, runs)
		}
		return s
	}
	start(1).Close()
	s := start(2)
	if err := s.Remember("a note", "which will rot"); err != nil {
		t.Fatal(err)
	}
	s.Close()
	file, err := os.ReadFile(s.path())
	if err == nil {
		err = os.WriteFile(s.path(), bytes.ReplaceAll(file, []byte("will rot"), []byte("is rotte")), 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	start(1).Close()
	start(2).Close()
}
