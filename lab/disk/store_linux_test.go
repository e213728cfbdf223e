package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/mesh/identity"
)

// shelf is a block store on a laptop's disk.
type shelf struct {
	*store.Store
	disk *Disk
	made int
}

func newShelf(t testing.TB) *shelf {
	if os.Geteuid() != 0 {
		t.Skip("mounting needs root")
	}
	dir := filepath.Join(t.TempDir(), "disk")
	fixture.Must(t, os.Mkdir(dir, 0o700))
	d, err := Mount(t.Context(), dir, Laptop)
	fixture.Must(t, err)
	s := &shelf{disk: d}
	s.open(t)
	t.Cleanup(func() { s.Close(); d.Close() })
	return s
}

func (s *shelf) open(t testing.TB) {
	var err error
	s.Store, err = store.Open(store.Config{Dir: s.disk.dir + "/blocks", Capacity: size})
	fixture.Must(t, err)
}

// next makes a block in one of 82 volumes, as a host has.
func (s *shelf) next(length int) block.Block {
	s.made++
	writer := fixture.SecretOf("writer")
	key := block.UploadKeyOf(writer.Key(), fixture.SecretOf(s.made))
	ref := block.Ref{ID: block.ID{Upload: key.ID}, Volume: block.Volume(s.made % 82 * (layout.Volumes / 82))}
	return key.Sign(writer, ref, 1, fixture.RandomBytes(s.made, length))
}

// put stores so many new blocks at once.
func (s *shelf) put(t testing.TB, together, length int) (blocks []block.Block) {
	for range together {
		blocks = append(blocks, s.next(length))
	}
	var putting sync.WaitGroup
	for _, b := range blocks {
		putting.Go(func() {
			if err := s.PutAwaited(b, identity.Key{}); err != nil {
				t.Error(err)
			}
		})
	}
	putting.Wait()
	return blocks
}

func (s *shelf) measure(b *testing.B, each func()) {
	s.Close() // which empties the journal
	s.open(b)
	time.Sleep(time.Second)
	fixture.Must(b, s.disk.Sync())
	s.disk.SetSlow(true)
	defer s.disk.SetSlow(false)
	before := s.disk.Work()
	for b.Loop() {
		each()
	}
	work := s.disk.Work().Since(before)
	b.ReportMetric(float64(work.Seeks)/float64(b.N), "seeks/op")
	b.ReportMetric(float64(work.Flushes)/float64(b.N), "flushes/op")
}

func BenchmarkStorePut(b *testing.B) {
	for _, c := range []struct {
		earlier, together int
	}{{1, 1}, {82, 1}, {82, 8}} {
		b.Run(fmt.Sprintf("earlier=%d,together=%d", c.earlier, c.together), func(b *testing.B) {
			s := newShelf(b)
			s.put(b, c.earlier, 140e3)
			time.Sleep(time.Second / 2) // for the journal to be made
			s.measure(b, func() { s.put(b, c.together, 140e3) })
		})
	}
}

func BenchmarkStoreRead(b *testing.B) {
	for _, c := range []struct{ size, offset, length int }{
		{140e3, 0, 140e3}, {140e3, 64 << 10, 64 << 10}, {block.MaxSize, 384 << 10, 384 << 10}, {140e3, 0, 0}, {block.MaxSize, 0, 0},
	} {
		b.Run(fmt.Sprintf("size=%d,offset=%d,length=%d", c.size, c.offset, c.length), func(b *testing.B) {
			s := newShelf(b)
			blocks, n := s.put(b, 2, c.size), 0
			s.measure(b, func() {
				n++
				s.disk.Forget("", time.Now())
				var err error
				if c.length == 0 { // whole, and verified
					_, err = s.Get(blocks[n%2].Ref)
				} else {
					err = s.ReadAt(blocks[n%2].Ref, make([]byte, c.length), c.offset)
				}
				fixture.Must(b, err)
			})
		})
	}
}

func TestABlockTakesOneSeekEachWayAndOutlastsAPowerCut(t *testing.T) {
	s := newShelf(t)
	cost := func(f func()) Work {
		s.disk.SetSlow(true)
		defer s.disk.SetSlow(false)
		before := s.disk.Work()
		f()
		return s.disk.Work().Since(before)
	}
	// The first has the journal made, and the file system has work of its own now and then.
	var blocks []block.Block
	for work := (Work{}); work.Seeks != 1 || work.Flushes != 1; {
		if len(blocks) == 20 {
			t.Fatalf("a put takes %+v", work)
		}
		work = cost(func() { blocks = append(blocks, s.put(t, 1, 140e3)...) })
	}
	blocks = append(blocks, s.put(t, 16, 140e3)...)
	fixture.Must(t, Halt(s.disk.dir))
	s.Close()
	fixture.Must(t, s.disk.Cool())
	s.open(t)
	s.Close()
	fewest := int64(100)
	for _, b := range blocks {
		s.disk.Forget("", time.Now())
		work := cost(func() {
			_, err := s.Get(b.Ref)
			fixture.Must(t, err)
		})
		fewest = min(fewest, work.Seeks)
	}
	if fewest > 1 {
		t.Errorf("a whole block takes %d seeks to read", fewest)
	}
}
