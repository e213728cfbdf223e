package files

import (
	"context"
	"testing"

	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/knownbug"
	"keyroute.example/keyroute/internal/object"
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
			slow := &Service{Queue: h.Queue, Now: h.Now, Stores: slowToDelete{store, func() {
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
	slow := &Service{Queue: h.Queue, Now: h.Now, Stores: slowToDelete{h.Stores.For(object.Caller{}), other, true, nil}}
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
