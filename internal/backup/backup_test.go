//go:build unix

package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/need"
	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/object/objecttest"
	"keyroute.example/keyroute/internal/object/undo"
	"keyroute.example/keyroute/internal/s3"
	"keyroute.example/keyroute/mesh/identity"
)

const day = 24 * time.Hour

type contents = map[string]string

// laptop has the real restic and gateway, and a clock that the test sets.
type laptop struct {
	*Service
	t       *testing.T
	home    string
	hosts   *objecttest.Hosts
	time    time.Time
	ahead   time.Duration // of the laptops' clocks
	revoked identity.Key
	// others has the keys that another program has deleted.
	others sync.Map
}

// LastDeletion stands in for the history, which these tests' seats do not keep.
func (l *laptop) LastDeletion(_ context.Context, _, key string) (undo.Deletion, error) {
	if _, byOther := l.others.Load(key); byOther {
		return undo.Deletion{At: l.time, AccessKey: "OTHER"}, nil
	}
	return undo.Deletion{At: l.time, AccessKey: KeyID}, nil
}

func newLaptop(t *testing.T) *laptop {
	if testing.Short() {
		t.Skip("runs restic")
	}
	need.Programs(t, "restic")
	t.Parallel()
	return laptopOf(t)
}

func laptopOf(t *testing.T) *laptop {
	home, _ := filepath.EvalSymlinks(t.TempDir())
	l, store := &laptop{t: t, home: filepath.Join(home, "a[n]n"), time: time.Now().Add(-100 * day)}, objecttest.New(t)
	l.hosts = objecttest.NewHosts()
	store.Blocks = l.hosts.Blocks()
	handler := s3.New(s3.Config{Store: store, Keys: func(string) (config.S3Key, error) { return l.Key, nil }})
	l.write(contents{".node/device.key": "secret"})
	l.Service = New(Config{
		Dir: filepath.Join(l.home, ".node"), Name: "kitchen", Device: identity.Key{1}, Member: identity.Generate(),
		Store: store, Now: func() time.Time { return l.time }, Log: slog.New(slog.DiscardHandler),
		S3: handler, History: l, IsRevoked: func(device identity.Key) bool { return device == l.revoked },
		IsRetired:   func(string) bool { return false },
		LaptopsTime: func(context.Context) (time.Time, error) { return l.time.Add(-l.ahead), nil },
	})
	return l
}

func (l *laptop) must(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *laptop) write(files contents) {
	for name, content := range files {
		path := filepath.Join(l.home, name)
		l.must(errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(content), 0o600)))
	}
}

func (l *laptop) change(c Change) {
	l.t.Helper()
	_, err := l.Change(l.t.Context(), c)
	l.must(err)
}

// after lets time pass, and checks which steps are then taken. It stops at one that fails.
func (l *laptop) after(wait time.Duration, wanted ...string) State {
	l.t.Helper()
	l.time = l.time.Add(wait)
	var taken []string
	for l.State().next(l.time) != "" {
		taken = append(taken, l.State().next(l.time))
		if _, err := l.step(l.t.Context()); err != nil {
			taken = append(taken, "fails")
			break
		}
	}
	if !slices.Equal(taken, wanted) {
		l.t.Fatalf("the steps were %q, want %q: %+v", taken, wanted, l.State())
	}
	return l.State()
}

func (l *laptop) snapshots() []Snapshot {
	l.t.Helper()
	all, err := l.List(l.t.Context())
	if err != nil || all.Failure != "" {
		l.t.Fatal(all, err)
	}
	return all.Snapshots
}

// restore fails if anything is missing.
func (l *laptop) restore(from Spot, into string) error {
	result, err := l.Restore(l.t.Context(), Wish{Spot: from, Into: into}, func(int64) {})
	if err == nil && (len(result.Missing) > 0 || result.Unfinished || result.Into != into) {
		return fmt.Errorf("%+v", result)
	}
	return err
}

func (l *laptop) restores(from Snapshot, path string, wanted contents) {
	l.t.Helper()
	wish := Wish{Spot: Spot{from.Ref, filepath.Join(from.Top, path)}, Into: filepath.Join(l.t.TempDir(), "new")}
	plan, err := l.PlanRestore(l.t.Context(), wish)
	l.must(err)
	l.must(l.restore(wish.Spot, plan.Into))
	got := contents{}
	l.must(fs.WalkDir(os.DirFS(plan.Into), ".", func(name string, entry fs.DirEntry, err error) error {
		if content, err := os.ReadFile(filepath.Join(plan.Into, name)); err == nil {
			got[name] = string(content)
		}
		return err
	}))
	if !maps.Equal(got, wanted) || plan.Files != int64(len(wanted)) {
		l.t.Errorf("%d files were planned, and %v restored; want %v", plan.Files, got, wanted)
	}
	if _, err := wish.Target(); err == nil {
		l.t.Error("a second restore could replace the first")
	}
}

func (l *laptop) put(key, content string) {
	body := object.Body{Reader: strings.NewReader(content), Size: int64(len(content))}
	_, err := l.Store.Put(l.t.Context(), Bucket, key, nil, body)
	l.must(err)
}

func TestALinkedFolderIsRestoredWithoutTheNodeOrWhatIsLeftOut(t *testing.T) {
	l := newLaptop(t)
	const odd = `tax: [1]/*?\.txt`
	l.write(contents{odd: "odd", `tax: [1]/ab\.txt`: "plain", "films/big": "left out"})
	link := filepath.Join(t.TempDir(), "link")
	l.must(os.Symlink(l.home, link))
	l.must(l.Store.CreateBucket(t.Context(), Bucket))
	l.put(l.State().Repository+"/keys/"+strings.Repeat("0", 64), "left by an interrupted start")
	l.change(Change{Add: []string{link}, Skip: []string{filepath.Join(link, "films")}})
	_, err := l.step(t.Context())
	l.must(err)
	stored := l.snapshots()[0]
	l.restores(stored, "", contents{"a[n]n/" + odd: "odd", `a[n]n/tax: [1]/ab\.txt`: "plain"})
	l.restores(stored, odd, contents{`*?\.txt`: "odd"})

	_, err = l.Entries(t.Context(), Spot{stored.Ref, stored.Top + "/caf\ufffd"})
	if err == nil || !strings.Contains(err.Error(), "restore the folder above") {
		t.Errorf("a name that is not UTF-8: %v", err)
	}
	_, err = l.Entries(t.Context(), Spot{stored.Ref, odd})
	if err == nil || !strings.Contains(err.Error(), "give the whole path") {
		t.Errorf("the end of a stored file's path: %v", err)
	}

	l.must(l.Store.Delete(t.Context(), Bucket, stored.Repository+"/config"))
	if state := l.after(day, backingUp, "fails"); !strings.Contains(state.Failure, "Undo that") {
		t.Errorf("a repository that has lost a file: %+v", state)
	}
}

func TestOldBackupsGoOnlyAfterOneThatIsCompleteAndReadBack(t *testing.T) {
	l := newLaptop(t)
	l.write(contents{"papers/will": "1", "disk/photo": "1"})
	papers, disk := filepath.Join(l.home, "papers"), filepath.Join(l.home, "disk")
	l.change(Change{Add: []string{papers, disk}})
	good := l.after(0, backingUp, checking, pruning).Good
	l.after(23 * time.Hour)

	t.Log("a disk is unplugged")
	l.must(os.Remove(filepath.Join(disk, "photo")))
	verdict := l.after(8*day, backingUp, checking).Verdict(l.time)
	if !verdict.Overdue || !strings.Contains(verdict.Text, disk+" has no files") {
		t.Errorf("%+v", verdict)
	}

	t.Log("all is gone")
	l.must(os.RemoveAll(papers))
	l.after(day, backingUp, "fails")

	t.Log("a file cannot be read, even by root, as its path is too long")
	l.write(contents{"papers/will": "2", "disk/photo": "2"})
	root, err := os.OpenRoot(disk)
	l.must(err)
	defer root.Close()
	long := strings.Repeat("x", 250)
	l.must(root.MkdirAll(strings.Repeat(long+"/", 20), 0o700))
	if state := l.after(day, backingUp, checking); state.Good != good || !strings.Contains(state.Flaw, "cannot be read") {
		t.Errorf("%+v", state)
	}

	l.must(root.RemoveAll(long))
	if verdict := l.after(day, backingUp, checking, pruning).Verdict(l.time); verdict.Overdue || verdict.Flawed {
		t.Errorf("%+v", verdict)
	}
	var complete []bool
	for _, s := range l.snapshots() {
		complete = append(complete, s.Complete)
	}
	if !slices.Equal(complete, []bool{true, false, false, true}) {
		t.Errorf("complete, from the newest back: %v", complete)
	}
}

func TestPruningThinsOutADayUnlessTheSampleIsDamaged(t *testing.T) {
	l := newLaptop(t)
	l.time = time.Date(2025, 3, 5, 9, 0, 0, 0, time.Local)
	l.write(contents{"will": "1"})
	l.change(Change{Add: []string{l.home}, EveryHours: new(1)})
	for range 5 {
		l.time = l.time.Add(time.Hour)
		_, err := l.step(t.Context())
		l.must(err)
	}
	packs, err := l.Store.List(t.Context(), Bucket, object.Query{Prefix: l.State().Repository + "/data/", Max: 1})
	l.must(err)
	pack, err := l.Store.Stat(t.Context(), Bucket, packs.Objects[0].Key)
	l.must(err)
	l.put(pack.Key, strings.Repeat("x", int(pack.Size)))
	l.after(0, checking, "fails")
	_, err = l.Store.Copy(t.Context(), pack, Bucket, "whole", nil)
	l.must(err)
	whole, err := l.Store.Stat(t.Context(), Bucket, "whole")
	l.must(err)
	_, err = l.Store.Copy(t.Context(), whole, Bucket, pack.Key, nil)
	l.must(err)
	l.after(0, checking, pruning)
	if left := l.snapshots(); len(left) > 4 || !left[0].Time.Equal(l.time) {
		t.Errorf("these are left: %+v", left)
	}
}

func TestABackupWaitsForSleepingLaptopsButNotForRoom(t *testing.T) {
	l := newLaptop(t)
	l.write(contents{"will": "1"})
	l.change(Change{Add: []string{l.home}})
	l.hosts.Fail(block.ErrAsleep, block.ErrAsleep)
	go func() {
		for !l.State().Waiting && t.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		l.hosts.Fail(nil, nil)
	}()
	_, err := l.step(t.Context())
	l.must(err)

	l.hosts.Fail(block.ErrAsleep, block.ErrAsleep)
	if all, err := l.List(t.Context()); err != nil || !strings.Contains(all.Failure, "do not answer") {
		t.Errorf("at night the backups are %+v, %v", all, err)
	}
	l.hosts.Fail(nil, block.ErrQuota)
	if state := l.after(day, backingUp, "fails"); !strings.Contains(state.Failure, "no room") {
		t.Errorf("%+v", state)
	}
}

func TestWhatIsDue(t *testing.T) {
	now := time.Now()
	hour := now.Add(-time.Hour)
	for name, c := range map[string]struct {
		Record
		want string
	}{
		"all is done":                {Record{Stored: hour, Checked: hour, Pruned: hour}, ""},
		"after a long sleep":         {Record{Stored: now.Add(-9 * day)}, backingUp},
		"the clock was set back":     {Record{Stored: now.Add(400 * day)}, backingUp},
		"one has failed since":       {Record{Stored: hour, Checked: hour, Unfinished: true}, backingUp},
		"the last was not read back": {Record{Stored: now, Checked: hour}, ""},
	} {
		state := State{Settings: Settings{Folders: []string{"/"}, EveryHours: 24}, Record: c.Record}
		if got := state.next(now); got != c.want {
			t.Errorf("%s: %q, want %q", name, got, c.want)
		}
	}
}

// night is a store whose laptops sleep.
type night struct {
	object.Store
	asked []time.Time
}

func (n *night) Stat(context.Context, string, string) (object.Object, error) {
	n.asked = append(n.asked, time.Now())
	return object.Object{}, object.ErrUnavailable
}

func TestABackupIsTriedAllNightAndAnotherDevicesRecordCountsForNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, folder := new(night), t.TempDir()
		os.WriteFile(filepath.Join(folder, "file"), nil, 0o600)
		c := Config{Dir: t.TempDir(), Store: store, Now: time.Now, Log: slog.New(slog.DiscardHandler)}
		restored := Record{Repository: "another", Stored: time.Now(), Good: time.Now()}
		New(c).save(State{Settings: Settings{Folders: []string{folder}}, Record: restored})
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Hour)
		defer cancel()
		s := New(c)
		s.Run(ctx)
		if tries := len(store.asked); tries < 10 || tries > 20 || time.Since(store.asked[tries-1]) > longestRetry {
			t.Errorf("it tried at %v", store.asked)
		}
		if verdict := s.State().Verdict(time.Now()); !verdict.Overdue {
			t.Errorf("%+v", verdict)
		}
	})
}

func TestAMissingResticIsNamed(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	s := New(Config{Dir: t.TempDir()})
	_, err := s.Change(t.Context(), Change{Add: []string{t.TempDir()}})
	if err == nil || !strings.Contains(err.Error(), "install restic") || len(s.State().Folders) > 0 {
		t.Error(err)
	}
}

func TestTheTopOfABackup(t *testing.T) {
	for want, folders := range map[string][]string{
		"/home/ann":    {"/home/ann/tax", "/home/ann/taxes"},
		"/":            {"/etc", "/home"},
		"/C/Users/Ann": {`C:\Users\Ann`},
	} {
		if got := topOf(folders); got != want {
			t.Errorf("%q, want %q", got, want)
		}
	}
}

func TestAFolderWhoseFilesResticWouldPassOverIsNotCalledComplete(t *testing.T) {
	home, _ := filepath.EvalSymlinks(t.TempDir())
	l := &laptop{t: t, home: home}
	l.write(contents{
		"ann/will": "1", "ann/old/tax/2020": "1", "disk/photos/1.jpg": "1",
		"cache/CACHEDIR.TAG": "Signature: 8a477f597d28d172789f06886806bc55\n", "cache/thesis": "1",
		"odd/CACHEDIR.TAG": "no signature",
	})
	links := map[string]string{"ann/Pictures": "../disk/photos", "ann/Tax": "old/tax", "ann/.tools": "../cache"}
	for link, target := range links {
		l.must(os.Symlink(target, filepath.Join(home, link)))
	}
	paths := func(names string) (whole []string) {
		for name := range strings.FieldsSeq(names) {
			whole = append(whole, filepath.Join(home, name))
		}
		return whole
	}
	for _, c := range []struct{ folders, skipped, flaw string }{
		{"ann", "", "Pictures is only a link"},
		{"ann ann/Pictures", "", ""},
		{"ann disk", "", ""},
		{"ann", "ann/Pictures", ""},
		{"disk cache", "", "cache has no files"},
		{"odd", "", ""},
		{"ann/old/tax", "ann/old", "tax is in one that is left out"},
	} {
		found, err := surveyOf(t.Context(), Settings{Folders: paths(c.folders), Skipped: paths(c.skipped)}, nil)
		l.must(err)
		flaw := found.flaw()
		if !strings.Contains(flaw, c.flaw) || c.flaw == "" && flaw != "" {
			t.Errorf("%+v: %q", c, flaw)
		}
	}
}
