package api

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/node"
	"keyroute.example/keyroute/internal/phrase"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/internal/s3"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// CodeFile keeps the code that set-up showed, for whoever has closed the window.
	CodeFile = node.CodeFile
	// ownListen differs from a host's port, so that one machine can be both.
	ownListen = ":7474"
	ownS3     = "127.0.0.1:7476"
)

// directory is a node's directory that is being set up.
type directory struct {
	Dir string
}

// contents is what a new directory is to hold.
type contents struct {
	config      config.Config
	device      identity.Secret
	phrase      *phrase.Phrase // nil on a donated laptop
	isNew       bool           // the phrase has just been made
	cooperative roster.Hash    // zero for a founder
	code        string
	admission   *statement.Motion // by an approved invitation
}

// MayBeSetUp reports whether a directory holds no node, or one whose phrase may have been mistyped.
func MayBeSetUp(dir string) bool {
	s := directory{Dir: dir}
	return !s.isSetUp() || s.isUnprovenRecovery()
}

// IsSetUp reports whether a directory holds a node.
func IsSetUp(dir string) bool { return directory{Dir: dir}.isSetUp() }

func (s directory) isSetUp() bool {
	_, err := config.DeviceSecret(s.Dir)
	return !errors.Is(err, fs.ErrNotExist)
}

// write returns the folder to which it has moved the files of an earlier set-up, if there were any.
func (s directory) write(l contents) (aside string, err error) {
	if err := os.MkdirAll(s.Dir, 0o700); err != nil {
		return "", err
	}
	err = config.EditStopped(s.Dir, func() (err error) {
		if err := s.checkFree(); err != nil { // another command may have been quicker
			return err
		}
		aside, err = s.setAside()
		if err != nil {
			return err
		}
		return s.writeFiles(l)
	})
	return aside, err
}

// writeFiles saves the device's key last: until then, the command can simply be run again.
func (s directory) writeFiles(l contents) error {
	if err := config.Save(s.Dir, l.config); err != nil {
		return err
	}
	if l.phrase != nil {
		if err := s.writeOwn(l); err != nil {
			return err
		}
	} else if l.cooperative != (roster.Hash{}) {
		if err := s.startRoster(l.cooperative, nil); err != nil {
			return err
		}
	}
	if l.code != "" {
		if err := safefile.Write(filepath.Join(s.Dir, CodeFile), []byte(l.code+"\n"), 0o600); err != nil {
			return err
		}
	}
	if err := config.SaveDeviceSecret(s.Dir, l.device); err != nil {
		return err
	}
	if err := node.KeepFiles(s.Dir); err != nil || !l.config.S3TLS {
		return err
	}
	// Clients can be given the certificate before the node has run.
	_, err := s3.TLSConfig(s.Dir, l.config.S3Hosts()...)
	return err
}

func (s directory) writeOwn(l contents) error {
	if err := config.SaveMemberSecret(s.Dir, l.phrase.Member()); err != nil {
		return err
	}
	if err := config.SaveS3Keys(s.Dir, []config.S3Key{config.NewS3Key(defaultKey)}); err != nil {
		return err
	}
	node.GiveSetUpWord(l.device.Key())
	if l.cooperative == (roster.Hash{}) {
		return nil // a founder, whose roster begins with the charter
	}
	origin := node.RecoveredFile
	if l.isNew {
		origin = node.NewcomerFile
	}
	if err := safefile.Write(filepath.Join(s.Dir, origin), nil, 0o600); err != nil {
		return err
	}
	offer := statement.NewOffer(l.cooperative, l.device, l.phrase.Member().Key(), l.config.Name, 0)
	statements := []statement.Statement{statement.NewClaim(l.cooperative, l.phrase.Recovery(), offer, roster.HomeID{})}
	if l.admission != nil {
		statements = append(statements, statement.Statement{Motion: l.admission})
	}
	return s.startRoster(l.cooperative, nil, statements...)
}

func (s directory) attach(cooperative roster.Hash, charter *statement.Charter, peers []string) error {
	if _, err := config.Load(s.Dir); err != nil {
		return err
	}
	err := config.EditStopped(s.Dir, func() error { return s.startRoster(cooperative, charter) })
	if errors.Is(err, config.ErrRunning) {
		err = s.startRoster(cooperative, nil) // it has one, so this only checks whose it is
	}
	if err != nil {
		return err
	}
	_, err = config.Change(s.Dir, func(c *config.Config) {
		for _, peer := range peers {
			if !slices.Contains(c.Peers, peer) {
				c.Peers = append(c.Peers, peer)
			}
		}
	})
	return err
}

func (s directory) startRoster(
	cooperative roster.Hash, charter *statement.Charter, statements ...statement.Statement,
) error {
	store, err := ledger.Create(s.Dir, cooperative, charter)
	if err != nil {
		return err
	}
	defer store.Close()
	if len(statements) == 0 {
		return nil
	}
	return store.Add(statements...)
}
