package undo_test

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"keyroute.example/keyroute/internal/admit"
	"keyroute.example/keyroute/internal/consent"
	"keyroute.example/keyroute/internal/files"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/rpc"
)

func (s street) page(g *object.Gateway) *files.Service {
	return &files.Service{
		Stores: g, Queue: admit.NewQueue(), Now: time.Now, Dir: s.t.TempDir(), History: undo.Deletions{Objects: g},
	}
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

// interrupted lets something happen once a delete has passed its condition, once it has been answered, and before the
// look that follows it.
type interrupted struct {
	object.Store
	checked, answered, looking func()
	deleted                    *bool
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
	err := i.Store.If(func(*object.Object) error {
		i.checked()
		return nil
	}).Delete(ctx, bucket, key)
	*i.deleted = true
	i.answered()
	return err
}

func (i interrupted) Stat(ctx context.Context, bucket, key string) (object.Object, error) {
	if *i.deleted {
		i.looking()
	}
	return i.Store.Stat(ctx, bucket, key)
}

func nothing() {}

func TestACopyThatIsDeletedAfterItsOriginalStaysDeleted(t *testing.T) {
	inStreet(t, func(s street) {
		deletes := func(key string) func() {
			return sync.OnceFunc(func() {
				s.moment()
				s.put(s.owner, key, "")
			})
		}
		s.put(s.owner, "early", "1")
		s.put(s.owner, "late", "2")
		page := s.page(s.owner)
		page.Stores = interrupted{s.owner, deletes("early.new"), nothing, nothing, new(bool)}
		s.rename(page, "early", "early.new")
		page.Stores = interrupted{s.owner, nothing, nothing, deletes("late.new"), new(bool)}
		s.rename(page, "late", "late.new")
		s.holds(map[string]string{"early": "1"})
	})
}

func TestAFileThatACrashLeftUnderNeitherNameReturnsAtTheNextStart(t *testing.T) {
	inStreet(t, func(s street) {
		s.put(s.owner, "old", "photo")
		page, restarted := s.page(s.owner), s.page(s.owner)
		crash := func() {
			s.must(os.CopyFS(restarted.Dir, os.DirFS(page.Dir)))
			s.holds(nil)
			running, stop := context.WithTimeout(s.t.Context(), 2*time.Second)
			defer stop()
			s.must(restarted.Run(running))
			s.holds(map[string]string{"old": "photo"})
		}
		page.Stores = interrupted{s.owner, sync.OnceFunc(func() { s.put(s.owner, "new", "") }), crash, nothing, new(bool)}
		s.rename(page, "old", "new")
	})
}

// The renaming device is often a seat too, and then sleeps with the only record of its last delete. The member sees
// both names, and deletes the copy.
func TestAFileStaysThoughTheDeleteOfItsOriginalTakesEffectLate(t *testing.T) {
	for _, night := range []string{"tidy wake start", "tidy start wake", "start tidy wake", "look tidy wake"} {
		t.Run(night, func(t *testing.T) {
			inStreet(t, func(s street) {
				s.put(s.owner, "old", "photo")
				lone, page, restarted := s.Hosts[0], s.page(s.owner), s.page(s.owner)
				events := map[string]func(){
					"look": nothing,
					"tidy": func() {
						time.Sleep(index.Leeway + time.Minute)
						s.holds(map[string]string{"old": "photo", "new": "photo"})
						s.put(s.owner, "new", "")
					},
					"wake": func() {
						lone.Wake()
						time.Sleep(6 * time.Minute)
					},
					"start": func() {
						running, stop := context.WithTimeout(s.t.Context(), time.Minute)
						defer stop()
						s.must(restarted.Run(running))
					},
				}
				passNight := func() {
					for event := range strings.FieldsSeq(night) {
						events[event]()
					}
					s.holds(map[string]string{"old": "photo"})
				}
				ctx, stop := context.WithCancel(s.t.Context())
				cutOff := sync.OnceFunc(func() {
					s.must(os.CopyFS(restarted.Dir, os.DirFS(page.Dir)))
					s.lost.Store(new(func(call rpc.Call) bool { return call.Method == wire.Put.Method && call.To != lone.Key }))
					time.AfterFunc(time.Second, stop)
				})
				failed := func() {
					lone.Sleep()
					time.Sleep(5 * time.Second)
					s.lost.Store(nil)
					if strings.Contains(night, "start") { // the node has crashed, and so takes no look now
						passNight()
					}
				}
				page.Stores = interrupted{s.owner, cutOff, failed, nothing, new(bool)}
				change, steps := files.Change{Bucket: bucket, Keys: []string{"old"}, To: "new"}, new(consent.Steps)
				_, err := page.PlanChange(ctx, change, steps)
				s.must(err)
				steps.Close()
				if _, err = page.MakeChange(ctx, change, steps, func(int64) {}); err == nil {
					s.t.Fatal("one seat acknowledged a delete")
				}
				if strings.Contains(night, "look") {
					passNight()
				}
			})
		})
	}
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

func TestAGuestsFileThatACrashLeftUnderNeitherNameReturns(t *testing.T) {
	inStreet(t, func(s street) {
		ctx, friend := s.t.Context(), s.device("friend", nil)
		s.put(s.owner, "old", "photo")
		offer, err := s.owner.Share(ctx, bucket, s.Member("friend").Key(), true)
		s.must(err)
		shared, err := friend.Accept(ctx, offer)
		s.must(err)
		page, restarted := s.page(friend), s.page(s.device("friend", nil))
		crash := func() {
			s.must(os.CopyFS(restarted.Dir, os.DirFS(page.Dir)))
			s.holds(nil)
			running, stop := context.WithTimeout(ctx, 2*time.Second)
			defer stop()
			s.must(restarted.Run(running))
			s.holds(map[string]string{"old": "photo"})
		}
		page.Stores = interrupted{friend, sync.OnceFunc(func() { s.put(s.owner, "new", "") }), crash, nothing, new(bool)}
		s.renameIn(shared, page, "old", "new")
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
