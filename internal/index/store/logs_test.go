package store

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store/pages"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/mesh/identity"
)

// album is what a test has stored in one partition.
type album struct {
	t      *testing.T
	number uint16
	size   int // of each body's filling
	random *rand.Rand
	items  map[record.Key]record.Item
}

func newAlbum(t *testing.T, number uint16, size int) *album {
	return &album{t: t, number: number, size: size, random: rand.New(rand.NewPCG(uint64(number), 0)), items: map[record.Key]record.Item{}}
}

func (a *album) sixteen() (b [16]byte) {
	copy(b[:], words(a.random.Uint64(), a.random.Uint64()))
	return b
}

// next makes the next record of a name. It names an upload of its own, and is not kept when it loses.
func (a *album) next(name record.Name) record.Item {
	key := record.Key{Bucket: record.BucketID{1}, Name: name}
	stamp := record.Stamp{Counter: a.items[key].Stamp.Counter + 1}
	filling := bytes.Repeat(name[:1], a.size)
	signed := record.Signed{Record: record.Record{Detail: filling, Uploads: [][16]byte{a.sixteen()}}}
	copy(signed.Signature[32:], words(a.random.Uint64()))
	return record.Item{Key: key, Stamp: stamp, Body: codec.Marshal(signed)}
}

func (a *album) fresh(count int) (items []record.Item) {
	for range count {
		items = append(items, a.next(a.sixteen()))
	}
	return items
}

func (a *album) sorted() []record.Item {
	return slices.SortedFunc(maps.Values(a.items), func(x, y record.Item) int { return bytes.Compare(x.Key.Name[:], y.Key.Name[:]) })
}

// store makes one commit. The zero stamp removes a record.
func (a *album) store(s *Store, bulk bool, items ...record.Item) {
	a.t.Helper()
	err := s.Update(a.number, func(tx *Tx) error {
		if !tx.State().Known() {
			tx.SetState(generation(1))
		}
		if bulk {
			tx.Bulk()
		}
		for _, item := range items {
			tx.Replace(item)
		}
		return nil
	})
	if err != nil {
		a.t.Fatal(err)
	}
	for _, item := range items {
		if a.items[item.Key] = item; item.Stamp.IsZero() {
			delete(a.items, item.Key)
		}
	}
}

func uploadOf(item record.Item) [16]byte { return decodeBody(item).Record.Uploads[0] }

// isIn reports whether the store has exactly the album, with each upload counted once. It fails the test if the store
// has something else, and does not call the partition blank.
func (a *album) isIn(s *Store) bool {
	a.t.Helper()
	wrong := 0
	err := s.View(a.number, func(tx *Tx) error {
		if !tx.State().Known() || tx.State().Blank {
			return errors.New("it cannot vote")
		}
		if tx.RangeSum(record.Range{Bucket: record.BucketID{1}}).Count != uint64(len(a.items)) {
			wrong++
		}
		for key, item := range a.items {
			got := tx.Get(key)
			if got.Stamp != item.Stamp || !bytes.Equal(got.Body, item.Body) || tx.TimesNamed(uploadOf(item)) != 1 {
				wrong++
			}
		}
		return nil
	})
	if wrong > 0 {
		a.t.Fatalf("partition %d gives %d wrong answers", a.number, wrong)
	}
	return err == nil
}

// entries counts a table's.
func entries(s *Store, table []byte) (count int) {
	s.View(0, func(tx *Tx) error {
		for range tx.scan(table, nil, nil) {
			count++
		}
		return nil
	})
	return count
}

func logBytes(s *Store) int64 {
	all, _ := Size(s.config.Dir)
	info, _ := os.Stat(s.path())
	return all - info.Size()
}

func copyFolder(t *testing.T, from string) string {
	to := filepath.Join(t.TempDir(), "copy")
	if err := os.CopyFS(to, os.DirFS(from)); err != nil {
		t.Error(err)
	}
	return to
}

func TestARecordTakesLittleOfTheFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, a := open(t, Config{Dir: t.TempDir()}), newAlbum(t, 1, 600)
		defer s.Close()
		const records = 20_000
		for _, item := range a.fresh(records) {
			a.items[item.Key] = item
		}
		for some := range slices.Chunk(a.sorted(), 2000) {
			a.store(s, true, some...)
		}
		if !a.isIn(s) || entries(s, namedTable) > 0 {
			t.Error("the uploads were counted during the copy")
		}
		time.Sleep(time.Minute)
		if !a.isIn(s) || entries(s, uncountedTable) > 0 {
			t.Error("the uploads were not counted after the copy")
		}
		data, _ := os.ReadFile(s.path())
		live := &watchedReader{ReaderAt: bytes.NewReader(data)}
		pages.Walk(live, int64(len(data)), pages.Header{}, func(_, _, _ []byte) error { return nil })
		each := len(live.offsets) * 4096 / records
		if t.Log(each, "bytes a record"); each > 200 {
			t.Fail()
		}
	})
}

func TestUploadsAreCountedExactlyWhileSomeAreOnlyListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, a := open(t, Config{Dir: t.TempDir()}), newAlbum(t, 1, 10)
		defer s.Close()
		first := a.fresh(2 * leastListed)
		twins := slices.Clone(first) // which name the same uploads
		for i := range twins {
			twins[i].Key.Name = a.sixteen()
		}
		expect := func(times int64) {
			t.Helper()
			s.View(1, func(tx *Tx) error {
				if slices.ContainsFunc(first, func(item record.Item) bool { return tx.TimesNamed(uploadOf(item)) != times }) {
					t.Errorf("an upload is not named %d times", times)
				}
				return nil
			})
		}
		removals := func(items []record.Item) (none []record.Item) {
			for _, item := range items {
				none = append(none, record.Item{Key: item.Key})
			}
			return none
		}
		for _, bulk := range []bool{true, false} {
			for _, wait := range []time.Duration{0, time.Minute} {
				a.store(s, true, first...)
				a.store(s, bulk, twins...)
				expect(2)
				a.store(s, bulk, removals(first)...)
				time.Sleep(wait)
				expect(1)
				a.store(s, !bulk, removals(twins)...)
				expect(0)
				a.store(s, true, slices.Concat(first, removals(first))...)
				expect(0)
			}
		}
	})
}

func TestLogsGiveTheRoomOfDeadBodiesBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, a := open(t, Config{Dir: t.TempDir()}), newAlbum(t, 1, 4000)
		defer s.Close()
		a.store(s, false, a.fresh(500)...)
		live := logBytes(s)
		for range 6 {
			for some := range slices.Chunk(a.sorted()[100:], 100) {
				for i, item := range some {
					some[i] = a.next(item.Key.Name)
				}
				a.store(s, false, some...)
			}
		}
		time.Sleep(time.Minute)
		if err := s.Scrub(t.Context()); err != nil || !a.isIn(s) || logBytes(s) > 2*live {
			t.Errorf("%d bytes of bodies take %d: %v", live, logBytes(s), err)
		}
		for s.Status(1).Sum.Count > 0 {
			s.Update(1, func(tx *Tx) error { tx.DropSome(); return nil })
		}
		if left := logBytes(s) + int64(entries(s, tailsTable)+entries(s, logsTable)+entries(s, timesTable)); left > 0 {
			t.Errorf("%d bytes or entries are left", left)
		}
	})
}

func TestAFullLogIsPutInTheOrderOfNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, a := open(t, Config{Dir: t.TempDir()}), newAlbum(t, 1, 1<<20)
		defer s.Close()
		const full = 1<<offsetBits/(1<<20) - 1
		for range full + 2 {
			a.store(s, false, a.fresh(1)...)
		}
		time.Sleep(time.Minute)
		jumps := 0
		s.View(1, func(tx *Tx) error {
			var last spot
			for row := range tx.Rows(record.Range{Bucket: record.BucketID{1}}) {
				if row.place.log != last.log || row.place.offset < last.offset {
					jumps++
				}
				last = row.place
			}
			return nil
		})
		if !a.isIn(s) || jumps > 6 {
			t.Errorf("a walk goes back %d times", jumps)
		}
	})
}

func TestAReaderKeepsALogThatIsEmptiedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, a := open(t, Config{Dir: t.TempDir()}), newAlbum(t, 1, longTail)
		defer s.Close()
		only := a.fresh(1)[0]
		a.store(s, false, only)
		err := s.View(1, func(tx *Tx) error {
			a.store(s, false, record.Item{Key: only.Key})
			time.Sleep(time.Minute)
			if !bytes.Equal(tx.Get(only.Key).Body, only.Body) {
				t.Error("the body has changed")
			}
			return nil
		})
		if a.store(s, false); err != nil || logBytes(s) > 0 {
			t.Error(err, logBytes(s))
		}
	})
}

// The folder is copied when a commit has written its logs and nothing else, and again when it has written everything.
// What a log has beyond its last sync is then cut off or spoilt.
func TestAPowerCutAtAnyCommitLosesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("it opens dozens of copies")
	}
	synctest.Test(t, func(t *testing.T) {
		type cut struct {
			dir     string
			items   map[record.Key]record.Item
			written map[uint32]uint32 // by log; nil if all is synced
		}
		var (
			cuts []cut
			s    *Store
			now  atomic.Uint32
			// What the store holds before the next commit, and after it.
			before, after atomic.Pointer[map[record.Key]record.Item]
		)
		a, dir := newAlbum(t, 1, 3000), t.TempDir()
		now.Store(uint32(level.Checks))
		s = open(t, Config{
			Dir: dir, Boot: 1, Level: func() level.Level { return level.Level(now.Load()) },
			BeforeCommit: func() error {
				c := cut{copyFolder(t, dir), maps.Clone(*before.Load()), map[uint32]uint32{}}
				s.View(0, func(tx *Tx) error {
					for _, l := range tx.allLogs() {
						c.written[l.number] = l.Written
					}
					return nil
				})
				cuts = append(cuts, c)
				return nil
			},
			AfterCommit: func() error {
				cuts = append(cuts, cut{dir: copyFolder(t, dir), items: maps.Clone(*after.Load())})
				return nil
			},
		})
		step := func(bulk bool, items []record.Item, wait time.Duration) {
			next := maps.Clone(a.items)
			for _, item := range items {
				next[item.Key] = item
			}
			before.Store(new(maps.Clone(a.items)))
			after.Store(&next)
			a.store(s, bulk, items...)
			before.Store(&next)
			time.Sleep(wait)
		}
		step(false, a.fresh(200), 0)
		first := len(cuts) // the partition had no state before
		now.Store(uint32(level.Fourth))
		step(false, a.fresh(10), time.Minute) // which converts
		for range 3 {
			step(false, a.fresh(40), 0)
		}
		a.size = 100
		step(true, a.fresh(leastListed), time.Minute)
		a.size = 3000
		for range 2 {
			var again []record.Item
			for _, item := range a.sorted()[20:] {
				again = append(again, a.next(item.Key.Name))
			}
			step(false, again, time.Minute) // which makes logs stale
		}
		s.Close()
		for n, c := range cuts[first:] {
			image := &Store{config: Config{Dir: c.dir}}
			for _, number := range image.logFiles() {
				if data, _ := os.ReadFile(image.logPath(number)); c.written != nil {
					clear(data[c.written[number]:])
					os.WriteFile(image.logPath(number), data[:int(c.written[number])+n%2*(len(data)-int(c.written[number]))], 0o600)
				}
			}
			// The copy's tidemark is another file, which would have it taken for a backup only in the same place.
			s, a.items = open(t, Config{Dir: c.dir, Boot: 2}), c.items
			whole := a.isIn(s)
			a.store(s, false, a.fresh(100)...)
			time.Sleep(time.Minute)
			if err := s.Scrub(t.Context()); err != nil || !whole || !a.isIn(s) || s.rewritten {
				t.Errorf("cut %d of %d: whole: %v; %v", n, len(cuts), whole, err)
			}
			s.Close()
			os.RemoveAll(c.dir)
		}
	})
}

// twoAlbums have a log each, with a tail.
func twoAlbums(t *testing.T, s *Store) (hurt, spared *album) {
	hurt, spared = newAlbum(t, 1, 3000), newAlbum(t, 2, 3000)
	for _, count := range []int{100, 5} {
		hurt.store(s, false, hurt.fresh(count)...)
		spared.store(s, false, spared.fresh(count)...)
	}
	return hurt, spared
}

func TestDamageToALogCostsOnlyItsPartitionAndIsNeverTakenForAbsence(t *testing.T) {
	damages := map[string]func(path string){
		"rot": func(path string) {
			file, _ := os.OpenFile(path, os.O_RDWR, 0)
			defer file.Close()
			flipBit(file, 100_000)
		},
		"cut short": func(path string) { os.Truncate(path, 200_000) },
		"deleted":   func(path string) { os.Remove(path) },
		"unopenable": func(path string) { // as a rotten inode is
			os.Remove(path)
			os.Symlink(path, path)
		},
		"another's": func(path string) {
			other, _ := os.ReadFile(filepath.Join(filepath.Dir(path), logName(2)))
			os.WriteFile(path, other, 0o600)
		},
	}
	for name, damage := range damages {
		for _, finder := range []string{"a start", "a reader", "the scrub"} {
			t.Run(name+", "+finder, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					config := Config{Dir: t.TempDir(), Boot: 1}
					s := open(t, config)
					hurt, spared := twoAlbums(t, s)
					damage(s.logPath(1))
					if finder == "a start" {
						s.Close()
						s = open(t, config)
						if short := name == "cut short" || name == "deleted" || name == "unopenable"; short && !s.Status(1).Blank {
							t.Error("the seat counts")
						}
					}
					defer s.Close()
					if finder == "a reader" {
						hurt.isIn(s)
					} else {
						s.Scrub(t.Context())
					}
					time.Sleep(time.Minute)
					st := s.Status(1)
					if !st.Blank || st.Sum.Count < 5 || name == "rot" && st.Sum.Count != 104 || !spared.isIn(s) || s.Failure() != nil {
						t.Fatalf("blank: %v, with %d records; %v", st.Blank, st.Sum.Count, s.Failure())
					}
					hurt.store(s, false, hurt.sorted()...)
					s.View(1, func(tx *Tx) error {
						if !tx.HasRegained(s.Losses()[1]) {
							t.Error("the seat cannot tell that it has its records back")
						}
						return nil
					})
				})
			})
		}
	}
}

func TestRotInADeadBodyCostsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, a := open(t, Config{Dir: t.TempDir()}), newAlbum(t, 1, 3000)
		defer s.Close()
		items := a.fresh(100)
		a.store(s, false, items...)
		a.store(s, false, record.Item{Key: items[0].Key})
		file, _ := os.OpenFile(s.logPath(1), os.O_RDWR, 0)
		flipBit(file, 100)
		file.Close()
		s.Scrub(t.Context())
		time.Sleep(time.Minute)
		if !a.isIn(s) || s.rewritten || slices.Contains(s.logFiles(), 1) {
			t.Errorf("mended: %v; logs %v", s.rewritten, s.logFiles())
		}
	})
}

// A backup may hold the file and the logs as they were at different times.
func TestAFolderThatIsRestoredInPartGivesNoWrongAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		type backup struct {
			dir   string
			items map[record.Key]record.Item
		}
		var backups []backup
		s, a := open(t, Config{Dir: t.TempDir(), Boot: 1}), newAlbum(t, 1, 3000)
		for round := range 5 {
			items := a.fresh(100)
			for _, item := range a.sorted()[:round*75] {
				items = append(items, a.next(item.Key.Name))
			}
			a.store(s, false, items...)
			time.Sleep(time.Minute)
			backups = append(backups, backup{copyFolder(t, s.config.Dir), maps.Clone(a.items)})
		}
		s.Close()
		for i, file := range backups {
			for j, logs := range backups {
				dir := copyFolder(t, file.dir)
				err := errors.Join(os.RemoveAll(filepath.Join(dir, LogsName)), os.CopyFS(filepath.Join(dir, LogsName), os.DirFS(filepath.Join(logs.dir, LogsName))))
				s, a.items = open(t, Config{Dir: dir, Boot: 2}), maps.Clone(file.items)
				whole := a.isIn(s)
				if err != nil || s.Failure() != nil || i == j && !whole || j < i && whole {
					t.Errorf("file %d with logs %d: whole: %v; %v, %v", i, j, whole, err, s.Failure())
				}
				a.store(s, false, a.fresh(100)...)
				if err := s.Scrub(t.Context()); err != nil || a.isIn(s) != whole {
					t.Errorf("file %d with logs %d, after more writes: %v", i, j, err)
				}
				s.Close()
			}
		}
	})
}

func TestBodiesStayInTheFileWhileNoLogCanBeWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, a := open(t, Config{Dir: t.TempDir()}), newAlbum(t, 1, 3000)
		defer s.Close()
		os.WriteFile(s.logsDir(), nil, 0o600) // in the folder's way
		a.store(s, false, a.fresh(200)...)
		if !a.isIn(s) || s.Failure() != nil {
			t.Fatal(s.Failure())
		}
		os.Remove(s.logsDir())
		time.Sleep(refusalGap)
		if a.store(s, false, a.fresh(1)...); !a.isIn(s) || entries(s, tailsTable) > 0 {
			t.Error("the tail has stayed")
		}
	})
}

func TestAnEarlierReleasesFileIsConvertedWhileItServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var onTrial atomic.Bool
		config, a := Config{Dir: t.TempDir(), Boot: 1, BeforeCommit: func() error { time.Sleep(50 * time.Millisecond); return nil }}, newAlbum(t, 1, 3000)
		earlier := config
		earlier.Level = func() level.Level { return level.Checks }
		s := open(t, earlier)
		for range 4 {
			a.store(s, true, a.fresh(500)...)
		}
		s.Close()
		onTrial.Store(true)
		config.OnTrial = onTrial.Load
		s = open(t, config)
		defer s.Close()
		a.store(s, true, a.fresh(500)...)
		time.Sleep(time.Minute)
		var stored []byte
		s.View(0, func(tx *Tx) error { stored = tx.Note(string(formatKey)); return nil })
		if stored[0] != formatWithoutLogs || entries(s, logsTable)+entries(s, uncountedTable) > 0 {
			t.Fatal("the earlier release cannot come back")
		}
		before, _ := os.Stat(s.path())
		onTrial.Store(false)
		a.store(s, false)
		time.Sleep(tidyDelay)
		writes := 0
		for ; entries(s, unconvertedTable) > 0; writes++ {
			a.store(s, false, a.next(a.sorted()[a.random.IntN(len(a.items))].Key.Name))
		}
		time.Sleep(5 * time.Minute)
		after, _ := os.Stat(s.path())
		if !a.isIn(s) || writes < 3 || after.Size() > before.Size()/3 {
			t.Errorf("beside %d writes, the file went from %d to %d bytes", writes, before.Size(), after.Size())
		}
	})
}

func TestASearchForChangesReadsFewRowsAndMissesNone(t *testing.T) {
	s, a := open(t, Config{Dir: t.TempDir()}), newAlbum(t, 1, 0)
	defer s.Close()
	const since = 1_800_000_000_500
	dated := func(count int, taken, dissent int64) (items []record.Item) {
		for range count {
			r := record.Record{Entry: record.Entry{Name: a.sixteen(), Stamp: record.Stamp{Counter: 1}}, Uploads: [][16]byte{a.sixteen()}}
			r.Taken, r.Dissent = taken, dissent
			item, _ := record.Sign(identity.FromSeed([32]byte{}), record.Bucket{}, r, 1, nil)
			items = append(items, item)
		}
		return items
	}
	changed := slices.Concat(dated(5, since+1, 0), dated(2, since-60_000, 60_001), dated(2, since+1, -60_000), dated(1, 1, math.MaxInt64))
	a.store(s, false, changed...)
	a.store(s, false, dated(2000, since-2000, 0)...)
	s.View(1, func(tx *Tx) error {
		rows := slices.Collect(tx.RowsAfter(record.Bucket{}.ID(), record.Name{}, since))
		read := len(rows)
		if rows = slices.DeleteFunc(rows, func(r Row) bool { return !r.MayFollow(since) }); len(rows) != len(changed) || read > 50 {
			t.Errorf("it read %d rows, and found %d", read, len(rows))
		}
		return nil
	})
}

// People and programs that free a disk take such names for diaries, and so do lists of what to leave out of a backup.
func TestDeletingLogFilesCostsNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{Dir: t.TempDir()}
		s, a := open(t, config), newAlbum(t, 1, 2000)
		a.store(s, false, a.fresh(200)...)
		if s.Close(); logBytes(s) == 0 {
			t.Fatal("no body has left the file")
		}
		for _, pattern := range []string{"log", "logs", "*.log", "*/*.log"} {
			paths, _ := filepath.Glob(filepath.Join(config.Dir, pattern))
			for _, path := range paths {
				os.RemoveAll(path)
			}
		}
		s = open(t, config)
		defer s.Close()
		if !a.isIn(s) {
			t.Error("records are lost")
		}
	})
}
