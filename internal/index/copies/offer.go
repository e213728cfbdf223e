package copies

// A record is signed with its writer's member key, which the thief of a revoked device keeps, and nothing in it
// says when or on which device. But a write that was acknowledged reached two homes at least. So from hosts without
// a seat, such a member's record counts only once two homes show it.

import (
	"context"
	"crypto/sha256"
	"errors"
	"math/rand/v2"
	"slices"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

var errNotRanked = errors.New("the sender is not in the partition's ranking")

// sightings holds the records that one home alone has shown, by the hash of their bytes.
type sightings map[[sha256.Size]byte]roster.HomeID

// second notes that the host shows the record, and reports whether another home has.
func (seen sightings) second(view roster.View, key identity.Key, item record.Item) bool {
	host, admitted := view.Device(key)
	if !admitted {
		return false
	}
	hash := sha256.Sum256(item.Body)
	if first, again := seen[hash]; again && first != host.Home {
		delete(seen, hash)
		return true
	}
	seen[hash] = host.Home
	return false
}

// takeOffer copies from a host the records that this seat may still take, and reports whether some wait for
// a second home. A seat needs none, as catch-up takes its word anyway.
func (s *Copier) takeOffer(ctx context.Context, from identity.Key, news wire.News) (waiting bool, err error) {
	p := news.Partition % record.Partitions
	st, panel := s.Store.Status(p), s.Court.Open(p).Panel
	if st.Config.Epoch != news.Epoch || !st.Writable(s.Self) {
		return false, local.ErrNotSeat
	}
	if !st.Config.Salvaging() && !panel.Has(from) {
		return false, errNotRanked
	}
	ctx, cancel := context.WithTimeout(ctx, local.CopyTimeout)
	defer cancel()
	seen := sightings{}
	copyFrom := func(key identity.Key) error {
		ctx, cancel := context.WithTimeout(ctx, local.CopyTimeout/3) // so that a long offer leaves time for its second home
		defer cancel()
		pl := s.salvager(key, p)
		pl.asked = true
		return pl.salvage(ctx, func(tx *store.Tx, item record.Item, _ bool) bool {
			signed, err := record.Decode(item.Body)
			view := s.Roster.Current()
			return err == nil && welcome(tx, item, signed) &&
				(!view.Exposed(signed.Writer) || tx.State().Config.Has(key) || seen.second(view, key, item))
		})
	}
	err = copyFrom(from)
	for _, i := range rand.Perm(len(panel.Hosts)) {
		if key := panel.Hosts[i]; len(seen) > 0 && key != from && !s.BeliefOf(key).Hinted {
			_ = copyFrom(key) // another may have them
		}
	}
	return len(seen) > 0, err
}

// welcome reports whether a seat takes an offered record. No write may have come after it, and it must have
// its blocks, unless it hides nothing in a partition that is salvaging.
func welcome(tx *store.Tx, item record.Item, signed record.Signed) bool {
	config, held := tx.State().Config, tx.Get(item.Key)
	if item.Version.Counter <= held.Version.Counter || item.Version.Counter > held.Version.Counter+record.MaxJump ||
		!config.Intact(signed.Generation) && (!config.Salvaging() || !held.Version.IsZero()) {
		return false
	}
	// A write after a rescue counts on from the survivors' version, so only its generation shows that it is later.
	if later, err := record.Decode(held.Body); err == nil && later.Generation > signed.Generation+1 {
		return false
	}
	if signed.Permit == nil {
		return true
	}
	policy, err := record.Decode(tx.Get(record.Key{Bucket: item.Key.Bucket, Name: record.PolicyName}).Body)
	return err == nil && slices.Contains(policy.Record.Grants, record.Grant{Member: signed.Writer, Write: true})
}
