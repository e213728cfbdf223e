package load

import (
	"sort"
	"sync"
	"time"

	"keyroute.example/keyroute/lab/workload"
)

// Ack is the news that a write was acknowledged.
type Ack struct {
	Key     int
	Version workload.WriteID // zero for a delete
}

// pool is a set of keys that the picks uniform and recent choose from.
type pool struct {
	live  []int
	place map[int]int // in live
	puts  []put       // oldest first
}

type put struct {
	key int
	at  time.Time
}

func (p *pool) set(key int, live bool) {
	i, has := p.place[key]
	switch {
	case live && !has:
		if p.place == nil {
			p.place = map[int]int{}
		}
		p.place[key] = len(p.live)
		p.live = append(p.live, key)
	case has && !live:
		last := len(p.live) - 1
		p.live[i], p.place[p.live[last]] = p.live[last], i
		p.live = p.live[:last]
		delete(p.place, key)
	}
}

func (p *pool) pick(how workload.Keys, draw float64) int {
	if how.Pick == workload.PickRecent && len(p.puts) > 0 {
		since := time.Now().Add(-how.Within.Duration())
		first := sort.Search(len(p.puts)-1, func(i int) bool { return !p.puts[i].at.Before(since) })
		return p.puts[first+int(draw*float64(len(p.puts)-first))].key
	}
	if len(p.live) == 0 {
		return workload.None
	}
	return p.live[int(draw*float64(len(p.live)))]
}

// keyspace is what this shard believes exists. It steers requests and plays no part in judging them.
type keyspace struct {
	plan *workload.Plan

	mu       sync.Mutex
	versions []workload.WriteID // by key, the last that was stored
	streams  []pool             // what each stream may pick on this shard
	buckets  []pool             // for the rest of a burst, which stays in its private bucket
	feeds    [][]*pool          // by bucket, the pools that its keys belong in
}

func newKeyspace(p *workload.Plan, local func(gateway int) bool) *keyspace {
	k := &keyspace{
		plan: p, versions: make([]workload.WriteID, len(p.Keys)),
		streams: make([]pool, len(p.Streams)), buckets: make([]pool, len(p.Buckets)), feeds: make([][]*pool, len(p.Buckets)),
	}
	for b := range p.Buckets {
		if local(p.Buckets[b].Owner) {
			k.feeds[b] = []*pool{&k.buckets[b]}
		}
	}
	for s, source := range p.Streams {
		stream := p.Workload.Streams[s]
		if pick := stream.Keys.Pick; stream.Op == workload.List || pick != workload.PickUniform && pick != workload.PickRecent {
			continue
		}
		for _, b := range source.Buckets {
			if !source.Private || local(p.Buckets[b].Owner) {
				k.feeds[b] = append(k.feeds[b], &k.streams[s])
			}
		}
	}
	for key := range p.Objects {
		k.versions[key] = p.PreloadID(key)
		for _, pool := range k.feeds[p.Keys[key].Bucket] {
			pool.set(key, true)
		}
	}
	return k
}

func (k *keyspace) learn(ack Ack) {
	k.mu.Lock()
	defer k.mu.Unlock()
	stored := ack.Version != 0
	for _, pool := range k.feeds[k.plan.Keys[ack.Key].Bucket] {
		pool.set(ack.Key, stored)
		if stored {
			pool.puts = append(pool.puts, put{ack.Key, time.Now()})
		}
	}
	k.versions[ack.Key] = ack.Version
}

// bind returns the key of a request and the size that it should have. A request of a private data set
// stays in bucket unless that is None.
func (k *keyspace) bind(q workload.Request, bucket int) (key int, size int64) {
	k.mu.Lock()
	defer k.mu.Unlock()
	p, source := k.plan, k.plan.Streams[q.Stream]
	key = q.Key
	if key == workload.None {
		pool := &k.streams[q.Stream]
		if source.Private && bucket != workload.None {
			pool = &k.buckets[bucket]
		}
		key = pool.pick(p.Workload.Streams[q.Stream].Keys, q.KeyDraw)
	}
	if key == workload.None {
		bucket = source.Buckets[int(q.KeyDraw*float64(len(source.Buckets)))]
		for _, b := range source.Buckets {
			if p.Buckets[b].Owner == q.Gateway {
				bucket = b
			}
		}
		key = p.Buckets[bucket].Absent
	}
	size, _ = p.WriteSize(k.versions[key])
	return key, size
}

// Live returns the number and size of the objects that exist, going by the writes that were acknowledged.
func (g *Generator) Live() (keys int, bytes int64) {
	g.keys.mu.Lock()
	defer g.keys.mu.Unlock()
	for _, version := range g.keys.versions {
		if size, stored := g.plan.WriteSize(version); stored {
			keys, bytes = keys+1, bytes+size
		}
	}
	return keys, bytes
}
