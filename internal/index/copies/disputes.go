package copies

// A record that the seats lack holds up the collection of its blocks. That must end: a host that was away for longer
// than tombstones last has records that nothing will ever replace. But liars may have hidden them just now, however
// old they are. So they are set aside, and dropped once they have lain there for KeptGenerations.

import (
	"context"
	"maps"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/pace"
)

const asideNote = "aside"

// lying is for how many steps the records that are set aside from a partition have been the same.
type lying struct {
	_     struct{} `cbor:",toarray"`
	Sum   record.Sum
	Steps int
}

// endDisputes takes one of the idleSteps of a generation.
func (s *Copier) endDisputes(ctx context.Context) {
	for p := range uint16(record.Partitions) {
		if s.disputed[p].Swap(false) {
			s.setOldAside(ctx, p)
		}
	}
	s.dropAside(obsolete, s.host.Store.Status(obsolete).Sum)
	for number, sum := range s.countAside() {
		if s.servesWithout(ctx, number%record.Partitions) {
			s.dropAside(number, sum)
		}
	}
}

// setOldAside takes from a copy without a seat the records that the seats lack, and whose tombstones may have expired.
// A seat did that when it was installed. If this fails, the next collector brings the dispute up again.
func (s *Copier) setOldAside(ctx context.Context, p uint16) {
	config := s.host.Store.Status(p).Config
	if config.Has(s.host.Self.Key) || config.Parked() || !config.Forgets(0) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, local.CopyTimeout)
	defer cancel()
	for _, key := range config.Keys() {
		pl := s.puller(key, wire.Source{Partition: p, Epoch: config.Epoch}, Mirror, pace.Copy)
		pl.take = func(tx *store.Tx, item record.Item) bool {
			held, err := record.Decode(tx.Get(item.Key).Body)
			return err == nil && item.Stamp.IsZero() && config.Forgets(held.Generation)
		}
		if !s.host.BeliefOf(key).Absent() && pl.run(ctx) == nil {
			return
		}
	}
}

// countAside returns the numbers of the shelves whose records have lain aside for long enough, with the digests of those.
func (s *Copier) countAside() map[uint16]record.Sum {
	now, due := map[uint16]lying{}, map[uint16]record.Sum{}
	for _, number := range s.host.Store.Stocked() {
		if shelved(number, asides) {
			now[number-record.Partitions] = lying{Sum: s.host.Store.Status(number).Sum}
		}
	}
	_ = s.host.Store.Update(0, func(tx *store.Tx) error { // a step that is not stored only keeps them for longer
		before := map[uint16]lying{}
		_ = codec.Unmarshal(tx.Note(asideNote), &before) // there is none at first
		for key, l := range now {
			if before[key].Sum == l.Sum {
				l.Steps = before[key].Steps + 1
			}
			if now[key] = l; l.Steps >= KeptGenerations*idleSteps {
				due[key+record.Partitions] = l.Sum
			}
		}
		if !maps.Equal(now, before) {
			tx.SetNote(asideNote, codec.Marshal(now))
		}
		return nil
	})
	return due
}

// dropAside deletes the records with that digest, and stops if others join them.
func (s *Copier) dropAside(number uint16, sum record.Sum) {
	for err := error(nil); err == nil && sum.Count > 0; {
		err = s.host.Store.Update(number, func(tx *store.Tx) error {
			if tx.Sum() != sum {
				return local.ErrSuperseded
			}
			tx.DropSome()
			sum = tx.Sum()
			return nil
		})
	}
}
