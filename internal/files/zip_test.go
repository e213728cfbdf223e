package files

import (
	"archive/zip"
	"bytes"
	"context"
	"io"
	"io/fs"
	"maps"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/wake"
)

// unpacked downloads a folder, and returns its files' contents by their paths.
func (h home) unpacked(folder string) map[string]string {
	h.t.Helper()
	w, err := h.get(Download{Path: Path{"mine", folder}}, "")
	h.want(err, nil)
	archive, err := zip.NewReader(bytes.NewReader(w.Body.Bytes()), int64(w.Body.Len()))
	h.want(err, nil)
	files := map[string]string{}
	h.want(fs.WalkDir(archive, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(archive, path)
		files[path] = string(content)
		return err
	}), nil)
	return files
}

func TestEveryFileHasANameOfItsOwnInAZip(t *testing.T) {
	h := newHome(t)
	ordinary := []string{"a_b.txt", "a%5Cb.txt", "d/_", "z/_.._/e", "x", "p/q"}
	keys := append([]string{`a\b.txt`, "d/", "z/../e", "x/y", "p//q"}, ordinary...)
	for _, key := range keys {
		body := object.Body{Reader: strings.NewReader(key), Size: int64(len(key))}
		_, err := h.Stores.For(object.Caller{}).Put(t.Context(), "mine", key, nil, body)
		h.want(err, nil)
	}
	files := h.unpacked("")
	for _, key := range ordinary {
		if files["mine/"+key] != key || len(files) != len(keys) {
			t.Fatalf("looking for %q in %q", key, files)
		}
	}
}

// meddled lets a test change the result of each Stat.
type meddled struct {
	object.Store
	stat func(object.Object) (object.Object, error)
}

func (m meddled) For(object.Caller) object.Store { return m }

func (m meddled) Stat(ctx context.Context, bucket, key string) (object.Object, error) {
	o, err := m.Store.Stat(ctx, bucket, key)
	if err != nil {
		return o, err
	}
	return m.stat(o)
}

// withFolder stores a folder whose first file is long enough to begin the answer.
func (h home) withFolder() map[string]string {
	files := map[string]string{"f/1": strings.Repeat("x", 10_000), "f/2": "second", "f/3": "third"}
	for key, content := range files {
		h.put(key, content)
	}
	return files
}

func TestAZipPassesOverAFileThatIsDeletedMeanwhile(t *testing.T) {
	h := newHome(t)
	files, store := h.withFolder(), h.Stores.For(object.Caller{})
	h.Stores = meddled{store, func(o object.Object) (object.Object, error) { return o, store.Delete(t.Context(), "mine", "f/2") }}
	delete(files, "f/2")
	if got := h.unpacked("f/"); !maps.Equal(got, files) {
		t.Errorf("it has %.20q", got)
	}
	_, err := h.get(Download{Path: Path{"mine", "absent/"}}, "")
	h.want(err, object.ErrNoKey)
}

func TestAZipThatHasBegunWaitsOutAnOutage(t *testing.T) {
	h := newHome(t)
	files := h.withFolder()
	var lookUp, read sync.Once
	h.Stores = meddled{h.Stores.For(object.Caller{}), func(o object.Object) (_ object.Object, err error) {
		if o.Key != "f/2" {
			return o, nil
		}
		lookUp.Do(func() { err = object.ErrUnavailable })
		write := o.WriteRange
		o.WriteRange = func(ctx context.Context, w io.Writer, offset, length int64) (err error) {
			read.Do(func() { length, err = 2, object.ErrUnavailable })
			h.want(write(ctx, w, offset, length), nil)
			return err
		}
		return o, err
	}}
	if got := h.unpacked("f/"); !maps.Equal(got, files) {
		t.Errorf("it has %.20q", got)
	}
}

func TestAZipHasFilesThatAreRenamedMeanwhileOrBreaksOff(t *testing.T) {
	for _, to := range []string{"f/0", "g/"} {
		t.Run(to, func(t *testing.T) {
			h := newHome(t)
			files, store := h.withFolder(), h.Stores.For(object.Caller{})
			rename := sync.OnceFunc(func() {
				for key := range files {
					o, err := store.Stat(t.Context(), "mine", key)
					h.want(err, nil)
					_, err = store.Copy(t.Context(), o, "mine", to+key[2:], nil)
					h.want(err, nil)
					h.want(store.Delete(t.Context(), "mine", key), nil)
				}
			})
			h.Stores = meddled{store, func(o object.Object) (object.Object, error) {
				rename()
				return o, nil
			}}
			if to == "g/" {
				h.want(h.zip(t.Context(), &answer{to: httptest.NewRecorder(), begun: true}, Path{"mine", "f/"}, nil), object.ErrChanged)
			} else if got := h.unpacked("f/"); got["f/02"] != "second" || got["f/03"] != "third" {
				t.Errorf("it has %.20q", got)
			}
		})
	}
}

func TestEmptyFilesCountAsAZipsProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := home{Service: &Service{Stores: objecttest.New(t), Queue: admit.NewQueue(), Now: time.Now}, t: t}
		h.want(h.MakeBucket(t.Context(), "mine"), nil)
		files := map[string]string{"f/1": "", "f/2": "", "f/3": "", "f/4": ""}
		for key := range files {
			h.put(key, "")
		}
		h.Stores = distant{h.Stores.For(object.Caller{})}
		if got := h.unpacked("f/"); !maps.Equal(got, files) {
			t.Errorf("it has %q", got)
		}
	})
}

// distant takes 20 s for each Stat.
type distant struct{ object.Store }

func (d distant) For(object.Caller) object.Store { return d }

func (d distant) Stat(ctx context.Context, bucket, key string) (object.Object, error) {
	if !wake.After(ctx, 20*time.Second) {
		return object.Object{}, ctx.Err()
	}
	return d.Store.Stat(ctx, bucket, key)
}
