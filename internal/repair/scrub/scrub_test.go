package scrub

import (
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/statefile"
)

// Releases up to 0.3 wrote the bare values.
func TestStateOfEarlierReleasesIsRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "scrub.v1")
	want, got := place{Volume: 300, Next: 7}, place{}
	fixture.Must(t, os.WriteFile(path, codec.Marshal(want), 0o600))
	if state, _ := statefile.Load(path, &got); state != statefile.Present || got != want {
		t.Errorf("got %v", got)
	}
}
