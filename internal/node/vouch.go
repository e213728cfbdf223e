package node

// A disk image leaves no sign at home, so any start may have brought back a key or a phone that was removed. They therefore
// count only once somebody has vouched for the directory: the laptops, which have its last choices, or its owner.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/kept"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// setUpWord is how long set-up counts as its owner's word. A rescue often begins on a new device, with no catalog to ask.
	setUpWord = 10 * time.Minute
	// catalogFile is among the kept files. It names the catalog that this device has last heard from.
	catalogFile = "choices-catalog"
)

// AwaitKeys returns nil once the device's S3 keys and phones count. It waits a little for that.
func (n *Node) AwaitKeys(ctx context.Context) error {
	if !n.choices.isVouched() {
		wake.Signal(n.choices.wanted)
		wake.AfterOr(ctx, choicesWait, n.choices.vouched)
	}
	if !n.choices.isVouched() {
		return config.ErrUnvouched
	}
	return nil
}

func (k *choiceKeeper) isVouched() bool {
	select {
	case <-k.vouched:
		return true
	default:
		return false
	}
}

// awaitS3Keys lets a device that is shut out go on to say so.
func (n *Node) awaitS3Keys() error {
	if n.whyRefused() != nil {
		return nil
	}
	return n.AwaitKeys(n.stopped)
}

// AcceptKeys is the owner's word that the S3 keys and phones are to count in this run.
func (n *Node) AcceptKeys() { n.choices.vouch() }

// isJustSetUp takes a date in the future for an old one.
func (n *Node) isJustSetUp() bool {
	info, err := os.Stat(filepath.Join(n.Dir, config.SetUpFile))
	return err == nil && time.Since(info.ModTime()).Abs() < setUpWord
}

// mayHaveLostChoices is for a catalog that has none of this device's. A restore makes a new catalog without them, and
// nobody then knows whether the directory is as it was left.
func (n *Node) mayHaveLostChoices() bool {
	catalog := n.Gateway.Objects.Catalog()
	if n.choices.isVouched() || !catalog.IsRestored() || n.Roster.Current().Level() < level.Fourth {
		return false
	}
	if _, err := os.Stat(filepath.Join(n.Dir, config.SetUpFile)); err == nil {
		return false
	}
	noted, _ := kept.In(n.Dir).Read(catalogFile) // a note that cannot be read shows nothing
	return string(noted) != n.catalogName()
}

func (n *Node) catalogName() string { return fmt.Sprintf("%x", n.choices.catalog.ID()) }

// noteCatalog says that the directory is up to date with the present catalog.
func (n *Node) noteCatalog() error {
	own := kept.In(n.Dir)
	var err error
	if noted, _ := own.Read(catalogFile); string(noted) != n.catalogName() && n.Gateway.Objects.Catalog().IsRestored() {
		err = own.Write(catalogFile, []byte(n.catalogName()))
	}
	return errors.Join(err, safefile.Remove(filepath.Join(n.Dir, config.SetUpFile)))
}
