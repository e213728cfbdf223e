//go:build unix

package backup

import (
	"cmp"
	"maps"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"keyroute.example/keyroute/internal/knownbug"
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

func TestFoldersThatNeverRestAreCompleteUnlessAFileKeepsEscaping(t *testing.T) {
	for name, escapes := range map[string]bool{"a file escapes": true, "files come and go": false} {
		t.Run(name, func(t *testing.T) {
			l := restless(t, escapes)
			if flaw := l.backUpNow(); escapes && !strings.Contains(flaw, "file+++") || !escapes && flaw != "" {
				t.Errorf("the flaw is %q", flaw)
			}
		})
	}
}

// restless has a file that is away whenever restic reads, and is then back under a longer name: moved, or written anew.
func restless(t *testing.T, moved bool) *laptop {
	l, at := newQuickLaptop(t), "papers/file"
	l.write(contents{"papers/letter": "1", at: "22"})
	if birthOf(l.path(at)) == 0 {
		t.Skip("needs a disk that has dates of birth")
	}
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

// On the disk this looks just like files that come and go. Only a snapshot of the file system would hold it still.
func TestAFileThatIsSavedUnderANewNameInEveryPassIsInTheBackup(t *testing.T) {
	knownbug.Slow(t)
	if knownbug.Open(t, "backup-misses-swaps", `no version of the file is in`) {
		return
	}
	l := restless(t, false)
	if flaw := l.backUpNow(); flaw != "" {
		return
	}
	stored, err := l.filesIn(t.Context(), l.snapshots()[0].ID)
	l.must(err)
	if len(stored) < 2 {
		t.Error("no version of the file is in a backup that is called complete")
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
