package node

import (
	"context"
	"errors"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/roster/logfile"
	"keyroute.example/keyroute/internal/wake"
)

// FileCheckEvery is how soon a running node notices that a restore has replaced or deleted one of its files.
const FileCheckEvery = 2 * time.Second

// KeepFiles puts the identity, keys, roster and settings of the node in dir out of reach of a restored backup. The
// caller holds the directory's lock.
func KeepFiles(dir string) error {
	err := nodestate.Begin(dir, config.DeviceFile, config.MemberFile, era.FileName, logfile.Name, logfile.CooperativeFile,
		nodestate.FollowingFile)
	if err != nil {
		return err
	}
	return config.AcceptSettings(dir)
}

// keepFiles is KeepFiles at a node's start. A host whose disk is full must still serve, so a failure is only logged.
func (n *Node) keepFiles() {
	if err := KeepFiles(n.Dir); err != nil {
		n.Log.Warn("a restored backup could replace this node's keys, as it cannot write to its directory",
			"error", err)
	}
	n.files = nodestate.In(n.Dir).Remember(logfile.Name)
}

// mendFiles undoes what a restore does to the node's directory, until ctx ends.
func (n *Node) mendFiles(ctx context.Context) error {
	failing, told := false, 0
	mend := func() {
		// Without settings nothing has been restored: somebody is deleting the node, and its keys must not come back.
		if !config.IsThere(n.Dir) {
			return
		}
		err := errors.Join(n.files.Mend(), n.Roster.SaveIfDeleted(), config.KeepS3Keys(n.Dir),
			config.KeepSettings(n.Dir))
		if err != nil && !failing {
			n.Log.Warn("could not check this node's keys and roster on its disk", "error", err)
		}
		failing = err != nil
		waiting := config.WaitingFiles(n.Dir)
		for _, file := range waiting[min(told, len(waiting)):] {
			n.Log.Warn("a file has been set aside, as a restore may have put it back; `keyroute doctor` says more",
				"file", file.Name)
		}
		told = len(waiting)
	}
	for going := true; going; going = wake.After(ctx, FileCheckEvery) {
		mend()
	}
	// A restart often follows a restore at once, and the node's memory may then hold the only copy of its keys.
	mend()
	return nil
}
