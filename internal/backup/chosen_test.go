//go:build unix

package backup

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"keyroute.example/keyroute/internal/object"
)

func (l *laptop) path(name string) string { return filepath.Join(l.home, name) }

func (l *laptop) paths(names ...string) (whole []string) {
	for _, name := range names {
		whole = append(whole, l.path(name))
	}
	return whole
}

// backUpNow returns what the backup lacks, or why it has failed. It checks that the list of backups agrees.
func (l *laptop) backUpNow() string {
	l.t.Helper()
	l.time = l.time.Add(lookEvery)
	l.change(Change{Now: true})
	if _, err := l.step(l.t.Context()); err != nil {
		return err.Error()
	}
	flaw := l.State().Flaw
	if newest := l.snapshots()[0]; newest.Complete != (flaw == "") {
		l.t.Errorf("the flaw is %q, but the backup is listed as %+v", flaw, newest)
	}
	return flaw
}

func (l *laptop) backsUpAll() {
	l.t.Helper()
	if flaw := l.backUpNow(); flaw != "" {
		l.t.Fatal(flaw)
	}
}

// interrupted is a store that lets something happen once a backup has looked at the folders, before restic reads them.
type interrupted struct {
	object.Store
	happen func()
}

func (i interrupted) Stat(ctx context.Context, bucket, key string) (object.Object, error) {
	i.happen()
	return i.Store.Stat(ctx, bucket, key)
}

// backUpBetween is backUpNow with one event just before restic reads the folders, and one just after.
func (l *laptop) backUpBetween(before, after func()) string {
	l.t.Helper()
	store, s3 := l.Store, l.S3
	defer func() { l.Store, l.S3 = store, s3 }()
	l.Store = interrupted{store, sync.OnceFunc(before)}
	after = sync.OnceFunc(after)
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/snapshots/") {
			after()
		}
		s3.ServeHTTP(w, r)
	})
	return l.backUpNow()
}

func TestSkippingALinkLeavesOutOnlyTheLink(t *testing.T) {
	l := newLaptop(t)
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
	l := newLaptop(t)
	l.write(contents{
		"letter": "1", ".cache/mail/inbox": "2", ".cache/junk": "3", ".cache/mail/index/junk": "4",
		".cache/" + cacheTag: cacheSignature, ".cache/mail/index/" + cacheTag: cacheSignature,
	})
	l.change(Change{Add: l.paths("", ".cache/mail")})
	l.backsUpAll()
	l.restores(l.snapshots()[0], "", contents{"a[n]n/letter": "1", "a[n]n/.cache/mail/inbox": "2"})
}

func TestAFolderCannotBeBothChosenAndLeftOut(t *testing.T) {
	l := newLaptop(t)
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
			l := newLaptop(t)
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
			l := newLaptop(t)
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
