package ledger

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/roster"
)

// listing is what the released programs made of a roster, as each want.txt has it.
func listing(s *State) string {
	var lines []string
	for _, m := range s.Members() {
		if !m.Lapsed {
			lines = append(lines, fmt.Sprintf("member %s settled=%v expelled=%v homes=%d", m.Name, m.Established, m.Expelled, len(s.HomesOf(m.Key))))
		}
	}
	for _, d := range s.Devices() {
		if m, _ := s.Member(d.Member); d.Admitted || !m.Lapsed && (!d.IsHost() || len(s.HomesOf(d.Member)) > 0) {
			lines = append(lines, fmt.Sprintf("device %s %s admitted=%v revoked=%v weight=%d", d.Name, d.Key.Short(), d.Admitted, d.Revoked, d.Weight))
		}
	}
	slices.Sort(lines)
	return strings.Join(append(lines, fmt.Sprint("round ", s.Round()), fmt.Sprint("placement ", s.Placement())), "\n") + "\n"
}

// The files were written by the releases, after random admissions, expulsions, revocations and settlements.
func TestReleasedRostersOpenWhole(t *testing.T) {
	dirs, _ := filepath.Glob("testdata/released/*")
	if len(dirs) == 0 {
		t.Fatal("no rosters")
	}
	for _, source := range dirs {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(source)))
		want, err := os.ReadFile(filepath.Join(dir, "want.txt"))
		must(t, err)
		for _, stage := range []string{"as it was", "once rewritten"} {
			store, err := Open(dir)
			must(t, err)
			if got := listing(store.State()); got != string(want) {
				t.Errorf("%s, %s:\n%s", source, stage, got)
			}
			newcomer, err := Create(t.TempDir(), store.State().cooperative, nil)
			must(t, err)
			must(t, newcomer.Adopt(store.State().charter, roster.Hash{}, store.everything(t)))
			if newcomer.State().digest != store.State().digest {
				t.Errorf("%s, %s: a new node gets another roster", source, stage)
			}
			must(t, store.Save())
			store.Close()
			newcomer.Close()
		}
	}
}
