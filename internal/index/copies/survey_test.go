package copies

import (
	"slices"
	"testing"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

func TestAFrozenSeatsFirstReplyHasAMissedWriteThatIsNotItsLast(t *testing.T) {
	s, err := store.Open(store.Config{Dir: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	numbered := func(n int) record.Item {
		key := record.Key{Bucket: record.BucketID{1}, Name: record.Name{1, byte(n >> 8), byte(n)}}
		return record.Item{Key: key, Stamp: record.Stamp{Counter: 1}}
	}
	missed := numbered(largePartition - 20)
	err = s.Update(1, func(tx *store.Tx) error {
		for n := range largePartition {
			tx.Merge(numbered(n))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	err = s.Update(1, func(tx *store.Tx) error {
		request := wire.SurveyRequest{Recent: true, Sum: tx.Sum().Add(record.Change(missed.Key, missed.Stamp, record.Stamp{}))}
		if sent := survey(tx, request).Recent; len(sent) > 2 {
			t.Errorf("a seat that serves sends %d records for one", len(sent))
		}
		frozen, _ := tx.State().Freeze(seat.Ballot{Round: 1, Boot: 1})
		tx.SetState(frozen)
		sent := survey(tx, request).Recent
		if !slices.ContainsFunc(sent, func(item record.Item) bool { return item.Key == missed.Key }) {
			t.Errorf("it is not among the %d records of a frozen one", len(sent))
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
