package backup

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"os"
	"regexp"
	"strings"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
)

const (
	inventoryFile = "backup-files.json"
	// A glance is made at most every glanceEvery, as the page asks each second, and is given up after glanceWait.
	glanceEvery, glanceWait = 5 * time.Second, 3 * time.Second
)

var (
	// repositoryFile matches the key of each of restic's files but its locks.
	repositoryFile = regexp.MustCompile(`^[0-9a-f]+/(config|(keys|index|snapshots|data/..)/[0-9a-f]{64})$`)
	// contentFile matches those that a backup can store again. The name is the SHA-256 of the contents.
	contentFile = regexp.MustCompile(`/(?:index|snapshots|data/..)/(([0-9a-f]{8})[0-9a-f]{56})$`)
	// shortID matches a name as restic prints it, whole or cut short.
	shortID = regexp.MustCompile(`\b[0-9a-f]{8}`)
)

func isSnapshot(key string) bool { return strings.Contains(key, "/snapshots/") }

// inventory is what this device has left in its repository. restic trusts its index, and builds new backups on files
// that have been deleted or overwritten. Comparing the bucket with the inventory shows that, for the cost of a listing.
// An inventory that is lost or old only costs reading the files that it lacks.
type inventory struct {
	path string

	mu    sync.Mutex
	etags map[string]string // by key; empty for a file that must be read before it is trusted again
}

func loadInventory(path string) *inventory {
	v := &inventory{path: path}
	text, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(text, &v.etags) != nil || v.etags == nil {
		v.etags = map[string]string{}
	}
	return v
}

func (s *Service) saveInventory() {
	s.inventory.edit(func(etags map[string]string) {
		text, _ := json.Marshal(etags) // strings always encode
		if err := safefile.Write(s.inventory.path, text, 0o600); err != nil {
			s.Log.Warn("could not write "+inventoryFile, "error", err)
		}
	})
}

func (v *inventory) all() map[string]string {
	v.mu.Lock()
	defer v.mu.Unlock()
	return maps.Clone(v.etags)
}

func (v *inventory) edit(change func(etags map[string]string)) {
	v.mu.Lock()
	defer v.mu.Unlock()
	change(v.etags)
}

// replace takes a listing over. A file that is suspected stays so.
func (v *inventory) replace(listed map[string]string) {
	v.edit(func(etags map[string]string) {
		maps.DeleteFunc(etags, func(key, _ string) bool { return listed[key] == "" })
		for key, etag := range listed {
			if old, known := etags[key]; old != "" || !known {
				etags[key] = etag
			}
		}
	})
}

func (v *inventory) suspectAllBut(sound map[string]bool) {
	v.edit(func(etags map[string]string) {
		for key := range etags {
			if !sound[key] && contentFile.MatchString(key) {
				etags[key] = ""
			}
		}
	})
}

// follow takes in one of restic's requests that has succeeded.
func (v *inventory) follow(r *http.Request, answer http.Header) {
	key := strings.TrimPrefix(r.URL.Path, "/"+Bucket+"/")
	switch {
	case !repositoryFile.MatchString(key):
	case r.Method == http.MethodPut:
		etag := strings.Join(answer["ETag"], "") //nolint:staticcheck // the gateway spells it as S3 does
		v.edit(func(etags map[string]string) { etags[key] = strings.Trim(etag, `"`) })
	case r.Method == http.MethodDelete:
		v.edit(func(etags map[string]string) { delete(etags, key) })
	}
}

// suspecter returns a function that takes restic's complaints, and suspects each file that one names.
func (v *inventory) suspecter() func(line []byte) {
	keys := map[string][]string{}
	for key := range v.all() {
		if name := contentFile.FindStringSubmatch(key); name != nil {
			keys[name[2]] = append(keys[name[2]], key)
		}
	}
	return func(line []byte) {
		for _, id := range shortID.FindAll(line, -1) {
			for _, key := range keys[string(id)] {
				v.edit(func(etags map[string]string) { etags[key] = "" })
			}
		}
	}
}

// listStored gives the ETags of restic's files in the bucket, by key.
func (s *Service) listStored(ctx context.Context, prefix string) (map[string]string, error) {
	etags := map[string]string{}
	err := s.eachStored(ctx, prefix, func(o object.Summary) {
		if repositoryFile.MatchString(o.Key) {
			etags[o.Key] = o.ETag
		}
	})
	if err != nil {
		return nil, err
	}
	return etags, nil
}

func (s *Service) eachStored(ctx context.Context, prefix string, visit func(object.Summary)) error {
	for query := (object.Query{Prefix: prefix, Max: 1000}); ; {
		page, err := s.Store.List(ctx, Bucket, query)
		if err != nil && !isAbsent(err) {
			return err
		}
		for _, o := range page.Objects {
			visit(o)
		}
		if !page.Truncated {
			return nil
		}
		query.After = page.Next
	}
}

func isAbsent(err error) bool {
	absent := errors.Is(err, object.ErrNoKey) || errors.Is(err, object.ErrNoBucket)
	return absent && !errors.Is(err, object.ErrUnavailable)
}

// takeStock raises a doubt if a folder of the repository, or all of it, differs from the inventory.
func (s *Service) takeStock(ctx context.Context, folder string) (listed map[string]string, _ error) {
	prefix := s.State().Repository + "/" + folder
	listed, err := s.listStored(ctx, prefix)
	if err != nil {
		return nil, err
	}
	expected := s.inventory.all()
	maps.DeleteFunc(expected, func(key, _ string) bool { return !strings.HasPrefix(key, prefix) })
	if !maps.Equal(listed, expected) || len(listed) == 0 && !s.State().Good.IsZero() {
		s.doubt("the files in " + Bucket + " may have changed, and have not been examined since")
	}
	return listed, nil
}

// doubt keeps any backup from being called complete until the repository has been examined. The first reason stands.
func (s *Service) doubt(why string) {
	if s.State().Doubt == "" {
		s.update(func(state *State) { state.Doubt = why })
		s.saveInventory() // with the files that are suspected
	}
}

// Glance sees whether this device's backups are still in the bucket, for a member who is about to be told of them.
// If the laptops do not answer in time, what was known before stands.
func (s *Service) Glance(ctx context.Context) {
	if len(s.State().Folders) == 0 || !s.working.TryLock() {
		return
	}
	defer s.working.Unlock()
	if !isDue(s.glanced, glanceEvery, s.now()) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, glanceWait)
	defer cancel()
	before := s.State().Doubt
	_, _ = s.takeStock(ctx, "snapshots/")
	s.glanced = s.now()
	if s.State().Doubt != before {
		wake.Signal(s.wake)
	}
}
