package pages

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	bolt "go.etcd.io/bbolt"
)

var seeds = flag.Uint64("seeds", 12, "how many random histories to play")

const sector = 512

// memoryDisk loses any of the sectors that have not been synced, when its power is cut or a sync fails.
type memoryDisk struct {
	fs.FileInfo
	random *rand.Rand
	before func(operation string) error // may be nil

	mu             sync.Mutex
	cached, stored []byte
	dirty          []int
}

func (d *memoryDisk) Stat() (fs.FileInfo, error) { return d, nil }
func (d *memoryDisk) Size() int64                { return int64(len(d.cached)) }
func (d *memoryDisk) Close() error               { return nil }

func (d *memoryDisk) begin(operation string) error {
	if d.before == nil {
		return nil
	}
	return d.before(operation)
}

func (d *memoryDisk) ReadAt(p []byte, at int64) (int, error) {
	if err := d.begin("read"); err != nil {
		return 0, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if int(at)+len(p) > len(d.cached) {
		return 0, io.EOF
	}
	return copy(p, d.cached[at:]), nil
}

func (d *memoryDisk) WriteAt(p []byte, at int64) (int, error) {
	err := d.begin("write")
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil {
		p = p[:d.random.IntN(2)*sector]
	}
	more := make([]byte, max(int(at)+len(p)-len(d.cached), 0))
	d.cached, d.stored = append(d.cached, more...), append(d.stored, more...)
	for i := 0; i < len(p); i += sector {
		d.dirty = append(d.dirty, int(at)+i)
	}
	return copy(d.cached[at:], p), err
}

func (d *memoryDisk) Sync() error {
	err := d.begin("sync")
	d.settle(err == nil)
	return err
}

func (d *memoryDisk) settle(all bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, at := range d.dirty {
		if all || d.random.IntN(2) == 0 {
			copy(d.stored[at:at+sector], d.cached[at:])
		}
	}
	d.dirty = nil
}

func (d *memoryDisk) cutPower() {
	d.settle(false)
	copy(d.cached, d.stored)
}

// model is what the tables should hold, by a table's one-letter name followed by the key.
type model map[string]string

var testTables = []string{"a", "b", "c"}

// Long keys make trees deep.
func testKey(n int) string { return fmt.Sprintf("%05d%*s", n, n%5*60, "") }

func contents(t *testing.T, tx *Tx) model {
	t.Helper()
	found, last := model{}, ""
	for _, table := range testTables {
		c, err := tx.Seek([]byte(table), nil)
		for ; err == nil && c.Key != nil; err = c.Next() {
			if table+string(c.Key) <= last {
				t.Fatalf("%q follows %q", c.Key, last)
			}
			last = table + string(c.Key)
			found[last] = string(c.Value)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return found
}

// edit makes random changes to both, and checks reads between them.
func edit(t *testing.T, random *rand.Rand, tx *Tx, m model, growing bool) {
	keys, table := 1<<(4+random.IntN(9)), testTables[random.IntN(len(testTables))]
	key := func(n int) string { return testKey(n % keys) }
	set := func(key string, value []byte) {
		if err := tx.Set([]byte(table), []byte(key), value); err != nil {
			t.Fatal(err)
		} else if m[table+key] = string(value); value == nil {
			delete(m, table+key)
		}
	}
	if random.IntN(3) == 0 {
		tx.Pack([]byte(table))
	}
	start, step := random.IntN(keys), 1+random.IntN(2)*random.IntN(keys)
	for i := range 1 << random.IntN(9) {
		var value []byte
		if growing != (random.IntN(10) == 0) {
			value = bytes.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(1<<random.IntN(15)))
		}
		set(key(start+i*step), value)
		other := key(random.IntN(keys))
		if got, err := tx.Get([]byte(table), []byte(other)); err != nil || string(got) != m[table+other] {
			t.Fatalf("%q has %d bytes, and not %d; %v", other, len(got), len(m[table+other]), err)
		}
	}
	if growing {
		return
	}
	from, kept := key(start)[:random.IntN(6)], 2+random.IntN(200)
	wanted := slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(k string) bool { return k[:1] != table || k[1:] < from })
	c, err := tx.Seek([]byte(table), []byte(from))
	for i, want := range wanted[:min(len(wanted), 1<<random.IntN(12))] {
		if err != nil || string(c.Key) != want[1:] {
			t.Fatalf("a cursor that deletes is at %q, and not %q; %v", c.Key, want[1:], err)
		} else if (i+1)%kept != 0 {
			set(want[1:], nil)
		}
		err = c.Next()
	}
}

// expectSound walks the file, which must hold exactly the model, and have no page that is neither in use nor free.
func expectSound(t *testing.T, d *memoryDisk, m model) {
	t.Helper()
	found := model{}
	h, _ := latestHeader(d)
	w := &walker{file: d, header: h, seen: make([]bool, h.end), visit: func(table, key, value []byte) error {
		found[string(table)+string(key)] = string(value)
		return nil
	}}
	w.node(w.page(h.list), &span{}, 0)
	if w.freeList(w.page(h.free)); w.damage != nil || !maps.Equal(found, m) || slices.Contains(w.seen[2:], false) {
		t.Fatalf("%d entries of %d, first lost page %d; %v", len(found), len(m), slices.Index(w.seen[2:], false), w.damage)
	}
}

func mustOpen(t *testing.T, d *memoryDisk) *File {
	t.Helper()
	f, err := open("", d, Options{Sign: Sign{[]byte("table"), []byte("key"), []byte("value")}, Whole: func(_, _, _ []byte) bool { return true }})
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// writeWithBbolt fills a disk with tables of any size, and with free pages.
func writeWithBbolt(t *testing.T, d *memoryDisk, m model) {
	path := filepath.Join(t.TempDir(), "file")
	db, err := bolt.Open(path, 0o600, &bolt.Options{NoSync: true})
	for i := 0; i < 12 && err == nil; i++ {
		err = db.Update(func(tx *bolt.Tx) error {
			table := testTables[i%len(testTables)]
			bucket, err := tx.CreateBucketIfNotExists([]byte(table))
			for n := d.random.IntN(1 << d.random.IntN(11)); n > 0 && err == nil; n-- {
				key := testKey(d.random.IntN(2000))
				m[table+key] = strings.Repeat("v", 1+d.random.IntN(1<<d.random.IntN(14)))
				if err = bucket.Put([]byte(key), []byte(m[table+key])); n%4 == 0 {
					key = testKey(d.random.IntN(2000))
					delete(m, table+key)
					err = errors.Join(err, bucket.Delete([]byte(key)))
				}
			}
			return err
		})
	}
	if err = errors.Join(err, db.Close()); err == nil {
		d.cached, err = os.ReadFile(path)
		d.stored = bytes.Clone(d.cached)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestTablesMatchAModelThroughFailuresKillsAndPowerCuts(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { play(t, rand.New(rand.NewPCG(seed, 0))) })
	}
}

func play(t *testing.T, random *rand.Rand) {
	d, shown := &memoryDisk{random: random}, model{}
	if random.IntN(2) == 0 {
		writeWithBbolt(t, d, shown)
	}
	f, readers := mustOpen(t, d), map[*Tx]model{}
	for round := range 150 {
		tx, next := f.Write(), maps.Clone(shown)
		for range random.IntN(4) {
			edit(t, random, tx, next, round%75 < 45)
		}
		if random.IntN(10) == 0 {
			continue // it is dropped
		}
		if failing, left := []string{"write", "sync"}[random.IntN(2)], random.IntN(2); random.IntN(4) == 0 {
			if failing == "write" {
				left = random.IntN(20)
			}
			d.before = func(operation string) error {
				if operation == failing {
					if left--; left == -1 {
						return syscall.EIO
					}
				}
				return nil
			}
		}
		doubtful, err := tx.Commit()
		if d.before = nil; err == nil {
			tx.Show()
			shown = next
		}
		for reader, saw := range readers {
			if random.IntN(4) == 0 {
				if reader.Uncached = true; !maps.Equal(contents(t, reader), saw) {
					t.Fatalf("round %d: a reader sees a later commit", round)
				}
				reader.End()
				delete(readers, reader)
			}
		}
		if doubtful || random.IntN(12) == 0 {
			if clear(readers); random.IntN(2) == 0 {
				d.cutPower()
			}
			f = mustOpen(t, d)
			reader := f.Read()
			if doubtful && maps.Equal(contents(t, reader), next) {
				shown = next
			}
			readers[reader] = shown
			d.cutPower() // what a run has seen stays
		} else if random.IntN(4) == 0 {
			readers[f.Read()] = shown
		}
		if round%5 == 0 {
			expectSound(t, d, shown)
		}
	}
}

func commit(t *testing.T, f *File, change func(set func(key int, value []byte))) {
	tx := f.Write()
	change(func(key int, value []byte) {
		if err := tx.Set([]byte("a"), fmt.Appendf(nil, "%06d", key), value); err != nil {
			t.Error(err)
		}
	})
	if _, err := tx.Commit(); err != nil {
		t.Error(err)
	}
	tx.Show()
}

func TestPagesAreUsedAgainAndSparseOnesJoined(t *testing.T) {
	d := &memoryDisk{}
	f, first := mustOpen(t, d), int64(0)
	for round := range 20 {
		for _, value := range [][]byte{make([]byte, 100), nil} {
			commit(t, f, func(set func(int, []byte)) {
				for i := range 5000 {
					if value != nil || i%500 != 0 {
						set(round*5000+i, value)
					}
				}
			})
		}
		if round == 0 {
			first = d.Size()
		}
	}
	if d.Size() > first*5/4 {
		t.Errorf("the file has grown from %d to %d bytes", first, d.Size())
	}
}

func TestACallThatHangsHoldsNobodyElseUp(t *testing.T) {
	for _, hung := range []string{"read", "write", "sync"} {
		synctest.Test(t, func(t *testing.T) {
			d, stuck := &memoryDisk{}, make(chan struct{})
			f := mustOpen(t, d)
			commit(t, f, func(set func(int, []byte)) { set(1, []byte("old")) })
			d.before = func(operation string) error {
				if operation == hung {
					<-stuck
				}
				return nil
			}
			go commit(t, f, func(set func(int, []byte)) { set(1, []byte("new")) })
			synctest.Wait()
			d.before = nil
			reader := f.Read()
			if err := reader.Check(); err != nil || contents(t, reader)["a000001"] != "old" {
				t.Errorf("beside a hung %s: %v, %v", hung, contents(t, reader), err)
			}
			close(stuck)
		})
	}
}

func TestReadersBesideAWriterMeetNoFalseDamage(t *testing.T) {
	const keys, rounds = 200, 200
	f := mustOpen(t, &memoryDisk{})
	var group sync.WaitGroup
	for range 3 {
		group.Go(func() {
			for round := byte(0); round < rounds; {
				tx := f.Read()
				checked := tx.Check()
				first, err := tx.Get([]byte("a"), []byte("000000"))
				last, lastErr := tx.Get([]byte("a"), fmt.Appendf(nil, "%06d", keys-1))
				if tx.End(); errors.Join(checked, err, lastErr) != nil || !bytes.Equal(first, last) {
					t.Error(first, last, checked, err, lastErr)
					return
				} else if first != nil {
					round = first[0]
				}
			}
		})
	}
	for round := range byte(rounds) {
		commit(t, f, func(set func(int, []byte)) {
			for key := range keys {
				set(key, bytes.Repeat([]byte{round + 1}, 100))
			}
		})
	}
	group.Wait()
}
