package nodestate

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/safefile"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newNode(t *testing.T, key string) (dir string) {
	dir = t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "key"), []byte(key), 0o600))
	must(t, Begin(dir, "key", "absent"))
	time.Sleep(20 * time.Millisecond) // the times of files are coarse
	return dir
}

func restore(t *testing.T, from, to string) {
	must(t, os.CopyFS(filepath.Join(to, Name), os.DirFS(filepath.Join(from, Name))))
}

func holds(t *testing.T, dir, want string) {
	t.Helper()
	if got, err := In(dir).Read("key"); string(got) != want {
		t.Errorf("the key is %q, %v; want %q", got, err, want)
	}
}

func TestTheBackupOfALaterNodeDoesNotTakeOver(t *testing.T) {
	early, late := newNode(t, "early"), newNode(t, "late")
	if safefile.Birth(early) == "" {
		t.Skip("this file system does not tell a folder from its copy")
	}
	restore(t, late, early)
	holds(t, early, "early")
}

func TestADirectoryThatHasMovedKeepsItsLatestNode(t *testing.T) {
	early, late, moved := newNode(t, "early"), newNode(t, "late"), t.TempDir()
	restore(t, early, late)
	restore(t, late, moved)
	holds(t, moved, "late")
	must(t, Begin(moved, "key"))
	if safefile.Birth(moved) != "" {
		restore(t, newNode(t, "later still"), moved)
	}
	holds(t, moved, "late")
}

func TestAFileThatTheNodeNeverHadIsNotTakenFromABackup(t *testing.T) {
	dir := newNode(t, "own")
	must(t, os.WriteFile(filepath.Join(dir, "absent"), []byte("another's"), 0o600))
	must(t, Begin(dir, "key", "absent"))
	if got, err := In(dir).Read("absent"); !os.IsNotExist(err) {
		t.Errorf("%q, %v", got, err)
	}
}

func TestTheTenthChangeOutranksTheNinth(t *testing.T) {
	dir := newNode(t, "first")
	var earlier []string
	for range 11 {
		earlier = append(earlier, In(dir).Path("key"))
		must(t, In(dir).Write("key", []byte("present")))
	}
	for _, path := range earlier {
		must(t, os.WriteFile(path, []byte("restored"), 0o600))
	}
	holds(t, dir, "present")
}

func TestANumberIsNotUsedAgainAfterItsFileWasDeleted(t *testing.T) {
	dir := newNode(t, "first")
	own, first := In(dir), In(dir).Path("key")
	must(t, own.Write("key", []byte("second")))
	second := own.Path("key")
	must(t, os.Remove(second))
	must(t, os.WriteFile(own.After(second), []byte("third"), 0o600))
	for _, path := range []string{first, second} {
		must(t, os.WriteFile(path, []byte("restored"), 0o600))
	}
	holds(t, dir, "third")
}

func TestARestoreThatDeletesIsNoticedThoughItKeepsTheFolder(t *testing.T) {
	for _, running := range []bool{false, true} {
		dir, backup := newNode(t, "first"), t.TempDir()
		if safefile.Birth(dir) == "" {
			t.Skip("this file system does not tell a folder from its copy")
		}
		own := In(dir)
		must(t, own.Write("key", []byte("leaked")))
		restore(t, dir, backup)
		time.Sleep(20 * time.Millisecond) // the times of files are coarse
		must(t, own.Write("key", []byte("present")))
		memory := own.Remember()
		must(t, memory.Mend())
		entries, err := os.ReadDir(own.path)
		must(t, err)
		for _, entry := range entries {
			must(t, os.RemoveAll(filepath.Join(own.path, entry.Name())))
		}
		restore(t, backup, dir)
		if running {
			must(t, memory.Mend())
		}
		must(t, Begin(dir))
		if err := CheckOriginal(dir); (err == nil) != running {
			t.Errorf("running %v: %v", running, err)
		}
	}
}
