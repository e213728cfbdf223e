package store

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
)

type onWrite func()

func (f onWrite) Write(p []byte) (int, error) { f(); return len(p), nil }

// The mended file is taken away once it is announced, so the last step fails, as if the power had.
func TestThereIsAnIndexFileAtEveryStepOfMending(t *testing.T) {
	config := Config{Dir: t.TempDir(), Boot: 1}
	s := open(t, config)
	if err := merge(s, item(2, record.Name{1}, 1)); err != nil {
		t.Fatal(err)
	}
	s.Close()
	config.Log = slog.New(slog.NewTextHandler(onWrite(func() { os.Remove(s.path() + newSuffix) }), nil))
	s.config = config
	if err := s.mend(ErrDamaged, nil); err == nil {
		t.Fatal("the last step did not fail")
	}
	if _, err := os.Stat(filepath.Join(config.Dir, FileName)); err != nil {
		t.Errorf("the next start would begin an empty index: %v", err)
	}
}
