package copies

import (
	"context"
	"errors"
	"slices"

	"keyroute.example/keyroute/internal/index/quota"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

var errExcess = errors.New("the records are past their owner's quota, and no second seat has them")

// limit keeps a lying source from filling this host with records that it made up. It fails if such records would
// take more room than a gateway is given. It never leaves an item out: a copy that succeeds is whole.
//
// A host can sign only as its keeper or as a stranger, so every other record is taken. So is any record that a
// second seat has. That leaves the keeper's latest writes, whose other seats may just have gone. Each keeper has a
// small credit for those.
func (pl *puller) limit(ctx context.Context, items []record.Item) error {
	config := pl.host.Store.Status(pl.source.Partition).Config
	endless := func(item record.Item) bool { return item.Key.IsKept() && item.Since().Compare(config.Now()) > 0 }
	if config.Epoch == pl.source.Epoch && slices.ContainsFunc(items, endless) {
		return errBadReply // it is kept since an epoch that has not begun, and would outstay its time
	}
	if len(config.Seats) < seat.Fewest || config.Seats[0].Boot == 0 && !config.Parked() {
		return nil // one survivor may be all there is
	}
	view := pl.host.Roster.Current()
	keeper, _ := view.Owner(pl.how.To)
	var doubtful []int
	records := map[int]record.Signed{}
	for i, item := range items {
		if item.Key.Bucket == record.Releases && item.Stamp.Counter > config.Generation {
			doubtful = append(doubtful, i) // a note that would not expire
		} else if len(item.Body) > 0 {
			if signed, _ := record.Decode(item.Body); signed.Writer == keeper || signed.Owner() == keeper || !view.WasMember(signed.Owner()) || !view.WasMember(signed.Writer) {
				doubtful, records[i] = append(doubtful, i), signed
			}
		}
	}
	if len(doubtful) == 0 {
		return nil
	}
	bound, growth := quota.Records(view), make([]int64, len(items))
	err := pl.host.Store.View(pl.source.Partition, func(tx *store.Tx) error {
		added := map[identity.Key]int64{}
		doubtful = slices.DeleteFunc(doubtful, func(i int) bool {
			old := tx.Get(items[i].Key)
			signed, isRecord := records[i]
			if held := items[i].Stamp.Compare(old.Stamp) <= 0; held || !isRecord {
				growth[i] = record.MaxSummary // for a note, far more than it takes: no honest seat makes such
				return held
			}
			growth[i] = max(0, store.Cost(items[i])-store.Cost(old))
			account := store.Account(items[i], signed)
			added[account] += growth[i]
			return growth[i] == 0 || view.WasMember(signed.Owner()) && view.WasMember(signed.Writer) && tx.Usage(account)+added[account] <= 2*bound
		})
		return nil
	})
	if err != nil {
		return err
	}
	owed := int64(0)
	for _, i := range pl.unconfirmed(ctx, config, items, doubtful) {
		owed += growth[i]
	}
	if owed > 0 && !pl.takeOnTrust(keeper, owed) {
		return errExcess
	}
	return nil
}

// unconfirmed returns those of the numbered items that no seat but the source is found to have.
func (pl *puller) unconfirmed(ctx context.Context, config seat.Config, items []record.Item, which []int) []int {
	seen := make([]record.Item, len(items))
	for _, i := range which {
		seen[i].Key = items[i].Key
	}
	source := wire.Source{Partition: pl.source.Partition, Epoch: pl.source.Epoch, Diverged: true}
	for _, key := range config.Keys() {
		if len(which) > 0 && key != pl.how.To && key != pl.host.Self.Key && !pl.host.BeliefOf(key).Hinted {
			_ = pl.raise(ctx, key, source, seen, which) // the next seat may answer
			which = slices.DeleteFunc(which, func(i int) bool { return seen[i].Stamp.Compare(items[i].Stamp) >= 0 })
		}
	}
	return which
}
