package copies

import (
	"context"
	"errors"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

var errTestifies = errors.New("this laptop may hold writes that the seats lack, and they have yet to look")

// Hear merges the records of a host that a leap did without, into this frozen seat's. It takes only those of owners who have
// not confirmed that leap. Their buckets have answered nobody since, so it is as if the leap itself had merged them. Any other
// owner's extra records are failed writes, which must not come to light now.
func (s *Copier) Hear(ctx context.Context, from identity.Key, epoch seat.Config, leap seat.Leap) error {
	ctx, cancel := context.WithTimeout(ctx, local.CopyTimeout)
	defer cancel()
	pl := s.puller(from, wire.Source{Partition: epoch.Partition, Epoch: epoch.Epoch}, Gather, pace.Index)
	pl.blank, pl.remote = true, wire.Source{Partition: epoch.Partition}
	pl.unvouched = true // it may be the only host that still has them
	pl.take = func(_ *store.Tx, item record.Item) bool {
		signed, err := record.Decode(item.Body)
		return err == nil && epoch.Leaps.Through(signed.Owner()) < leap.To
	}
	return pl.run(ctx)
}

// mayBeHeard reports whether a record can have come from a host that a leap did without. No second seat can then have it, nor
// any a ticket of this epoch, so it is doubted only if its signer may no longer write.
func mayBeHeard(epoch seat.Config, item record.Item) bool {
	if !epoch.Leaps.AnyOpen() {
		return false
	}
	signed, err := record.Decode(item.Body)
	return err == nil && !epoch.Leaps.Serves(signed.Owner())
}
