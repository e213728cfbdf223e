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
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
)

var seeds = flag.Uint64("seeds", 12, "how many random histories to play")

const sector, testReserve = 512, 256 << 10

// memoryDisk loses any of the sectors that have not been synced, when its power is cut or a sync fails.
type memoryDisk struct {
	fs.FileInfo
	random *rand.Rand
	before func(operation string) error // may be nil
	room   int                          // if set, the file cannot grow past it

	mu             sync.Mutex
	cached, stored []byte
	dirty          []int
	written        int // bytes
	seeks          int // runs of sectors that syncs have written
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
	if d.room > 0 && int(at)+len(p) > d.room {
		p, err = p[:max(d.room-int(at), 0)], syscall.ENOSPC
	}
	if len(p) == 0 {
		return 0, err
	}
	d.written += len(p)
	d.cached = append(d.cached, make([]byte, max(int(at)+len(p)-len(d.cached), 0))...)
	d.stored = append(d.stored, make([]byte, max(len(d.cached)-len(d.stored), 0))...)
	for i := 0; i < len(p); i += sector {
		d.dirty = append(d.dirty, int(at)+i)
	}
	return copy(d.cached[at:], p), err
}

// Truncate may outlast a power cut although nothing has been synced since, or may not.
func (d *memoryDisk) Truncate(size int64) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.cached = d.cached[:size]
	d.dirty = slices.DeleteFunc(d.dirty, func(at int) bool { return at >= int(size) })
	if d.random == nil || d.random.IntN(2) == 0 {
		d.stored = d.stored[:size]
	}
	return nil
}

func (d *memoryDisk) Sync() error {
	err := d.begin("sync")
	d.settle(err == nil)
	return err
}

func (d *memoryDisk) settle(all bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	sectors := slices.Sorted(slices.Values(d.dirty))
	for i, at := range sectors {
		if i == 0 || at > sectors[i-1]+sector {
			d.seeks++
		}
	}
	for _, at := range d.dirty {
		if all || d.random.IntN(2) == 0 {
			copy(d.stored[at:at+sector], d.cached[at:])
		}
	}
	d.dirty = nil
}

func (d *memoryDisk) cutPower() {
	d.settle(false)
	d.cached = append(d.cached[:0], d.stored...)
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
	w := &walker{file: d, header: h, earlier: earlierList, seen: make([]bool, h.end), visit: func(table, key, value []byte) error {
		found[string(table)+string(key)] = string(value)
		return nil
	}}
	w.node(w.page(h.list), &span{}, 0)
	if w.freeList(); w.damage != nil || !maps.Equal(found, m) || slices.Contains(w.seen[2:], false) {
		t.Fatalf("%d entries of %d, first lost page %d; %v", len(found), len(m), slices.Index(w.seen[2:], false), w.damage)
	}
}

func mustOpen(t *testing.T, d *memoryDisk) *File {
	t.Helper()
	f, err := open("", d, Options{Sign: Sign{[]byte("table"), []byte("key"), []byte("value")}, Earlier: earlierList, Reserve: testReserve})
	if err != nil {
		t.Fatal(err)
	}
	return f
}

// earlierList is like that of format 3: a page of another kind, with a count and the numbers.
func earlierList(p []byte) (free []uint64, _ error) {
	for i := range order.Uint64(p[headerSize:]) {
		free = append(free, order.Uint64(p[headerSize+8+8*i:]))
	}
	return free, nil
}

// writeEarlier fills a disk with tables of any size, and with free pages that are all in one list.
func writeEarlier(t *testing.T, d *memoryDisk, m model) {
	f := mustOpen(t, d)
	for round := range 12 {
		tx := f.Write()
		edit(t, d.random, tx, m, round%4 != 3)
		if _, err := tx.Commit(); err != nil {
			t.Fatal(err)
		}
		tx.Show()
	}
	f = mustOpen(t, d)
	h, free := f.shown.Header, f.space.free
	for _, r := range f.shown.log.pages {
		free.add(r)
	}
	list := order.AppendUint64(make([]byte, headerSize), free.count)
	for n := range h.end {
		if free.has(n) {
			list = order.AppendUint64(list, n)
		}
	}
	more := uint64(len(list)+checksumSize-1) / h.pageSize
	p := append(page(list), make(page, (more+1)*h.pageSize-uint64(len(list)))...)
	h.free = h.end | 1<<32
	order.PutUint64(p, h.free)
	order.PutUint32(p[12:], uint32(more))
	p.seal()
	_, err := d.WriteAt(p, int64(h.end*h.pageSize))
	h.end += more + 1
	if _, headerErr := f.writeHeader(h); err != nil || headerErr != nil {
		t.Fatal(err, headerErr)
	}
}

// The disk has no room for the file to grow, and the power fails at each step of the first commit.
func TestAnEarlierListIsReplacedInOneStepAndWithNoRoom(t *testing.T) {
	for step := 0; ; step++ {
		d, m := &memoryDisk{random: rand.New(rand.NewPCG(1, 0))}, model{}
		writeEarlier(t, d, m)
		h, _ := latestHeader(d)
		d.room = int(h.end * h.pageSize)
		d.cached, d.stored, d.random = d.cached[:d.room], d.stored[:d.room], rand.New(rand.NewPCG(uint64(step), 1))
		f, left := mustOpen(t, d), step
		d.before = func(string) error {
			if left--; left < 0 {
				return syscall.EIO
			}
			return nil
		}
		_, err := f.Write().Commit()
		d.before = nil
		d.cutPower()
		mustOpen(t, d)
		expectSound(t, d, m)
		if err == nil {
			break
		} else if step > 20 {
			t.Fatal(err)
		}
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
		writeEarlier(t, d, shown)
	}
	f, readers := mustOpen(t, d), map[*Tx]model{}
	var sweep Sweep
	for round := range 150 {
		tx, next := f.Write(), maps.Clone(shown)
		for range random.IntN(4) {
			edit(t, random, tx, next, round%75 < 45)
		}
		for steps := random.IntN(2) * random.IntN(10); steps > 0; steps-- {
			if sweep.Done {
				sweep = Sweep{}
			}
			if err := tx.Sweep(&sweep); err != nil {
				t.Fatal(err)
			}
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

// scattered has many thousands of free pages, no two of them together.
func scattered(t *testing.T) (*File, *memoryDisk) {
	const keys = 20_000
	d := &memoryDisk{}
	f := mustOpen(t, d)
	for _, value := range [][]byte{make([]byte, 3000), nil} {
		commit(t, f, func(set func(int, []byte)) {
			for key := range keys {
				if value != nil || key%2 == 0 {
					set(key, value)
				}
			}
		})
	}
	return f, d
}

// smallCommits returns the pages that each writes, on average.
func smallCommits(t *testing.T, f *File, d *memoryDisk, commits int) int {
	before := d.written
	for n := range commits {
		commit(t, f, func(set func(int, []byte)) { set(1+2*(n%10), make([]byte, 3000)) })
	}
	return (d.written - before) / commits / int(f.shown.pageSize)
}

func TestACommitCostsWhatItChangesHoweverMuchIsFree(t *testing.T) {
	f, d := scattered(t)
	smallCommits(t, f, d, 50) // which fill the reserve
	// Three levels of the tree, the list of tables, the log, the header, and a share of starting the log again.
	if pages := smallCommits(t, f, d, 500); pages > 7 {
		t.Errorf("a commit writes %d pages", pages)
	}
}

func TestALongReadHoldsOnlyThePagesOfItsOwnCommit(t *testing.T) {
	d := &memoryDisk{}
	f := mustOpen(t, d)
	smallCommits(t, f, d, 20)
	reader, before := f.Read(), d.Size()
	saw := contents(t, reader)
	smallCommits(t, f, d, 2000)
	if d.Size() > before+200<<10 || !maps.Equal(contents(t, reader), saw) {
		t.Errorf("the file has grown from %d to %d bytes, or the reader sees a change", before, d.Size())
	}
}

func TestASweepShrinksAScatteredFileOnAFullDisk(t *testing.T) {
	f, d := scattered(t)
	commit(t, f, func(set func(int, []byte)) { set(1e5, make([]byte, 50_000)) }) // it finds a run only at the end
	d.room = int(d.Size())
	reader := f.Read()
	want := contents(t, reader)
	reader.End()
	for passes := 0; f.Sparse(); passes++ {
		if passes == 2 {
			t.Fatalf("the file had %d bytes, and has %d", d.room, d.Size())
		}
		var sweep Sweep
		for left := CommitsAfterSweep; left > 0; {
			tx := f.Write()
			if sweep.Done {
				left--
			} else if err := tx.Sweep(&sweep); err != nil {
				t.Fatal(err)
			}
			if _, err := tx.Commit(); err != nil {
				t.Fatal(err)
			}
			tx.Show()
		}
	}
	if d.Size() > int64(d.room)*7/10 { // half, and the slack and the reserve
		t.Errorf("the file had %d bytes, and has %d", d.room, d.Size())
	}
	expectSound(t, d, want)
}

func TestCommitsGoOnInTheReserveOnceOthersHaveFilledTheDisk(t *testing.T) {
	d := &memoryDisk{}
	f := mustOpen(t, d)
	d.room = int(d.Size())
	added := 0
	for ; !f.Cramped() && !t.Failed(); added += 1000 {
		commit(t, f, func(set func(int, []byte)) { set(added/1000, make([]byte, 1000)) })
	}
	if added < testReserve/8 {
		t.Errorf("it is cramped after %d bytes", added)
	}
	f = mustOpen(t, d)
	smallCommits(t, f, d, 1) // there is still room
	d.room = 0
	smallCommits(t, f, d, 1)
	if f.Cramped() {
		t.Error("it is cramped on a disk with room")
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
