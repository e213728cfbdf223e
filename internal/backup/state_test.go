//go:build unix

package backup

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/nodestate"
)

func TestARestoredHomeFolderChangesNothingThatIsBackedUp(t *testing.T) {
	l := newLaptop(t)
	l.must(nodestate.Begin(l.Dir))
	l.write(contents{"papers/letter": "1", "work/plan": "2", "films/big": "3"})
	file := filepath.Join(l.Dir, "backup.json")
	startsWith := func(text []byte, wanted ...string) {
		t.Helper()
		l.must(os.WriteFile(file, text, 0o600))
		if got := New(l.Config).State().Folders; !slices.Equal(got, l.paths(wanted...)) {
			t.Errorf("after %s, the folders are %q", text, got)
		}
	}
	l.change(Change{Add: l.paths("papers")})
	old, err := os.ReadFile(file)
	l.must(err)
	l.change(Change{Add: l.paths("work")})
	startsWith(old, "papers", "work")
	startsWith([]byte(`{"repository": "another", "asked": 99, "folders": ["/"]}`), "papers", "work")
	startsWith([]byte(`{"fold`), "papers", "work")

	t.Log("release 0.5 runs again, and a folder is added")
	var earlier struct {
		Settings
		Record
	}
	text, err := os.ReadFile(file)
	l.must(err)
	l.must(config.DecodeJSON(text, &earlier))
	earlier.Folders = append(earlier.Folders, l.path("films"))
	earlier.Asked++
	text, err = json.Marshal(earlier)
	l.must(err)
	startsWith(text, "papers", "work", "films")
}
