package files

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
)

// slowToDelete lets another device go before each delete, or if it is late, just as that takes effect.
type slowToDelete struct {
	object.Store
	other func()
	late  bool
	err   error // that it reports even so
}

func (s slowToDelete) For(object.Caller) object.Store { return s }

func (s slowToDelete) If(condition object.Condition) object.Store {
	s.Store = s.Store.If(condition)
	return s
}

func (s slowToDelete) Delete(ctx context.Context, bucket, key string) error {
	if s.late {
		defer s.other()
	} else {
		s.other()
	}
	if err := s.Store.Delete(ctx, bucket, key); err != nil {
		return err
	}
	return s.err
}

func TestARenamedFileStaysIfItsDuplicateIsDeletedMeanwhile(t *testing.T) {
	for name, c := range map[string]struct {
		deleted []string
		late    bool
		err     error
		left    int64
	}{
		"before the delete":             {[]string{"new"}, false, nil, 1},
		"during the delete":             {[]string{"new"}, true, nil, 1},
		"during one that seems to fail": {[]string{"new"}, true, object.ErrUnavailable, 1},
		"with its original, on purpose": {[]string{"new", "old"}, false, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHome(t)
			old, store := h.put("old", "photo"), h.Stores.For(object.Caller{})
			slow := &Service{Queue: h.Queue, Now: h.Now, Dir: h.Dir, History: h.History, Stores: slowToDelete{store, func() {
				for _, key := range c.deleted {
					h.want(store.Delete(t.Context(), "mine", key), nil)
				}
			}, c.late, c.err}}
			change, steps := Change{Bucket: "mine", Keys: []string{"old"}, To: "new"}, new(consent.Steps)
			_, err := slow.PlanChange(t.Context(), change, steps)
			h.want(err, nil)
			steps.Close()
			done, err := slow.MakeChange(t.Context(), change, steps, func(int64) {})
			h.want(err, c.err)
			if left, err := h.Usage(t.Context(), Path{Bucket: "mine"}); err != nil || left.Files != c.left || done.Files > 0 {
				t.Fatalf("%+v leaves %+v, %v", done, left, err)
			}
			if w, err := h.get(old, ""); c.left > 0 && w.Body.String() != "photo" {
				t.Errorf("the file holds %q, %v", w.Body, err)
			}
		})
	}
}

func TestARenamedFileThatIsEditedDoesNotReturn(t *testing.T) {
	h := newHome(t)
	h.checkOldNameStaysFree(func() { h.put("new", "edited") })
}

// Nothing shows that the original went first. So it is for a guest, and if the lid closes while a delete is on its way.
func TestARenamedFileThatIsDeletedDoesNotReturn(t *testing.T) {
	if knownbug.Open(t, "rename-revives-deleted-files", `is back under its old name`) {
		return
	}
	h := newHome(t)
	h.checkOldNameStaysFree(func() { h.want(h.Stores.For(object.Caller{}).Delete(t.Context(), "mine", "new"), nil) })
}

// checkOldNameStaysFree renames a file, and lets another device act as soon as the original has gone.
func (h home) checkOldNameStaysFree(other func()) {
	h.t.Helper()
	old := h.put("old", "photo")
	slow := &Service{Queue: h.Queue, Now: h.Now, Dir: h.Dir, History: h.History, Stores: slowToDelete{h.Stores.For(object.Caller{}), other, true, nil}}
	ctx, change, steps := h.t.Context(), Change{Bucket: "mine", Keys: []string{"old"}, To: "new"}, new(consent.Steps)
	_, err := h.PlanChange(ctx, change, steps)
	h.want(err, nil)
	steps.Close()
	_, err = slow.MakeChange(ctx, change, steps, func(int64) {})
	h.want(err, nil)
	if _, err := h.Stat(ctx, old.Path); err == nil {
		h.t.Error("the file is back under its old name")
	}
}

// guest can see no history.
type guest struct{ undo.Deletions }

func (guest) LastDeletion(context.Context, string, string) (undo.Deletion, error) {
	return undo.Deletion{}, nil
}

func TestARenamingOntoAnotherFolderIsRefusedOrShownBeforeAnythingMoves(t *testing.T) {
	h := newHome(t)
	for key, content := range map[string]string{"a/1": "1", "a/2": "2", "clash/2": "other", "half/1": "1"} {
		h.put(key, content)
	}
	for to, joins := range map[string]bool{"half/": true, "free/": false} {
		if plan, err := h.PlanChange(t.Context(), Change{"mine", []string{"a/"}, to}, nil); err != nil || plan.Joins != joins {
			t.Errorf("onto %s: %+v, %v", to, plan, err)
		}
	}
	_, err := h.PlanChange(t.Context(), Change{"mine", []string{"a/"}, "clash/"}, nil)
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
	h.want(h.walkAll(t.Context(), "mine", keys, func(o object.Summary) error {
		got = append(got, o.Key)
		return nil
	}), nil)
	if slices.Sort(wanted); !slices.Equal(got, wanted) || lists > 6 {
		t.Errorf("%d listings gave %q", lists, got)
	}
}
