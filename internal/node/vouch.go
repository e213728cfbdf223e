package node

// A disk image leaves no sign at home, so any start may have brought back a key or a phone that was removed. They therefore
// count only once somebody has vouched for the directory: the laptops, which have its last choices, or its owner.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/nodestate"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/wake"
)

const (
	// catalogFile is among the kept files. It names the catalog that this device has last heard from.
	catalogFile    = "choices-catalog"
	copyCheckEvery = time.Second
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

// AcceptKeys is the owner's word that the S3 keys and phones are to count in this run. It reports whether the run is
// about to end, as it began with narrowed settings. The next one then needs that word too.
func (n *Node) AcceptKeys() (reopens bool) {
	n.choices.vouch()
	return n.isNarrowed && !n.isCopy()
}

// isCopy reports whether this is a member's device that waits for its owner's word on its directory. A donated laptop
// must come back from an old disk by itself.
func (n *Node) isCopy() bool {
	return n.Config.S3 != "" && errors.Is(nodestate.CheckOriginal(n.Dir), nodestate.ErrCopy)
}

// narrowIfCopy comes before any setting is used.
func (n *Node) narrowIfCopy() {
	if n.isNarrowed = n.isCopy(); n.isNarrowed {
		n.Config = n.Config.Narrowed()
	}
}

// reopenForCopy ends the run once the owner has accepted a copy, or the node has found that it is one.
func (n *Node) reopenForCopy(ctx context.Context) error {
	for wake.After(ctx, copyCheckEvery) {
		if n.isCopy() != n.isNarrowed {
			return ErrReopen
		}
	}
	return nil
}

// mayHaveLostChoices is for a catalog that has none of this device's. A restore makes a new catalog without them, and
// nobody then knows whether the directory is as it was left.
func (n *Node) mayHaveLostChoices() bool {
	catalog := n.Gateway.Objects.Catalog()
	if n.choices.isVouched() || !catalog.IsRestored() || n.Roster.Current().Level() < level.Fourth {
		return false
	}
	if n.isNewSinceRestores() {
		return false
	}
	noted, _ := nodestate.In(n.Dir).Read(catalogFile) // a note that cannot be read shows nothing
	return string(noted) != n.catalogName()
}

// isNewSinceRestores reports whether the device has never heard from a catalog, and so has lost no choices with one. An
// image from just after its set-up looks the same, but for the departures that the device has signed since.
func (n *Node) isNewSinceRestores() bool {
	signed, err := os.ReadFile(filepath.Join(n.Dir, config.SetUpFile))
	isForgotten := func(left roster.Departure) bool {
		return left.Device == n.Secret.Key() && !strings.Contains(string(signed), left.Successor.String())
	}
	return err == nil && !slices.ContainsFunc(n.Roster.Current().Left(n.member.Key()), isForgotten)
}

// noteDeparture comes before the device signs one. If it fails, the owner is asked needlessly.
func (n *Node) noteDeparture(successor roster.Hash) {
	if file, err := os.OpenFile(filepath.Join(n.Dir, config.SetUpFile), os.O_WRONLY|os.O_APPEND, 0); err == nil {
		_, _ = fmt.Fprintln(file, successor)
		_ = file.Close()
	}
}

func (n *Node) catalogName() string { return fmt.Sprintf("%x", n.choices.catalog.ID()) }

// noteCatalog says that the directory is up to date with the present catalog.
func (n *Node) noteCatalog() error {
	own := nodestate.In(n.Dir)
	var err error
	if noted, _ := own.Read(catalogFile); string(noted) != n.catalogName() && n.Gateway.Objects.Catalog().IsRestored() {
		err = own.Write(catalogFile, []byte(n.catalogName()))
	}
	return errors.Join(err, safefile.Remove(filepath.Join(n.Dir, config.SetUpFile)))
}
