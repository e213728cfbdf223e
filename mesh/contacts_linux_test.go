package mesh_test

import (
	"os"
	"path/filepath"
	"testing"

	"keyroute.example/keyroute/mesh"
	"keyroute.example/keyroute/mesh/identity"
)

// The new file is the null device, which takes every write and cannot be synced: as after a power cut, it reads as empty.
func TestAPeerCacheThatIsNotOnDiskReplacesNothing(t *testing.T) {
	t.Parallel()
	dir, old := t.TempDir(), `{"format":1,"endpoints":["127.0.0.1:9"]}`
	path := filepath.Join(dir, "peers.json")
	must(t, os.WriteFile(path, []byte(old), 0o600))
	must(t, os.Symlink(os.DevNull, path+".new"))
	closed := listen(t, mesh.Config{Secret: identity.Generate(), StateDir: dir}).Close()
	if kept, err := os.ReadFile(path); string(kept) != old || closed == nil {
		t.Errorf("the cache holds %q (%v), and Close gave %v", kept, err, closed)
	}
}
