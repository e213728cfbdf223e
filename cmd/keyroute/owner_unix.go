//go:build unix

package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// AfterApply makes a command that root runs on somebody's node go on as that person. Otherwise it would leave files
// that the node cannot read.
func (f dirFlag) AfterApply() error {
	if os.Geteuid() != 0 {
		return nil
	}
	user, group := ownerOf(f.Dir)
	if user == 0 {
		return nil
	}
	err := errors.Join(syscall.Setgroups(nil), syscall.Setgid(group), syscall.Setuid(user))
	if err != nil {
		return fmt.Errorf("%s belongs to user %d, so run this as that user: %w", f.Dir, user, err)
	}
	return nil
}

// AfterApply keeps root's rights, which a service of the whole system needs. The node drops them itself.
func (serviceFlags) AfterApply() error { return nil }

// ownerOf returns the owner of the files at the top of a directory. That is root if root has any of them,
// as when the node itself has been running as root.
func ownerOf(dir string) (user, group int) {
	entries, _ := os.ReadDir(dir) // the command says what is wrong with it
	for _, entry := range entries {
		var file syscall.Stat_t
		if syscall.Lstat(filepath.Join(dir, entry.Name()), &file) != nil {
			continue // the node has just renamed it
		}
		if entry.IsDir() { // a disk that is mounted here belongs to root, and so does its lost+found
			continue
		}
		if file.Uid == 0 {
			return 0, 0
		}
		user, group = int(file.Uid), int(file.Gid)
	}
	return user, group
}
