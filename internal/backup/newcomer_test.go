//go:build unix

package backup

import (
	"crypto/rand"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/s3"
	"keyroute.example/keyroute/mesh/identity"
)

func TestPatternsLeaveNamesOutAtAnyDepth(t *testing.T) {
	l := newQuickLaptop(t)
	kept := contents{"docs/a/iso": "1", "docs/a/b/modules.txt": "2", "docs/x.iso.txt": "3"}
	for name, content := range kept {
		l.write(contents{"disc.d/" + name: content})
	}
	l.write(contents{"disc.d/docs/top.iso": "", "disc.d/docs/a/b/deep.iso": "", "disc.d/docs/a/modules/c/d": ""})
	l.must(os.Symlink(t.TempDir(), l.path("disc.d/docs/link.iso")))
	// The last fits a folder above the chosen one.
	l.change(Change{Add: l.paths("disc.d/docs"), Skip: []string{"*.iso", "**/modules", "*.d"}})
	l.backsUpAll()
	l.restores(l.snapshots()[0], "", kept)

	for _, pattern := range []string{
		"*", "**/", "*[", "doc?", "a/*.iso",
		"'*.iso'", "“*.iso”", "*.iso ", "*.iso\r", "\ufeff*.iso", "*.iso,*.tmp", "*.iso; *.tmp", "*.{iso,tmp}",
	} {
		if _, err := l.Change(t.Context(), Change{Skip: []string{pattern}}); err == nil {
			t.Errorf("%q was taken", pattern)
		}
	}
	l.change(Change{Remove: []string{"*.iso", "**/modules"}})
	if state := l.State(); !slices.Equal(state.Skipped, []string{"*.d"}) || len(state.Outside()) > 0 {
		t.Errorf("%q are left out, and %q lie outside", state.Skipped, state.Outside())
	}
}

// another is a further computer of the same member, which sees the same files. It counts the bytes that restic sends.
func (l *laptop) another(device byte) (*laptop, *atomic.Int64) {
	other, sent := &laptop{t: l.t, home: l.home, hosts: l.hosts, time: l.time}, new(atomic.Int64)
	handler := s3.New(s3.Config{Store: l.Store.(object.Stores), Keys: func(string) (config.S3Key, error) { return other.Key, nil }})
	c := l.Config
	c.Dir, c.Device, c.History = l.t.TempDir(), identity.Key{device}, other
	c.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		sent.Add(max(r.ContentLength, 0))
		handler.ServeHTTP(w, r)
	})
	other.Service = New(c)
	return other, sent
}

func TestANewComputerStoresNothingTwiceAndLeavesTheOldBackups(t *testing.T) {
	old := newQuickLaptop(t)
	film, _ := io.ReadAll(io.LimitReader(rand.Reader, 2<<20))
	files := contents{"docs/film": string(film)}
	old.write(files)
	old.change(Change{Add: old.paths("docs")})
	old.backsUpAll()
	before := old.snapshots()[0]

	heir, sent := old.another(2)
	heir.change(Change{TakeOver: before.Repository})
	heir.Service = New(heir.Config) // a restart
	heir.change(Change{Add: heir.paths("docs")})
	heir.backsUpAll()
	if sent.Load() > int64(len(film))/10 {
		t.Errorf("restic sent %d bytes", sent.Load())
	}
	if _, err := heir.Change(t.Context(), Change{TakeOver: before.Repository}); !errors.Is(err, errHasBackups) {
		t.Errorf("a second taking over: %v", err)
	}
	old.restores(before, "", files)

	stored, err := old.listStored(t.Context(), before.Repository+"/")
	old.must(err)
	for key := range stored {
		old.must(old.Store.Delete(t.Context(), Bucket, key))
	}
	heir.restores(heir.snapshots()[0], "", files)
}

func TestANewComputerDoesNotBuildOnSpoiltFiles(t *testing.T) {
	old := newQuickLaptop(t)
	files := contents{"docs/letter": "Dear Ann"}
	old.write(files)
	old.change(Change{Add: old.paths("docs")})
	old.backsUpAll()
	stored, err := old.listStored(t.Context(), old.State().Repository+"/data/")
	old.must(err)
	for key := range stored {
		file, err := old.Store.Stat(t.Context(), Bucket, key)
		old.must(err)
		old.put(key, strings.Repeat("x", int(file.Size)))
	}

	heir, _ := old.another(2)
	heir.change(Change{TakeOver: old.State().Repository})
	heir.change(Change{Add: heir.paths("docs")})
	heir.backsUpAll()
	own, err := heir.ownSnapshots(t.Context())
	heir.must(err)
	heir.restores(own[0], "", files)
}

func TestOtherDevicesNoticeThatBackupsHaveStopped(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{"docs/letter": "Dear Ann"})
	week := 7 * 24
	l.change(Change{Add: l.paths("docs"), EveryHours: &week})
	l.backsUpAll()
	l.noteDue(t.Context())
	other, _ := l.another(2) // which has the same clock
	expect := func(viewer *laptop, want int, when string) {
		t.Helper()
		stopped, err := viewer.StoppedElsewhere(t.Context())
		if err != nil || len(stopped) != want || want > 0 && stopped[0].Device != l.Device {
			t.Errorf("%s: %v, %v", when, stopped, err)
		}
	}
	l.time = l.time.Add(8 * day)
	expect(other, 0, "a day late")
	l.time = l.time.Add(2 * day)
	expect(other, 1, "three days late")
	expect(l, 0, "on the device itself, which has its own notice")
	l.revoked = l.Device
	expect(other, 0, "once it is revoked")
	l.revoked = identity.Key{}

	l.backsUpAll()
	l.noteDue(t.Context())
	expect(other, 0, "after the next backup")
	l.change(Change{Remove: l.paths("docs")})
	_, err := l.step(t.Context())
	l.must(err)
	l.time = l.time.Add(30 * day)
	expect(other, 0, "once the member has ended them")
}

// The old computer is still in use, and in the middle of some work.
func TestANewComputerTakesOverNoLocksOrNotes(t *testing.T) {
	old := newQuickLaptop(t)
	old.write(contents{"docs/letter": "Dear Ann"})
	old.change(Change{Add: old.paths("docs")})
	old.backsUpAll()
	old.noteDue(t.Context())
	old.must(old.putNote(t.Context(), old.noteKey(pinNote, old.snapshots()[0])))
	lock := old.State().Repository + "/locks/" + strings.Repeat("ab", 32)
	old.put(lock, "held")

	heir, _ := old.another(2)
	heir.change(Change{TakeOver: old.State().Repository})
	heir.must(heir.prepare(t.Context()))
	old.time = old.time.Add(10 * day)
	old.must(old.Store.Delete(t.Context(), Bucket, lock))
	old.backsUpAll()
	old.noteDue(t.Context())
	heir.time = old.time
	if stopped, err := heir.StoppedElsewhere(t.Context()); err != nil || len(stopped) > 0 {
		t.Errorf("the old computer has just made a backup, and yet: %v, %v", stopped, err)
	}
	heir.must(heir.eachStored(t.Context(), heir.State().Repository+"/", func(copied object.Summary) {
		if strings.Contains(copied.Key, "/locks/") || strings.Contains(copied.Key, "/"+notesFolder) {
			t.Errorf("%s has been copied", copied.Key)
		}
	}))
}

// A pruning on the old computer has removed a file between the copying of its index and of that file.
func TestANewComputerDoesNotBuildOnFilesThatWereNotCopied(t *testing.T) {
	old := newQuickLaptop(t)
	files := contents{"docs/letter": "Dear Ann"}
	old.write(files)
	old.change(Change{Add: old.paths("docs")})
	old.backsUpAll()
	stored, err := old.listStored(t.Context(), old.State().Repository+"/data/")
	old.must(err)
	for key := range stored {
		old.must(old.Store.Delete(t.Context(), Bucket, key))
	}

	heir, _ := old.another(2)
	heir.change(Change{TakeOver: old.State().Repository})
	heir.change(Change{Add: heir.paths("docs")})
	heir.backsUpAll()
	own, err := heir.ownSnapshots(t.Context())
	heir.must(err)
	heir.restores(own[0], "", files)
}
