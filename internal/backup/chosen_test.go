//go:build unix

package backup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestSkippingALinkLeavesOutOnlyTheLink(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{"desk/note": "1", "papers/letter": "2", "papers/tax/2026": "3"})
	l.must(os.Symlink(l.path("papers/tax"), l.path("desk/folder")))
	l.must(os.Symlink(l.path("papers/letter"), l.path("desk/file")))
	l.change(Change{Add: l.paths("desk", "papers"), Skip: l.paths("desk/folder", "desk/file")})
	l.backsUpAll()
	l.restores(l.snapshots()[0], "", contents{
		"a[n]n/desk/note": "1", "a[n]n/papers/letter": "2", "a[n]n/papers/tax/2026": "3",
	})
}

func TestAChosenFolderInACacheIsStoredAndNoOtherPartOfACache(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{
		"letter": "1", ".cache/mail/inbox": "2", ".cache/junk": "3", ".cache/mail/index/junk": "4",
		".cache/" + cacheTag: cacheSignature, ".cache/mail/index/" + cacheTag: cacheSignature,
	})
	l.change(Change{Add: l.paths("", ".cache/mail")})
	l.backsUpAll()
	l.restores(l.snapshots()[0], "", contents{"a[n]n/letter": "1", "a[n]n/.cache/mail/inbox": "2"})
}

func TestAFolderCannotBeBothChosenAndLeftOut(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{"papers/letter": "1", "work/old/plan": "2", "films/big": "3"})
	l.change(Change{Add: l.paths("papers"), Skip: l.paths("work", "papers/letter")})
	for _, c := range []Change{
		{Skip: l.paths("papers")}, {Skip: []string{l.path("papers") + "/"}}, {Skip: l.paths("")},
		{Add: l.paths("work/old")}, {Add: l.paths("films"), Skip: l.paths("films")},
	} {
		if _, err := l.Change(t.Context(), c); err == nil || !slices.Equal(l.State().Folders, l.paths("papers")) {
			t.Fatalf("%+v gives %v, and %+v", c, err, l.State().Settings)
		}
	}
}

func TestABackupIsCompleteOnlyIfWhatItLacksWasDeleted(t *testing.T) {
	for name, c := range map[string]struct {
		from, to string
		back     bool
		flaw     string
	}{
		"a file is deleted":                     {"disk/z/2.jpg", "bin", false, ""},
		"a chosen folder goes":                  {"disk", "bin", false, "disk went away"},
		"a chosen folder goes and comes back":   {"disk", "bin", true, "disk went away"},
		"a folder in one goes and comes back":   {"disk/z", "bin", true, "2.jpg"},
		"a file moves to another chosen folder": {"disk/1.jpg", "papers/1.jpg", false, ""},
	} {
		t.Run(name, func(t *testing.T) {
			l := newQuickLaptop(t)
			l.write(contents{"papers/caf\xe9\xe9": "1", "disk/1.jpg": "22", "disk/z/2.jpg": "333"})
			l.change(Change{Add: l.paths("papers", "disk")})
			flaw := l.backUpBetween(func() { l.must(os.Rename(l.path(c.from), l.path(c.to))) }, func() {
				if c.back {
					l.must(os.Rename(l.path(c.to), l.path(c.from)))
				}
			})
			if !strings.Contains(flaw, c.flaw) || c.flaw == "" && flaw != "" {
				t.Errorf("the flaw is %q, want %q", flaw, c.flaw)
			}
		})
	}
}

func TestALinkToWhatNoBackupHasIsNamed(t *testing.T) {
	for _, target := range []string{"elsewhere/thesis", "unplugged/photos", "papers/cache/mail"} {
		t.Run(target, func(t *testing.T) {
			l := newQuickLaptop(t)
			l.write(contents{
				"papers/letter": "1", "elsewhere/thesis": "2", "papers/cache/mail/inbox": "3",
				"papers/cache/" + cacheTag: cacheSignature,
			})
			l.must(os.Symlink(l.path(target), l.path("papers/link")))
			l.change(Change{Add: l.paths("papers")})
			if flaw := l.backUpNow(); !strings.Contains(flaw, "link is only a link to "+l.path(target)) {
				t.Errorf("the flaw is %q", flaw)
			}
		})
	}
}

func TestALinkIsNotRestoredInPlaceOfItsFolder(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{"papers/letter": "1", "disk/photo": "2"})
	l.must(os.Symlink(l.path("disk"), l.path("papers/photos")))
	l.change(Change{Add: l.paths("papers", "papers/photos")})
	l.backsUpAll()
	newest := l.snapshots()[0]
	for _, path := range l.paths("papers/photos", "papers/photos/photo") {
		_, err := l.PlanRestore(t.Context(), Wish{Spot: Spot{newest.Ref, path}, Into: l.path("new")})
		if err == nil || !strings.Contains(err.Error(), l.path("disk")) {
			t.Errorf("restoring %s: %v", path, err)
		}
	}
}

func TestAFileThatIsMovedOverAStoredOneIsMissed(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{"papers/archive/thesis": "old", "papers/work/thesis": "the new one"})
	l.change(Change{Add: l.paths("papers")})
	move := func(from, to string) func() { return func() { l.must(os.Rename(l.path(from), l.path(to))) } }
	flaw := l.backUpBetween(move("papers/work/thesis", "away"), move("away", "papers/archive/thesis"))
	if !strings.Contains(flaw, "archive/thesis") {
		t.Errorf("the flaw is %q", flaw)
	}
}

func TestAFileThatIsMovedAndChangedIsInTheBackup(t *testing.T) {
	for name, c := range map[string]struct{ before, after contents }{
		"under a new name":                {nil, contents{"papers/final": "the thesis, edited"}},
		"over a stored file":              {nil, contents{"papers/old": "the thesis, edited"}},
		"while another takes its old one": {contents{"papers/thesis": "next"}, contents{"papers/final": ""}},
	} {
		t.Run(name, func(t *testing.T) {
			l := newQuickLaptop(t)
			l.write(contents{"papers/old": "old", "papers/thesis": "the thesis"})
			l.change(Change{Add: l.paths("papers")})
			wanted := contents{"papers/old": "old"}
			flaw := l.backUpBetween(func() {
				l.must(os.Rename(l.path("papers/thesis"), l.path("away")))
				l.write(c.before)
			}, func() {
				for name, edited := range c.after {
					l.must(os.Rename(l.path("away"), l.path(name)))
					if edited != "" {
						l.write(contents{name: edited})
					}
				}
			})
			maps.Copy(wanted, c.before)
			for name, edited := range c.after {
				wanted[name] = cmp.Or(edited, "the thesis")
			}
			all := l.snapshots()
			if flaw != "" || len(all) != 1 {
				t.Fatalf("the flaw is %q, and the backups are %+v", flaw, all)
			}
			l.restores(all[0], "", wanted)
		})
	}
}

func TestAFileThatIsAwayInEveryPassIsInTheBackup(t *testing.T) {
	for name, moved := range map[string]bool{"moved and changed": true, "written anew": false} {
		t.Run(name, func(t *testing.T) {
			l := restless(t, moved)
			l.backsUpAll()
			all := l.snapshots()
			if len(all) != 1 {
				t.Fatalf("the backups are %+v", all)
			}
			l.restores(all[0], "", contents{"papers/letter": "1", "papers/file+++": "papers/file+++"})
			l.restores(all[0], "file+++", contents{"file+++": "papers/file+++"})
		})
	}
}

// restless has a file that is away whenever restic reads, and is then back under a longer name: moved, or written anew.
func restless(t *testing.T, moved bool) *laptop {
	l, at := newQuickLaptop(t), "papers/file"
	l.write(contents{"papers/letter": "1", at: "22"})
	l.change(Change{Add: l.paths("papers")})
	var mu sync.Mutex
	s3, isAway := l.S3, false
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		switch {
		case r.Method != http.MethodPut:
		case strings.Contains(r.URL.Path, "/locks/") && !isAway: // restic is about to read
			l.must(os.Rename(l.path(at), l.path("away")))
			isAway = true
		case strings.Contains(r.URL.Path, "/snapshots/"):
			at, isAway = at+"+", false
			if moved {
				l.must(os.Rename(l.path("away"), l.path(at)))
			}
			l.write(contents{at: at})
		}
		mu.Unlock()
		s3.ServeHTTP(w, r)
	})
	return l
}

// The file rests for two passes. It is deleted before the third reads it, and then written anew over a stored one.
func TestAFileThatDodgesOnlyTheLastPassIsInTheBackup(t *testing.T) {
	l := restless(t, false)
	l.write(contents{"papers/thesis": "draft", "papers/deep/final": "stale"})
	var locks, passes atomic.Int32
	s3 := l.S3
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodPut:
		case strings.Contains(r.URL.Path, "/locks/") && locks.Add(1) == maxPasses:
			l.must(os.Remove(l.path("papers/thesis")))
		case strings.Contains(r.URL.Path, "/snapshots/") && passes.Add(1) == maxPasses:
			l.write(contents{"papers/deep/final": "the final text", "papers/new/folder/note": "2"})
		}
		s3.ServeHTTP(w, r)
	})
	l.backsUpAll()
	newest := l.snapshots()[0]
	l.restores(newest, "", contents{
		"papers/letter": "1", "papers/file+++": "papers/file+++", "papers/deep/final": "the final text",
		"papers/new/folder/note": "2",
	})
	l.restores(newest, "new/folder/note", contents{"note": "2"})
}

func TestASupplementStaysAndGoesWithItsBackup(t *testing.T) {
	l := restless(t, false)
	l.backsUpAll()
	l.after(0, checking, pruning)
	backup := l.snapshots()[0]
	if !backup.Complete || backup.supplement == "" {
		t.Fatalf("after a prune: %+v", backup)
	}
	file := l.stored("snapshots/" + backup.supplement)[0]
	stored, err := l.Store.Stat(t.Context(), Bucket, file.Key)
	l.must(err)
	_, err = l.Store.Copy(t.Context(), stored, Bucket, "aside", nil)
	l.must(err)
	l.delete(file)
	if l.snapshots()[0].Complete || l.restore(Spot{backup.Ref, backup.Top}, l.path("new")) == nil {
		t.Error("it is complete without its supplement")
	}
	stored, err = l.Store.Stat(t.Context(), Bucket, "aside")
	l.must(err)
	_, err = l.Store.Copy(t.Context(), stored, Bucket, file.Key, nil)
	l.must(errors.Join(err, l.Release(t.Context(), backup.Ref), l.forget(t.Context(), []string{backup.ID})))
	if left := slices.Concat(l.stored("snapshots/"), l.stored(notesFolder)); len(left) > 0 {
		t.Errorf("these are left: %+v", left)
	}
}

func TestASurveySeesAFileThatMovesBehindItsBackOrSaysThatItMayNot(t *testing.T) {
	for name, moves := range map[string]int{"once": 1, "for ever": 1000} {
		t.Run(name, func(t *testing.T) {
			home, _ := filepath.EvalSymlinks(t.TempDir())
			l := &laptop{t: t, home: home}
			l.write(contents{"a/first": "", "b/second": "", "c/thesis": ""})
			at, left, seen := "c/thesis", moves, false
			found, err := surveyOf(t.Context(), Settings{Folders: []string{home}}, func(path string, _ likeness) bool {
				seen = seen || strings.Contains(path, "thesis")
				if filepath.Base(path) == "second" && left > 0 {
					left--
					to := fmt.Sprint(map[bool]string{true: "a", false: "b"}[moves == 1], "/thesis", left)
					l.must(os.Rename(l.path(at), l.path(to)))
					at = to
				}
				return true
			})
			if err != nil || moves == 1 && !seen || (found.restless != "") != (moves > 1) {
				t.Errorf("seen: %v, restless: %q, %v", seen, found.restless, err)
			}
		})
	}
}

func TestABackupDoesNotStoreTheBackups(t *testing.T) {
	l := newQuickLaptop(t)
	mounted := "Keyroute/" + Bucket + "/"
	repository := mounted + l.State().Repository
	l.write(contents{mounted + "notes": "1", repository + "/config": "2", repository + "/keys/3": "3"})
	l.change(Change{Add: l.paths("Keyroute")})
	l.backsUpAll()
	l.restores(l.snapshots()[0], "", contents{mounted + "notes": "1"})
}
