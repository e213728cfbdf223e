package witness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/lab/witness/judge"
	"keyroute.example/keyroute/lab/witness/record"
)

const (
	// racers is how many buckets each machine races at once.
	racers = 4
	// roundsEach is how often one name is made and removed. More would make the judge's search long.
	roundsEach = 3
)

// striker harms a gateway after a wait, and returns once it is back.
type striker func(rng *rand.Rand, gateway int, wait time.Duration)

// bucketRaces makes and removes buckets while others write to them. Gateways are frozen and killed in mid-request.
func (s *storm) bucketRaces() {
	s.take(s.gateways, len(s.gateways), s.from, s.to)
	s.rage(4, pauses[:2], kills)
	var striking sync.Map
	strike := func(rng *rand.Rand, g int, wait time.Duration) {
		do, undo, length := Freeze, Wake, seconds(rng, 0.2, 4)
		if rng.IntN(2) == 0 {
			do, undo, length = Kill, Start, 0
		}
		if _, busy := striking.LoadOrStore(g, true); busy {
			return
		}
		defer striking.Delete(g)
		pause(s.ctx, wait)
		from := s.now()
		s.apply(do, []int{g})
		pause(s.ctx, length)
		s.apply(undo, []int{g})
		s.awaitListening(s.ctx, []int{g})
		s.note(string(do)+"-gateway", []int{g}, from)
	}
	s.startRacers(strike)
}

// startRacers races buckets until the scene's end. Strike may be nil.
func (s *storm) startRacers(strike striker) {
	for n := range racers {
		s.tasks.Go(func() { s.raceBuckets(s.ctx, n, func() bool { return s.now() < s.to }, strike) })
	}
}

// cycleBuckets makes, uses and removes one bucket after another until the scene's end. Only SlowDown may refuse that.
func (s *storm) cycleBuckets() {
	for n := range racers {
		s.tasks.Go(func() {
			for rng := s.random(fmt.Sprint("cycle", s.machine(), n)); s.now() < s.to && s.ctx.Err() == nil; {
				name := s.newRaced()
				put := s.load.put(racedKey(name, 0), size(rng, 2000, 1.5))
				put.Expect = record.Racing
				ops := []record.Op{racing(record.MakeBucket, name), racing(record.HeadBucket, name), put, racing(record.Delete, put.Key), racing(record.RemoveBucket, name)}
				for _, op := range append(ops, s.sometimesListed(rng, name)...) {
					if op = s.send(s.ctx, pick(rng, s.local), op); !op.Answered() && op.Code != "SlowDown" {
						s.find(judge.NotServed, fmt.Sprintf("%s %s got %d %s", op.Kind, op.Key, op.Status, op.Error), op)
					}
				}
			}
		})
	}
}

// newRaced names a bucket that will come and go.
func (r *run) newRaced() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.raced = append(r.raced, bucket(fmt.Sprintf("race%d-", r.machine()), len(r.raced)))
	return r.raced[len(r.raced)-1]
}

// sometimesListed returns a ListBuckets, or nothing. That reads every bucket's policy, and there is a bucket for each gateway.
func (r *run) sometimesListed(rng *rand.Rand, name string) []record.Op {
	if rng.IntN(len(r.gateways)) >= 2 {
		return nil
	}
	return []record.Op{racing(record.Buckets, name)}
}

func racedKey(name string, n int) string { return fmt.Sprintf("%s/%d", name, n) }

func racing(kind record.Kind, key string) record.Op {
	return record.Op{Kind: kind, Key: key, Length: 1000, Expect: record.Racing}
}

// survey asks in every way whether a bucket exists, and what it holds.
func survey(name string) []record.Op {
	ops := []record.Op{racing(record.HeadBucket, name), racing(record.List, name+"/")}
	for n := range judge.RacedKeys {
		ops = append(ops, racing(record.Get, racedKey(name, n)))
	}
	return ops
}

// raceBuckets races one bucket after another, through this machine's gateways. Strike may be nil.
func (r *run) raceBuckets(ctx context.Context, racer int, more func() bool, strike striker) {
	rng := r.random(fmt.Sprint("racer", r.machine(), racer))
	for more() && ctx.Err() == nil {
		name := r.newRaced()
		for round := 0; round < roundsEach && more(); round++ {
			if !r.race(ctx, rng, name, strike) {
				pause(ctx, time.Second)
				break
			}
		}
	}
}

// race makes a bucket and empties it. Then writes, removals and a creation start within a round trip or two of each
// other, and it looks at what they left. It reports whether the bucket could be made.
func (r *run) race(ctx context.Context, rng *rand.Rand, name string, strike striker) bool {
	together := func(ops []record.Op, spread float64, strike striker) {
		var all sync.WaitGroup
		for i, op := range ops {
			g, wait := pick(rng, r.local), seconds(rng, 0, spread)
			all.Go(func() {
				pause(ctx, wait)
				r.send(ctx, g, op)
			})
			if own := rand.New(rand.NewPCG(rng.Uint64(), 0)); strike != nil && i < 3 && own.IntN(5) == 0 {
				all.Go(func() { strike(own, g, wait+seconds(own, 0, 0.5)) })
			}
		}
		all.Wait()
	}
	if made := r.send(ctx, pick(rng, r.local), racing(record.MakeBucket, name)); !made.Answered() {
		return false
	}
	var empty, puts []record.Op
	for n := range judge.RacedKeys {
		put := r.load.put(racedKey(name, n), size(rng, 2000, 1.5))
		put.Expect = record.Racing
		empty, puts = append(empty, racing(record.Delete, put.Key)), append(puts, put)
	}
	together(empty, 0, nil)
	rivals := []record.Op{
		racing(record.MakeBucket, name), racing(record.RemoveBucket, name), racing(record.Delete, racedKey(name, 0)),
		racing(record.Get, racedKey(name, 0)), racing(record.HeadBucket, name), racing(record.List, name+"/"),
	}
	rivals = slices.DeleteFunc(rivals, func(record.Op) bool { return rng.IntN(2) == 0 })
	together(slices.Concat([]record.Op{racing(record.RemoveBucket, name)}, puts[:1+rng.IntN(len(puts))], rivals), 0.4*rng.Float64(), strike)
	together(append(survey(name), r.sometimesListed(rng, name)...), 0, nil)
	return true
}
