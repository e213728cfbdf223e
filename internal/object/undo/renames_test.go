package undo_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/admit"
	buckets "keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/files"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/rpc"
)

func (s street) page(g *object.Gateway) *files.Service {
	return &files.Service{Stores: g, Queue: admit.NewQueue(), Now: time.Now}
}

func (s street) rename(page *files.Service, from, to string) {
	s.t.Helper()
	s.renameIn(bucket, page, from, to)
}

func (s street) renameIn(bucket string, page *files.Service, from, to string) {
	s.t.Helper()
	change, steps := files.Change{Bucket: bucket, Keys: []string{from}, To: to}, new(consent.Steps)
	_, err := page.PlanChange(s.t.Context(), change, steps)
	s.must(err)
	steps.Close()
	_, err = page.MakeChange(s.t.Context(), change, steps, func(int64) {})
	s.must(err)
}

func (s street) fillFolder() map[string]string {
	all := map[string]string{}
	for i := range 12 {
		all[fmt.Sprint("a/", i)] = fmt.Sprint(i)
		s.put(s.owner, fmt.Sprint("a/", i), fmt.Sprint(i))
	}
	s.moment()
	return all
}

func TestARenamingIsOneChangeToUndoAndRaisesNoAlarm(t *testing.T) {
	inStreet(t, func(s street) {
		all, other := s.fillFolder(), s
		other.owner = s.device("owner", func(c *object.Config) { c.Device[0]++ })
		s.rename(s.page(s.owner), "a/", "b/")
		s.moment()
		if found := other.watch(); len(found) > 0 {
			s.t.Errorf("the renaming is reported as %+v", found)
		}
		history, err := undo.Read(s.t.Context(), s.owner, undo.Scope{Bucket: bucket})
		s.must(err)
		if latest := history.Bursts[0]; latest.Kind != undo.Renamed || latest.Objects != 12 {
			s.t.Errorf("the latest change is %+v", latest)
		}
		s.undo(undo.Scope{}, history.Bursts[0].First)
		s.holds(all)
		if found := other.watch(); len(found) > 0 {
			s.t.Errorf("its undo is reported as %+v", found)
		}
	})
}

func TestARenamingHidesNoMassChange(t *testing.T) {
	for _, accessKey := range []string{"KEY", undo.ByRenaming} {
		t.Run(accessKey, func(t *testing.T) {
			inStreet(t, func(s street) {
				page := s.page(s.owner)
				for key := range s.fillFolder() {
					s.rename(page, key, key+".new")
					s.put(s.owner.As(object.Caller{AccessKey: accessKey}), key+".new", "")
				}
				found := s.watch()
				if len(found) != 1 || found[0].Deleted != 12 || accessKey == "KEY" && found[0].Author.AccessKey != "KEY" {
					s.t.Errorf("it reports %+v", found)
				}
			})
		})
	}
}

// interrupted lets something happen once a delete has passed its condition, and once it has been answered.
type interrupted struct {
	object.Store
	checked, answered func()
}

func (i interrupted) For(caller object.Caller) object.Store {
	i.Store = i.Store.(object.Stores).For(caller)
	return i
}

func (i interrupted) If(condition object.Condition) object.Store {
	i.Store = i.Store.If(condition)
	return i
}

func (i interrupted) Delete(ctx context.Context, bucket, key string) error {
	defer i.answered()
	return i.Store.If(func(*object.Object) error {
		i.checked()
		return nil
	}).Delete(ctx, bucket, key)
}

func nothing() {}

// withEachRenamer plays a test with the owner's page and with a guest's, with versioning and without.
// The other of the two members deletes.
func withEachRenamer(t *testing.T, test func(s street, renamer *object.Gateway, in string, remove func(key string))) {
	for _, who := range []string{"owner", "guest"} {
		for _, versioning := range []object.VersioningStatus{object.Unversioned, object.Enabled} {
			t.Run(fmt.Sprint(who, " ", versioning), func(t *testing.T) {
				inStreet(t, func(s street) {
					ctx, friend := s.t.Context(), s.device("friend", nil)
					if versioning != object.Unversioned {
						s.must(s.owner.SetVersioning(ctx, bucket, versioning))
					}
					offer, err := s.owner.Share(ctx, bucket, s.Member("friend").Key(), true)
					s.must(err)
					shared, err := friend.Accept(ctx, offer)
					s.must(err)
					if who == "guest" {
						test(s, friend, shared, func(key string) { s.must(s.owner.Delete(ctx, bucket, key)) })
					} else {
						test(s, s.owner, bucket, func(key string) { s.must(friend.Delete(ctx, shared, key)) })
					}
				})
			})
		}
	}
}

// The renamer takes no step after its delete, so a crash or a sleep at that point is no other case.
func TestACopyThatIsDeletedAfterItsOriginalStaysDeleted(t *testing.T) {
	withEachRenamer(t, func(s street, renamer *object.Gateway, in string, remove func(string)) {
		deletes := func(key string) func() { return sync.OnceFunc(func() { remove(key) }) }
		s.put(s.owner, "early", "1")
		s.put(s.owner, "late", "2")
		page := s.page(renamer)
		page.Stores = interrupted{renamer, deletes("early.new"), nothing}
		s.renameIn(in, page, "early", "early.new")
		page.Stores = interrupted{renamer, nothing, deletes("late.new")}
		s.renameIn(in, page, "late", "late.new")
		s.holds(map[string]string{"early": "1"})
	})
}

// The renaming device is often a seat too, and then sleeps with the only record of its last delete. The member sees the
// file under both names, and tidies one away.
func TestAFileStaysThoughTheDeleteOfItsOriginalTakesEffectLate(t *testing.T) {
	withEachRenamer(t, func(s street, renamer *object.Gateway, in string, remove func(string)) {
		s.put(s.owner, "old", "photo")
		lone, page := s.Hosts[0], s.page(renamer)
		ctx, stop := context.WithCancel(s.t.Context())
		cutOff := sync.OnceFunc(func() {
			s.lost.Store(new(func(call rpc.Call) bool { return call.Method == wire.Put.Method && call.To != lone.Key }))
			time.AfterFunc(time.Second, stop)
		})
		page.Stores = interrupted{renamer, cutOff, nothing}
		change, steps := files.Change{Bucket: in, Keys: []string{"old"}, To: "new"}, new(consent.Steps)
		_, err := page.PlanChange(ctx, change, steps)
		s.must(err)
		steps.Close()
		if _, err = page.MakeChange(ctx, change, steps, func(int64) {}); err == nil {
			s.t.Fatal("one seat acknowledged a delete")
		}
		lone.Sleep()
		time.Sleep(5 * time.Second)
		s.lost.Store(nil)
		time.Sleep(index.Leeway + time.Minute)
		s.holds(map[string]string{"old": "photo", "new": "photo"})
		remove("new")
		lone.Wake()
		time.Sleep(6 * time.Minute)
		s.holds(map[string]string{"old": "photo"})
	})
}

func TestNothingIsRenamedWhileDevicesMayNotKeepItsRules(t *testing.T) {
	inStreet(t, func(s street) {
		s.put(s.owner, "old", "photo")
		s.Roster.SetLevel(level.Fourth - 1)
		s.owner.Roster = s.Roster
		change, steps := files.Change{Bucket: bucket, Keys: []string{"old"}, To: "new"}, new(consent.Steps)
		page := s.page(s.owner)
		_, err := page.PlanChange(s.t.Context(), change, steps)
		s.must(err)
		steps.Close()
		if _, err := page.MakeChange(s.t.Context(), change, steps, func(int64) {}); !errors.Is(err, buckets.ErrRenamesLater) {
			s.t.Errorf("it ends with %v", err)
		}
		s.holds(map[string]string{"old": "photo"})
	})
}

func TestWhatARenamingStoresAgainRaisesNoAlarm(t *testing.T) {
	inStreet(t, func(s street) {
		for key := range s.fillFolder() {
			o, err := s.owner.Stat(s.t.Context(), bucket, key)
			s.must(err)
			_, err = s.owner.As(object.Caller{AccessKey: undo.ByRenaming}).Copy(s.t.Context(), o, bucket, key, o.Attributes)
			s.must(err)
		}
		if found := s.watch(); len(found) > 0 {
			s.t.Errorf("it is reported as %+v", found)
		}
	})
}

func TestRenamingHundredsOfEqualFilesRaisesNoAlarm(t *testing.T) {
	for name, content := range map[string]string{"equal": "the same", "empty": ""} {
		t.Run(name, func(t *testing.T) {
			inStreet(t, func(s street) {
				var storing errgroup.Group
				storing.SetLimit(32)
				for i := range 300 {
					storing.Go(func() error {
						body := object.Body{Reader: strings.NewReader(content), Size: int64(len(content))}
						_, err := s.owner.Put(s.t.Context(), bucket, fmt.Sprint("a/", i), nil, body)
						return err
					})
				}
				s.must(storing.Wait())
				s.moment()
				s.rename(s.page(s.owner), "a/", "b/")
				if found := s.watch(); len(found) > 0 {
					s.t.Errorf("the renaming is reported as %+v", found)
				}
			})
		})
	}
}
