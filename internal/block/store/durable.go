package store

// A sync that succeeds proves nothing of a file whose earlier sync failed, in this process or another: the system
// then calls its pages clean, and goes on serving them from memory. Only a record in the catalogue shows that a file's
// writer saw its sync succeed, or that of its entry in the journal.
// Any other file is written again, once in each run, before the store vouches for it.

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/mesh/identity"
)

func writeBlock(f io.Writer, b block.Block, member identity.Key) error {
	header := b.Append(nil)
	for _, part := range [][]byte{slices.Concat([]byte(fileMagic), member[:],
		header[:block.HeaderSize]), b.Data, header[block.HeaderSize:]} {
		if _, err := f.Write(part); err != nil {
			return err
		}
	}
	return nil
}

// agrees reports whether the shard is known to have no record of a deleted block.
func (s *shard) agrees() bool { return s.exact.Load() && !s.stale.Load() }

// secure makes a block durable that has just been read and verified.
func (s *Store) secure(b block.Block, member identity.Key) error {
	if n := shardOf(b.Volume); !s.shards[n].synced.Load() {
		if records, _ := s.readCatalogue(n); !slices.ContainsFunc(records,
			func(i Info) bool { return i.Ref == b.Ref }) {
			return s.rewrite(b, member)
		}
	}
	return s.flush(b.Ref, nil)
}

// rewrite writes a file's own bytes over it, which takes no room.
func (s *Store) rewrite(b block.Block, member identity.Key) error {
	return s.flush(b.Ref, func(f *os.File) error { return writeBlock(f, b, member) })
}

// flush makes a block's data and name durable, after write if that is set.
func (s *Store) flush(ref block.Ref, write func(*os.File) error) error {
	f, err := os.OpenFile(s.Path(ref), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	if write != nil {
		err = write(f)
	}
	n := shardOf(ref.Volume)
	err = s.syncAndClose(f, err)
	if err == nil {
		err = safefile.SyncDir(filepath.Dir(f.Name()))
	}
	if err == nil {
		err = s.syncShard(n)
	}
	if err != nil {
		s.shards[n].synced.Store(false)
		s.journal.spoil(ref)
	}
	return err
}

// syncAndClose ends the writing of a file, which has come to err. It closes the file whatever has failed.
func (s *Store) syncAndClose(f *os.File, err error) error {
	if err == nil {
		err = s.sync(f)
	}
	return cmp.Or(err, f.Close())
}
