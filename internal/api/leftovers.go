package api

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/logfile"
	"keyroute.example/keyroute/internal/safefile"
)

// leftovers lists the files that set-up writes after the settings, of those that are there.
func (s directory) leftovers() []string {
	names := []string{
		config.MemberFile, era.FileName, config.S3KeysFile, logfile.Name, logfile.CooperativeFile, CodeFile,
	}
	if s.isSetUp() { // these go last, as the node is whole while it has the second
		names = append(names, config.DeviceFile, nodestate.Name)
	}
	return slices.DeleteFunc(names, func(name string) bool { return !s.has(name) })
}

func (s directory) has(name string) bool {
	_, err := os.Lstat(filepath.Join(s.Dir, name))
	return err == nil
}

// checkFree refuses a directory that holds a node, or another program's file under a name that a node needs.
func (s directory) checkFree() error {
	if s.isSetUp() && !s.isUnprovenRecovery() {
		advice := ""
		if s.has(CodeFile) {
			advice = fmt.Sprintf(" (the code that it printed is in %s)", CodeFile)
		}
		return fmt.Errorf("%s already holds a node, and is left alone%s: for a second node on this machine, "+
			"choose another directory with --dir", s.Dir, advice)
	}
	return config.CheckUnused(s.Dir)
}

// isUnprovenRecovery reports whether the node may be replaced, as its phrase may have been mistyped.
func (s directory) isUnprovenRecovery() bool {
	store, err := ledger.Open(s.Dir)
	if err != nil {
		return false
	}
	defer store.Close()
	return node.IsUnprovenRecovery(s.Dir, store.State())
}

// setAside moves what an earlier set-up left into a folder. It deletes nothing: a node that has lost only its
// device's key looks the same, and its member's key may be the last copy.
func (s directory) setAside() (folder string, _ error) {
	names := s.leftovers()
	if len(names) == 0 {
		return "", nil
	}
	aside, err := os.MkdirTemp(s.Dir, "unfinished-")
	if err != nil {
		return "", err
	}
	for _, name := range names {
		if err := safefile.Rename(filepath.Join(s.Dir, name), filepath.Join(aside, name)); err != nil {
			return "", err
		}
	}
	return aside, safefile.SyncDir(aside)
}
