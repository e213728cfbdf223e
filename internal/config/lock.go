package config

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

const (
	// LockFile is locked by the node that runs in a directory, from before it reads anything until it has written its
	// last.
	LockFile = "lock"
	// editFile is locked by a command for as long as it reads and rewrites a file.
	editFile = "edit.lock"

	editWait, editPoll = 2 * time.Minute, 10 * time.Millisecond
)

// ErrRunning means that a node has the directory, though it may be starting or stopping.
var ErrRunning = errors.New("a node is already running")

func lockEdits(dir string) (*flock.Flock, error) {
	ctx, cancel := context.WithTimeout(context.Background(), editWait)
	defer cancel()
	lock := flock.New(filepath.Join(dir, editFile))
	_, err := lock.TryLockContext(ctx, editPoll)
	if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("another command is changing %s, and has not finished in %v", dir, editWait)
	}
	return lock, err
}

// Edit runs change while no other command changes the directory, and no node starts in it. It must not wait for a user.
func Edit(dir string, change func() error) error {
	lock, err := lockEdits(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	return change()
}

// EditStopped is Edit for the files that a running node alone may write. It returns ErrRunning if there is one.
func EditStopped(dir string, change func() error) error {
	return Edit(dir, func() error {
		release, err := occupy(dir)
		if err != nil {
			return err
		}
		return errors.Join(change(), release())
	})
}

// Occupy takes a directory for a node, once any command that is changing it has finished.
func Occupy(dir string) (release func() error, _ error) {
	// A full or read-only disk may refuse a new file. The node must start all the same, and its own lock keeps it safe.
	lock, _ := lockEdits(dir)
	defer lock.Close()
	return occupy(dir)
}

func occupy(dir string) (release func() error, _ error) {
	running := fmt.Errorf("%w in %s", ErrRunning, dir)
	lock := flock.New(filepath.Join(dir, LockFile))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, running
	}
	// A restore can replace that file, which earlier releases go by. So the directory is locked too, where it can be.
	whole := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	if locked, err := whole.TryLock(); err == nil && !locked {
		return nil, errors.Join(running, lock.Close())
	}
	return func() error { return errors.Join(whole.Close(), lock.Close()) }, nil
}

// Change edits a node's settings, and returns the result.
func Change(dir string, edit func(*Config)) (c Config, err error) {
	if _, err := load(dir, edit); err != nil { // leave no lock file where there is no node
		return c, err
	}
	err = Edit(dir, func() (err error) {
		if c, err = load(dir, edit); err != nil {
			return err
		}
		return Save(dir, c)
	})
	return c, err
}
