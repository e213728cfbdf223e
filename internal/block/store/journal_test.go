package store

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
	"keyroute.example/keyroute/mesh/identity"
)

// journalled is a store that has a journal, on a disk that counts its syncs.
type journalled struct {
	*Store
	t                        *testing.T
	made                     int
	ofJournal, ofFiles       atomic.Int32
	failsJournal, failsFiles atomic.Bool
}

func withJournal(t *testing.T, test func(*journalled)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := &journalled{t: t}
		s.Store = s.open(t.TempDir())
		s.put(1, 1000)
		synctest.Wait()
		s.ofJournal.Store(0)
		s.ofFiles.Store(0)
		test(s)
	})
}

func (s *journalled) open(dir string) *Store {
	opened, err := Open(Config{Dir: dir, Capacity: 1 << 30, Sync: func(f *os.File) error {
		count, fails := &s.ofFiles, &s.failsFiles
		if strings.Contains(f.Name(), journalPrefix) {
			count, fails = &s.ofJournal, &s.failsJournal
		}
		if fails.Load() {
			return errors.New("the sync fails")
		}
		count.Add(1)
		return nil
	}})
	fixture.Must(s.t, err)
	s.t.Cleanup(func() { opened.Close() })
	synctest.Wait()
	return opened
}

func numbered(n int, generation uint64, size int) block.Block {
	writer := fixture.SecretOf("writer")
	key := block.UploadKeyOf(writer.Key(), fixture.SecretOf(n))
	ref := block.Ref{ID: block.ID{Upload: key.ID}, Volume: block.Volume(n % 3 * volumesPerShard)}
	return key.Sign(writer, ref, generation, fixture.RandomBytes(n, size))
}

func (s *journalled) put(n, size int) (blocks []block.Block) {
	s.t.Helper()
	for range n {
		s.made++
		blocks = append(blocks, numbered(s.made, 1, size))
		fixture.Must(s.t, s.PutAwaited(blocks[len(blocks)-1], identity.Key{7}))
	}
	return blocks
}

// image is the disk as a power cut may leave it, with the files of these blocks lost, empty or zeroed.
func (s *journalled) image(unsynced ...block.Block) string {
	dir := s.t.TempDir()
	fixture.Must(s.t, os.CopyFS(dir, os.DirFS(s.dir)))
	for i, b := range unsynced {
		path := filepath.Join(dir, strings.TrimPrefix(s.Path(b.Ref), s.dir))
		fixture.Must(s.t, os.Remove(path))
		if i%3 > 0 {
			fixture.Must(s.t, os.WriteFile(path, make([]byte, (i%3-1)*b.Size), 0o600))
		}
	}
	return dir
}

func (s *journalled) wantIn(other *Store, blocks ...block.Block) {
	s.t.Helper()
	for _, b := range blocks {
		got, err := other.Get(b.Ref)
		if err != nil || got.Header != b.Header || !bytes.Equal(got.Data, b.Data) {
			s.t.Fatalf("%v reads as generation %d, %v", b.Ref, got.Generation, err)
		}
	}
}

func TestAnAwaitedBlockTakesOneSyncAndOutlastsAPowerCut(t *testing.T) {
	withJournal(t, func(s *journalled) {
		blocks := s.put(6, 20_000)
		if s.ofJournal.Load() != 6 || s.ofFiles.Load() != 0 {
			s.t.Errorf("%d syncs of the journal, and %d of files", s.ofJournal.Load(), s.ofFiles.Load())
		}
		after := s.open(s.image(blocks...))
		s.wantIn(after, blocks...)
		if got, want := after.Room(identity.Key{7}), s.Room(identity.Key{7}); got != want {
			s.t.Errorf("the room is %+v, and was %+v", got, want)
		}
		s.ofFiles.Store(0)
		time.Sleep(checkpointAfter + time.Second)
		if s.ofFiles.Load() != 6 {
			s.t.Errorf("the checkpoint has synced %d files of 6", s.ofFiles.Load())
		}
	})
}

func TestATornEntryHidesNoLaterOne(t *testing.T) {
	withJournal(t, func(s *journalled) {
		blocks := s.put(3, 20_000)
		f, err := os.OpenFile(s.journal.path, os.O_WRONLY, 0)
		fixture.Must(s.t, err)
		_, err = f.WriteAt(make([]byte, pageSize), pageSize)
		fixture.Must(s.t, errors.Join(err, f.Close()))
		s.wantIn(s.open(s.image(blocks...)), blocks[1:]...)
	})
}

func TestTheJournalUndoesNoLaterChange(t *testing.T) {
	withJournal(t, func(s *journalled) {
		deleted := s.put(1, 1000)[0]
		fixture.Must(s.t, s.Delete(deleted.Ref))
		if s.open(s.image()).Has(deleted.Ref, 0) {
			s.t.Error("a deleted block is back after a crash")
		}
		s.put(1, 1000)
		old, err := os.ReadFile(s.journal.path)
		fixture.Must(s.t, err)
		renewed := numbered(s.made, 2, 1000)
		fixture.Must(s.t, s.PutAwaited(renewed, identity.Key{}))
		later := s.put(2, 1000)
		for _, name := range []string{"0", "z"} { // a backup's journal has come to lie beside it
			dir := s.image(later...)
			fixture.Must(s.t, os.WriteFile(filepath.Join(dir, journalPrefix+name), old, 0o600))
			s.wantIn(s.open(dir), append(later, renewed)...)
		}
	})
}

func TestNoFailedSyncIsTakenForOneThatWorked(t *testing.T) {
	withJournal(t, func(s *journalled) {
		blocks := s.put(3, 20_000)
		s.failsFiles.Store(true)
		time.Sleep(3*checkpointAfter + time.Second) // so that none is under way
		image := s.image(blocks...)

		s.failsJournal.Store(true)
		if s.PutAwaited(numbered(100, 1, 1000), identity.Key{}) == nil {
			s.t.Error("a block is acknowledged though no sync works")
		}
		s.failsFiles.Store(false)
		s.put(1, 1000)
		if s.ofFiles.Load() != 1 {
			s.t.Error("a block's file is not synced though the journal fails")
		}
		s.failsJournal.Store(false)
		s.wantIn(s.open(image), blocks...)
	})
}

func TestEveryBlockIsSyncedThoughTheJournalFills(t *testing.T) {
	withJournal(t, func(s *journalled) {
		blocks := s.put(30, 300_000)
		time.Sleep(2 * checkpointAfter)
		s.wantIn(s.Store, blocks...)
		info, err := os.Stat(s.journal.path)
		if err != nil || info.Size() != leastJournal || s.ofFiles.Load() != 30 {
			s.t.Errorf("%d files of 30 are synced, and the journal is %v, %v", s.ofFiles.Load(), info, err)
		}
	})
}

func TestTheJournalOfADiskThatIsPluggedInLateIsReplayed(t *testing.T) {
	withJournal(t, func(s *journalled) {
		blocks := s.put(3, 20_000)
		disk, mountPoint := s.image(blocks...), s.t.TempDir()
		late := s.open(mountPoint)
		fixture.Must(s.t, errors.Join(os.RemoveAll(mountPoint), os.Rename(disk, mountPoint)))
		fixture.Must(s.t, late.InSight())
		synctest.Wait()
		s.wantIn(late, blocks...)
	})
}

func TestABlockKeepsItsTimeThroughAPowerCut(t *testing.T) {
	withJournal(t, func(s *journalled) {
		stored := time.Now()
		blocks := s.put(3, 20_000)
		image := s.image(blocks...)
		time.Sleep(time.Hour)
		after := s.open(image)
		s.wantIn(after, blocks...)
		for _, b := range blocks {
			info, err := os.Stat(after.Path(b.Ref)) // which dates a block that the catalogue has lost
			fixture.Must(s.t, err)
			if !info.ModTime().Equal(stored) {
				s.t.Errorf("%v is dated %v, and came at %v", b.Ref, info.ModTime(), stored)
			}
		}
	})
}
