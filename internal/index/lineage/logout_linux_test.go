package lineage

import (
	"os"
	"testing"

	"keyroute.example/keyroute/internal/index/seat"
)

func TestANoteOutlastsALogoutButNoErasure(t *testing.T) {
	memory := Memory()
	if memory == "" {
		t.Skip("this system has no place for notes")
	}
	logout := func(memory, dir string) error { return os.Remove(path(memory, dir)) }
	for outlasts, remove := range map[bool]func(memory, dir string) error{true: logout, false: Erase} {
		dir, run := t.TempDir(), Position{Boot: 1, Commit: 1}
		note, _ := Begin(memory, dir, Position{}, run, func(seat.Boot) bool { return true })
		if err := remove(memory, dir); err != nil {
			t.Fatal(err)
		}
		note.Commit(2)
		note.Commit(3)
		note.Close()
		for commit, old := range map[uint64]bool{2: true, 3: false} {
			behind, noted := Behind(memory, dir, []seat.Boot{run.Boot}, commit)
			if noted != outlasts || behind != (old && outlasts) {
				t.Errorf("logout: %v. A file at commit %d is noted: %v, and behind: %v", outlasts, commit, noted, behind)
			}
		}
		if err := Erase(memory, dir); err != nil {
			t.Error(err)
		}
	}
}
