package witness

import (
	"math/rand/v2"
	"strconv"

	"keyroute.example/keyroute/lab/witness/record"
)

const (
	// albumKeys is several times the size from which a bucket is listed from a snapshot.
	albumKeys = 1000
	// A film is a little over two blocks, so that reading one fetches ahead.
	filmSize, filmRange = 2_200_000, 100_000
)

func albumKey(n int) string { return key("hot", 0, "many", n) }
func film() string          { return key("hot", 0, "film", 0) }

// fillAlbum stores many small objects in one bucket, once in a run.
func (s *storm) fillAlbum() {
	if s.hasAlbum {
		return
	}
	s.hasAlbum = true
	deadline := s.now() + serviceWithin
	each(make([]struct{}, albumKeys), 4*len(s.local), func(n int, _ struct{}) {
		if g := s.gateways[n%len(s.gateways)]; s.clients[g] != nil {
			s.insist(s.ctx, deadline, noService, func() record.Op { return s.send(s.ctx, g, s.load.put(albumKey(n), leastSize)) })
		}
	})
	s.together(s.ctx)
}

// album changes and lists that bucket from every gateway. It also overwrites an object that others are playing, so that
// the bytes which a gateway fetches before the seats have answered are often of the wrong version.
func (l *load) album() []stream {
	some := func(rng *rand.Rand) string { return albumKey(rng.IntN(albumKeys)) }
	return []stream{
		{30, func(r *rand.Rand, _ int) []record.Op { return []record.Op{l.put(some(r), leastSize)} }},
		{15, func(r *rand.Rand, _ int) []record.Op { return one(record.Delete, some(r)) }},
		{25, func(r *rand.Rand, _ int) []record.Op {
			return []record.Op{{Kind: record.List, Key: bucket("hot", 0) + "/", After: some(r), Length: 1 + r.Int64N(100)}}
		}},
		{5, func(r *rand.Rand, _ int) []record.Op {
			return listing(bucket("hot", 0), "many"+strconv.Itoa(r.IntN(10)), 1000)
		}},
		{1, func(*rand.Rand, int) []record.Op { return listing(bucket("hot", 0), "", 1000) }},
		{1, func(*rand.Rand, int) []record.Op { return []record.Op{l.put(film(), filmSize)} }},
		{2, func(r *rand.Rand, _ int) (ops []record.Op) {
			for from := r.Int64N(filmSize / 2); len(ops) < 6; from += filmRange {
				ops = append(ops, record.Op{Kind: record.Range, Key: film(), Offset: from, Length: filmRange})
			}
			return ops
		}},
	}
}
