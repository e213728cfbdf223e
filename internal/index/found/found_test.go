package found

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/rpc/rpctest"
	"keyroute.example/keyroute/mesh/identity"
)

// laptop has no seat, and no fellow.
type laptop struct {
	t                        *testing.T
	store                    *store.Store
	endpoint                 rpc.Endpoint
	member                   identity.Secret
	bucket                   record.Bucket
	owner, stranger, donated Client
}

func onLaptop(t *testing.T, test func(*laptop)) {
	synctest.Test(t, func(t *testing.T) {
		l, net := &laptop{t: t, member: identity.Generate()}, rpctest.New()
		defer net.Close()
		l.bucket = record.Bucket{Owner: l.member.Key()}
		devices := []roster.Device{
			{Member: identity.Generate().Key(), Home: rostertest.Home(0), Capacity: 1},
			{Member: l.member.Key()},
			{Member: identity.Generate().Key()},
			{Member: l.member.Key(), Home: rostertest.Home(1), Capacity: 1},
		}
		for i := range devices {
			devices[i].Key = identity.Generate().Key()
		}
		members := rostertest.New(devices...)
		client := func(i int) Client { return Client{net.Add(devices[i].Key, roster.Gate(members)), members} }
		l.endpoint, l.owner, l.stranger, l.donated = client(0).Endpoint, client(1), client(2), client(3)
		var err error
		if l.store, err = store.Open(store.Config{Dir: t.TempDir(), Boot: 1}); err != nil {
			t.Fatal(err)
		}
		defer l.store.Close()
		Serve(l.endpoint, members, l.store)
		test(l)
	})
}

func (l *laptop) signed(by identity.Secret, name byte) record.Item {
	entry := record.Entry{Name: record.Name{name}, Stamp: record.Stamp{Counter: 1}}
	item, err := record.Sign(by, l.bucket, record.Record{Entry: entry}, 1, nil)
	if err != nil {
		l.t.Fatal(err)
	}
	return item
}

func (l *laptop) keep(shelf uint16, items ...record.Item) {
	err := l.store.Update(shelf*record.Partitions+l.bucket.Partition(), func(tx *store.Tx) error {
		for _, item := range items {
			tx.Merge(item)
		}
		return nil
	})
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *laptop) copies(c Client) []Copy {
	search, err := c.Search(l.t.Context())
	if err != nil {
		l.t.Fatal(err)
	}
	return search.Copies
}

func (l *laptop) read(c Client, from Copy) (items []record.Item, err error) {
	err = c.Read(l.t.Context(), from, func(Version) bool { return false }, func(page Page) error {
		items = append(items, page.Items...)
		return nil
	})
	return items, err
}

func TestEveryShelfIsFoundByItsOwnerAlone(t *testing.T) {
	onLaptop(t, func(l *laptop) {
		for _, shelf := range []uint16{0, 1, 3} {
			l.keep(shelf, l.signed(l.member, byte(shelf+1)))
		}
		copies := l.copies(l.owner)
		if len(copies) != 3 || copies[0].Aside() || !copies[1].Aside() || !copies[2].Aside() {
			l.t.Fatalf("found %+v", copies)
		}
		for _, c := range copies {
			if items, err := l.read(l.owner, c); len(items) != 1 || err != nil {
				l.t.Fatalf("shelf %d has %d records, %v", c.Number, len(items), err)
			}
		}
		for _, other := range []Client{l.stranger, l.donated} {
			_, listing := l.read(other, copies[0])
			request := fetchRequest{Shelf: copies[0].Shelf, Versions: []Version{{Name: record.Name{1}}}}
			_, fetching := fetchCall.Call(l.t.Context(), other.Endpoint, rpc.Call{To: l.endpoint.Self()}, request)
			if len(l.copies(other)) > 0 || !errors.Is(listing, rpc.ErrDenied) || !errors.Is(fetching, rpc.ErrDenied) {
				l.t.Fatalf("another device finds %v, and gets %v and %v", l.copies(other), listing, fetching)
			}
		}
	})
}

func TestAForgedRecordIsNotPassedOn(t *testing.T) {
	onLaptop(t, func(l *laptop) {
		l.keep(0, l.signed(l.member, 1), l.signed(identity.Generate(), 2))
		items, err := l.read(l.owner, l.copies(l.owner)[0])
		if err == nil || len(items) != 1 || items[0].Key.Name != (record.Name{1}) {
			l.t.Fatalf("got %d records, and %v", len(items), err)
		}
	})
}

func TestAListingOfMadeUpNamesEnds(t *testing.T) {
	onLaptop(t, func(l *laptop) {
		l.keep(0, l.signed(l.member, 1))
		from := l.copies(l.owner)[0]
		from.Laptop.Key = l.donated.Endpoint.Self()
		listCall.Handle(l.donated.Endpoint, func(_ context.Context, _ identity.Key, q listRequest) (listReply, error) {
			next := q.From
			next.Name[15]++
			return listReply{Next: &next}, nil
		})
		calls := 0
		err := l.owner.Read(l.t.Context(), from, nil, func(Page) error { calls++; return nil })
		if !errors.Is(err, errMalformed) || calls > 1 {
			l.t.Fatalf("it ends after %d pages, with %v", calls, err)
		}
	})
}
