package object

// These are the writes by which a rescue stores what it has found in another bucket. Each is a compare-and-swap on
// what its Holding has read, and fails with ErrChanged otherwise. What it stores keeps its date.

import (
	"context"
	"slices"
	"strings"

	"keyroute.example/keyroute/internal/bucket"
	"keyroute.example/keyroute/internal/bucket/format"
	"keyroute.example/keyroute/internal/index"
)

// Holding reads the record of an object or a setting, for a rescue. A setting's has no Head.
func (g *Gateway) Holding(ctx context.Context, bucketName, name string) (*Holding, error) {
	b, err := g.As(Caller{AccessKey: bucket.ByRestore}).open(ctx, bucketName)
	if err != nil {
		return nil, err
	}
	return b.holding(ctx, name)
}

// DeletedBy returns the write that deleted a version which is now absent, or nil if the bucket knows of none.
func (h *Holding) DeletedBy(ctx context.Context, id format.VersionID) (*bucket.Record, error) {
	own, err := h.in.holding(ctx, format.VersionName(h.Key, id))
	if err != nil {
		return nil, err
	}
	var deletion *bucket.Record
	if own.Record.Deleted {
		deletion = own.Record
	} else if h.Change(id) == nil && (id.Serial() == 0 || id.Serial() > h.Serial) {
		return nil, nil
	}
	// Any gateway may file a tombstone, and later heads may carry it on. So the first head that has it decides.
	// A version that is deleted while it is current leaves no tombstone, and only the head before knows of it.
	writes, err := h.Writes(ctx)
	had, carried := false, false
	for _, w := range slices.Backward(writes) {
		word, said := format.HeadOf(w.Content).Word(id)
		carries := format.HeadOf(w.Content).Change(id) != nil && word.Deleted
		has := said && !word.Deleted
		if carries && !carried || had && !has && !own.Record.Deleted {
			deletion = w
		}
		had, carried = w.Live && w.ID() == id, carries
	}
	return deletion, err
}

// Writes returns those of the name that the seats still keep, the latest first.
func (h *Holding) Writes(ctx context.Context) (writes []*bucket.Record, _ error) {
	name := format.Hash(h.in.OwnKeys().NameKey(), h.Record.Summary.Name)
	query := index.HistoryQuery{First: name, Last: &name}
	err := h.in.Index().History(ctx, h.in.ID, query, func(page []index.Version) error {
		for _, v := range page {
			if c, err := format.Open(h.in.OwnKeys(), v.Record); err == nil {
				lookup := index.Lookup{Record: v.Record, Guest: v.Writer != h.in.ID.Owner}
				writes = append(writes, &bucket.Record{Content: c, Lookup: lookup, Live: !c.Deleted})
			}
		}
		return nil
	})
	return writes, bucket.Explain(err)
}

// CopyOver stores a found setting, or an object that has no versions, in place of what is held.
func (h *Holding) CopyOver(ctx context.Context, from index.Bucket, found format.Content) error {
	unchanged := bucket.Still(h.Record.Stamp(), h.Record.Live)
	if name := found.Summary.Name; strings.HasPrefix(name, format.KindSetting) {
		_, err := h.in.Commit(ctx, bucket.Write{Name: name, Expect: unchanged, Edit: bucket.AsItIs(found), Exclusive: true})
		return asChanged(err)
	}
	return h.copy(ctx, from, found, func(_ context.Context, d *draft, copied format.Content) error {
		if err := unchanged(d.slot, d.record); err != nil {
			return err
		}
		return d.addContent(copied, index.Lock{})
	})
}

// CopyVersion stores a found version among the others, with its ID and its lock.
//
// A write without versioning has the lowest ID, however late it is. So if such a one is current, a copy of it goes on top,
// unless the key's record has the stamp that may be covered.
func (h *Holding) CopyVersion(ctx context.Context, from index.Bucket, r Reinstatement, mayCover index.Stamp) error {
	lock := r.Version.Detail.Lock
	if err := h.in.switchOn(ctx, !lock.IsZero()); err != nil {
		return err
	}
	return h.copy(ctx, from, r.Version, func(ctx context.Context, d *draft, copied format.Content) error {
		copied.Summary.Label = r.Version.Summary.Label
		copied.Detail.Lock = d.slot.Timed(lock, d.slot.Earliest()) // its uptime was another partition's
		current, stamp := d.Current, d.record.Stamp()
		err := d.reinstate(ctx, Reinstatement{Version: copied, Over: r.Over, Null: r.Null, Substitute: r.Substitute})
		if err != nil || !ShowsPlainWrite(d.record) || stamp.IsZero() || stamp == mayCover {
			return err
		}
		return d.addContent(current, index.Lock{})
	})
}

// ShowsPlainWrite reports whether a write without versioning may decide what a key's record gives. It is false once a
// rescue has put versions there, as that has then settled their order.
func ShowsPlainWrite(r *bucket.Record) bool {
	if !r.IsVersioned() {
		return true
	}
	return r.Detail.AccessKey != bucket.ByRestore && (!r.Live || r.ID().Serial() == 0)
}

// adder puts content into a head, once its bytes have been stored.
type adder func(context.Context, *draft, format.Content) error

// reinstated is how a write stores what has been found.
type reinstated struct {
	date int64
	add  adder
}

func (d *draft) addFound(ctx context.Context, copied format.Content, r *reinstated) error {
	copied.Summary.Modified = r.date
	return r.add(ctx, d, copied)
}

// copy moves the bytes, as a client's Copy would.
func (h *Holding) copy(ctx context.Context, from index.Bucket, found format.Content, add adder) error {
	g := h.in.g.onlyIf(func(*Object) error { return nil }) // add has the condition, and needs a swap for it
	g.reinstated = &reinstated{date: found.Summary.Modified, add: add}
	source := g.Loose(from, h.Key, found)
	body, stop := source.Body(ctx, 0, source.Size)
	defer stop()
	w := write{name: format.KindObject + h.Key, copies: true, attributes: source.Attributes, body: body}
	b, conclude := (&objects{Bucket: h.in.Bucket, g: g}).begin()
	_, err := b.write(ctx, w)
	conclude(&err)
	return asChanged(err)
}

// Relabel gives a version that is held the tags and the lock of a found one.
func (h *Holding) Relabel(ctx context.Context, r Reinstatement) error {
	if err := h.in.switchOn(ctx, !r.Version.Detail.Lock.IsZero()); err != nil {
		return err
	}
	b, conclude := h.in.begin()
	_, err := b.editHead(ctx, h.Key, nil, func(d *draft) (err error) {
		version, was, lock := r.Version, r.Over.Detail.Lock, r.Version.Detail.Lock
		if lock.Mode != was.Mode || lock.Until != was.Until {
			lock = d.slot.Timed(lock, d.slot.Earliest())
			if now := d.slot.Slowest; lock.Mode == was.Mode && now.MillisTo(was.Due) > now.MillisTo(lock.Due) {
				lock.Due = was.Due // as in SetRetention
			}
		}
		if lock != was {
			version.Detail.Lock = was
			if version, err = d.relock(version, lock, true); err != nil {
				return err
			}
		}
		return d.reinstate(ctx, Reinstatement{Version: version, Over: r.Over})
	})
	conclude(&err)
	return asChanged(err)
}
