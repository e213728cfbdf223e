package copies

// A laptop that retires may have the last copy of a record that its partition lacks. So it leaves only once seats in
// two homes have each of its records, or a later one of the same name. They set aside what is new to them. That makes
// nothing current, and a record that is set aside is no home's word that it was ever written.
//
// The laptop only reads its own store, as a failing disk is a common reason to retire.

import (
	"bytes"
	"context"
	"errors"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/quota"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// heirHomes is how many homes must have a record before its holder may leave. One of them may be lost.
const heirHomes = 2

var errNoHeirs = errors.New("too few of the laptops that serve it have answered")

// passedOn is how much of a shelf other homes are known to have.
type passedOn struct {
	sum  record.Sum  // of the shelf. If that changes, the comparison begins again.
	next *record.Key // nil at the end
}

// Leave returns once this host has no record of the partition that would go with it. After a failure, the next call
// goes on where this one stopped.
func (s *Copier) Leave(ctx context.Context, p uint16) error {
	// Records move from the first shelf to the others, so in this order none is missed.
	for _, number := range Shelves(p) {
		err := s.leaveShelf(ctx, number)
		if errors.Is(err, errNoHeirs) {
			s.epochs.Refresh(ctx, p) // nobody tells a host without a seat of new ones
			err = s.leaveShelf(ctx, number)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Copier) leaveShelf(ctx context.Context, number uint16) error {
	sum := s.host.Store.Status(number).Sum
	s.mu.Lock()
	progress := s.left[number]
	s.mu.Unlock()
	if progress.sum != sum {
		progress = passedOn{sum: sum, next: new(record.Key)}
	}
	for progress.next != nil {
		var page []record.Item
		err := s.host.Store.View(number, func(tx *store.Tx) error {
			page, progress.next = Page(tx, *progress.next)
			return nil
		})
		if err == nil && len(page) > 0 {
			err = s.leavePage(ctx, number%record.Partitions, page)
		}
		if err != nil {
			return err
		}
		s.mu.Lock()
		s.left[number] = progress
		s.mu.Unlock()
	}
	return nil
}

// pageBytes is the size at which a page takes no further record.
const pageBytes = 256 << 10

// Page reads as many of a shelf's records as one call may carry, from a key on, and says where to go on.
func Page(tx *store.Tx, from record.Key) (page []record.Item, next *record.Key) {
	size := 0
	for bucket := range tx.Buckets(from.Bucket) {
		if bucket.Range.Bucket == record.Releases {
			continue
		}
		if bucket.Range.Bucket == from.Bucket {
			bucket.Range.First = from.Name
		}
		for item := range tx.Items(bucket.Range) {
			if len(page) == wire.MaxFiled || size >= pageBytes {
				return page, &item.Key
			}
			item.Body = bytes.Clone(item.Body)
			page = append(page, item)
			size += len(item.Body)
		}
	}
	return page, nil
}

func (s *Copier) leavePage(ctx context.Context, p uint16, page []record.Item) error {
	config, view := s.host.Store.Status(p).Config, s.host.Roster.Current()
	if config.Parked() { // its seats have no records to compare with
		return errNoHeirs
	}
	homes := map[roster.HomeID]bool{}
	for _, key := range s.awakeFirst(config.Keys()) {
		heir, admitted := view.Device(key)
		if !admitted || heir.Retiring || key == s.host.Self.Key || homes[heir.Home] {
			continue
		}
		if s.leaveTo(ctx, key, p, page) {
			homes[heir.Home] = true
		}
		if len(homes) == heirHomes {
			return nil
		}
	}
	return errNoHeirs
}

func (s *Copier) awakeFirst(keys []identity.Key) []identity.Key {
	var awake, absent []identity.Key
	for _, key := range keys {
		if s.host.BeliefOf(key).Absent() {
			absent = append(absent, key)
		} else {
			awake = append(awake, key)
		}
	}
	return append(awake, absent...)
}

// leaveTo reports whether a host has the whole page now. It sends only the stamps first, as the host mostly has it.
func (s *Copier) leaveTo(ctx context.Context, to identity.Key, p uint16, page []record.Item) bool {
	how, request := rpc.Call{To: to, Class: pace.Copy}, wire.LeaveRequest{Partition: p}
	for _, item := range page {
		request.Items = append(request.Items, record.Item{Key: item.Key, Stamp: item.Stamp})
	}
	lacking, err := local.Call(ctx, s.host, wire.Leave, how, request)
	if err != nil || len(lacking) == 0 {
		return err == nil
	}
	request.Items = nil
	for _, i := range lacking {
		if int(i) >= len(page) {
			return false
		}
		request.Items = append(request.Items, page[i])
	}
	lacking, err = local.Call(ctx, s.host, wire.Leave, how, request)
	return err == nil && len(lacking) == 0
}

// inherit answers a laptop that leaves.
func (s *Copier) inherit(_ context.Context, from identity.Key, q wire.LeaveRequest) (lacking []uint16, _ error) {
	p, view := q.Partition, s.host.Roster.Current()
	self, _ := view.Device(s.host.Self.Key)
	// Two laptops that retire together must not each count on the other.
	if p >= record.Partitions || len(q.Items) > wire.MaxFiled || self.Retiring {
		return nil, rpc.ErrDenied
	}
	covered, err := s.covered(p, q.Items)
	if err != nil {
		return nil, err
	}
	var given []uint16
	cost := int64(0)
	for i, item := range q.Items {
		if covered[i] {
			continue
		}
		if len(item.Body) == 0 {
			lacking = append(lacking, uint16(i))
			continue
		}
		// A record that has rotted is of no use to its owner, and must not keep the laptop from leaving.
		_, err := record.Verify(item)
		if err == nil && item.Key.Bucket.Partition() == p {
			given = append(given, uint16(i))
			cost += store.Cost(item)
		}
	}
	if len(given) == 0 {
		return lacking, nil
	}
	keeper, _ := view.Owner(from)
	if s.host.Ailing() || !s.takeOnTrust(keeper, cost) {
		return nil, errExcess
	}
	occupied, err := s.shelve(p, q.Items, given)
	return append(lacking, occupied...), err
}

// takeOnTrust spends a keeper's small credit for records that only their laptop shows.
func (s *Copier) takeOnTrust(keeper identity.Key, cost int64) bool {
	credit := max(quota.Records(s.host.Roster.Current())/quota.Steps, quota.Least)
	return s.credits.Spend(keeper, cost, credit, quota.Steps*s.host.Generation())
}

// covered says of each item whether this host has it, has a later one, or would have dropped it by now.
func (s *Copier) covered(p uint16, items []record.Item) (covered []bool, err error) {
	covered = make([]bool, len(items))
	for _, on := range shelves {
		err = errors.Join(err, s.host.Store.View(on.of(p), func(tx *store.Tx) error {
			expiry := &judge{tx: tx, view: s.host.Roster.Current(), returned: s.host.Returned}
			for i, item := range items {
				held := tx.Stamp(item.Key)
				has := held.Compare(item.Stamp) >= 0
				if item.Key.IsKept() { // its stamp only says since when it is kept
					has = !held.IsZero()
				}
				spent := on == inPlace && len(item.Body) > 0 && expiry.spent(item)
				covered[i] = covered[i] || has || spent
			}
			return nil
		}))
	}
	return covered, err
}

// shelve sets the numbered items aside, and returns those whose place is taken. What is there may be a last copy too,
// and the item a forgery.
func (s *Copier) shelve(p uint16, items []record.Item, which []uint16) (occupied []uint16, err error) {
	err = s.host.Store.Update(s.filling(p).of(p), func(tx *store.Tx) error {
		occupied = nil
		for _, i := range which {
			if tx.Stamp(items[i].Key).IsZero() {
				tx.Follow(items[i])
			} else {
				occupied = append(occupied, i)
			}
		}
		return nil
	})
	return occupied, err
}
