package workload

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// Source is what a stream draws from.
type Source struct {
	Dataset int
	Private bool
	Senders []int // gateways
	Buckets []int // of a private data set, Buckets[i] belongs to Senders[i]
}

// Request is one scheduled request.
//
// The picks uniform and recent depend on which writes have been acknowledged, so their Key is None and
// the generator chooses with KeyDraw. In a private data set the sender follows the key; Gateway then
// only decides which shard makes the choice.
type Request struct {
	At         time.Duration
	Stream     int
	Burst      int // the first request of its burst, which is itself if it comes alone
	Gateway    int
	Bucket     int // None while Key is None, except in a list
	Key        int
	Size       int64   // of what it stores
	KeyDraw    float64 // in [0, 1)
	OffsetDraw float64
}

// Offset returns where a range request starts, given its sender and the object's size. It is a multiple
// of range_bytes, and leaves room for a whole range if the object has it.
func (p *Plan) Offset(r Request, gateway int, size int64) int64 {
	s := p.Workload.Streams[r.Stream]
	slots := max(size/s.RangeBytes, 1)
	if s.Play == nil {
		return int64(r.OffsetDraw*float64(slots)) * s.RangeBytes
	}
	from, _ := p.Workload.window(s)
	played := p.Rand("play", s.Name, gateway).Float64()*float64(s.Play.Spread) + (r.At - from.Duration()).Seconds()
	return int64(played*s.Play.Mbit*1e6/8) / s.RangeBytes % slots * s.RangeBytes
}

func (p *Plan) source(s Stream) Source {
	src := Source{Dataset: p.Workload.dataset(s.Dataset)}
	src.Private = p.Workload.Datasets[src.Dataset].Buckets == Private
	src.Senders = p.among(shuffled(p.Rand("senders", s.Name), p.Gateways), s.From)
	src.Senders = src.Senders[:cmp.Or(s.Senders, len(src.Senders))]
	owned := map[int]int{}
	for i, b := range p.Buckets {
		if b.Dataset == src.Dataset {
			owned[b.Owner] = i
			src.Buckets = append(src.Buckets, i)
		}
	}
	if src.Private {
		src.Buckets = src.Buckets[:0]
		for _, g := range src.Senders {
			src.Buckets = append(src.Buckets, owned[g])
		}
	}
	return src
}

func (p *Plan) planRequests() error {
	for i, s := range p.Workload.Streams {
		p.Streams = append(p.Streams, p.source(s))
		if err := p.planStream(i); err != nil {
			return fmt.Errorf("streams[%d]: %w", i, err)
		}
	}
	// A stable sort keeps a burst's requests together. Until now Burst counted those before it.
	slices.SortStableFunc(p.Requests, func(a, b Request) int { return cmp.Compare(a.At, b.At) })
	for i := range p.Requests {
		p.Requests[i].Burst = i - p.Requests[i].Burst
	}
	p.followOwners()
	return nil
}

func (p *Plan) planStream(stream int) error {
	s, src := p.Workload.Streams[stream], p.Streams[stream]
	r := p.Rand("stream", s.Name)
	from, to := p.Workload.window(s)
	burst := max(s.Burst, 1)
	count := round(s.RPS * float64(to-from) / float64(burst))
	if count == 0 && s.RPS > 0 {
		count = 1
	}
	times := make([]time.Duration, count)
	for i := range times {
		times[i] = from.Duration() + time.Duration(r.Int64N(max(int64((to-from).Duration()), 1)))
	}
	slices.Sort(times)
	var ranks *zipf
	turns := p.turns(src.Senders)
	for n, at := range times {
		sender := turns[r.IntN(len(turns))]
		if s.InTurn {
			sender = n % len(src.Senders)
		}
		if epoch := s.Keys.epoch(at); s.Keys.Pick == PickZipf && (ranks == nil || ranks.epoch != epoch) {
			if ranks = p.newZipf(s, src, epoch); len(ranks.all.keys) == 0 {
				return fmt.Errorf("none of its senders has a preloaded object in %q", s.Dataset)
			}
		}
		for i := range burst {
			q := Request{At: at, Stream: stream, Burst: i, Gateway: src.Senders[sender], Bucket: None, Key: None, KeyDraw: r.Float64(), OffsetDraw: r.Float64()}
			bucket := src.Buckets[r.IntN(len(src.Buckets))]
			if src.Private {
				bucket = src.Buckets[sender]
			}
			switch {
			case s.Op == List:
				q.Bucket = bucket
			case s.Keys.Pick == PickNew || s.Keys.Pick == PickMissing:
				q.Bucket, q.Key = bucket, p.addKey(bucket)
			case s.Keys.Pick == PickZipf:
				among := &ranks.all
				if src.Private && i > 0 {
					among = ranks.byBucket[p.Requests[len(p.Requests)-1].Bucket]
				}
				q.Key = among.draw(r)
				q.Bucket = p.Keys[q.Key].Bucket
				if src.Private {
					q.Gateway = p.Buckets[q.Bucket].Owner
				}
			}
			if s.Op.Stores() {
				q.Size = p.Workload.Datasets[src.Dataset].Size.draw(r)
			}
			p.Requests = append(p.Requests, q)
		}
	}
	return nil
}

// followOwners moves the late-bound requests of private data sets to gateways that are expected to have
// keys, in proportion to how many. Otherwise a shard whose buckets are empty would get its full share of
// requests, and answer them with easy 404s.
func (p *Plan) followOwners() {
	pools := make([][]int, len(p.Streams)) // for each stream, the owner of each key that it could pick
	may := make([]map[int]bool, len(p.Streams))
	for i, src := range p.Streams {
		if src.Private {
			may[i] = map[int]bool{}
			for _, b := range src.Buckets {
				may[i][b] = true
			}
		}
	}
	add := func(key int) {
		for i := range pools {
			if b := p.Keys[key].Bucket; may[i][b] {
				pools[i] = append(pools[i], p.Buckets[b].Owner)
			}
		}
	}
	for key := range p.Objects {
		add(key)
	}
	r := p.Rand("owners")
	for i := range p.Requests {
		q := &p.Requests[i]
		s, pool := &p.Workload.Streams[q.Stream], pools[q.Stream]
		switch {
		case s.Op.Stores() && s.Keys.Pick == PickNew:
			add(q.Key)
		case q.Bucket != None || len(pool) == 0:
		case q.Burst == i:
			q.Gateway = pool[r.IntN(len(pool))]
		default:
			q.Gateway = p.Requests[q.Burst].Gateway
		}
	}
}

// epoch numbers the orders of a zipf stream. The first measured one is the data set's fixed order.
func (k Keys) epoch(at time.Duration) int {
	if k.Reshuffle == 0 {
		return 0
	}
	return int(math.Floor(at.Seconds() / float64(k.Reshuffle)))
}

type zipf struct {
	epoch    int
	all      weighted
	byBucket map[int]*weighted
}

func (p *Plan) newZipf(s Stream, src Source, epoch int) *zipf {
	z := &zipf{epoch: epoch, byBucket: map[int]*weighted{}}
	for _, b := range src.Buckets {
		z.byBucket[b] = new(weighted)
	}
	first := 0
	for _, d := range p.Workload.Datasets[:src.Dataset] {
		first += d.Objects
	}
	for rank, n := range p.Rand("zipf", s.Dataset, epoch).Perm(p.Workload.Datasets[src.Dataset].Objects) {
		if bucket := z.byBucket[p.Keys[first+n].Bucket]; bucket != nil {
			weight := math.Pow(float64(rank+1), -s.Keys.S)
			z.all.add(first+n, weight)
			bucket.add(first+n, weight)
		}
	}
	return z
}

type weighted struct {
	keys  []int
	sums  []float64
	total float64
}

func (w *weighted) add(key int, weight float64) {
	w.total += weight
	w.keys, w.sums = append(w.keys, key), append(w.sums, w.total)
}

func (w *weighted) draw(r *rand.Rand) int {
	i, _ := slices.BinarySearch(w.sums, r.Float64()*w.total)
	return w.keys[i]
}
