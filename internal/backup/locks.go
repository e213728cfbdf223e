package backup

// `restic unlock` tests whether a lock's process lives by sending it SIGHUP. After a reboot that number may be any
// program's, so the node never runs it. It removes the locks of a crash by itself.

import (
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/internal/object"
	"keyroute.example/keyroute/internal/safefile"
)

// lockLife is restic's own rule. One that runs replaces its lock every five minutes.
const lockLife = 30 * time.Minute

// ownLocks is a folder with an empty file for each lock that this node's restic may have stored and not removed.
type ownLocks string

func (s *Service) ownLocks() ownLocks { return ownLocks(filepath.Join(s.cache(), "own-locks")) }

func (l ownLocks) file(key string) string { return filepath.Join(string(l), path.Base(key)) }

// note comes before the lock is stored. If it fails, a crash only delays the next backup by the lockLife.
func (l ownLocks) note(key string) {
	if os.MkdirAll(string(l), 0o700) == nil {
		_ = safefile.Write(l.file(key), nil, 0o600)
	}
}

func (l ownLocks) forget(key string) { _ = os.Remove(l.file(key)) } // it may be there, or not

func (l ownLocks) has(key string) bool {
	_, err := os.Lstat(l.file(key))
	return err == nil
}

// unlock removes this node's own locks, and any that have not been renewed. The caller holds working, so no restic of
// this run has one. A restic that has outlived an earlier run has lost its port, and can do nothing more.
func (s *Service) unlock(ctx context.Context) error {
	own := s.ownLocks()
	var stale []string
	err := s.eachStored(ctx, s.State().Repository+"/locks/", func(lock object.Summary) {
		if own.has(lock.Key) || s.now().Sub(lock.Modified) > lockLife {
			stale = append(stale, lock.Key)
		}
	})
	for _, key := range stale {
		if failure := s.Store.Delete(ctx, Bucket, key); failure != nil {
			err = errors.Join(err, failure)
			continue
		}
		own.forget(key)
	}
	return err
}
