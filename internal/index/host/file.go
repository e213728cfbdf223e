package host

import (
	"context"

	"keyroute.example/keyroute/internal/index/quota"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/index/wire"
)

// filedQuotas bounds a writer's kept records on one host, in quotas. That is more than any index would have let them
// write, but a host and a member together could otherwise file all that the member cares to sign.
const filedQuotas = 8

// file stores records of an earlier index as kept items. They are never current here, so they need no certificate, and
// nobody need judge whether they were ever acknowledged.
func (r *request) file(_ context.Context, q wire.FileRequest) (lacking []record.Name, err error) {
	if r.Index().Number == 0 || max(len(q.Names), len(q.Bodies)) > wire.MaxFiled {
		return nil, refusal(wire.Rejected)
	}
	items := r.fileable(q.Bodies)
	for len(items) > 0 && err == nil {
		items, err = r.fileSome(items)
	}
	if err != nil {
		return nil, err
	}
	err = r.Store.View(r.partition, func(tx *store.Tx) error {
		for _, name := range q.Names {
			if tx.Stamp(record.Key{Bucket: record.Past(r.partition), Name: name}).IsZero() {
				lacking = append(lacking, name)
			}
		}
		return r.enter(tx, tx.State().Readable(r.Self))
	})
	return lacking, err
}

// offered is a record of an earlier index, verified.
type offered struct {
	item   record.Item
	signed record.Signed
}

// fileable leaves out what is not to be filed. That is no error, as one bad record must not hold up a host's others.
func (r *request) fileable(bodies [][]byte) (items []offered) {
	view := r.Roster.Current()
	for _, body := range bodies {
		claimed, _ := record.Decode(body) // it fails to verify too
		item := record.Unkeep(record.Item{Body: body}, claimed)
		signed, err := record.Verify(item)
		switch {
		case err != nil, item.Key.Bucket.Partition() != r.partition, !view.WasMember(signed.Writer):
		case r.Index().Counts(signed.Generation):
		case successor.GivenUp(view, r.partition, signed):
		default:
			items = append(items, offered{item, signed})
		}
	}
	return items
}

// fileSome makes one commit, and returns the records that did not fit it.
func (r *request) fileSome(items []offered) (rest []offered, err error) {
	if r.Ranking.Stranded(r.Store.Status(r.partition).Config) {
		return nil, errUnready
	}
	if r.Crowded.Load() {
		return nil, refusal(wire.OverQuota)
	}
	defer r.copier.Writing(r.partition)()
	bound := filedQuotas * quota.Records(r.Roster.Current())
	err = r.update(func(tx *store.Tx) error {
		if err := r.enter(tx, tx.State().Writable(r.Self)); err != nil {
			return err
		}
		config := tx.State().Config
		for i, o := range items {
			if i > 0 && tx.Full() {
				rest = items[i:]
				break
			}
			kept := record.Keep(o.item, record.Since{Generation: config.Generation, Epoch: config.Epoch})
			if tx.Usage(store.Account(kept, o.signed)) < bound {
				tx.Merge(kept)
			}
		}
		return nil
	})
	return rest, err
}
