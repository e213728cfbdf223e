//go:build unix

package backup

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/object"
)

var photo = string(fixture.RandomBytes(1, 100_000))

// withPhoto has one complete backup, which has been checked.
func withPhoto(t *testing.T) *laptop {
	l := newQuickLaptop(t)
	l.write(contents{"papers/photo": photo, "papers/letter": "1"})
	l.change(Change{Add: l.paths("papers")})
	l.after(0, backingUp, checking, pruning)
	return l
}

func (l *laptop) stored(folder string) []object.Summary {
	page, err := l.Store.List(l.t.Context(), Bucket, object.Query{Prefix: l.State().Repository + "/" + folder, Max: 100})
	l.must(err)
	return page.Objects
}

func (l *laptop) photoPack() object.Summary {
	return slices.MaxFunc(l.stored("data/"), func(a, b object.Summary) int { return int(a.Size - b.Size) })
}

func (l *laptop) delete(files ...object.Summary) {
	for _, file := range files {
		l.must(l.Store.Delete(l.t.Context(), Bucket, file.Key))
		l.others.Store(file.Key, nil)
	}
}

func (l *laptop) spoil(file object.Summary) { l.put(file.Key, strings.Repeat("x", int(file.Size))) }

// settle lets time pass, and takes steps until none is due.
func (l *laptop) settle(wait time.Duration) Verdict {
	l.t.Helper()
	l.time = l.time.Add(wait)
	for range 8 {
		if stepped, _ := l.step(l.t.Context()); !stepped {
			return l.State().Verdict(l.time)
		}
	}
	l.t.Fatalf("the steps do not end: %+v", l.State())
	return Verdict{}
}

func (l *laptop) restoresThePhoto() {
	l.t.Helper()
	l.must(os.RemoveAll(filepath.Join(l.Dir, cacheFolder))) // as on a new laptop
	l.restores(l.snapshots()[0], "", contents{"papers/photo": photo, "papers/letter": "1"})
}

func TestWhatTheBucketHasLostIsStoredAgain(t *testing.T) {
	for name, harm := range map[string]func(*laptop){
		"a pack is deleted": func(l *laptop) { l.delete(l.photoPack()) },
		"the packs and the index are overwritten": func(l *laptop) {
			for _, file := range slices.Concat(l.stored("data/"), l.stored("index/")) {
				l.spoil(file)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := withPhoto(t)
			harm(l)
			l.Service = New(l.Config)
			l.backsUpAll()
			l.restoresThePhoto()
		})
	}
}

func TestABackupWhosePackGoesWhileItRunsIsNotComplete(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{"papers/photo": photo, "papers/letter": "1"})
	l.change(Change{Add: l.paths("papers")})
	if flaw := l.backUpBetween(func() {}, func() { l.delete(l.photoPack()) }); flaw == "" {
		t.Fatal("it is called complete")
	}
}

// stale is a store that goes on listing a file as it once was.
type stale struct {
	object.Store
	file object.Summary
}

func (s stale) List(ctx context.Context, bucket string, query object.Query) (object.Page, error) {
	page, err := s.Store.List(ctx, bucket, query)
	for i, listed := range page.Objects {
		if listed.Key == s.file.Key {
			page.Objects[i] = s.file
		}
	}
	return page, err
}

// spoilUnseen makes a file bad in a way that only reading it shows.
func (l *laptop) spoilUnseen(file object.Summary) {
	l.spoil(file)
	l.Store = stale{l.Store, file}
}

func TestAFailedCheckOrRestoreStandsUntilItIsMended(t *testing.T) {
	for name, fail := range map[string]func(*laptop) error{
		"check": func(l *laptop) error { return l.check(l.t.Context()) },
		"restore": func(l *laptop) error {
			return l.restore(Spot{l.snapshots()[0].Ref, "/"}, l.path("new"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			l := withPhoto(t)
			l.spoilUnseen(l.photoPack())
			if fail(l) == nil {
				t.Fatal("it has not failed")
			}
			l.Service = New(l.Config)
			l.change(Change{Now: true})
			if verdict := l.State().Verdict(l.time); !verdict.Flawed {
				t.Errorf("%+v", verdict)
			}
			l.backsUpAll()
			l.restoresThePhoto()
		})
	}
}

func TestABackupThatCannotBeMendedIsCalledDamagedAndLaterSalvaged(t *testing.T) {
	l := withPhoto(t)
	l.delete(l.photoPack())
	l.must(os.Remove(l.path("papers/photo")))
	verdict := l.settle(2 * time.Hour)
	all := l.snapshots()
	if len(all) != 2 || !all[0].Complete || all[1].Complete || !strings.Contains(verdict.Text, "1 backup cannot") {
		t.Fatalf("%+v, and the backups are %+v", verdict, all)
	}
	if l.settle(8 * day); !slices.ContainsFunc(l.snapshots(), func(s Snapshot) bool { return s.ID == all[1].ID }) {
		t.Error("it was changed while an undo could still make it whole")
	}
	if verdict := l.settle(30 * day); verdict.Flawed || !l.State().Pruned.Equal(l.time) {
		t.Errorf("%+v: %+v", verdict, l.State())
	}
	all = l.snapshots()
	if oldest := all[len(all)-1]; len(all) != 4 || oldest.Complete {
		t.Errorf("the backups are %+v", all)
	}
}

func TestASalvagedBackupHasNoFileWithAPieceCutOut(t *testing.T) {
	l := newQuickLaptop(t)
	whole := contents{"papers/letter": "1", "papers/caf\xe8": "1", "papers/two\tlines": "1"}
	l.write(whole)
	l.change(Change{Add: l.paths("papers")})
	l.backsUpAll()
	cut := contents{}
	for _, name := range []string{"photo", "$HOME *", "two\nlines", "caf\xe9", `a\b`, "ends in a space "} {
		cut["papers/"+name] = photo
	}
	l.write(cut)
	l.backsUpAll()
	l.delete(l.photoPack())
	for name := range cut {
		l.must(os.Remove(l.path(name)))
	}
	l.must(l.ensureWhole(t.Context()))

	// The first try ends just after restic has made its draft.
	stopped, stop := context.WithCancel(t.Context())
	s3, before := l.S3, len(l.stored("snapshots/"))
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete && strings.Contains(r.URL.Path, "/locks/") && len(l.stored("snapshots/")) > before {
			defer stop()
		}
		s3.ServeHTTP(w, r)
	})
	if err := l.salvage(stopped); err == nil || len(l.snapshots()) != 2 {
		t.Errorf("interrupted, it gives %v and leaves %+v", err, l.snapshots())
	}
	l.must(l.salvage(t.Context()))
	l.must(l.ensureWhole(t.Context()))
	all := l.snapshots()
	if len(l.stored("snapshots/")) != 2 || all[0].Complete || all[0].Damaged {
		t.Errorf("the backups are %+v", all)
	}
	l.restores(all[0], "", whole)
}

func TestABackupThatHasVanishedIsToldOfAndCanBeBroughtBack(t *testing.T) {
	for name, harm := range map[string]func(*laptop, object.Summary){
		"deleted": func(l *laptop, file object.Summary) { l.delete(file) }, "overwritten": (*laptop).spoil,
	} {
		t.Run(name, func(t *testing.T) {
			l := withPhoto(t)
			file, content := l.stored("snapshots/")[0], new(strings.Builder)
			stored, err := l.Store.Stat(t.Context(), Bucket, file.Key)
			l.must(err)
			l.must(stored.WriteRange(t.Context(), content, 0, stored.Size))
			l.must(os.Remove(l.path("papers/photo")))
			l.backsUpAll()
			harm(l, file)
			state := l.after(8*day, backingUp, checking) // and no pruning
			if verdict := state.Verdict(l.time); !verdict.Damaged || !strings.Contains(verdict.Text, file.Key) {
				t.Errorf("%+v", verdict)
			}
			if verdict := state.Verdict(l.time.Add(salvageAfter)); verdict.Damaged {
				t.Errorf("once no undo helps: %+v", verdict)
			}
			l.put(file.Key, content.String())
			if verdict := l.settle(2 * time.Hour); verdict.Damaged {
				t.Errorf("after an undo: %+v", verdict)
			}
			l.restores(l.snapshots()[2], "", contents{"papers/photo": photo, "papers/letter": "1"})
		})
	}
}

func TestAWrongClockDoesNotEndTheWaitForAnUndo(t *testing.T) {
	for name, c := range map[string]struct {
		lost        string
		found, then time.Duration // how far the clock is ahead
	}{
		"a backup vanishes under a slow clock": {lost: "snapshots/", found: -3000 * day},
		"one is damaged, and the clock leaps":  {lost: "data/", then: 3000 * day},
	} {
		t.Run(name, func(t *testing.T) {
			l := withPhoto(t)
			file := l.photoPack()
			if c.lost == "snapshots/" {
				file = l.stored(c.lost)[0]
			}
			l.must(os.Remove(l.path("papers/photo")))
			l.backsUpAll()
			l.delete(file)
			pruned := l.State().Pruned
			for _, ahead := range []time.Duration{c.found, c.then, 0} {
				l.time, l.ahead = l.time.Add(ahead-l.ahead), ahead
				for range 4 { // a step that fails stays due
					_, _ = l.step(t.Context())
				}
			}
			if state := l.State(); !state.Pruned.Equal(pruned) || !state.Verdict(l.time).Damaged {
				t.Errorf("%+v", state)
			}
		})
	}
}

func TestALossIsToldOfForThirtyDaysWhileTheLaptopsClocksAreBehind(t *testing.T) {
	device := time.Date(2027, 1, 15, 0, 0, 0, 0, time.UTC)
	now := clocks{device, device.AddDate(-8, 0, 0)}
	var vanished, damaged State
	vanished.noteVanished([]string{"snapshots/1"}, nil, now)
	damaged.noteSnapshots(make([]Snapshot, 1), func(Snapshot) bool { return true }, now)
	for _, state := range []State{vanished, damaged} {
		if !state.awaitsUndo(device.Add(salvageAfter-time.Hour)) || state.awaitsUndo(device.Add(salvageAfter)) {
			t.Errorf("%+v", state)
		}
	}
}

// A crash leaves an old inventory, and so does a restore of the node's directory.
func TestABackupThatTheNodeRemovedItselfHasNotVanished(t *testing.T) {
	l := withPhoto(t)
	path := filepath.Join(l.Dir, inventoryFile)
	old, err := os.ReadFile(path)
	l.must(err)
	l.must(l.own(t.Context(), nil, "forget", l.snapshots()[0].ID))
	l.must(os.WriteFile(path, old, 0o600))
	l.Service = New(l.Config)
	if verdict := l.settle(2 * time.Hour); verdict.Damaged {
		t.Errorf("%+v", verdict)
	}
}

func TestADeletedBackupIsMadeAgain(t *testing.T) {
	for _, folder := range []string{"", "snapshots/"} {
		t.Run(folder, func(t *testing.T) {
			l := withPhoto(t)
			l.delete(l.stored(folder)...)
			verdict := l.settle(2 * time.Hour)
			if all := l.snapshots(); verdict.Flawed || len(all) != 1 || all[0].Time.Unix() != l.State().Good.Unix() {
				t.Errorf("%+v, and the backups are %+v", verdict, all)
			}
		})
	}
}

func TestABackupWhoseTagIsRefusedIsNotComplete(t *testing.T) {
	l := newQuickLaptop(t)
	l.write(contents{"papers/letter": "1"})
	l.change(Change{Add: l.paths("papers")})
	s3 := l.S3
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/snapshots/") && len(l.stored("snapshots/")) > 0 {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		s3.ServeHTTP(w, r)
	})
	if flaw := l.backUpNow(); flaw == "" {
		t.Error("it is called complete")
	}
}

func TestAnotherDevicesInterruptedStartHidesNoBackups(t *testing.T) {
	l := newQuickLaptop(t)
	l.put("0123456789abcdef/keys/"+strings.Repeat("0", 64), "left by an interrupted start")
	if all := l.snapshots(); len(all) > 0 {
		t.Errorf("%+v", all)
	}
}

func TestAGlanceShowsThatTheBackupsAreGone(t *testing.T) {
	l := withPhoto(t)
	if l.Glance(t.Context()); l.State().Verdict(l.time).Flawed {
		t.Fatalf("with nothing deleted: %+v", l.State())
	}
	l.delete(l.stored("snapshots/")...)
	l.time = l.time.Add(glanceEvery)
	if l.Glance(t.Context()); !l.State().Verdict(l.time).Flawed {
		t.Errorf("%+v", l.State())
	}
}

func TestNoBackupIsCalledDamagedBecauseLaptopsSleep(t *testing.T) {
	l := withPhoto(t)
	before := l.stored("")
	s3 := l.S3
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/index/") {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		s3.ServeHTTP(w, r)
	})
	l.doubt("a restore has failed")
	state := l.after(0, checking, "fails")
	after := slices.DeleteFunc(l.stored(""), func(o object.Summary) bool { return strings.Contains(o.Key, "/locks/") })
	if state.Doubt == "" || state.Damaged > 0 || state.Good.IsZero() || !slices.Equal(before, after) {
		t.Errorf("%+v, and the files were %v and are %v", state, before, after)
	}
	l.S3 = s3
	if verdict := l.after(0, checking).Verdict(l.time); verdict.Flawed {
		t.Errorf("in the morning: %+v", verdict)
	}
}

// So it is after a crash, and after the upgrade from release 0.5.
func TestAFileThatTheInventoryLacksIsReadBeforeItIsTrusted(t *testing.T) {
	l := withPhoto(t)
	l.spoil(l.photoPack())
	l.must(os.Remove(filepath.Join(l.Dir, inventoryFile)))
	l.Service = New(l.Config)
	l.backsUpAll()
	l.restoresThePhoto()
}

// loseBlocks takes a file's contents from every laptop. It is still listed.
func (l *laptop) loseBlocks(file object.Summary) (putBack func()) {
	stored, err := l.Store.Stat(l.t.Context(), Bucket, file.Key)
	l.must(err)
	id, content := stored.Locations()[0].Block, []byte(nil)
	l.hosts.Tamper(func(_ map[index.Bucket]map[index.Name]index.Record, blocks map[block.ID][]byte) {
		content = blocks[id]
		delete(blocks, id)
	})
	return func() {
		l.hosts.Tamper(func(_ map[index.Bucket]map[index.Name]index.Record, blocks map[block.ID][]byte) {
			blocks[id] = content
		})
	}
}

func TestNoBackupIsCompleteWhileTheLaptopsHaveLostAPartOfIt(t *testing.T) {
	l := withPhoto(t)
	lost := l.photoPack()
	l.loseBlocks(lost)
	if flaw := l.backUpNow(); !strings.Contains(flaw, lost.Key) {
		t.Fatalf("the flaw is %q", flaw)
	}
	l.delete(lost) // as it advises
	l.backsUpAll()
	l.restoresThePhoto()
}

func TestLostBlocksAreNoticedBetweenBackups(t *testing.T) {
	l := withPhoto(t)
	l.loseBlocks(l.photoPack())
	l.time = l.time.Add(checkEvery)
	if _, err := l.step(t.Context()); !l.State().Verdict(l.time).Flawed {
		t.Errorf("%+v, %v", l.State(), err)
	}
}

func TestAnEarlierBackupWhoseBlocksAreLostIsNotListedAsComplete(t *testing.T) {
	l := withPhoto(t)
	id, putBack := l.snapshots()[0].ID, l.loseBlocks(l.photoPack())
	l.time = l.time.Add(checkEvery)
	_, _ = l.step(t.Context()) // the examination fails
	if all, state := l.snapshots(), l.State(); all[0].Complete || !all[0].Doubted || !state.Good.IsZero() {
		t.Errorf("it is still listed as complete: %+v, %+v", all, state)
	}
	if now := l.snapshots()[0].ID; now != id {
		t.Errorf("its ID is %s now, by which no restore of %s can go on", now, id)
	}
	putBack()
	if verdict, all := l.settle(0), l.snapshots(); verdict.Flawed || len(all) != 1 || !all[0].Complete {
		t.Errorf("once a laptop with the blocks is back: %+v, %+v", verdict, all)
	}
	l.restoresThePhoto()
}

// So it is if the member runs restic too.
func TestALockIsExplainedWithoutResticsAdvice(t *testing.T) {
	l := withPhoto(t)
	s3 := l.S3
	stays, leave := context.WithCancel(t.Context())
	locked := make(chan struct{})
	hasLocked := sync.OnceFunc(func() { close(locked) })
	elsewhere := l.Config
	elsewhere.Dir = t.TempDir()
	other := New(elsewhere)
	other.Key = l.Key
	other.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodDelete && strings.Contains(r.URL.Path, "/locks/") {
			hasLocked()
			<-stays.Done()
		}
		s3.ServeHTTP(w, r)
	})
	var running sync.WaitGroup
	running.Go(func() { _ = other.own(t.Context(), nil, "snapshots") })
	<-locked
	err := l.check(t.Context())
	leave()
	running.Wait()
	if err == nil || !strings.Contains(err.Error(), "another restic is using") || l.State().Doubt != "" {
		t.Errorf("%v: %+v", err, l.State())
	}
}

func TestASampleThatLaptopsDoNotAnswerIsNoVerdictOnTheBackups(t *testing.T) {
	l := withPhoto(t)
	s3, pack := l.S3, l.photoPack().Key
	l.S3 = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, pack) {
			// restic gives up at once on this failure, and on a 503 only after minutes.
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusNotImplemented)
			return
		}
		s3.ServeHTTP(w, r)
	})
	l.doubt("a restore has failed")
	state := l.after(0, checking, "fails")
	if state.Good.IsZero() || strings.Contains(state.Failure, "begin anew") || !l.snapshots()[0].Complete {
		t.Errorf("%+v", state)
	}
}
