package witness

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/lab/witness/client"
	"keyroute.example/keyroute/lab/witness/record"
)

// The data, for each gateway or each ten of them, follows evening-peak.
const (
	photosEach   = 37
	filesEach    = 15
	clipSize     = 20_000_000
	hotPerBucket = 4
	// leastSize is the smallest object that is not empty. Ranges of contended keys start below it.
	leastSize = 64
)

// load is an open-loop stream of requests. Every machine draws all of it, and sends its own gateways' part.
type load struct {
	*run
	shared, hotBuckets int
	fresh              []string // write-once keys, in the order in which they were due
	contents           atomic.Uint64
}

func newLoad(r *run) *load {
	l := &load{run: r, shared: (len(r.gateways) + 9) / 10, hotBuckets: max(3, len(r.gateways)/20)}
	l.contents.Store(uint64(r.machine()) << 40)
	return l
}

func bucket(kind string, n int) string { return fmt.Sprintf("%s-%s%d", client.Marker, kind, n) }

func key(kind string, b int, name string, n int) string {
	return fmt.Sprintf("%s/%s%d.%s", bucket(kind, b), name, n, client.Marker)
}

func (l *load) photo(n int) string    { return key("album", n%l.shared, "photo", n) }
func (l *load) original(n int) string { return key("album", n%l.shared, "raw", n) }
func (l *load) clip(n int) string     { return key("album", n, "video", n) }
func (l *load) hot(n int) string      { return key("hot", n%l.hotBuckets, "hot", n) }
func (l *load) hotKeys() int          { return l.hotBuckets * hotPerBucket }

// put describes a write of bytes that no other write has.
func (l *load) put(key string, size int64) record.Op {
	return record.Op{Kind: record.Put, Key: key, Sent: record.Object{Content: l.contents.Add(1), Size: size}}
}

// buckets returns those that a gateway creates.
func (l *load) buckets(place int) []string {
	names := []string{bucket("own", l.gateways[place])}
	if place < l.shared {
		names = append(names, bucket("album", place))
	}
	for b := place; b < l.hotBuckets; b += len(l.gateways) {
		names = append(names, bucket("hot", b))
	}
	return names
}

// preload creates the buckets and stores the data that the load reads.
func (l *load) preload(ctx context.Context) {
	deadline := l.now() + 5*time.Minute
	each(l.gateways, 8, func(place, g int) {
		for _, name := range l.buckets(place) {
			for l.clients[g] != nil {
				err := l.clients[g].CreateBucket(ctx, name)
				if err == nil || l.now() > deadline || !pause(ctx, time.Second) {
					l.fail(err)
					break
				}
			}
		}
	})
	l.together(ctx)
	each(l.gateways, len(l.gateways), func(place, g int) {
		if l.clients[g] == nil {
			return
		}
		rng := l.random(fmt.Sprint(g))
		sizes := map[string]int64{l.original(place): size(rng, 2_500_000, 0.5)}
		for i := range photosEach {
			sizes[l.photo(place*photosEach+i)] = size(rng, 140_000, 0.4)
		}
		for i := range filesEach {
			sizes[key("own", g, "file", i)] = size(rng, 120_000, 0.5)
		}
		if place < l.shared {
			sizes[l.clip(place)] = clipSize
		}
		for key, size := range sizes {
			l.insist(ctx, deadline, noService, func() record.Op { return l.send(ctx, g, l.put(key, size)) })
		}
	})
}

func size(rng *rand.Rand, median, sigma float64) int64 {
	return int64(min(max(leastSize, median*math.Exp(sigma*rng.NormFloat64())), 4_000_000))
}

// popular picks among n with a long tail, about as Zipf's law does with an exponent of 0.8.
func popular(rng *rand.Rand, n int) int {
	top := math.Pow(float64(n+1), 0.2)
	return min(n-1, int(math.Pow(1+rng.Float64()*(top-1), 5))-1)
}

// stream draws a client's next requests, which it sends one after another while they succeed.
type stream struct {
	weight float64
	draw   func(rng *rand.Rand, gateway int) []record.Op
}

func one(kind record.Kind, key string) []record.Op { return []record.Op{{Kind: kind, Key: key}} }

func listing(bucket, prefix string, page int64) []record.Op {
	return []record.Op{{Kind: record.List, Key: bucket + "/" + prefix, Length: page}}
}

func (l *load) newKey(kind string, b int) string {
	l.fresh = append(l.fresh, key(kind, b, "new", len(l.fresh)))
	return l.fresh[len(l.fresh)-1]
}

// recent picks one of the last write-once keys, whose write may be in flight on any machine.
func (l *load) recent(rng *rand.Rand) string {
	if len(l.fresh) == 0 {
		return l.photo(0)
	}
	return l.fresh[len(l.fresh)-1-rng.IntN(min(len(l.fresh), 10+len(l.gateways)/2))]
}

func (l *load) upload(key string, size int64) []record.Op {
	op := l.put(key, size)
	op.Kind = record.Multipart
	return []record.Op{op}
}

// peak has evening-peak's shares of requests and sizes.
func (l *load) peak() []stream {
	n := len(l.gateways)
	photo := func(rng *rand.Rand) string { return l.photo(popular(rng, n*photosEach)) }
	file := func(rng *rand.Rand, g int) string { return key("own", g, "file", rng.IntN(filesEach)) }
	album := func(rng *rand.Rand) string { return l.newKey("album", rng.IntN(l.shared)) }
	put := func(key string, size int64) []record.Op { return []record.Op{l.put(key, size)} }
	return []stream{
		{680, func(r *rand.Rand, _ int) []record.Op { return one(record.Get, photo(r)) }},
		{20, func(r *rand.Rand, _ int) []record.Op { return one(record.Get, l.recent(r)) }},
		{6, func(r *rand.Rand, _ int) []record.Op { return one(record.Get, l.original(r.IntN(n))) }},
		{23, func(r *rand.Rand, _ int) []record.Op {
			return []record.Op{{Kind: record.Range, Key: l.clip(r.IntN(l.shared)), Offset: r.Int64N(clipSize), Length: 1 << 20}}
		}},
		{40, func(r *rand.Rand, g int) []record.Op { return one(record.Get, file(r, g)) }},
		{200, func(r *rand.Rand, _ int) []record.Op { return one(record.Head, photo(r)) }},
		{380, func(r *rand.Rand, g int) []record.Op { return one(record.Head, file(r, g)) }},
		{50, func(_ *rand.Rand, g int) []record.Op { return one(record.Head, key("own", g, "never", 0)) }},
		{25, func(r *rand.Rand, _ int) []record.Op { return listing(bucket("album", r.IntN(l.shared)), "", 100) }},
		{40, func(_ *rand.Rand, g int) []record.Op { return listing(bucket("own", g), "", 1000) }},
		{10, func(r *rand.Rand, _ int) []record.Op { return put(album(r), size(r, 140_000, 0.4)) }},
		{0.7, func(r *rand.Rand, _ int) []record.Op { return put(album(r), size(r, 2_500_000, 0.5)) }},
		{10, func(r *rand.Rand, g int) []record.Op { return put(l.newKey("own", g), size(r, 120_000, 0.5)) }},
		{9, func(r *rand.Rand, g int) []record.Op { return put(file(r, g), size(r, 120_000, 0.5)) }},
		{0.3, func(_ *rand.Rand, g int) []record.Op { return put(l.newKey("own", g), 16<<20) }},
		{0.1, func(r *rand.Rand, _ int) []record.Op { return l.upload(album(r), 11<<20) }},
		{6, func(r *rand.Rand, g int) []record.Op { return one(record.Delete, file(r, g)) }},
	}
}

// contended has every gateway use the same few keys in every way, and write once beside them.
func (l *load) contended() []stream {
	hot := func(rng *rand.Rand) string { return l.hot(rng.IntN(l.hotKeys())) }
	fresh := func(rng *rand.Rand) string { return l.newKey("hot", rng.IntN(l.hotBuckets)) }
	small := func(rng *rand.Rand) int64 { return size(rng, 8000, 1.5) }
	return []stream{
		{14, func(r *rand.Rand, _ int) []record.Op { return []record.Op{l.put(hot(r), small(r))} }},
		{3, func(r *rand.Rand, _ int) []record.Op { return one(record.Delete, hot(r)) }},
		{2, func(r *rand.Rand, _ int) []record.Op { return l.upload(hot(r), small(r)) }},
		{0.05, func(r *rand.Rand, _ int) []record.Op { return l.upload(hot(r), 5<<20+small(r)) }},
		{2, func(r *rand.Rand, _ int) []record.Op { // a rename, after which the blocks belong to a deleted source
			from := fresh(r)
			return []record.Op{l.put(from, small(r)), {Kind: record.Copy, Source: from, Key: hot(r)}, {Kind: record.Delete, Key: from}}
		}},
		{2, func(r *rand.Rand, _ int) []record.Op {
			return []record.Op{{Kind: record.Copy, Source: hot(r), Key: fresh(r)}}
		}},
		{6, func(r *rand.Rand, _ int) []record.Op { return []record.Op{l.put(fresh(r), small(r))} }},
		{1, func(r *rand.Rand, _ int) []record.Op { return []record.Op{l.put(fresh(r), 0)} }},
		{25, func(r *rand.Rand, _ int) []record.Op { return one(record.Get, hot(r)) }},
		{25, func(r *rand.Rand, _ int) []record.Op { return one(record.Head, hot(r)) }},
		{6, func(r *rand.Rand, _ int) []record.Op {
			return []record.Op{{Kind: record.Range, Key: hot(r), Offset: r.Int64N(leastSize), Length: 1 + r.Int64N(40_000)}}
		}},
		{6, func(r *rand.Rand, _ int) []record.Op { return one(record.Get, l.recent(r)) }},
		{7, func(r *rand.Rand, _ int) []record.Op {
			return listing(bucket("hot", r.IntN(l.hotBuckets)), "hot", 1000)
		}},
		{1, func(r *rand.Rand, _ int) []record.Op { return listing(bucket("hot", r.IntN(l.hotBuckets)), "", 200) }},
	}
}

// asSeen stands for the ETag that the client's last request returned.
const asSeen = "as seen"

// swaps are conditional writes to the keys that contended writes plainly.
func (l *load) swaps() []stream {
	write := func(r *rand.Rand, condition string) record.Op {
		op := l.put(l.hot(r.IntN(hotPerBucket)), size(r, 8000, 1.5))
		op.Kind, op.If = pick(r, []record.Kind{record.Put, record.Put, record.Put, record.Multipart}), condition
		return op
	}
	return []stream{
		{10, func(r *rand.Rand, _ int) []record.Op { return []record.Op{write(r, record.NoObject)} }},
		{50, func(r *rand.Rand, _ int) []record.Op {
			swap := write(r, asSeen)
			return append(one(record.Head, swap.Key), swap)
		}},
	}
}

// offer starts requests from one time until another, or until more is false. It does not wait for them.
func (l *load) offer(ctx context.Context, from time.Duration, more func(at time.Duration) bool, expect record.Expect, extra ...stream) {
	rng, peak, contended := l.random("load"), l.peak(), append(l.contended(), extra...)
	for at := from; more(at) && l.until(ctx, at); at += time.Duration(rng.ExpFloat64() / (l.Rate + l.HotRate) * float64(time.Second)) {
		streams := peak
		if rng.Float64()*(l.Rate+l.HotRate) < l.HotRate {
			streams = contended
		}
		g, checker, check := pick(rng, l.gateways), pick(rng, l.local), pick(rng, []record.Kind{record.Get, record.Head, record.List})
		ops := weighted(rng, streams, func(s stream) float64 { return s.weight }).draw(rng, g)
		if l.client(g) == nil {
			continue
		}
		l.pending.Go(func() {
			var seen string
			for _, op := range ops {
				op.Expect = expect
				if op.If == asSeen {
					op.If = seen
				}
				if op = l.send(ctx, g, op); !op.Accepted() {
					return
				}
				if !op.Kind.Writes() {
					seen = op.Got.ETag
					continue
				}
				// A read that starts the moment after an acknowledgement, elsewhere, is the likeliest to be stale.
				l.send(ctx, checker, record.Op{Kind: check, Key: op.Key, Length: 1, Expect: expect})
			}
		})
	}
}

// pick uses one draw whatever the number of items, which keeps machines with different numbers in step.
func pick[T any](rng *rand.Rand, items []T) T { return items[rng.Uint64()%uint64(len(items))] }

func weighted[T any](rng *rand.Rand, items []T, weight func(T) float64) T {
	total := 0.0
	for _, item := range items {
		total += weight(item)
	}
	left := rng.Float64() * total
	for _, item := range items {
		if left -= weight(item); left < 0 {
			return item
		}
	}
	return items[len(items)-1]
}
