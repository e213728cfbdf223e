package copies

import (
	"testing"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/mesh/identity"
)

// The first release counted writes alone, and its rescues began no generation. The lost laptops wrote the name more often.
func TestAnOfferReplacesNothingAfterARescueOfTheFirstRelease(t *testing.T) {
	db, err := store.Open(store.Config{Dir: t.TempDir(), Boot: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	owner := identity.Generate()
	bucket := record.Bucket{Owner: owner.Key()}
	write := func(name byte, counter uint64) (record.Item, record.Signed) {
		item, _ := record.Sign(owner, bucket, record.Record{Entry: record.Entry{Name: record.Name{name}, Version: record.Version{Counter: counter}}}, 1, nil)
		signed, _ := record.Decode(item.Body)
		return item, signed
	}
	err = db.Update(bucket.Partition(), func(tx *store.Tx) error {
		tx.SetState(seat.State{Config: seat.Config{Epoch: seat.RecoveryLeap + 3, Generation: 1, Seats: []seat.Seat{{}}}})
		later, _ := write(1, 2)
		tx.Merge(later)
		if item, signed := write(1, 4); welcome(tx, item, signed) {
			t.Error("a write from before the rescue may replace a later one")
		}
		if item, signed := write(2, 4); !welcome(tx, item, signed) {
			t.Error("a missing name is refused")
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
