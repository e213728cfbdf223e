package safefile

import "golang.org/x/sys/unix"

func renameExclusively(from, to string) error { return unix.RenamexNp(from, to, unix.RENAME_EXCL) }
