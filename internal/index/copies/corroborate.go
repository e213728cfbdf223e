package copies

// A host that mirrors a proposer's copy gives up records of its own. It does so only once a majority of the seats lack
// them too. Otherwise a lying proposer could empty a host that has already signed for its records.

import (
	"context"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// corroborate raises each item that would undo a stamp held here to the highest that a majority of seats holds.
func (pl *puller) corroborate(ctx context.Context, items []record.Item) error {
	var undoing []int
	err := pl.host.Store.View(pl.source.Partition, func(tx *store.Tx) error {
		for i, item := range items {
			if item.Key.Bucket != record.Releases && item.Stamp.Compare(tx.Stamp(item.Key)) < 0 {
				undoing = append(undoing, i)
			}
		}
		return nil
	})
	if err != nil || len(undoing) == 0 {
		return err
	}
	config := pl.host.Store.Status(pl.source.Partition).Config
	if config.Parked() {
		return nil // its digest says what is right, and a copy that has it cannot be changed
	}
	wanted := min(config.Majority(), len(config.Seats)-1) // one may be blank
	if config.Has(pl.how.To) {
		wanted--
	}
	sure := wire.Source{Partition: pl.source.Partition, Epoch: pl.source.Epoch}
	for _, key := range config.Keys() {
		asked := wanted > 0 && key != pl.how.To && key != pl.host.Self.Key && !pl.host.BeliefOf(key).Hinted
		if asked && pl.raise(ctx, key, sure, items, undoing) == nil {
			wanted--
		}
	}
	if wanted > 0 && pl.divergedWitnesses(ctx, config, items, undoing) < wanted {
		return seat.ErrNoQuorum
	}
	return nil
}

// divergedWitnesses counts the diverged seats, this host too. They have acknowledged nothing in the epoch, so they have
// nothing to add. But in a void epoch their records are all there is, and the items are raised to those.
func (pl *puller) divergedWitnesses(ctx context.Context, config seat.Config, items []record.Item, undoing []int) (count int) {
	reports := pl.host.Reports(ctx, config)
	void := config.Void(reports)
	source := wire.Source{Partition: pl.source.Partition, Epoch: pl.source.Epoch, Diverged: true}
	for key, report := range reports {
		if !report.Diverged || report.Blank || key == pl.how.To {
			continue
		}
		speaks := void && config.Uneven(key, report) && key != pl.host.Self.Key
		if !speaks || pl.raise(ctx, key, source, items, undoing) == nil {
			count++
		}
	}
	return count
}
