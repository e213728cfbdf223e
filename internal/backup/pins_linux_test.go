package backup

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/mesh/identity"
)

// withSurplus has a backup that the next prune would remove, and a second device.
func withSurplus(t *testing.T) (l *laptop, surplus Spot, other *laptop) {
	l = newQuickLaptop(t)
	l.time = time.Date(2025, 3, 5, 9, 0, 0, 0, time.UTC)
	l.write(papers)
	l.change(Change{Add: l.paths("papers")})
	l.write(contents{"papers/c": "too early"})
	l.backsUpAll() // restic keeps the oldest
	l.write(papers)
	l.backsUpAll()
	surplus = Spot{l.snapshots()[0].Ref, l.path("papers")}
	l.write(contents{"papers/b/letter": "later"})
	for range 3 {
		l.backsUpAll()
	}
	c := l.Config
	c.Dir, c.Device = t.TempDir(), identity.Key{2}
	other = &laptop{Service: New(c), t: t, home: l.home}
	other.Key, other.batchBytes = l.Key, 1
	return l, surplus, other
}

func (l *laptop) keepsAfterPrune(backup Spot) bool {
	l.t.Helper()
	l.must(l.prune(l.t.Context()))
	return slices.ContainsFunc(l.snapshots(), func(s Snapshot) bool { return s.ID == backup.ID })
}

func TestNoBackupIsRemovedUntilItsRestoreHasEnded(t *testing.T) {
	for name, end := range map[string]func(l, other *laptop, from Spot){
		"it finishes": func(l, other *laptop, from Spot) {
			l.must(other.restore(from, l.path("disk/new")))
			l.has(l.path("disk/new"), papers)
		},
		"it is given up":        func(l, _ *laptop, from Spot) { l.must(l.Release(l.t.Context(), from.Ref)) },
		"its device is revoked": func(l, other *laptop, _ Spot) { l.revoked = other.Device },
	} {
		t.Run(name, func(t *testing.T) {
			l, surplus, other := withSurplus(t)
			other.interrupt(surplus)
			l.time = l.time.AddDate(10, 0, 0)
			if !l.keepsAfterPrune(surplus) {
				t.Fatal("it has been removed")
			}
			if end(l, other, surplus); l.keepsAfterPrune(surplus) {
				t.Error("it stays for good")
			}
		})
	}
}

// writing lets something happen just before notes of a kind are stored.
type writing struct {
	object.Store
	kind   string
	happen func() error
}

func (w writing) Put(ctx context.Context, bucket, key string, a object.Attributes, body object.Body) (object.Summary, error) {
	if strings.Contains(key, notesFolder+w.kind) {
		if err := w.happen(); err != nil {
			return object.Summary{}, err
		}
	}
	return w.Store.Put(ctx, bucket, key, a, body)
}

func TestOfARestoreAndAPruneThatRaceOneGivesWay(t *testing.T) {
	t.Run("the pin comes just before the notice", func(t *testing.T) {
		l, surplus, other := withSurplus(t)
		l.Store = writing{l.Store, goingNote, sync.OnceValue(func() error {
			other.interrupt(surplus)
			return nil
		})}
		if !l.keepsAfterPrune(surplus) {
			t.Error("it has been removed")
		}
	})
	t.Run("the pin comes just before the removal", func(t *testing.T) {
		l, surplus, other := withSurplus(t)
		s3, refusal := l.S3, sync.OnceValue(func() error { return other.restore(surplus, l.path("new")) })
		l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodDelete && strings.Contains(r.URL.Path, "/snapshots/") {
				_ = refusal()
			}
			s3.ServeHTTP(w, r)
		})
		if l.keepsAfterPrune(surplus) || !errors.Is(refusal(), errGoing) || len(l.stored(notesFolder)) > 0 {
			t.Errorf("the restore gives %v, and the notes are %+v", refusal(), l.stored(notesFolder))
		}
	})
}

func TestARestoreOutlastsAPruneAndANewTag(t *testing.T) {
	l, surplus, other := withSurplus(t)
	result, err := other.restoreWith(t.Context(), Wish{Spot: surplus, Into: l.path("disk/new")}, func(string) {
		l.must(errors.Join(l.prune(t.Context()), l.own(t.Context(), nil, "tag", "--add=other", surplus.ID)))
	})
	l.must(err)
	l.has(result.Into, papers)
}

func TestAFullQuotaStopsNoRestore(t *testing.T) {
	l := withPhoto(t)
	l.Store = writing{l.Store, pinNote, func() error { return object.ErrNoSpace }}
	l.restoresThePhoto()
}

func TestARestoreThatBeganWithAFullQuotaKeepsItsBackup(t *testing.T) {
	l, surplus, _ := withSurplus(t)
	store := l.Store
	l.Store, l.batchBytes = writing{store, pinNote, func() error { return object.ErrNoSpace }}, 1
	l.interrupt(surplus)
	l.Store = store
	l.state = New(l.Config).State() // as after a restart
	if !l.keepsAfterPrune(surplus) {
		t.Fatal("it has been removed")
	}
	if l.must(l.restore(surplus, l.path("disk/new"))); l.keepsAfterPrune(surplus) {
		t.Error("it stays for good")
	}
}

func TestAnotherDevicesBackupIsNotRestoredWithoutAPin(t *testing.T) {
	l, surplus, other := withSurplus(t)
	other.Store = writing{other.Store, pinNote, func() error { return object.ErrNoSpace }}
	if err := other.restore(surplus, l.path("disk/new")); !errors.Is(err, object.ErrNoSpace) {
		t.Errorf("the restore gives %v", err)
	}
	other.IsRetired = func(string) bool { return true }
	l.must(other.restore(surplus, l.path("disk/new")))
}

func TestAnUpgradeKeepsTheBackupOfAnUnfinishedRestore(t *testing.T) {
	l := withPhoto(t)
	l.settle(0)
	l.update(func(state *State) {
		state.Pruned, state.Restores = time.Time{}, map[string]time.Time{"of 0.6": l.time}
	})
	state := New(l.Config).State()
	if step := state.next(l.time); step != "" {
		t.Errorf("the next step is %q", step)
	}
	state.Restores["of 0.6"] = l.time.AddDate(0, 0, -30)
	if step := state.next(l.time); step != pruning {
		t.Errorf("after 30 days, the next step is %q", step)
	}
}

type undeletable struct{ object.Store }

func (undeletable) Delete(context.Context, string, string) error { return object.ErrUnavailable }

func TestAPinThatCouldNotBeDeletedGoesLater(t *testing.T) {
	l := withPhoto(t)
	store := l.Store
	l.Store = undeletable{store}
	l.restoresThePhoto()
	l.Store = store
	l.Service = New(l.Config)
	if l.settle(0); l.snapshots()[0].Pinned {
		t.Error("it stays")
	}
}
