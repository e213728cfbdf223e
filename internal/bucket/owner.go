package bucket

import (
	"errors"
	"fmt"

	"keyroute.example/keyroute/internal/index"
)

// ErrOwnerGone explains why the seats refuse a guest who has a grant.
var ErrOwnerGone = fmt.Errorf("%w: %w: this bucket's owner is no longer a member, so nothing in it can change, "+
	"and it can be read only for some weeks",
	ErrDenied, index.ErrDenied)

// ownerHasGone reports whether another member's bucket has lost its owner, who has left or been expelled.
func (b *Bucket) ownerHasGone() bool {
	if b.IsOwn() || b.set.Roster == nil {
		return false
	}
	view := b.set.Roster.Current()
	return view.WasMember(b.ID.Owner) && !view.IsMember(b.ID.Owner)
}

// waitsForOwner says why a guest's writes are refused under p, if only the bucket's owner can end that.
func (b *Bucket) waitsForOwner(p *policy) error {
	err := b.sealsSafely(p)
	passesByItself := errors.Is(err, errBehind)
	isGuestsOwn := errors.Is(err, ErrLeaked) && !b.set.Eras.Leaked(b.ID.Owner)
	if passesByItself || isGuestsOwn {
		return nil
	}
	return err
}
