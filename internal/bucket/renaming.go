package bucket

// A renaming copies an object, and then deletes the original. Somebody who sees the object under both names may delete the
// copy, and no write can depend on two names. So the original's record decides, as it takes only one of two writes:
//
//  1. The copy names the original and its stamp.
//  2. The renamer deletes the original only at that stamp, and never puts anything back.
//  3. Whoever replaces or deletes the copy first stores the original again, if it still has that stamp.
//
// If the renamer comes first, the copy was the only one when it was deleted, and the object stays deleted. Otherwise the
// renamer's delete fails, or is outranked if it lies on a seat that sleeps, and the object keeps its old name.

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/level"
)

// ByRenaming stands for the S3 key in the history of what a renaming writes. No request can name a key with a slash. But
// any device can write this, so it excuses nothing by itself.
const ByRenaming = "/rename"

// ErrRenamesLater refuses a renaming while devices may be about that do not keep the third rule.
var ErrRenamesLater = errors.New("renaming works again a week or two after the cooperative's laptops have all been " +
	"upgraded. Until then, an application such as rclone can move files")

// markRenaming keeps the first and the third rule, for content that is about to be sealed. A mark belongs to one record, so
// content that was read from a marked one does not carry it on.
func (s *Slot) markRenaming(ctx context.Context, c *format.Content) error {
	set := s.bucket.set
	c.Summary.Original = format.Original{}
	if !s.holdsObject() {
		return nil
	}
	if !c.Deleted && !c.Summary.IsMarker() {
		c.Summary.Original = set.Caller.Renames
	}
	if !c.Summary.Original.IsZero() && !set.HasLevel(level.Fourth) {
		return ErrRenamesLater
	}
	// A mark that is carried on needs nothing done. Nor does one that names this very record, which is a forgery.
	spared := map[format.Original]bool{{}: true, c.Summary.Original: true}
	for _, entry := range s.Held {
		held, err := format.OpenSummary(s.policy.keys, entry)
		if err != nil || spared[held.Original] || held.Original.Name == entry.Name {
			continue
		}
		if err := s.bucket.spare(ctx, held.Original); err != nil {
			return err
		}
		spared[held.Original] = true
	}
	return nil
}

// spare makes sure that a renamer's delete of the original has either taken effect, or never will.
func (b *Bucket) spare(ctx context.Context, original format.Original) error {
	found, err := b.fetch(ctx, original.Name, nil)
	if err != nil {
		return err
	}
	if found.Stamp() != original.Stamp {
		return nil
	}
	if found.Newer != nil {
		return found.Newer
	}
	isObject := found.Live && !found.Summary.IsMarker() && strings.HasPrefix(found.Summary.Name, format.KindObject)
	if !isObject { // only a forged mark names any other
		return nil
	}
	// The original may be an earlier renaming's copy. It keeps that mark, so this write needs no third.
	caller := Caller{
		Place: b.set.Caller.Place, Client: b.set.Caller.Client, AccessKey: ByRenaming,
		Renames: found.Summary.Original, tidies: true,
	}
	unchanged := func(_ *Slot, current *Record) (format.Content, uint64, error) {
		return current.Content, current.Lookup.Generation, nil
	}
	again := Write{Name: found.Summary.Name, Expect: Still(original.Stamp, true), Edit: unchanged}
	result, err := b.set.As(caller).use(b.state).Commit(ctx, again)
	switch {
	case errors.Is(err, ErrChanged):
		return nil
	case result.Outcome == index.Unknown: // the caller's own write has not been sent, so its outcome is known
		return fmt.Errorf("%w: the object's earlier name could not be kept from a renaming: %s", ErrUnavailable, err.Error())
	}
	return err
}
