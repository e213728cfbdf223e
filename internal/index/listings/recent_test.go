package listings

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/level"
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

// A read is also cut off if its caller leaves while it waits for the disk, and the store then goes on.
func TestAListingThatIsCutOffHidesNoWriteFromTheNext(t *testing.T) {
	synctest.Test(t, cutOffListing) // so that the store does nothing in the background
}

func cutOffListing(t *testing.T) {
	var id record.BucketID
	dir, marker := t.TempDir(), []byte("another bucket's snapshot")
	s, err := store.Open(store.Config{Dir: dir, Level: func() level.Level { return level.Fourth - 1 }})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	write := func(counter uint64) {
		must(s.Update(id.Partition(), func(tx *store.Tx) error {
			tx.SetSnapshot(record.Bucket{}, snapshot.Snapshot{Signed: marker}, nil)
			body := codec.Marshal(record.Signed{Record: record.Record{Detail: make([]byte, 1500)}})
			for i := range 1000 { // enough pages to push the snapshots' one out of a transaction's cache
				key := record.Key{Bucket: id, Name: record.Name{byte(i), byte(i >> 8), 1}}
				tx.Replace(record.Item{Key: key, Stamp: record.Stamp{Counter: counter}, Body: body})
			}
			return nil
		}))
	}
	k := &Server{}
	k.recent, _ = lru.New[record.BucketID, *recent](recentBuckets)
	var before wire.SinceReply
	write(1)
	must(s.View(id.Partition(), func(tx *store.Tx) error { before = k.Since(tx, id, wire.SinceRequest{}, false); return nil }))
	write(2)
	r, _ := k.recent.Get(id)
	r.checked = time.Time{}

	path := filepath.Join(dir, store.FileName)
	whole, err := os.ReadFile(path)
	must(err)
	must(s.View(id.Partition(), func(tx *store.Tx) error {
		tx.RangeSum(record.Range{Bucket: id})
		tx.Snapshot(id)
		must(os.WriteFile(path, bytes.ReplaceAll(whole, marker, make([]byte, len(marker))), 0o600))
		defer func() {
			if recover() == nil {
				t.Error("the listing was not cut off")
			}
		}()
		k.Since(tx, id, wire.SinceRequest{}, false)
		return nil
	}))
	must(os.WriteFile(path, whole, 0o600))

	must(s.View(id.Partition(), func(tx *store.Tx) error {
		if k.Since(tx, id, wire.SinceRequest{HaveChanges: snapshot.HashChanges(before.Changes)}, false).Same {
			t.Error("the seat says that nothing has changed")
		}
		return nil
	}))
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
