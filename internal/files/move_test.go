package files

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object"
)

func (h home) change(c Change) Changed {
	h.t.Helper()
	c.Bucket = "mine"
	steps := new(consent.Steps)
	_, err := h.PlanChange(h.t.Context(), c, steps)
	h.want(err, nil)
	steps.Close()
	done, err := h.MakeChange(h.t.Context(), c, steps, func(int64) {})
	h.want(err, nil)
	return done
}

func (h home) holds(bucket string, want ...string) {
	h.t.Helper()
	var keys []string
	h.want(h.walk(h.t.Context(), Path{Bucket: bucket}, func(o object.Summary) error {
		keys = append(keys, o.Key)
		return nil
	}), nil)
	if !slices.Equal(keys, want) {
		h.t.Errorf("%s holds %q, want %q", bucket, keys, want)
	}
}

func TestAChoiceFromSeveralFoldersIsMovedIntoOne(t *testing.T) {
	h := newHome(t)
	for _, key := range []string{"a/1", "a/left", "b/c/2", "best/3", "top"} {
		h.put(key, key)
	}
	if done := h.change(Change{Keys: []string{"a/1", "b/c/", "best/3", "top"}, Into: &Path{"mine", "best/"}}); done.Files != 3 {
		t.Errorf("%+v", done)
	}
	h.holds("mine", "a/left", "best/1", "best/3", "best/c/2", "best/top")
	h.change(Change{Keys: []string{"best/c/", "best/top"}, Into: &Path{"mine", ""}})
	h.holds("mine", "a/left", "best/1", "best/3", "c/2", "top")
}

func TestAMovedFileKeepsItsPlaceInTheTimeline(t *testing.T) {
	h := newHome(t)
	h.put("scan.jpg", "it has no date of its own")
	stored, err := h.Stat(t.Context(), Path{"mine", "scan.jpg"})
	h.want(err, nil)
	time.Sleep(time.Until(stored.Modified.Truncate(time.Second).Add(time.Second)))
	h.change(Change{Keys: []string{"scan.jpg"}, Into: &Path{"mine", "old/"}})
	if moved, err := h.Stat(t.Context(), Path{"mine", "old/scan.jpg"}); err != nil || moved.Modified.Unix() != stored.Modified.Unix() {
		t.Errorf("it was of %v, and is of %v: %v", stored.Modified, moved.Modified, err)
	}
}

func TestAMoveThatWouldLoseOrHideAFileIsRefused(t *testing.T) {
	h := newHome(t)
	for _, key := range []string{"a/same", "b/same", "same", "a/dir", "dir/x", "b/top/x", "top"} {
		h.put(key, key)
	}
	for _, c := range []struct {
		keys []string
		into string
		want error
	}{
		{[]string{"a/same"}, "", ErrTaken},
		{[]string{"a/same", "b/same"}, "new/", ErrTaken},
		{[]string{"a/dir"}, "", ErrTaken},
		{[]string{"b/top/"}, "", ErrTaken},
		{[]string{"b/"}, "b/top/", ErrBadRequest},
		{[]string{"top"}, "", ErrBadRequest},
		{[]string{"top"}, "../", ErrBadRequest},
		{[]string{"top"}, "file", ErrBadRequest},
		{nil, "new/", ErrBadRequest},
	} {
		t.Log(c.keys, "into", c.into)
		_, err := h.PlanChange(t.Context(), Change{Bucket: "mine", Keys: c.keys, Into: &Path{"mine", c.into}}, new(consent.Steps))
		h.want(err, c.want)
	}
}

func TestACopyInAnotherBucketHasItsDateAndItsTiles(t *testing.T) {
	h, date := newHome(t), time.Unix(1_250_000_000, 0)
	h.want(h.MakeBucket(t.Context(), "album"), nil)
	p := h.photo("2019/june/1.jpg", "june")
	scan := uploadOf("2019/july/1.jpg", "july")
	scan.Date = date
	_, err := h.Store(t.Context(), scan)
	h.want(err, nil)
	h.put("2019/july/private.jpg", "private")
	for range 2 {
		h.change(Change{Keys: []string{"2019/june/1.jpg", scan.Key}, Into: &Path{Bucket: "album"}})
		h.holds("album", "july/1.jpg", "june/1.jpg")
	}
	h.holds("mine", scan.Key, "2019/july/private.jpg", "2019/june/1.jpg")
	copied, err := h.Stat(t.Context(), Path{"album", "july/1.jpg"})
	if err != nil || !copied.Modified.Equal(date) || !h.hasTiles(Photo{"album", p.ETag}) {
		t.Errorf("%+v, %v", copied, err)
	}
}
