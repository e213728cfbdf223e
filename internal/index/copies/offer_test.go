package copies

import (
	"testing"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/mesh/identity"
)

// offered is a record of one bucket, with the rest left out.
type offered struct {
	name, upload        byte
	counter, generation uint64
}

// welcomes reports whether a seat of the epoch, which holds one record, takes another.
func welcomes(t *testing.T, epoch seat.Config, held, offer offered) (taken bool) {
	db, err := store.Open(store.Config{Dir: t.TempDir(), Boot: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	owner := identity.Generate()
	bucket := record.Bucket{Owner: owner.Key()}
	sign := func(o offered) record.Item {
		entry := record.Entry{Name: record.Name{o.name}, Stamp: record.Stamp{Counter: o.counter}}
		item, _ := record.Sign(owner, bucket, record.Record{Entry: entry, Uploads: [][16]byte{{o.upload}}}, o.generation, nil)
		return item
	}
	err = db.Update(bucket.Partition(), func(tx *store.Tx) error {
		tx.SetState(seat.State{Config: epoch})
		tx.Merge(sign(held))
		item := sign(offer)
		signed, err := record.Decode(item.Body)
		taken = welcome(tx, item, signed, false)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return taken
}

// The first release counted writes alone, and its rescues began no generation. The lost laptops wrote the name more often.
func TestAnOfferReplacesNothingAfterARescueOfTheFirstRelease(t *testing.T) {
	epoch, later := seat.Config{Epoch: seat.RecoveryLeap + 3, Generation: 1}, offered{1, 1, 2, 1}
	if welcomes(t, epoch, later, offered{1, 2, 4, 1}) {
		t.Error("a write from before the rescue may replace a later one")
	}
	if !welcomes(t, epoch, later, offered{2, 2, 4, 1}) {
		t.Error("a missing name is refused")
	}
}

// A change of metadata lifts its version, but not just after a rescue.
func TestALostChangeOfMetadataReplacesNoLaterOne(t *testing.T) {
	epoch := seat.Config{Epoch: 5, Generation: 1}.Recovered()
	stored, _ := record.NextCounter(0, 2, 0)
	later, lifted := offered{1, 1, stored + 16, epoch.Generation}, record.Stamp{Counter: stored}.Lifted(5).Counter
	if welcomes(t, epoch, later, offered{1, 1, lifted, 1}) {
		t.Error("it replaces the one that was made after the rescue")
	}
	if !welcomes(t, epoch, later, offered{1, 2, lifted, 1}) {
		t.Error("newer contents are refused")
	}
}

// Both failed. The write came back first, and may have been read.
func TestAFailedChangeOfMetadataUndoesNoWriteThatCameBack(t *testing.T) {
	epoch := seat.Config{Epoch: 9, Generation: 1}
	stored, _ := record.NextCounter(0, 2, 0)
	lifted := offered{1, 1, record.Stamp{Counter: stored}.Lifted(5).Counter, 1}
	if welcomes(t, epoch, offered{1, 2, stored + 1, 1}, lifted) {
		t.Error("it brings the older contents back")
	}
	if !welcomes(t, epoch, offered{1, 1, stored, 1}, lifted) {
		t.Error("it does not replace its own source")
	}
}
