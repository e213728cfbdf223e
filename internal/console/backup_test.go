package console

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keyroute.example/keyroute/internal/backup"
	"keyroute.example/keyroute/internal/knownbug"
)

func TestARestoreThatIsRunAgainTakesNoOtherBackup(t *testing.T) {
	into := filepath.Join(t.TempDir(), "Restored")
	newer := backup.Snapshot{Ref: backup.Ref{ID: "bbbbbbbb"}, Top: "/home"}
	begun := backup.Snapshot{Ref: backup.Ref{ID: "aaaaaaaa"}, Top: "/home/papers"}
	both := []backup.Snapshot{newer, begun}
	if err := os.Mkdir(spotIn(begun, "").Unfinished(into), 0o700); err != nil {
		t.Fatal(err)
	}
	err := refuseAnotherBackup(newer, both, "", into)
	if err == nil || !strings.Contains(err.Error(), "aaaaaaaa to go on with that, or bbbbbbbb") {
		t.Errorf("the same command gives %v", err)
	}
	for name, err := range map[string]error{
		"the same backup": refuseAnotherBackup(begun, both, "", into),
		"an ID":           refuseAnotherBackup(newer, both[:1], "", into),
		"another path":    refuseAnotherBackup(newer, both, "/home/will", into),
		"another folder":  refuseAnotherBackup(newer, both, "", into+" 2"),
	} {
		if err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestARestoreThatIsRunAgainKnowsABackupWithANewID(t *testing.T) {
	if knownbug.Open(t, "repeated-restore-takes-newer-backup", "takes the newer one") {
		return
	}
	into := filepath.Join(t.TempDir(), "Restored")
	begun := backup.Snapshot{Ref: backup.Ref{ID: "aaaaaaaa"}, Original: "00000000"}
	if err := os.Mkdir(spotIn(begun, "").Unfinished(into), 0o700); err != nil {
		t.Fatal(err)
	}
	begun.ID = "cccccccc" // as with each new tag
	newer := backup.Snapshot{Ref: backup.Ref{ID: "bbbbbbbb"}}
	if refuseAnotherBackup(newer, []backup.Snapshot{newer, begun}, "", into) == nil {
		t.Error("the same command takes the newer one")
	}
}
