package backup

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/need"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/safefile/disktest"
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
	l.must(l.restore(Spot{l.snapshots()[0].Ref, l.path("papers")}, l.path("disk/new")))
	l.must(safefile.SyncDir(l.path("disk"))) // as the file system does by itself within seconds
	image, err := os.ReadFile(l.path("disk.img"))
	l.must(err)
	l.must(os.WriteFile(l.path("after.img"), image, 0o600))
	mount("after")
	if got, err := os.ReadFile(l.path("after/new/papers/photo")); string(got) != photo {
		t.Errorf("the photo has %d bytes: %v", len(got), err)
	}
}

// withPapers has a backup that is restored a file at a time.
func withPapers(t *testing.T, more contents) (*laptop, Spot) {
	l := newQuickLaptop(t)
	l.write(papers)
	l.write(more)
	l.change(Change{Add: l.paths("papers")})
	l.backsUpAll()
	l.batchBytes = 1
	return l, Spot{l.snapshots()[0].Ref, l.path("papers")}
}

var papers = contents{"papers/a/thesis": "chapter one", "papers/b/letter": "dear all", "papers/c": "the end"}

// restoreWith lets something happen once the thesis has been handed over, as restic fetches the next file.
func (l *laptop) restoreWith(ctx context.Context, w Wish, happen func(unfinished string)) (Restored, error) {
	s3, once := l.S3, new(sync.Once)
	defer func() { l.S3 = s3 }()
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if found, _ := fs.Glob(os.DirFS(l.home), "disk/* (unfinished*/papers/a/thesis"); len(found) > 0 {
			once.Do(func() { happen(l.path(strings.TrimSuffix(found[0], "/papers/a/thesis"))) })
		}
		s3.ServeHTTP(w, r)
	})
	return l.Restore(ctx, w, func(int64) {})
}

// interrupt leaves a restore into disk/new unfinished, and returns its folder.
func (l *laptop) interrupt(from Spot) (unfinished string) {
	l.t.Helper()
	ctx, stop := context.WithCancel(l.t.Context())
	defer stop()
	_, err := l.restoreWith(ctx, Wish{Spot: from, Into: l.path("disk/new"), Called: "latest"}, func(folder string) {
		unfinished = folder
		stop()
	})
	if !errors.Is(err, context.Canceled) {
		l.t.Fatalf("the first try gives %v", err)
	}
	return unfinished
}

func (l *laptop) has(folder string, wanted contents) {
	l.t.Helper()
	got := contents{}
	l.must(filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == workFolder && strings.Contains(folder, "(unfinished") {
			return fs.SkipDir
		}
		if content, err := os.ReadFile(path); err == nil {
			got[strings.TrimPrefix(path, folder+"/")] = string(content)
		}
		return err
	}))
	if !maps.Equal(got, wanted) {
		l.t.Errorf("%s has %.40q, want %.40q", folder, got, wanted)
	}
}

func pathsOf(result Restored, top string) (missing []string) {
	for _, m := range result.Missing {
		missing = append(missing, strings.TrimPrefix(m.Path, top+"/"))
	}
	return missing
}

func TestARestoreReplacesNothingThatIsEditedOrPutThereMeanwhile(t *testing.T) {
	l, from := withPapers(t, nil)
	wish := Wish{Spot: from, Into: l.path("disk/new")}
	result, err := l.restoreWith(t.Context(), wish, func(folder string) {
		l.must(os.WriteFile(folder+"/papers/a/thesis", []byte("chapter two"), 0o600))
		l.must(os.WriteFile(folder+"/papers/c", []byte("mine"), 0o600))
	})
	if err != nil || !result.Unfinished || !slices.Equal(pathsOf(result, from.Path), []string{"c"}) {
		t.Fatalf("%+v, %v", result, err)
	}
	l.has(result.Into, contents{"papers/a/thesis": "chapter two", "papers/b/letter": "dear all", "papers/c": "mine"})
}

func TestAResumedRestoreReplacesNoEdit(t *testing.T) {
	const old = "papers/B\xfccher/letter"
	for name, edit := range map[string]func(l *laptop, folder string) (edited string){
		"with its size and date as they were": func(l *laptop, folder string) string {
			date := modifiedOf(folder + "/papers/a/thesis")
			l.must(os.WriteFile(folder+"/papers/a/thesis", []byte("chapter two"), 0o600))
			l.must(os.Chtimes(folder+"/papers/a/thesis", time.Time{}, date))
			return "papers/a/thesis"
		},
		"in a folder that was moved there": func(l *laptop, folder string) string {
			l.write(contents{"mine/letter": "chapter two"})
			l.must(os.Chtimes(l.path("mine/letter"), time.Time{}, time.Unix(1e9, 0)))
			l.must(os.Rename(l.path("mine"), folder+"/papers/b"))
			return "papers/b/letter"
		},
		"under a name in an old encoding": func(l *laptop, folder string) string {
			l.must(os.WriteFile(folder+"/"+old, []byte("chapter two"), 0o600))
			return old
		},
	} {
		t.Run(name, func(t *testing.T) {
			l, from := withPapers(t, contents{old: "old"})
			folder := l.interrupt(from)
			edited := edit(l, folder)
			all := maps.Clone(papers)
			all[old] = "old"
			mixed := maps.Clone(all)
			mixed[edited] = "chapter two"
			for range 2 {
				result, err := l.Restore(t.Context(), Wish{Spot: from, Into: l.path("disk/new")}, func(int64) {})
				if err != nil || !result.Unfinished || !slices.Equal(pathsOf(result, l.home), []string{asListed(edited)}) {
					t.Fatalf("after an edit: %+v, %v", result, err)
				}
				l.has(folder, mixed)
			}
			l.must(os.Rename(folder+"/"+edited, l.path("edited")))
			l.must(l.restore(from, l.path("disk/new")))
			l.has(l.path("disk/new"), all)
		})
	}
}

func TestARestoreGoesOnAfterItsFolderWasMovedToAnotherDisk(t *testing.T) {
	l, from := withPapers(t, nil)
	folder := l.interrupt(from)
	moved := l.path("large disk/" + filepath.Base(folder))
	l.must(exec.Command("cp", "-r", l.path("disk"), l.path("large disk")).Run())
	l.must(os.RemoveAll(l.path("disk")))
	thesis, err := os.Stat(moved + "/papers/a/thesis")
	l.must(err)
	result, err := l.Restore(t.Context(), Wish{Spot: from, Into: moved}, func(int64) {})
	if err != nil || result.Into != l.path("large disk/new") {
		t.Fatalf("%+v, %v", result, err)
	}
	l.has(result.Into, papers)
	if now, err := os.Stat(result.Into + "/papers/a/thesis"); err != nil || !os.SameFile(now, thesis) {
		t.Errorf("what was done has been restored again: %v", err)
	}
	if pins := l.stored(notesFolder); len(pins) > 0 {
		t.Errorf("%+v is left", pins)
	}
}

// So it is too if its disk is unplugged, and leaves an empty folder to write in.
func TestARestoreWhoseFolderGoesAwayIsNotCalledDone(t *testing.T) {
	l, from := withPapers(t, nil)
	result, err := l.restoreWith(t.Context(), Wish{Spot: from, Into: l.path("disk/new")}, func(folder string) {
		l.must(os.Rename(folder, l.path("moved")))
	})
	if err == nil {
		t.Fatalf("it gives %+v", result)
	}
	result, err = l.Restore(t.Context(), Wish{Spot: from, Into: l.path("moved")}, func(int64) {})
	l.must(err)
	l.has(result.Into, papers)
}

func TestARestoreThatIsRunAgainTakesNoOtherBackup(t *testing.T) {
	l, begun := withPapers(t, nil)
	folder := l.interrupt(begun)
	l.must(l.own(t.Context(), nil, "tag", "--add="+postdatedTag, begun.ID)) // which gives it a new ID
	l.write(contents{"papers/d": "later"})
	l.backsUpAll()
	all := l.snapshots()
	newer, older := Spot{all[0].Ref, begun.Path}, Spot{all[1].Ref, begun.Path}
	plan := func(w Wish) error {
		_, err := l.PlanRestore(t.Context(), w)
		return err
	}
	into := l.path("disk/new")
	if err := plan(Wish{newer, into, "latest"}); err == nil || !strings.Contains(err.Error(), folder) {
		t.Errorf("the same command gives %v", err)
	}
	l.must(errors.Join(
		plan(Wish{newer, into, ""}), plan(Wish{newer, into + " 2", "latest"}),
		plan(Wish{Spot{newer.Ref, l.path("papers/c")}, into, "latest"}),
	))
	l.must(l.restore(older, into))
	if _, err := os.Lstat(folder); err == nil {
		t.Error("under its new ID, the backup was restored from the start")
	}
}

func TestAnUnfinishedRestoreIsFoundThoughAnotherHasTakenItsName(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	begun, newer := Snapshot{Tree: "a", Top: "/home/papers"}, Snapshot{Tree: "b", Top: "/home"}
	manifestOf := func(backup Snapshot) (manifest, error) {
		wish := Wish{Spot: Spot{Path: backup.Top}, Called: "latest"}
		into, _ := wish.Target()
		return wish.manifestFor(backup, into)
	}
	first, _ := manifestOf(begun)
	if err := errors.Join(first.write(), os.Mkdir(filepath.Join(home, defaultName), 0o700)); err != nil {
		t.Fatal(err)
	}
	if _, err := manifestOf(newer); err == nil {
		t.Error("the same command takes the newer one")
	}
	if again, err := manifestOf(begun); err != nil || again.folder != first.folder {
		t.Errorf("it goes on in %s: %v", again.folder, err)
	}
}

func TestBatchesKeepLinksModesAndDates(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(papers)
	l.write(contents{"papers/z/one/film": "reel", "papers/z/two/other": "2", "papers/$HOME *\n": "odd"})
	t.Cleanup(func() { l.must(exec.Command("chmod", "-R", "u+w", l.home).Run()) })
	date := time.Unix(1e9, 0)
	l.must(errors.Join(
		os.Link(l.path("papers/z/one/film"), l.path("papers/z/two/film")), os.Symlink("c", l.path("papers/link")),
		syscall.Mkfifo(l.path("papers/pipe"), 0o600), os.Mkdir(l.path("papers/empty"), 0o750),
		os.Chmod(l.path("papers/a"), 0o500), os.Chmod(l.path("papers"), 0o555), os.Chtimes(l.path("papers"), date, date),
	))
	l.change(Change{Add: l.paths("papers")})
	l.backsUpAll()
	l.batchBytes = 1
	from := Spot{l.snapshots()[0].Ref, l.path("papers")}
	l.interrupt(from)
	l.must(l.restore(from, l.path("disk/new")))
	describe := func(top string) string {
		find := exec.Command("sh", "-c", `find papers -printf '%p %M %n %T@ %l\n' | sort`)
		find.Dir = top
		said, err := find.Output()
		l.must(err)
		return string(said)
	}
	if got, wanted := describe(l.path("disk/new")), describe(l.home); got != wanted {
		t.Errorf("it has\n%s\nwant\n%s", got, wanted)
	}
}

func TestADamagedBackupGivesBackAllThatIsLeft(t *testing.T) {
	for name, isExamined := range map[string]bool{"just after the loss": false, "once it is listed as damaged": true} {
		t.Run(name, func(t *testing.T) {
			l, _ := withPapers(t, nil)
			l.batchBytes = 1 << 30
			l.write(contents{"papers/b/photo": photo})
			l.backsUpAll()
			pack, content := l.photoPack(), new(strings.Builder)
			stored, err := l.Store.Stat(t.Context(), Bucket, pack.Key)
			l.must(errors.Join(err, stored.WriteRange(t.Context(), content, 0, stored.Size)))
			l.delete(pack)
			if isExamined {
				l.must(l.ensureWhole(t.Context()))
			}
			wish := Wish{Spot: Spot{l.snapshots()[0].Ref, l.path("papers")}, Into: l.path("new")}
			if plan, err := l.PlanRestore(t.Context(), wish); err != nil || plan.Damaged != isExamined {
				t.Errorf("the plan is %+v, %v", plan, err)
			}
			result, err := l.Restore(t.Context(), wish, func(int64) {})
			if err != nil || !result.MetDamage || !slices.Equal(result.Missing, []Missing{{l.path("papers/b/photo"), whyLost}}) {
				t.Fatalf("%+v, %v", result, err)
			}
			l.has(result.Into, papers)

			l.put(pack.Key, content.String()) // as an undo does
			l.must(l.ensureWhole(t.Context()))
			l.must(l.restore(Spot{l.snapshots()[0].Ref, wish.Path}, wish.Into))
		})
	}
}

func TestALostListOfFilesCostsOnlyItsFolder(t *testing.T) {
	l, _ := withPapers(t, nil)
	first := l.stored("data/")
	l.write(contents{"papers/b/photo": photo, "papers/c": "a new end"})
	l.backsUpAll()
	l.delete(first...) // with the list of papers/a, and the letter
	l.must(os.RemoveAll(l.cache()))
	wish := Wish{Spot: Spot{l.snapshots()[0].Ref, l.path("papers")}, Into: l.path("new")}
	if plan, err := l.PlanRestore(t.Context(), wish); err != nil || !plan.Damaged {
		t.Errorf("the plan is %+v, %v", plan, err)
	}
	result, err := l.Restore(t.Context(), wish, func(int64) {})
	if err != nil || !slices.Equal(pathsOf(result, wish.Path), []string{"a", "b/letter"}) {
		t.Fatalf("%+v, %v", result, err)
	}
	l.has(result.Into, contents{"papers/b/photo": photo, "papers/c": "a new end"})
}

func TestAStickGetsAllThatItCanHold(t *testing.T) {
	l := newQuickLaptop(t)
	disktest.ExFAT(t, 16).Mount(l.path("stick"))
	l.write(contents{"album/1.jpg": "1"})
	l.must(errors.Join(os.Symlink("1.jpg", l.path("album/cover")), os.Link(l.path("album/1.jpg"), l.path("album/2.jpg"))))
	l.change(Change{Add: l.paths("album")})
	restore := func(into string, missing ...string) Restored {
		l.backsUpAll()
		result, err := l.Restore(t.Context(), Wish{Spot: Spot{l.snapshots()[0].Ref, l.path("album")}, Into: into}, func(int64) {})
		if err != nil || !slices.Equal(pathsOf(result, l.path("album")), missing) || l.State().Doubt != "" {
			t.Fatalf("%+v, %v, and the doubt is %q", result, err, l.State().Doubt)
		}
		return result
	}
	restore(l.path("stick/new"), "cover")
	l.has(l.path("stick/new"), contents{"album/1.jpg": "1", "album/2.jpg": "1"})

	l.write(contents{"album/Note": "large", "album/note": "small", "album/what?": "3"})
	result := restore(l.path("stick/next"), "cover", "note", "what?")
	l.has(result.Into, contents{"album/1.jpg": "1", "album/2.jpg": "1", "album/Note": "large"})
}

func TestARestoreKeepsHolesAndNamesAFullDisk(t *testing.T) {
	l := newQuickLaptop(t)
	disktest.Ext4(t, 16).Mount(l.path("small"))
	l.write(contents{"machines/image": photo, "films/film": string(fixture.RandomBytes(3, 17<<20))})
	l.must(os.Truncate(l.path("machines/image"), 40<<20))
	l.change(Change{Add: l.paths("machines", "films")})
	l.backsUpAll()
	ref := l.snapshots()[0].Ref
	l.must(l.restore(Spot{ref, l.path("machines")}, l.path("small/machines")))
	err := l.restore(Spot{ref, l.path("films")}, l.path("small/films"))
	if err == nil || !strings.Contains(err.Error(), "the disk is full") || l.State().Doubt != "" {
		t.Errorf("%v, and the doubt is %q", err, l.State().Doubt)
	}
}

// Linux dates a file only when a mapped page is first written after a flush. That flush comes within 30 s.
func TestAFileThatIsWrittenThroughMemoryIsBackedUpAgain(t *testing.T) {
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
	if l.restore(from, l.path("new")) == nil {
		t.Fatal("the first try has not failed")
	}
	refuses.Store(false)
	l.must(l.restore(from, l.path("new")))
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
