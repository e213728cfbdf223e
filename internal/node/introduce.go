package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/era"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/logfile"
	"keyroute.example/keyroute/internal/wake"
)

const introduceWait, introducePoll = 15 * time.Second, 20 * time.Millisecond

// Introduce shows a device that has just been set up from the phrase to its peers, so that it can be revoked, and gives
// it the era that they know as the present one. It changes no other file, and asks nothing of the router or the local
// network.
func Introduce(ctx context.Context, dir string, p phrase.Phrase) (err error) {
	scratch, err := os.MkdirTemp(dir, ".introduce-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	n := &Node{Dir: scratch, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}
	defer n.Close()
	if err := n.standInFor(dir); err != nil {
		return err
	}
	if err := n.connect(); err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithTimeout(ctx, introduceWait)
	defer cancel()
	running.Go(func() { _ = n.gossip.Run(ctx) }) // it ends with ctx
	for !n.Roster.State().Known() {
		if err := n.gossip.Refusal(); err != nil {
			return err
		}
		if !wake.After(ctx, introducePoll) {
			return errors.New("no node of the ticket answered, or none knows this phrase's member")
		}
	}
	return config.EditStopped(dir, func() error { return n.eras.Recover(p) })
}

// standInFor loads the keys of another directory, and a copy of its roster.
func (n *Node) standInFor(dir string) (err error) {
	if n.Config, err = config.Load(dir); err != nil {
		return err
	}
	host, _, _ := net.SplitHostPort(n.Config.Listen) // Load has checked it
	n.Config.Listen = net.JoinHostPort(host, "0")
	n.Config.PortMapping = false
	n.Config.LANDiscovery = false
	n.Config.NoSpray = true
	if n.Secret, err = config.DeviceSecret(dir); err != nil {
		return err
	}
	member, err := config.MemberSecret(dir)
	if err != nil {
		return err
	}
	file, err := nodestate.In(dir).Read(logfile.Name)
	if err == nil {
		err = os.WriteFile(filepath.Join(n.Dir, logfile.Name), file, 0o600)
	}
	if err != nil {
		return err
	}
	if n.Roster, err = ledger.Open(n.Dir); err != nil {
		return err
	}
	n.closers = append(n.closers, func() error { n.Roster.Close(); return nil })
	n.eras, err = era.Open(dir, n.Secret, member, n.Roster)
	return err
}

// CodeFile keeps the code that set-up showed, for whoever has closed the window.
const CodeFile = "code.txt"

var errUnknownPhrase = errors.New("the cooperative knows no member with the phrase that this device was given. " +
	"One of its words may be wrong, or it may be for another cooperative. Stop this node, and run " +
	"`keyroute recover` again")

// IsUnprovenRecovery reports whether a directory was set up from a phrase that no cooperative has recognised yet. One
// wrong word in 256 passes the phrase's checksum. Such a device has never been able to store anything.
func IsUnprovenRecovery(dir string, state *ledger.State) bool {
	lacks := func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return errors.Is(err, fs.ErrNotExist)
	}
	if state.Known() || !lacks(CodeFile) || !lacks(NewcomerFile) {
		return false
	}
	_, err := config.MemberSecret(dir)
	return err == nil
}
