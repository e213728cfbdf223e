package listings

import (
	"errors"
	"testing"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
)

// A transaction ends in a panic if its file is damaged or closed. Every later listing of the bucket would wait for ever.
func TestAReadThatFailsLeavesNoBucketLocked(t *testing.T) {
	var id record.BucketID
	for name, read := range map[string]func(*Server, *store.Tx){
		"changes": func(k *Server, tx *store.Tx) { k.Since(tx, id, wire.SinceRequest{}, false) },
		"entries": func(k *Server, tx *store.Tx) { k.Fingerprints(tx, id, []record.Name{{1}}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := reopened(t)
			k := &Server{}
			k.recent, _ = lru.New[record.BucketID, *recent](recentBuckets)
			err := s.View(id.Partition(), func(tx *store.Tx) error {
				_ = s.Close()
				read(k, tx)
				return nil
			})
			if !errors.Is(err, store.ErrDamaged) {
				t.Fatalf("the read of a closed file ended with %v", err)
			}
			if r, known := k.recent.Get(id); !known || !r.mu.TryLock() {
				t.Error("the bucket is still locked")
			}
		})
	}
}

// reopened returns a store with a record that it must read from its file.
func reopened(t *testing.T) *store.Store {
	config := store.Config{Dir: t.TempDir()}
	s, err := store.Open(config)
	if err != nil {
		t.Fatal(err)
	}
	item := record.Item{Key: record.Key{Name: record.Name{1, 1}}, Stamp: record.Stamp{Counter: 1}, Body: codec.Marshal(record.Signed{})}
	written := s.Update(item.Key.Bucket.Partition(), func(tx *store.Tx) error { tx.Replace(item); return nil })
	if err := errors.Join(written, s.Close()); err != nil {
		t.Fatal(err)
	}
	if s, err = store.Open(config); err != nil {
		t.Fatal(err)
	}
	return s
}
