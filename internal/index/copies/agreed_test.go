package copies

import (
	"testing"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
)

// The old seats carry on after all, and a write that fails reaches this copy. The next rescue gets the same number.
func TestAnAgreementDoesNotOutlastAnAbandonedRescue(t *testing.T) {
	db, err := store.Open(store.Config{Dir: t.TempDir(), Boot: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	old := seat.Config{Partition: 1, Epoch: 5, Generation: 3}
	rescued := old.Recovered()
	err = db.Update(old.Partition, func(tx *store.Tx) error {
		write := func(name byte) {
			tx.Merge(record.Item{Key: record.Key{Bucket: record.BucketID{0, 1}, Name: record.Name{name}}, Stamp: record.Stamp{Counter: 1}})
		}
		holds := func(epoch seat.Config) bool {
			tx.SetState(seat.State{Config: epoch})
			return agreements(tx)[old.Partition].holds(epoch)
		}
		tx.SetState(seat.State{Config: old})
		write(1)
		tx.SetNote(agreedNote, codec.Marshal(map[uint16]agreement{old.Partition: {Digest: digest(tx), Generation: old.Generation}}))
		if Seal(tx, rescued); !holds(rescued) {
			t.Error("it does not hold after the rescue")
		}
		if holds(old) {
			t.Error("it holds once the rescue has been abandoned")
		}
		write(2)
		if Seal(tx, rescued); holds(rescued) {
			t.Error("the next rescue revives it")
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
