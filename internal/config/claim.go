package config

// A node may live in a directory that has other files too. It replaces and deletes its own files without asking, so it
// takes no directory in which one of their names is in use.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// pageNames are taken by `keyroute open`, before there is a node.
var pageNames = []string{"node.log", "open.html", "control.json"}

// nodeNames are taken by set-up, or by the node that it makes. Add any new file or folder here. blocks is not among
// them, as it may be a disk with other files: the store knows its own there by their names.
var nodeNames = []string{
	File, DeviceFile, MemberFile, S3KeysFile,
	"backup-cache", "backup-late", "backup.json", "code.txt", "cooperative", "disks", "era.key", "fillings.json",
	"found", "habit.json", "index", "kept", "lent", "marks.cbor", "marks.cbor.grants", "marks.cbor.last", "metrics.token", "newcomer", "notices.json",
	"offers.cbor", "peers.json", "peers.json.new", "phones.cbor", "programs", "recovered", "refused-links", "renamings", "repair",
	"rescues.cbor", "roster.cbor", "roster.cbor.new", "s3-cert.pem", "s3-key.pem", "spares", "terms.json", "traffic.json",
	"trust", "unanswered",
	"aws-wide", "meant-changes.json", "revocations-heard.cbor", "waiting", "week.json",
}

// CheckUnused refuses a directory in which another program has a file under a name that a node takes.
// Set-up writes the settings first, so beside those all such files are its own.
func CheckUnused(dir string) error {
	if IsOurs(dir) {
		return nil
	}
	if err := checkPageNames(dir); err != nil {
		return err
	}
	return checkNames(dir, nodeNames)
}

// Claim makes a directory fit for the files of `keyroute open`, unless those would replace another program's.
func Claim(dir string) error {
	if exists(dir, DeviceFile) {
		return nil
	}
	if err := checkPageNames(dir); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return Edit(dir, func() error { return nil })
}

// checkPageNames passes a directory that has the file which Edit leaves, as that has been checked before.
func checkPageNames(dir string) error {
	if exists(dir, editFile) || IsOurs(dir) {
		return nil
	}
	return checkNames(dir, pageNames)
}

func checkNames(dir string, names []string) error {
	for _, name := range names {
		if exists(dir, name) && !isEmptyFolder(filepath.Join(dir, name)) {
			return fmt.Errorf("%s holds a %s that may be another program's, and is left alone: "+
				"choose another directory with --dir", dir, name)
		}
	}
	return nil
}

func exists(dir, name string) bool {
	_, err := os.Lstat(filepath.Join(dir, name))
	return err == nil
}

// isEmptyFolder is also true of the mount point of a new disk.
func isEmptyFolder(path string) bool {
	entries, err := os.ReadDir(path)
	return err == nil && !slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() != "lost+found" })
}
