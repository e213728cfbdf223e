//go:build unix

package backup

import (
	"context"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/mesh/identity"
)

// newQuickLaptop starts with an empty repository, as `restic init` has made it but for the cost of its key: scrypt with
// N=16. Each run of restic then takes half a second less.
func newQuickLaptop(t *testing.T) *laptop {
	l, files := newLaptop(t), os.DirFS("testdata/repository")
	l.Member = identity.FromSeed([32]byte{1})
	l.must(l.Store.CreateBucket(t.Context(), Bucket))
	keys, err := fs.Glob(files, "keys/*")
	l.must(err)
	for _, name := range append(keys, "config") {
		content, err := fs.ReadFile(files, name)
		l.must(err)
		l.put(l.State().Repository+"/"+name, string(content))
	}
	return l
}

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

// eventful is a store that lets something happen once a backup has looked at the folders, before restic reads them.
type eventful struct {
	object.Store
	happen func()
}

func (i eventful) Stat(ctx context.Context, bucket, key string) (object.Object, error) {
	i.happen()
	return i.Store.Stat(ctx, bucket, key)
}

// backUpBetween is backUpNow with one event just before restic reads the folders, and one just after.
func (l *laptop) backUpBetween(before, after func()) string {
	l.t.Helper()
	store, s3 := l.Store, l.S3
	defer func() { l.Store, l.S3 = store, s3 }()
	l.Store = eventful{store, sync.OnceFunc(before)}
	after = sync.OnceFunc(after)
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/snapshots/") {
			after()
		}
		s3.ServeHTTP(w, r)
	})
	return l.backUpNow()
}
