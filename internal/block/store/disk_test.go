package store

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/fixture"
)

func TestWhatIsLostFromTheDiskNoLongerCounts(t *testing.T) {
	for name, c := range map[string]struct {
		lose func(*Store) string
		left int64
	}{
		"a folder":    {func(s *Store) string { return s.shardDir(0) }, 0},
		"a catalogue": {func(s *Store) string { return s.cataloguePath(0) }, 1},
	} {
		s, b := openStore(t, t.TempDir(), Footprint(100)), fixture.TestBlock(0, 100)
		fixture.Must(t, s.Put(b, fixture.Alice.Key()))
		fixture.Must(t, os.RemoveAll(c.lose(s)))
		refsOf(t, s)
		if taken := s.Room(fixture.Alice.Key()).Taken; s.Usage().Blocks != c.left || taken != c.left*Footprint(100) {
			t.Errorf("without %s: %+v, and the member is charged %d", name, s.Usage(), taken)
		}
		fixture.Must(t, s.Put(b, fixture.Alice.Key()))
	}
}

func TestRebuildingACatalogueKeepsTheGoodChunksOfAShortFile(t *testing.T) {
	s, b := openStore(t, t.TempDir(), 1<<30), fixture.TestBlock(0, 3*block.ChunkSize)
	fixture.Must(t, s.Put(b, fixture.Alice.Key()))
	fixture.Must(t, os.Truncate(s.Path(b.Ref), int64(prefixSize+2*block.ChunkSize)))
	fixture.Must(t, os.Remove(s.cataloguePath(0)))
	if refs := refsOf(t, s); len(refs) > 0 || len(s.Unlisted()) != 1 || !s.Has(b.Ref, 2*block.ChunkSize) {
		t.Errorf("lists %v and leaves out %d; the file is kept: %v", refs, s.Unlisted(), s.Has(b.Ref, 0))
	}
}

// A file in its place stands for a disk too full to make the directory.
func TestAStoreThatCouldNotPrepareItsDiskRecovers(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "blocks")
	fixture.Must(t, os.WriteFile(dir, nil, 0o600))
	s, b := openStore(t, dir, 1<<30), fixture.TestBlock(0, 100)
	if <-s.swept; s.prove() == nil {
		t.Fatal("it passes its proof with no directory")
	}
	fixture.Must(t, os.Remove(dir))
	fixture.Must(t, s.prove())
	fixture.Must(t, s.Put(b, fixture.Alice.Key()))
	fixture.Must(t, os.Remove(s.scratch()))
	fixture.Must(t, s.prove())
	fixture.Must(t, s.Put(fixture.TestBlock(1, 100), fixture.Alice.Key()))
}

func TestADiskFromBeforeMarksGetsOne(t *testing.T) {
	dir, notes := filepath.Join(t.TempDir(), "blocks"), t.TempDir()
	fixture.Must(t, openStore(t, dir, 1<<30).Put(fixture.TestBlock(0, 100), fixture.Alice.Key()))
	inSight := func() error {
		s, err := Open(Config{Dir: dir, Disks: notes})
		fixture.Must(t, err)
		defer s.Close()
		return s.InSight()
	}
	fixture.Must(t, inSight())
	if fixture.Must(t, os.Rename(dir, dir+".away")); inSight() == nil {
		t.Error("an empty directory passes for the disk")
	}
	fixture.Must(t, os.RemoveAll(dir))
	fixture.Must(t, os.Rename(dir+".away", dir))
	fixture.Must(t, inSight())
}

func TestAnExpendableStoreOutlivesItsDirectory(t *testing.T) {
	s, err := Open(Config{Dir: filepath.Join(t.TempDir(), "spares"), Capacity: Footprint(100), Expendable: true})
	fixture.Must(t, err)
	defer s.Close()
	for n := range 2 {
		fixture.Must(t, s.Put(fixture.TestBlock(n, 100), fixture.Alice.Key()))
		fixture.Must(t, os.RemoveAll(s.dir))
		if refs := refsOf(t, s); len(refs) > 0 || s.Usage().Blocks > 0 {
			t.Fatalf("lists %v, and counts %+v", refs, s.Usage())
		}
	}
}

// After a failed fsync the kernel calls the pages clean, so the next one writes nothing unless they have been written again.
func TestAFileWhoseSyncFailedIsNotVouchedFor(t *testing.T) {
	failing, longAgo := false, time.Unix(1e9, 0)
	s, err := Open(Config{Dir: t.TempDir(), Capacity: 1 << 20, Sync: func(f *os.File) error {
		if failing {
			return &os.PathError{Op: "sync", Err: syscall.EIO}
		}
		return nil
	}})
	fixture.Must(t, err)
	defer s.Close()
	<-s.swept
	b := fixture.TestBlock(0, 100)
	fixture.Must(t, s.Put(b, fixture.Alice.Key()))
	fixture.Must(t, os.Truncate(s.cataloguePath(0), 0)) // as if its writer had been killed before the sync
	fixture.Must(t, os.Chtimes(s.Path(b.Ref), longAgo, longAgo))
	if failing = true; s.Confirm(b.Header) == nil {
		t.Fatal("the failure went unnoticed")
	}
	failing = false
	err = s.Confirm(b.Header)
	if info, _ := os.Stat(s.Path(b.Ref)); err == nil && info.ModTime().Equal(longAgo) {
		t.Error("it vouches for bytes that may never have reached the disk")
	}
}

// The writer may have seen its sync fail, and been killed before it removed the file. The next run then meets no error.
func TestAFileThatAnEarlierRunLeftUnrecordedIsWrittenAgain(t *testing.T) {
	b, longAgo := fixture.TestBlock(0, 100), time.Unix(1e9, 0)
	for name, vouch := range map[string]func(*Store) error{
		"a proof":   func(s *Store) error { return s.Confirm(b.Header) },
		"a receipt": func(s *Store) error { return s.Put(b, fixture.Alice.Key()) },
		"a listing": func(s *Store) error { _, err := s.List(b.Volume); return err },
	} {
		for _, recorded := range []bool{false, true} {
			s := openStore(t, t.TempDir(), 1<<20)
			fixture.Must(t, s.Put(b, fixture.Alice.Key()))
			fixture.Must(t, s.Close())
			if !recorded {
				fixture.Must(t, os.Truncate(s.cataloguePath(0), 0))
			}
			fixture.Must(t, os.Chtimes(s.Path(b.Ref), longAgo, longAgo))
			s, rewrites := countRewrites(t, s.dir, longAgo)
			fixture.Must(t, vouch(s))
			if _, err := s.Get(b.Ref); err != nil || (rewrites.Load() == 0) != recorded {
				t.Errorf("%s, with a record (%v): written %d times; %v", name, recorded, rewrites.Load(), err)
			}
		}
	}
}

// countRewrites opens a store whose files all date from one time, and counts the syncs of files that have been written since.
func countRewrites(t *testing.T, dir string, written time.Time) (*Store, *atomic.Int32) {
	rewrites := new(atomic.Int32)
	s, err := Open(Config{Dir: dir, Capacity: 1 << 20, Sync: func(f *os.File) error {
		info, err := f.Stat()
		if err == nil && !info.ModTime().Equal(written) {
			rewrites.Add(1)
		}
		return err
	}})
	fixture.Must(t, err)
	t.Cleanup(func() { s.Close() })
	return s, rewrites
}

// A directory in its place stands for a disk too full for a catalogue. Only old blocks are collected, to make room.
func TestBlocksThatCannotBeCataloguedAreWrittenOnceAndKeepTheirAge(t *testing.T) {
	s, longAgo := openStore(t, t.TempDir(), 1<<20), time.Unix(1e9, 0)
	good, rotten := fixture.TestBlock(0, 100), fixture.TestBlock(1, 2*block.ChunkSize)
	fixture.Must(t, errors.Join(s.Put(good, fixture.Alice.Key()), s.Put(rotten, fixture.Alice.Key()), s.Close()))
	fixture.Must(t, errors.Join(os.Chtimes(s.Path(good.Ref), longAgo, longAgo), os.Truncate(s.Path(rotten.Ref), int64(prefixSize+block.ChunkSize))))
	fixture.Must(t, errors.Join(os.Remove(s.cataloguePath(0)), os.Mkdir(s.cataloguePath(0), 0o700)))
	s, rewrites := countRewrites(t, s.dir, longAgo)
	for range 3 {
		held, err := s.List(good.Volume)
		if err != nil || len(held) != 1 || len(s.Unlisted()) != 1 || !held[0].Stored.Equal(longAgo) || rewrites.Load() != 1 {
			t.Fatalf("lists %+v, after %d writes; %v", held, rewrites.Load(), err)
		}
	}
}

func TestTheRecordOfADeletedBlockCoversNoUnsyncedFile(t *testing.T) {
	b, unsynced := fixture.TestBlock(0, 100), false
	var s *Store
	s, err := Open(Config{Dir: t.TempDir(), Capacity: 1 << 20, Sync: func(f *os.File) error {
		unsynced = unsynced && f.Name() == s.Path(b.Ref)
		return nil
	}})
	fixture.Must(t, err)
	defer s.Close()
	<-s.swept
	fixture.Must(t, s.Put(b, fixture.Alice.Key()))
	fixture.Must(t, s.Delete(b.Ref))
	unsynced = true
	if fixture.Must(t, s.Put(b, fixture.Alice.Key())); unsynced {
		t.Error("the file had its name, and so a record, before it was synced")
	}
}

func TestADiskThatIsAbsentWhenMarksBeginIsMissed(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "blocks")
	old := openStore(t, dir, 1<<30)
	fixture.Must(t, old.Put(fixture.TestBlock(0, 100), fixture.Alice.Key()))
	fixture.Must(t, old.Close())
	fixture.Must(t, os.Rename(dir, dir+".away"))
	s, err := Open(Config{Dir: dir, Disks: filepath.Join(t.TempDir(), "disks"), RanBefore: true})
	fixture.Must(t, err)
	defer s.Close()
	if s.InSight() == nil {
		t.Error("an empty directory passes for the disk")
	}
	fixture.Must(t, os.RemoveAll(dir))
	fixture.Must(t, os.Rename(dir+".away", dir))
	fixture.Must(t, s.InSight())
}

func TestADiskThatNeverHeldABlockIsNotMissed(t *testing.T) {
	cfg := Config{Dir: filepath.Join(t.TempDir(), "blocks"), Disks: filepath.Join(t.TempDir(), "disks")}
	for _, cfg.RanBefore = range []bool{false, true} {
		s, err := Open(cfg)
		fixture.Must(t, err)
		fixture.Must(t, s.InSight())
		fixture.Must(t, s.Close())
		fixture.Must(t, os.RemoveAll(cfg.Dir))
	}
}

func TestAStartLeavesOtherFilesOnItsDiskAlone(t *testing.T) {
	dir := t.TempDir()
	users := filepath.Join(dir, scratchName, "2026")
	fixture.Must(t, os.Mkdir(filepath.Dir(users), 0o700))
	fixture.Must(t, os.WriteFile(users, nil, 0o600))
	<-openStore(t, dir, 1<<30).swept
	_, err := os.Stat(users)
	fixture.Must(t, err)
}
