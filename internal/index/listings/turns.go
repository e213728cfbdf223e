package listings

import (
	"maps"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/snapshot"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/mesh/identity"
)

// turns keeps hundreds of gateways from doing the same long work on one bucket at once.
type turns struct {
	mu   sync.Mutex
	held map[turnKey]turn
}

type turnKey struct {
	bucket record.BucketID
	write  bool
}

type turn struct {
	device identity.Key
	until  time.Time
}

// Turn gives, renews or ends a device's turn, and returns who has it, or nobody if the device may not have it.
// The caller has checked that the device may read the bucket.
func (k *Server) Turn(tx *store.Tx, id record.BucketID, from identity.Key, q wire.TurnRequest) identity.Key {
	if q.Write && !k.allows(tx, q.Bucket, from, true) {
		return identity.Key{}
	}
	if k.room(tx, q.Bucket) == 0 {
		return from // the work is small, and so only large buckets take memory here
	}
	t, key, now := &k.turns, turnKey{id, q.Write}, time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.held, func(_ turnKey, held turn) bool { return now.After(held.until) })
	switch held, taken := t.held[key]; {
	case taken && held.device != from:
		return held.device
	case q.End:
		delete(t.held, key)
	case t.held == nil:
		t.held = map[turnKey]turn{key: {from, now.Add(snapshot.TurnLife)}}
	default:
		t.held[key] = turn{from, now.Add(snapshot.TurnLife)}
	}
	return from
}
