package backup

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/need"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/mesh/identity"
)

func TestARestoredFolderOutlastsAPowerCut(t *testing.T) {
	need.Programs(t, "mkfs.ext4", "mount")
	l := withPhoto(t)
	mount := func(name string) {
		l.must(os.Mkdir(l.path(name), 0o700))
		if err := exec.Command("mount", "-o", "loop", l.path(name+".img"), l.path(name)).Run(); err != nil {
			t.Skip("needs to mount an image: ", err)
		}
		t.Cleanup(func() { l.must(syscall.Unmount(l.path(name), syscall.MNT_DETACH)) })
	}
	l.must(exec.Command("mkfs.ext4", "-q", "-b", "4096", l.path("disk.img"), "16M").Run())
	mount("disk")
	l.must(l.Restore(t.Context(), Spot{l.snapshots()[0].Ref, l.path("papers")}, l.path("disk/new"), func(int64) {}))
	l.must(safefile.SyncDir(l.path("disk"))) // as the file system does by itself within seconds
	image, err := os.ReadFile(l.path("disk.img"))
	l.must(err)
	l.must(os.WriteFile(l.path("after.img"), image, 0o600))
	mount("after")
	if got, err := os.ReadFile(l.path("after/new/papers/photo")); string(got) != photo {
		t.Errorf("the photo has %d bytes: %v", len(got), err)
	}
}

// Root may write anywhere, so this looks at the permissions with which restic finds the folder.
func TestARestoreGoesOnInAReadOnlyFolder(t *testing.T) {
	l := withPhoto(t)
	l.must(os.Chmod(l.path("papers"), 0o555))
	t.Cleanup(func() { l.must(exec.Command("chmod", "-R", "u+w", l.home).Run()) })
	l.backsUpAll()
	from, parent := Spot{l.snapshots()[0].Ref, l.path("papers")}, l.path("out")
	l.write(contents{"out/new/in the way": ""})
	into := filepath.Join(parent, "new")
	if l.Restore(t.Context(), from, into, func(int64) {}) == nil {
		t.Fatal("the first try has not failed")
	}
	l.must(os.RemoveAll(into))
	modeIn := func(prefix string) os.FileMode {
		entries, _ := os.ReadDir(parent)
		info, err := os.Stat(filepath.Join(parent, entries[0].Name(), "papers"))
		if err != nil || !strings.HasPrefix(entries[0].Name(), prefix) {
			return 0
		}
		return info.Mode().Perm()
	}
	s3, found := l.S3, sync.OnceValue(func() os.FileMode { return modeIn("new (unfinished") })
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		found()
		s3.ServeHTTP(w, r)
	})
	l.must(l.Restore(t.Context(), from, into, func(int64) {}))
	if found() != 0o755 || modeIn("new") != 0o555 {
		t.Errorf("restic found the folder as %v, and left it as %v", found(), modeIn("new"))
	}
}

func TestAResumedRestoreReplacesNoEdit(t *testing.T) { editAndResume(t, 0) }

func TestAResumedRestoreReplacesNoEditFromJustAfterACrash(t *testing.T) {
	if knownbug.Open(t, "edit-during-a-restore", "after an edit: <nil>") {
		return
	}
	editAndResume(t, leaseAhead)
}

func editAndResume(t *testing.T, leaseLeft time.Duration) {
	l := newQuickLaptop(t)
	l.write(contents{"papers/thesis": "chapter one", "papers/misdated": ""})
	l.must(os.Chtimes(l.path("papers/misdated"), time.Time{}, time.Now().AddDate(1, 0, 0)))
	l.change(Change{Add: l.paths("papers")})
	l.backsUpAll()
	from := Spot{l.snapshots()[0].Ref, l.path("papers")}
	into := l.path("first/new")
	restore := func() error { return l.Restore(t.Context(), from, into, func(int64) {}) }
	l.write(contents{"first/new/in the way": ""})
	if err := restore(); !errors.Is(err, os.ErrExist) {
		t.Fatalf("the first try gives %v", err)
	}
	l.must(errors.Join(os.RemoveAll(into), os.Rename(l.path("first"), l.path("disk"))))
	into = l.path("disk/new")
	found, err := fs.Glob(os.DirFS(l.home), "disk/new (*/papers/thesis")
	l.must(err)
	thesis := l.path(found[0])
	if leaseLeft > 0 {
		leaseOf(filepath.Dir(filepath.Dir(thesis))).endIn(leaseLeft)
	}
	time.Sleep(20 * time.Millisecond) // the times of files are coarse
	l.must(os.WriteFile(thesis, []byte("chapter two"), 0o600))
	l.must(os.WriteFile(thesis+".notes", nil, 0o600))
	l.must(os.Chtimes(thesis, time.Time{}, time.Now().AddDate(-1, 0, 0))) // as if it had been moved here
	for range 2 {
		if err := restore(); err == nil || !strings.Contains(err.Error(), "1 in all") || !strings.Contains(err.Error(), "papers/thesis") {
			t.Fatalf("after an edit: %v", err)
		}
	}
	l.must(os.Rename(thesis, l.path("edited")))
	l.must(restore())
	for path, wanted := range map[string]string{"edited": "chapter two", "disk/new/papers/thesis": "chapter one"} {
		if got, err := os.ReadFile(l.path(path)); string(got) != wanted {
			t.Errorf("%s has %q: %v", path, got, err)
		}
	}
}

// interrupt leaves a restore of papers unfinished. It returns its folder, and a function that runs it again.
func (l *laptop) interrupt() (unfinished string, resume func() error) {
	l.change(Change{Add: l.paths("papers")})
	l.backsUpAll()
	from := Spot{l.snapshots()[0].Ref, l.path("papers")}
	resume = func() error { return l.Restore(l.t.Context(), from, l.path("disk/new"), func(int64) {}) }
	l.write(contents{"disk/new/in the way": ""})
	if err := resume(); !errors.Is(err, os.ErrExist) {
		l.t.Fatalf("the first try gives %v", err)
	}
	l.must(os.RemoveAll(l.path("disk/new")))
	found, err := fs.Glob(os.DirFS(l.home), "disk/new (*")
	l.must(err)
	return l.path(found[0]), resume
}

func TestAResumedRestoreReplacesNoFileOfAFolderThatWasMovedThere(t *testing.T) {
	l := newQuickLaptop(t)
	if birthOf(l.home) == 0 {
		t.Skip("needs a disk that has dates of birth")
	}
	l.write(contents{"papers/work/thesis": "chapter one", "mine/thesis": "chapter two"})
	l.must(os.Chtimes(l.path("mine/thesis"), time.Time{}, time.Unix(1e9, 0)))
	unfinished, resume := l.interrupt()
	work := filepath.Join(unfinished, "papers/work")
	l.must(errors.Join(os.RemoveAll(work), os.Rename(l.path("mine"), work)))
	if err := resume(); err == nil || !strings.Contains(err.Error(), "work/thesis") {
		t.Fatalf("after the move: %v", err)
	}
	l.must(os.Rename(work, l.path("mine")))
	l.must(resume())
	for path, wanted := range map[string]string{"mine/thesis": "chapter two", "disk/new/papers/work/thesis": "chapter one"} {
		if got, err := os.ReadFile(l.path(path)); string(got) != wanted {
			t.Errorf("%s has %q: %v", path, got, err)
		}
	}
}

func TestAResumedRestoreReplacesNoEditUnderANameInAnOldEncoding(t *testing.T) {
	l := newQuickLaptop(t)
	const letter = "papers/B\xfccher/letter"
	l.write(contents{letter: "old"})
	l.must(os.Chtimes(l.path(letter), time.Time{}, time.Unix(1e9, 0)))
	unfinished, resume := l.interrupt()
	leaseOf(unfinished).endIn(-time.Hour)
	l.must(os.WriteFile(filepath.Join(unfinished, letter), []byte("new"), 0o600))
	if err := resume(); err == nil || !strings.Contains(err.Error(), "1 in all") {
		t.Errorf("after an edit: %v", err)
	}
}

func TestNoBackupIsRemovedWhileARestoreMayGoOn(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{"papers/thesis": "chapter one"})
	_, resume := l.interrupt()
	l.Service = New(l.Config)
	state := l.after(0, checking)
	if state.awaitsRestore(l.time.Add(resumeWithin)) {
		t.Error("a restore that was given up stops pruning for good")
	}
	if !state.awaitsRestore(l.time.AddDate(-8, 0, 0)) {
		t.Error("a clock that is reset ends the wait")
	}
	l.must(resume())
	l.after(0, pruning)
}

func TestNoBackupIsRemovedWhileAnotherDevicesRestoreMayGoOn(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "prune-during-a-restore", `the steps were .*removing old backups`) {
		return
	}
	l := newQuickLaptop(t)
	l.write(contents{"papers/thesis": "chapter one", "new/in the way": ""})
	l.change(Change{Add: l.paths("papers")})
	l.backsUpAll()
	own, other := l.Service, l.Config
	other.Dir, other.Device = t.TempDir(), identity.Key{2}
	l.Service = New(other)
	err := l.Restore(t.Context(), Spot{l.snapshots()[0].Ref, l.path("papers")}, l.path("new"), func(int64) {})
	if !errors.Is(err, os.ErrExist) {
		t.Fatalf("the first try gives %v", err)
	}
	l.Service = own
	l.after(0, checking)
}

// Linux dates a file only when a mapped page is first written after a flush. That flush comes within 30 s.
func TestAFileThatIsWrittenThroughMemoryIsBackedUpAgain(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "mapped-file-stays-stale", `map\[papers/data:old\] restored`) {
		return
	}
	l := newQuickLaptop(t)
	l.write(contents{"papers/data": "---"})
	file, err := os.OpenFile(l.path("papers/data"), os.O_RDWR, 0)
	l.must(err)
	mapped, err := syscall.Mmap(int(file.Fd()), 0, 3, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	l.must(err)
	copy(mapped, "old")
	l.change(Change{Add: l.paths("papers")})
	l.backsUpAll()
	copy(mapped, "new")
	l.must(errors.Join(syscall.Munmap(mapped), file.Sync(), file.Close()))
	l.backsUpAll()
	l.restores(l.snapshots()[0], "", contents{"papers/data": "new"})
}

func TestARestoreGoesOnAfterItsFolderWasMovedToAnotherDisk(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "moved-restore-refuses", "changed since this restore stopped") {
		return
	}
	l := newQuickLaptop(t)
	l.write(contents{"papers/thesis": "chapter one"})
	unfinished, resume := l.interrupt()
	// The restore stopped an hour ago, before restic had dated the file.
	l.must(os.Chtimes(filepath.Join(unfinished, "papers/thesis"), time.Time{}, time.Now().Add(-time.Hour)))
	leaseOf(unfinished).endIn(-time.Hour)
	l.must(os.Rename(l.path("disk"), l.path("small disk")))
	l.must(exec.Command("cp", "-a", l.path("small disk"), l.path("disk")).Run())
	l.must(resume())
}

func TestAResumedRestoreFindsNoPipeInItsWay(t *testing.T) {
	top := t.TempDir()
	if err := errors.Join(syscall.Mkfifo(filepath.Join(top, "pipe"), 0o600), prepareToResume(top)); err != nil {
		t.Fatal(err)
	}
	if left, err := os.ReadDir(top); err != nil || len(left) > 0 {
		t.Errorf("%v is left: %v", left, err)
	}
}

// restic links a file's other names even if it could not fill the file.
func TestAResumedRestoreKeepsTheContentsOfAFileWithTwoNames(t *testing.T) {
	l := newQuickLaptop(t)
	film := string(fixture.RandomBytes(2, 9<<20)) // more than one of restic's chunks
	l.write(contents{"papers/film": film})
	l.must(os.Link(l.path("papers/film"), l.path("papers/link")))
	l.change(Change{Add: l.paths("papers")})
	l.backsUpAll()
	beginning := l.photoPack().Key
	film += "the end, which goes in another pack"
	l.write(contents{"papers/film": film})
	l.backsUpAll()

	s3, from := l.S3, Spot{l.snapshots()[0].Ref, l.path("papers")}
	var refuses atomic.Bool
	refuses.Store(true)
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refuses.Load() && strings.HasSuffix(r.URL.Path, beginning) {
			w.WriteHeader(http.StatusNotFound)
			return
		}
		s3.ServeHTTP(w, r)
	})
	if l.Restore(t.Context(), from, l.path("new"), func(int64) {}) == nil {
		t.Fatal("the first try has not failed")
	}
	refuses.Store(false)
	l.must(l.Restore(t.Context(), from, l.path("new"), func(int64) {}))
	for _, path := range l.paths("new/papers/film", "new/papers/link") {
		if got, err := os.ReadFile(path); string(got) != film {
			t.Errorf("%s has %d zeros in %d bytes: %v", path, strings.Count(string(got), "\x00"), len(got), err)
		}
	}
}

func TestAFileThatItsOwnerMayNotReadIsRestored(t *testing.T) {
	if testing.Short() || os.Geteuid() != 0 {
		t.Skip("runs restic as root")
	}
	need.Programs(t, "restic", "setpriv")
	l := laptopOf(t)
	l.write(contents{"papers/shadow": "secret"})
	l.must(os.Chmod(l.path("papers/shadow"), 0))
	l.change(Change{Add: l.paths("papers")})
	l.backsUpAll()
	restic, err := exec.LookPath("restic")
	l.must(err)
	l.write(contents{"bin/restic": "#!/bin/sh\nexec setpriv --bounding-set -dac_override,-dac_read_search " + restic + ` "$@"`})
	l.must(os.Chmod(l.path("bin/restic"), 0o700))
	t.Setenv("PATH", l.path("bin")+":"+os.Getenv("PATH"))
	l.restores(l.snapshots()[0], "", contents{"papers/shadow": "secret"})
}
