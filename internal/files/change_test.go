package files

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/object"
)

// interrupted lets another device act before a renaming's copy, or at one point of its delete.
type interrupted struct {
	object.Store
	point string // "copy", "before" or "after"
	other func()
}

func (i interrupted) For(caller object.Caller) object.Store {
	i.Store = i.Store.(object.Stores).For(caller)
	return i
}

func (i interrupted) If(condition object.Condition) object.Store {
	i.Store = i.Store.If(condition)
	return i
}

func (i interrupted) Copy(
	ctx context.Context, source object.Object, bucket, key string, attributes object.Attributes,
) (object.Summary, error) {
	if i.point == "copy" {
		i.other()
	}
	return i.Store.Copy(ctx, source, bucket, key, attributes)
}

func (i interrupted) Delete(ctx context.Context, bucket, key string) error {
	at := func(point string) {
		if point == i.point {
			i.other()
		}
	}
	at("before")
	defer at("after")
	return i.Store.Delete(ctx, bucket, key)
}

// renameWhile renames "old" to "new", and returns what each file then holds.
func (h home) renameWhile(point string, other func()) (Changed, map[string]string) {
	h.t.Helper()
	ctx, change, steps := h.t.Context(), Change{Bucket: "mine", Keys: []string{"old"}, To: "new"}, new(consent.Steps)
	slow := &Service{Queue: h.Queue, Now: h.Now, Stores: interrupted{h.Stores.For(object.Caller{}), point, other}}
	_, err := h.PlanChange(ctx, change, steps)
	h.want(err, nil)
	steps.Close()
	done, err := slow.MakeChange(ctx, change, steps, func(int64) {})
	h.want(err, nil)
	left := map[string]string{}
	h.want(h.walk(ctx, Path{Bucket: "mine"}, func(o object.Summary) error {
		w, err := h.get(Download{Path: Path{"mine", o.Key}, ETag: o.ETag}, "")
		left[o.Key] = w.Body.String()
		return err
	}), nil)
	return done, left
}

func (h home) remove(keys ...string) {
	for _, key := range keys {
		h.want(h.Stores.For(object.Caller{}).Delete(h.t.Context(), "mine", key), nil)
	}
}

func TestARenamedFileStaysIfItsDuplicateIsDeletedMeanwhile(t *testing.T) {
	for name, c := range map[string]struct {
		other func(home)
		left  map[string]string
	}{
		"deleted":                       {func(h home) { h.remove("new") }, map[string]string{"old": "photo"}},
		"replaced":                      {func(h home) { h.put("new", "other") }, map[string]string{"old": "photo", "new": "other"}},
		"with its original, on purpose": {func(h home) { h.remove("new", "old") }, map[string]string{}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHome(t)
			h.put("old", "photo")
			if done, left := h.renameWhile("before", func() { c.other(h) }); !maps.Equal(left, c.left) || done.Files > 0 {
				t.Errorf("%+v leaves %v", done, left)
			}
		})
	}
}

func TestARenamedFileThatIsEditedDoesNotReturn(t *testing.T) {
	h := newHome(t)
	h.put("old", "photo")
	if _, left := h.renameWhile("after", func() { h.put("new", "edited") }); !maps.Equal(left, map[string]string{"new": "edited"}) {
		t.Errorf("it leaves %v", left)
	}
}

func TestARenamedFileThatIsDeletedDoesNotReturn(t *testing.T) {
	h := newHome(t)
	h.put("old", "photo")
	if _, left := h.renameWhile("after", func() { h.remove("new") }); len(left) > 0 {
		t.Errorf("the file is back under its old name: %v", left)
	}
}

// The renamer's lid may close after it has read the file.
func TestAFileThatIsDeletedOrEditedBeforeItIsCopiedDoesNotReturnUnderTheNewName(t *testing.T) {
	h := newHome(t)
	h.put("old", "photo")
	if _, left := h.renameWhile("copy", func() { h.remove("old") }); len(left) > 0 {
		t.Fatalf("the deleted file is back: %v", left)
	}
	h.put("old", "photo")
	done, left := h.renameWhile("copy", func() { h.put("old", "edited") })
	if !maps.Equal(left, map[string]string{"old": "edited"}) || done.Unshown != 1 {
		t.Errorf("%+v leaves %v", done, left)
	}
}

func TestARenamingThatWasStoppedAfterItsCopyIsFinishedByTheNext(t *testing.T) {
	h := newHome(t)
	h.put("old", "photo")
	o, err := h.Stores.For(object.Caller{}).Stat(t.Context(), "mine", "old")
	h.want(err, nil)
	_, err = h.Stores.For(object.Caller{Renames: o.AsOriginal()}).Copy(t.Context(), o, "mine", "new", o.Attributes)
	h.want(err, nil)
	if done, left := h.renameWhile("", nil); done.Files != 1 || !maps.Equal(left, map[string]string{"new": "photo"}) {
		t.Errorf("%+v leaves %v", done, left)
	}
}

func TestARenamingOntoAnotherFolderIsRefusedOrShownBeforeAnythingMoves(t *testing.T) {
	h := newHome(t)
	for key, content := range map[string]string{"a/1": "1", "a/2": "2", "clash/2": "other", "half/1": "1"} {
		h.put(key, content)
	}
	for to, joins := range map[string]bool{"half/": true, "free/": false} {
		if plan, err := h.PlanChange(t.Context(), Change{Bucket: "mine", Keys: []string{"a/"}, To: to}, nil); err != nil || plan.Joins != joins {
			t.Errorf("onto %s: %+v, %v", to, plan, err)
		}
	}
	_, err := h.PlanChange(t.Context(), Change{Bucket: "mine", Keys: []string{"a/"}, To: "clash/"}, nil)
	h.want(err, ErrTaken)
}

type countsLists struct {
	object.Store
	lists *int
}

func (c countsLists) For(object.Caller) object.Store { return c }

func (c countsLists) List(ctx context.Context, bucket string, q object.Query) (object.Page, error) {
	*c.lists++
	q.Max = min(q.Max, 10)
	return c.Store.List(ctx, bucket, q)
}

func TestASelectionIsListedByThePage(t *testing.T) {
	h, lists := newHome(t), 0
	keys, wanted := []string{"z/", "z/03", "gone", "b"}, []string{"b"}
	h.put("b", "")
	for i := range 25 {
		for _, folder := range []string{"a", "b", "c", "z"} {
			h.put(fmt.Sprintf("%s/%02d", folder, i), "")
		}
		keys = append(keys, fmt.Sprintf("a/%02d", i))
		wanted = append(wanted, fmt.Sprintf("a/%02d", i), fmt.Sprintf("z/%02d", i))
	}
	h.Stores = countsLists{h.Stores.For(object.Caller{}), &lists}
	var got []string
	h.want(walkAll(t.Context(), h.list, "mine", keys, func(o object.Summary) error {
		got = append(got, o.Key)
		return nil
	}), nil)
	if slices.Sort(wanted); !slices.Equal(got, wanted) || lists > 6 {
		t.Errorf("%d listings gave %q", lists, got)
	}
}
