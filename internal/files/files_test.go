package files

import (
	"archive/zip"
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
)

type home struct {
	*Service
	t     *testing.T
	hosts *objecttest.Hosts
}

func newHome(t *testing.T) home {
	t.Parallel()
	g, hosts := objecttest.New(t), objecttest.NewHosts()
	g.Blocks = hosts.Blocks()
	h := home{&Service{Stores: g, Queue: admit.NewQueue(), Now: time.Now, Dir: t.TempDir()}, t, hosts}
	h.want(h.MakeBucket(t.Context(), "mine"), nil)
	return h
}

func (h home) want(err, wanted error) {
	h.t.Helper()
	if !errors.Is(err, wanted) {
		h.t.Fatalf("%v, want %v", err, wanted)
	}
}

func uploadOf(key, content string) Upload {
	return Upload{Path: Path{"mine", key}, Body: strings.NewReader(content), Size: int64(len(content)), Replace: true}
}

func (h home) put(key, content string) Download {
	h.t.Helper()
	file, err := h.Store(h.t.Context(), uploadOf(key, content))
	h.want(err, nil)
	return Download{Path: Path{"mine", key}, ETag: file.ETag}
}

func (h home) get(d Download, ranges string) (*httptest.ResponseRecorder, error) {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
	r.Header.Set("Range", ranges)
	return w, h.Serve(w, r, d)
}

func TestAFileIsStoredWholeOrNotAtAll(t *testing.T) {
	h := newHome(t)
	content := strings.Repeat("0123456", object.MinPartSize/3)
	for _, partSize := range []int64{object.MinPartSize, partSize} {
		old := h.put("film", "old")
		cut := uploadOf("film", content)
		cut.Body = io.LimitReader(cut.Body, 2*object.MinPartSize)
		_, err := h.store(t.Context(), cut, partSize)
		h.want(err, io.ErrUnexpectedEOF)
		_, err = h.get(old, "")
		h.want(err, nil)
		if uploads, err := h.Stores.(*object.Gateway).Uploads(t.Context(), "mine", ""); err != nil || len(uploads) > 0 {
			t.Errorf("%+v, %v", uploads, err)
		}

		file, err := h.store(t.Context(), uploadOf("film", content), partSize)
		h.want(err, nil)
		if w, err := h.get(Download{Path: old.Path, ETag: file.ETag}, ""); err != nil || w.Body.String() != content {
			t.Errorf("in parts of %d, it reads back as %d bytes, %v", partSize, w.Body.Len(), err)
		}
		_, err = h.get(old, "bytes=1-")
		h.want(err, object.ErrChanged)
	}
}

func TestANewFileIsStoredInPartsUnlessItsNameIsTakenMeanwhile(t *testing.T) {
	h := newHome(t)
	content := strings.Repeat("0123456", object.MinPartSize/5)
	upload := uploadOf("film", content)
	upload.Replace = false
	file, err := h.store(t.Context(), upload, object.MinPartSize)
	h.want(err, nil)
	if w, err := h.get(Download{Path: upload.Path, ETag: file.ETag}, ""); err != nil || w.Body.String() != content {
		t.Errorf("it reads back as %d bytes, %v", w.Body.Len(), err)
	}

	var theirs Download
	slow := &Service{Queue: h.Queue, Now: h.Now}
	slow.Stores = overtaken{h.Stores.For(object.Caller{}), func() { theirs = h.put("other", "theirs") }}
	upload.Key, upload.Body = "other", strings.NewReader(content)
	_, err = slow.store(t.Context(), upload, object.MinPartSize)
	h.want(err, ErrTaken)
	_, err = h.get(theirs, "")
	h.want(err, nil)
}

// overtaken lets another writer go just before each conditional write.
type overtaken struct {
	object.Store
	other func()
}

func (o overtaken) For(object.Caller) object.Store { return o }

func (o overtaken) If(condition object.Condition) object.Store {
	o.other()
	return o.Store.If(condition)
}

func TestAWriteAtTheLastMomentIsNeitherReplacedNorDeleted(t *testing.T) {
	h := newHome(t)
	var theirs Download
	slow := &Service{Stores: h.Stores, Queue: h.Queue, Now: h.Now}
	slow.Stores = overtaken{h.Stores.For(object.Caller{}), func() { theirs = h.put("a", "theirs"+theirs.ETag) }}
	upload := uploadOf("a", "mine")
	upload.Replace = false
	_, err := slow.Store(t.Context(), upload)
	h.want(err, ErrTaken)

	change, steps := Change{Bucket: "mine", Keys: []string{"a"}, To: "b"}, new(consent.Steps)
	_, err = slow.PlanChange(t.Context(), change, steps)
	h.want(err, nil)
	steps.Close()
	if done, err := slow.MakeChange(t.Context(), change, steps, func(int64) {}); err != nil || done.Unshown != 1 {
		t.Errorf("%+v, %v", done, err)
	}
	_, err = h.get(theirs, "")
	h.want(err, nil)
}

func TestRangesAndRefusals(t *testing.T) {
	h := newHome(t)
	d := h.put("a.mp4", "0123456789")
	for ranges, want := range map[string]string{"bytes=2-4": "234", "bytes=-2": "89", "bytes=0-1,5-6": "0123456789"} {
		if w, err := h.get(d, ranges); err != nil || w.Body.String() != want {
			t.Errorf("%s gives %q, %v", ranges, w.Body, err)
		}
	}
	h.hosts.Fail(block.ErrAsleep, block.ErrAsleep)
	for _, d := range []Download{d, {Path: Path{Bucket: "mine"}}} {
		w, err := h.get(d, "")
		h.want(err, block.ErrAsleep)
		if len(w.Header()) > 0 || w.Body.Len() > 0 {
			t.Errorf("an answer has begun, with %v", w.Header())
		}
	}
}

func TestAGuestsKeysUnpackInsideTheArchivesFolder(t *testing.T) {
	h := newHome(t)
	keys := []string{"../../.bashrc", `..\..\evil.exe`, "a/.. /b", "/etc/passwd", "full/"}
	for _, key := range keys {
		body := object.Body{Reader: strings.NewReader("x"), Size: 1}
		_, err := h.Stores.For(object.Caller{}).Put(t.Context(), "mine", key, nil, body)
		h.want(err, nil)
	}
	w, err := h.get(Download{Path: Path{Bucket: "mine"}}, "")
	h.want(err, nil)
	archive, err := zip.NewReader(bytes.NewReader(w.Body.Bytes()), int64(w.Body.Len()))
	if err != nil || len(archive.File) != len(keys) {
		t.Fatal(archive, err)
	}
	for _, entry := range archive.File {
		unpacked := filepath.ToSlash(filepath.Clean(strings.ReplaceAll(entry.Name, `\`, "/")))
		if !strings.HasPrefix(unpacked, "mine/") {
			t.Errorf("%q unpacks as %q", entry.Name, unpacked)
		}
	}
}

func TestNamesThatCannotBeUsed(t *testing.T) {
	h := newHome(t)
	for _, key := range []string{"", "/", "a//b", "../a", "a/.", strings.Repeat("x", object.MaxKey+1)} {
		_, err := h.Store(t.Context(), uploadOf(key, ""))
		h.want(err, ErrBadRequest)
	}
	h.put("a/b/"+strings.Repeat("x", 1000), "")
	for _, to := range []string{"a/b/c/", "a/", "file", strings.Repeat("y", 30) + "/"} {
		_, err := h.PlanChange(t.Context(), Change{Bucket: "mine", Keys: []string{"a/b/"}, To: to}, nil)
		h.want(err, ErrBadRequest)
	}
}

func TestDeletingAFileSparesThoseWhoseNamesBeginLikeIt(t *testing.T) {
	h := newHome(t)
	for _, key := range []string{"a", "a.txt", "a/b", "c"} {
		h.put(key, "old")
	}
	change, steps := Change{Bucket: "mine", Keys: []string{"a", "a.", "c"}}, new(consent.Steps)
	_, err := h.PlanChange(t.Context(), change, steps)
	h.want(err, nil)
	steps.Close()
	h.put("c", "new")
	done, err := h.MakeChange(t.Context(), change, steps, func(int64) {})
	h.want(err, nil)
	left, err := h.Usage(t.Context(), Path{Bucket: "mine"})
	if err != nil || done.Files != 1 || done.Unshown != 1 || left.Files != 3 {
		t.Errorf("%+v leaves %+v, %v", done, left, err)
	}
}

func TestANameThatIsNotUTF8IsRefused(t *testing.T) {
	h := newHome(t)
	_, err := h.Store(t.Context(), uploadOf("caf\xe9", "menu"))
	h.want(err, ErrBadRequest)
}
