package launch

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOpeningThePageEmptiesNoLogOfAnotherProgram(t *testing.T) {
	dir := t.TempDir()
	log := filepath.Join(dir, logFile)
	if err := os.WriteFile(log, []byte("theirs"), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Page(ctx, dir)
	if got, _ := os.ReadFile(log); string(got) != "theirs" || !strings.Contains(err.Error(), "left alone") {
		t.Errorf("the log holds %q after %v", got, err)
	}
}
