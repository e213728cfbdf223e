package copies

import (
	"context"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// GatherFromStandby merges into this frozen seat's records the epoch's own writes that a host without a seat has copied. The
// seats that it had them from may have been put back since. Its earlier records may be writes that an epoch began without, so
// those stay out.
func (s *Copier) GatherFromStandby(ctx context.Context, from identity.Key, epoch seat.Config) error {
	ctx, cancel := context.WithTimeout(ctx, local.StepTimeout)
	defer cancel()
	pl := s.puller(from, wire.Source{Partition: epoch.Partition, Epoch: epoch.Epoch}, Gather, pace.Index)
	pl.blank, pl.remote = true, wire.Source{Partition: epoch.Partition}
	pl.take = func(_ *store.Tx, item record.Item) bool {
		return len(item.Body) > 0 && !item.Key.IsKept() && item.Stamp.Epoch() == epoch.Epoch
	}
	return pl.run(ctx)
}
