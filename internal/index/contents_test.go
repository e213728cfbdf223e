package index_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// One call must not look through every tombstone, as a round gives up after ten seconds.
func TestSeatsLookThroughABucketAPageAtATime(t *testing.T) {
	long(t)
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		live := map[index.Name]bool{}
		var items []record.Item
		var tombstone []byte // they share a body, whose signature nobody checks here
		for i := range wire.MaxLooked + 5000 {
			entry := index.Entry{Name: name(fmt.Sprint(i)), Stamp: index.Lookup{}.Next(), Deleted: i%500 > 0}
			item := record.Item{Key: record.Key{Bucket: s.Bucket.ID(), Name: entry.Name}, Stamp: entry.Stamp, Body: tombstone}
			if !entry.Deleted || tombstone == nil {
				var err error
				if item, err = record.Sign(s.gw.Member, s.Bucket, index.Record{Entry: entry}, 1, nil); err != nil {
					s.t.Fatal(err)
				}
			}
			if items = append(items, item); entry.Deleted {
				tombstone = item.Body
			} else {
				live[entry.Name] = true
			}
		}
		slices.SortFunc(items, func(a, b record.Item) int { return bytes.Compare(a.Key.Name[:], b.Key.Name[:]) })
		var stores sync.WaitGroup
		for _, h := range s.Hosts {
			stores.Go(func() {
				err := h.Server.Store.Update(s.Bucket.Partition(), func(tx *store.Tx) error {
					for _, item := range items {
						tx.Merge(item)
					}
					return nil
				})
				if err != nil {
					s.t.Error(err)
				}
			})
		}
		stores.Wait()
		var calls atomic.Int64
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			if call.Method == wire.Scan.Method && call.To == s.Hosts[0].Key {
				calls.Add(1)
			}
			return false
		})
		_, err := s.gw.Contents(s.t.Context(), s.Bucket, index.Record{}, new(index.Cursor), nil, func(found index.Lookup) error {
			delete(live, found.Record.Entry.Name)
			return nil
		})
		if err != nil || len(live) > 0 || calls.Load() < 2 {
			s.t.Fatalf("%d calls missed %d records: %v", calls.Load(), len(live), err)
		}
	})
}

func TestAGatewayTakesNoReplyFarLargerThanARecord(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		liar := s.Gateway("liar")
		for _, method := range []rpc.Method{wire.Get.Method, wire.Put.Method, wire.Since.Method, wire.Exchange.Method, wire.Pages.Method} {
			liar.Endpoint.Handle(method, func(context.Context, identity.Key, []byte) ([]byte, error) {
				return make([]byte, 2*record.MaxSize), nil
			})
			if _, err := s.gw.Endpoint.Call(s.t.Context(), rpc.Call{To: liar.Key, Method: method}); !errors.Is(err, rpc.ErrLongReply) {
				s.t.Errorf("%s: %v", method.Name, err)
			}
		}
	})
}
