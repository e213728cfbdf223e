// Package listings is a seat's part in listing buckets. It keeps their snapshots, hands out pages, and copies both
// from the other seats. Package snapshot says what they are.
package listings

import (
	"context"
	"errors"
	"path/filepath"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/parcel"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// An owner's packs may take packsPerUsage times the bytes of the owner's records. They usually take a tenth,
	// but long names are most of a record, and a merge holds them twice.
	packsPerUsage = 2
	// maxEntryBytes ends a reply of entries early.
	maxEntryBytes = 4 << 20
	// shownBytes does so for those that go with the changes.
	shownBytes = 16 << 10
)

var (
	errDenied  = errors.New("the bucket's policy does not allow this")
	errInvalid = errors.New("the request is too large")
)

// Access reports whether a device may read a bucket's snapshot, or also write it.
type Access func(tx *store.Tx, bucket record.Bucket, device identity.Key, write bool) bool

// Server keeps one host's snapshots.
type Server struct {
	host     *local.Host
	allows   Access
	standsBy func(p uint16) bool
	packs    *packs
	turns    turns
	recent   *lru.Cache[record.BucketID, *recent]
	// Each is a queue of partitions, so that a long copy of packs holds up no root.
	roots, missing, standing *queue
	published, served        prometheus.Counter
}

// New registers the handlers of the calls that one seat answers alone.
func New(h *local.Host, depot *parcel.Depot, allows Access, standsBy func(p uint16) bool) *Server {
	k := &Server{
		host: h, allows: allows, packs: newPacks(filepath.Join(h.Dir, "listings")), roots: newQueue(), missing: newQueue(),
		standsBy: standsBy, standing: newQueue(),
		published: h.Counter("snapshots_total", "Snapshots of buckets that this host has taken from gateways."),
		served:    h.Counter("listing_bytes_total", "Bytes of pages and entries that this host has sent to gateways."),
	}
	k.recent, _ = lru.New[record.BucketID, *recent](recentBuckets) // fails only for a size below one
	wire.Entries.Handle(h.Endpoint, k.entries)
	wire.Pages.Handle(h.Endpoint, k.pages)
	wire.Publish.Handle(depot, k.publish)
	wire.Snapshots.Handle(h.Endpoint, k.ranked)
	wire.Snapshot.Handle(h.Endpoint, k.marked)
	wire.Pack.Handle(h.Endpoint, func(_ context.Context, _ identity.Key, q wire.PackRequest) ([]byte, error) {
		return k.packs.whole(q.Bucket, q.Pack), nil
	})
	return k
}

// Since describes a bucket by its snapshot and the changes since. The caller has checked that tx is a seat's.
func (k *Server) Since(tx *store.Tx, id record.BucketID, q wire.SinceRequest, brief bool) wire.SinceReply {
	var reply wire.SinceReply
	var hash snapshot.Hash
	k.recall(tx, id, func(r *recent) { reply, hash = r.account, r.hash })
	if reply.More && q.Partial {
		reply = k.checked(tx, id, k.account(tx, id, true))
		hash = snapshot.HashChanges(reply.Changes)
	}
	if reply.Rank == q.Have || brief {
		reply.Signed = nil
	}
	if reply.Rank.Compare(q.Have) < 0 {
		k.roots.add(id.Partition())
	}
	reply.Same = !reply.More && reply.Rank == q.Have && hash == q.HaveChanges
	if reply.Same {
		reply.Changes = nil
	}
	if len(reply.Changes) == 0 {
		return reply
	}
	lacked := reply.Changes
	if len(q.Known) > 0 {
		reply.Patch, reply.Changes = snapshot.NewPatch(q.Known, reply.Changes, hash), nil
		lacked = reply.Patch.Added
	}
	if !q.Calm {
		return reply
	}
	entries := k.show(tx, id, lacked)
	reply.Shown = wire.HashEntries(entries)
	if brief {
		reply.Patch, reply.Changes, reply.Hash = nil, nil, hash
	} else {
		reply.Entries = entries
	}
	return reply
}

// show returns the entries of a few changes, as far as they fit in shownBytes.
func (k *Server) show(tx *store.Tx, id record.BucketID, changes []snapshot.Change) (entries []record.Entry) {
	if len(changes) > wire.MaxShown {
		return nil
	}
	var names []record.Name
	for _, c := range changes {
		names = append(names, c.Was.Name)
	}
	size := 0
	k.eachEntry(tx, id, names, func(_ int, e printed) bool {
		entries = append(entries, e.Entry)
		size += len(e.Summary)
		return size < shownBytes
	})
	return entries
}

// account reads the changes. partial is as in a wire.SinceRequest.
func (k *Server) account(tx *store.Tx, id record.BucketID, partial bool) wire.SinceReply {
	s, all := tx.Snapshot(id), record.Range{Bucket: id}
	reply := wire.SinceReply{Sum: tx.RangeSum(all), Rank: s.Rank, Signed: s.Signed}
	if s.Signed == nil {
		if reply.More = reply.Sum.Count > snapshot.MaxChanges; !reply.More {
			for row := range tx.Rows(all) {
				reply.Changes = append(reply.Changes, snapshot.Change{Was: snapshot.Entry{Name: row.Key.Name}, Now: row.Stamp})
			}
		}
		return reply
	}
	if !partial && reply.Sum.Count > s.Sum.Count+snapshot.MaxChanges { // which spares a busy seat reading them
		reply.More = true
		return reply
	}
	if reply.Changes, reply.More = tx.Changes(id, snapshot.MaxChanges); reply.More && !partial {
		reply.Changes = nil
	}
	return reply
}

// checked returns an account, unless it shows that the marks are damaged.
func (k *Server) checked(tx *store.Tx, id record.BucketID, reply wire.SinceReply) wire.SinceReply {
	if s := tx.Snapshot(id); s.Signed != nil && !reply.More && !s.After(id, reply.Changes).Matches(reply.Sum) {
		k.host.Tasks.Go(func(context.Context) { _ = k.drop(id, s.Rank) }) // the next listing tries again
		return wire.SinceReply{Sum: reply.Sum, More: true}
	}
	return reply
}

// drop forgets a snapshot, unless it has been replaced, and looks for another at the other seats.
func (k *Server) drop(id record.BucketID, rank snapshot.Rank) error {
	for done := false; !done; {
		err := k.host.Store.Update(id.Partition(), func(tx *store.Tx) error {
			s := tx.Snapshot(id)
			done = s.Signed != nil && s.Rank != rank || tx.DropSnapshot(id)
			return nil
		})
		if err != nil {
			return err
		}
	}
	k.roots.add(id.Partition())
	return nil
}

// asSeat runs read if this host is one of the bucket's seats, and the device has the access.
func (k *Server) asSeat(bucket record.Bucket, device identity.Key, write bool, read func(*store.Tx)) error {
	if k.host.Sick.Load() {
		return local.ErrNotSeat
	}
	return k.host.Store.View(bucket.Partition(), func(tx *store.Tx) error {
		switch {
		case !tx.State().Config.Has(k.host.Self.Key):
			return local.ErrNotSeat
		case !k.allows(tx, bucket, device, write):
			return errDenied
		}
		read(tx)
		return nil
	})
}

func (k *Server) entries(_ context.Context, from identity.Key, q wire.EntriesRequest) (entries []record.Entry, err error) {
	if len(q.Names) > snapshot.MaxChanges {
		return nil, errInvalid
	}
	id, size := q.Bucket.ID(), 0
	err = k.asSeat(q.Bucket, from, false, func(tx *store.Tx) {
		k.eachEntry(tx, id, q.Names, func(_ int, e printed) bool {
			entries = append(entries, e.Entry)
			size += len(e.Summary)
			return size < maxEntryBytes
		})
	})
	k.served.Add(float64(size))
	return entries, err
}

// Fingerprints lets a gateway check the entries that one seat has sent. The caller has checked that tx is a seat's.
func (k *Server) Fingerprints(tx *store.Tx, id record.BucketID, names []record.Name) []snapshot.Hash {
	prints := make([]snapshot.Hash, min(len(names), snapshot.MaxChanges))
	k.eachEntry(tx, id, names[:len(prints)], func(i int, e printed) bool {
		prints[i] = e.print
		return true
	})
	return prints
}

func (k *Server) pages(_ context.Context, from identity.Key, q wire.PagesRequest) ([]byte, error) {
	size := uint64(0)
	for _, span := range q.Spans {
		size += uint64(span.Length)
	}
	if size > snapshot.MaxPack {
		return nil, errInvalid
	}
	if err := k.asSeat(q.Bucket, from, false, func(*store.Tx) {}); err != nil {
		return nil, err
	}
	data, err := k.packs.read(q.Bucket, q.Spans)
	if err != nil {
		k.missing.add(q.Bucket.Partition())
	}
	k.served.Add(float64(len(data)))
	return data, nil
}

func (k *Server) publish(_ context.Context, from identity.Key, q wire.PublishRequest) (bool, error) {
	id, room := q.Bucket.ID(), int64(0)
	if err := k.asSeat(q.Bucket, from, true, func(tx *store.Tx) { room = k.room(tx, q.Bucket) }); err != nil {
		return false, err
	}
	err := k.packs.write(q.Bucket, room, q.Packs...)
	if errors.Is(err, errNoRoom) {
		k.dropStale(q.Bucket.Owner)
	}
	if err != nil || q.Snapshot.Signed == nil {
		return err == nil, err
	}
	if s, err := snapshot.Decode(q.Snapshot.Signed); err != nil || s.Device != from { // or it would outlast the device's revocation
		return false, errors.Join(err, errDenied)
	}
	taken, err := k.take(q.Bucket, q.Snapshot)
	if taken {
		k.published.Inc()
	} else {
		k.roots.add(id.Partition())
	}
	return taken, err
}

// dropStale gives up an owner's snapshots that are too far behind to list from. After a mass deletion their packs
// alone exceed the room, so they could never catch up, and would keep out those that are made afresh.
func (k *Server) dropStale(owner identity.Key) {
	for _, bucket := range k.packs.buckets() {
		if bucket.Owner != owner {
			continue
		}
		var s snapshot.Snapshot
		var behind bool
		id := bucket.ID()
		err := k.host.Store.View(id.Partition(), func(tx *store.Tx) error {
			s = tx.Snapshot(id)
			_, behind = tx.Changes(id, snapshot.MaxChanges)
			return nil
		})
		if err == nil && behind && k.drop(id, s.Rank) == nil {
			k.packs.retire(bucket, s.Packs, nil)
		}
	}
}

// room is the bytes that the packs of a bucket's owner may take, or zero if the bucket is too small to have any.
func (k *Server) room(tx *store.Tx, bucket record.Bucket) int64 {
	if tx.RangeSum(record.Range{Bucket: bucket.ID()}).Count < snapshot.MinRecords/2 {
		return 0
	}
	return tx.Usage(bucket.Owner) * packsPerUsage
}

// take makes a snapshot the bucket's, if it outranks the present one and fits the records.
func (k *Server) take(bucket record.Bucket, offer wire.Marked) (taken bool, err error) {
	id := bucket.ID()
	s, err := snapshot.Verify(id, offer.Signed)
	if err != nil || len(offer.Marks) > snapshot.MaxMarks {
		return false, errors.Join(err, errInvalid)
	}
	if err := k.packs.prepare(bucket); err != nil {
		return false, err
	}
	var old snapshot.Snapshot
	var dropping bool
	err = k.host.Store.Update(id.Partition(), func(tx *store.Tx) error {
		old = tx.Snapshot(id)
		outranks := s.Rank.Replaces(old.Rank) || !k.byWriter(tx, bucket, old)
		taken = s.Rank == old.Rank || outranks && k.byWriter(tx, bucket, s) && k.room(tx, bucket) > 0 && tx.SetSnapshot(bucket, s, offer.Marks)
		dropping = tx.Dropping(id)
		return nil
	})
	if err != nil || !taken && !dropping {
		return false, err
	}
	k.packs.retire(bucket, old.Packs, s.Packs)
	if dropping {
		if err := k.drop(id, old.Rank); err != nil {
			return false, err
		}
		return k.take(bucket, offer)
	}
	if len(k.packs.lacking(bucket, s.Packs)) > 0 {
		k.missing.add(id.Partition())
	}
	return true, nil
}

// byWriter reports whether whoever signed a snapshot may still write one. That of a revoked device, or a guest's
// from an earlier release, counts for nothing, whatever its rank.
func (k *Server) byWriter(tx *store.Tx, bucket record.Bucket, s snapshot.Snapshot) bool {
	device, admitted := k.host.Roster.Current().Device(s.Device)
	return admitted && device.Member == s.Writer && k.allows(tx, bucket, s.Device, true)
}
