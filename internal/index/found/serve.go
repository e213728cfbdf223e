package found

import (
	"bytes"
	"context"
	"iter"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/successor"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// Serve answers owners from a laptop's store, whatever the state of its partitions.
func Serve(endpoint rpc.Endpoint, members roster.Source, held *store.Store) {
	s := &server{self: endpoint.Self(), roster: members, store: held}
	shelvesCall.Handle(endpoint, s.shelves)
	listCall.Handle(endpoint, s.list)
	fetchCall.Handle(endpoint, s.fetch)
}

type server struct {
	self   identity.Key
	roster roster.Source
	store  *store.Store
}

// memberOf is the member for whom a device may ask. A donated laptop has none of its keeper's rights.
func (s *server) memberOf(key identity.Key) (identity.Key, error) {
	device, admitted := s.roster.Current().Device(key)
	if !admitted || device.IsHost() {
		return identity.Key{}, rpc.ErrDenied
	}
	return device.Member, nil
}

// hasLetGo reports whether a member has given up what lies under one of the store's numbers. A stuck partition keeps those
// records, as they tell collectors whose the blocks are. But they can hold small objects whole, so nobody is shown them.
func (s *server) hasLetGo(member identity.Key, number uint16) bool {
	view := s.roster.Current()
	return roster.GivenUp(view, member, successor.Of(view), number%record.Partitions)
}

func (s *server) shelves(_ context.Context, from identity.Key, start place) (reply shelvesReply, err error) {
	member, err := s.memberOf(from)
	if err != nil {
		return reply, err
	}
	for _, number := range s.store.Stocked() {
		if number < start.Number || s.hasLetGo(member, number) {
			continue
		}
		if number > start.Number {
			start = place{Number: number}
		}
		err := s.store.View(number, func(tx *store.Tx) error {
			if !start.Past {
				reply.add(tx, start, member, s.isWhole(tx))
				start.Bucket = record.BucketID{}
			}
			if reply.Next == nil {
				reply.addPast(tx, start, member)
			}
			return nil
		})
		if err != nil || reply.Next != nil {
			return reply, err
		}
	}
	return reply, nil
}

// isWhole reports whether the laptop has all the records with which the latest epoch that it knows began.
func (s *server) isWhole(tx *store.Tx) bool {
	state := tx.State()
	sits := state.Config.RunOf(s.self) != 0 && !state.Blank && !state.Diverged
	return sits || state.Config.StartsWith(tx.Sum()) || state.Config.Carries(tx.Sum())
}

// add lists the member's buckets under one of the store's numbers.
func (r *shelvesReply) add(tx *store.Tx, start place, member identity.Key, whole bool) {
	shelf := Shelf{Number: start.Number, Passed: seat.Passed(tx.State().Config.Generation), Whole: whole}
	for held := range tx.Buckets(start.Bucket) {
		if len(r.Shelves) == pageLength {
			r.Next = &place{Number: start.Number, Bucket: held.Range.Bucket}
			return
		}
		bucket := bucketOf(tx.Items(held.Range))
		if bucket.Owner == member && bucket.ID() == held.Range.Bucket {
			shelf.Bucket, shelf.Sum = bucket, held.Sum
			r.Shelves = append(r.Shelves, shelf)
		}
	}
}

// bucketOf reads a bucket's owner and salt off its first record. They are zero for the seats' own notes.
func bucketOf(items iter.Seq[record.Item]) record.Bucket {
	for item := range items {
		signed, _ := record.Decode(item.Body) // a note has no body
		return record.Bucket{Owner: signed.Owner(), Salt: signed.Salt}
	}
	return record.Bucket{}
}

// view reads a shelf for the owner of its bucket. A guest may not ask: with no quorum, nobody can tell whether
// their grant still holds.
func (s *server) view(from identity.Key, shelf Shelf, read func(*store.Tx, record.BucketID)) error {
	member, err := s.memberOf(from)
	if err != nil || member != shelf.Bucket.Owner || s.hasLetGo(member, shelf.Number) {
		return rpc.ErrDenied
	}
	return s.store.View(shelf.Number, func(tx *store.Tx) error {
		read(tx, shelf.Bucket.ID())
		return nil
	})
}

func (s *server) list(_ context.Context, from identity.Key, q listRequest) (reply listReply, err error) {
	err = s.view(from, q.Shelf, func(tx *store.Tx, id record.BucketID) {
		items := tx.Items(record.Range{Bucket: id, First: q.From.Name})
		if q.Shelf.Past {
			items = keptVersions(tx, id, q.From)
		}
		for item := range items {
			v, listed := VersionOf(item), len(reply.Versions)
			if listed >= pageLength && v.place() != reply.Versions[listed-1].place() {
				reply.Next = new(v.place())
				return
			}
			reply.Versions = append(reply.Versions, v)
		}
	})
	return reply, err
}

func (s *server) fetch(_ context.Context, from identity.Key, q fetchRequest) (bodies [][]byte, err error) {
	err = s.view(from, q.Shelf, func(tx *store.Tx, id record.BucketID) {
		size := 0
		for _, v := range q.Versions {
			body := tx.Get(record.Key{Bucket: id, Name: v.Name}).Body
			if q.Shelf.Past {
				body = keptBody(tx, id, v)
			}
			bodies = append(bodies, bytes.Clone(body))
			size += len(body)
			if size >= fetchBudget {
				return
			}
		}
	})
	return bodies, err
}
