package plan

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
	"keyroute.example/keyroute/mesh/identity"
)

// manner is how a scripted source behaves.
type manner int

const (
	serves manner = iota
	queues        // it has a queue of seconds
	lacks
	sleeps
	hangs   // it acknowledges a pull, and sends nothing
	stops   // it sends half of a pull
	lies    // it sends bad bytes
	teases  // it states no queue, and declines every pull
	refuses // it is past its limits on calls
	manners
	// overtaken is never drawn at random. It states a queue of four seconds, and smaller pulls go first for a minute.
	overtaken
)

const trip = 50 * time.Millisecond

// script is a world of sources that each have a manner.
type script struct {
	view    roster.View
	manners map[identity.Key]manner
	lenders []serve.Lender
}

func (s *script) Roster() roster.View  { return s.view }
func (s *script) Cost() serve.Cost     { return serve.IdleLine }
func (s *script) Way(identity.Key) Way { return Way{Delay: trip} }

func newScript(random *rand.Rand) *script {
	s := &script{manners: map[identity.Key]manner{}}
	var devices []roster.Device
	for i := range 15 {
		d := roster.Device{Key: identity.Key{byte(i + 1)}, Member: identity.Key{99}}
		if i < 12 {
			d.Home, d.Capacity, d.Weight = rostertest.Home(i), 1<<30, 1<<30
		} else {
			s.lenders = append(s.lenders, serve.Lender{Key: d.Key, Has: serve.Chunks(random.Uint64())})
		}
		devices, s.manners[d.Key] = append(devices, d), manner(random.IntN(int(manners)))
	}
	s.view = rostertest.New(devices...).Current()
	return s
}

// answer says what becomes of a call, and after how long.
func (s *script) answer(c *Call) (after time.Duration, outcome Outcome, o serve.Offer) {
	m, wait := s.manners[c.To], time.Duration(c.Query.Length)*block.UsualByteTime
	if m == queues {
		wait += 2 * time.Second
	} else if m == overtaken {
		wait += 4 * time.Second
	}
	o = serve.Offer{Status: block.StatusOK, Wait: block.ToMillis(wait), ByteNanos: uint32(block.UsualByteTime), Lenders: s.lenders}
	switch {
	case m == sleeps:
		return 4 * time.Second, Unanswered, serve.Offer{}
	case m == refuses:
		return trip, Refused, serve.Offer{}
	case m == lacks:
		o.Status = block.StatusAbsent
		return trip, Answered, o
	case m == teases, c.Query.Ask, o.Wait > c.Query.Within:
		o.Status = block.StatusBusy
		return trip, Answered, o
	case m == hangs, m == stops:
		return time.Hour, Unanswered, serve.Offer{}
	case m == overtaken:
		return time.Minute, Answered, o
	case m == lies:
		return trip + wait, BadBytes, serve.Offer{}
	}
	return trip + wait, Answered, o
}

// play runs a read for up to a limit. It returns the chunks that arrived, and how many calls that took.
func (s *script) play(t *testing.T, p *Planner, request block.Read, limit time.Duration) (r *Read, got serve.Chunks, calls int) {
	start := time.Unix(1e9, 0)
	r = p.Start(start, request)
	var pending []*Call
	for now := start; now.Sub(start) < limit; now = now.Add(10 * time.Millisecond) {
		pending = slices.DeleteFunc(pending, func(c *Call) bool {
			after, outcome, offer := s.answer(c)
			if age := now.Sub(c.sent); age < after {
				if m := s.manners[c.To]; age >= trip && m == stops {
					p.Progress(now, c, int(c.Query.Length)/2)
				} else if age >= trip && m != sleeps {
					p.Progress(now, c, 0)
				}
				return false
			}
			if p.Ended(now, c, outcome, offer) {
				got |= serve.ChunksOf(int(c.Query.Offset), int(c.Query.Length), request.ChunkSize())
			}
			return true
		})
		actions := p.Step(now)
		for _, c := range actions.Send {
			from, to := int(c.Query.Offset), int(c.Query.Offset+c.Query.Length)
			if from < request.Offset || to > request.Offset+request.Length || from == to {
				t.Fatalf("bytes %d to %d were asked for", from, to)
			}
		}
		pending, calls = append(pending, actions.Send...), calls+len(actions.Send)
		pending = slices.DeleteFunc(pending, func(c *Call) bool { return slices.Contains(actions.Cancel, c) })
		if len(actions.Done) > 0 {
			if len(pending) > 0 || p.Busy() {
				t.Fatalf("%d calls outlived their read", len(pending))
			}
			break
		}
	}
	return r, got, calls
}

func TestOneGoodHolderIsEnoughWhateverTheOthersDo(t *testing.T) {
	for seed := range uint64(1500) {
		random := rand.New(rand.NewPCG(seed, 1))
		s, request := newScript(random), block.Read{Volume: block.Volume(random.IntN(1000)), BlockSize: 1 + random.IntN(block.MaxSize), Patient: seed%2 == 0}
		from := random.IntN(request.BlockSize)
		wanted := serve.ChunksOf(from, 1+random.IntN(request.BlockSize-from), block.ChunkSize)
		request.Offset, request.Length = wanted.Span(request.BlockSize, block.ChunkSize)
		good := placement.Holders(s.view, uint16(request.Volume), nil)[random.IntN(placement.Copies)]
		s.manners[good.Key] = manner(random.IntN(int(queues) + 1))

		r, got, calls := s.play(t, New(s, Default, seed), request, 12*time.Second)
		if !r.ended || r.Err != nil || got != wanted || calls > 300 {
			t.Fatalf("seed %d: ended %v with %v and chunks %x of %x, after %d calls", seed, r.ended, r.Err, got, wanted, calls)
		}
	}
}

func TestAReadThatNobodyServesEndsAndNamesTheCause(t *testing.T) {
	for m, want := range map[manner]error{lacks: block.ErrMissing, lies: block.ErrMissing, sleeps: block.ErrAsleep, hangs: block.ErrAsleep, stops: block.ErrAsleep} {
		s := newScript(rand.New(rand.NewPCG(1, 1)))
		for key := range s.manners {
			s.manners[key] = m
		}
		r, _, _ := s.play(t, New(s, Default, 1), block.Read{BlockSize: 100_000, Length: 100_000}, 40*time.Second)
		if !errors.Is(r.Err, want) {
			t.Errorf("manner %d: %v, want %v", m, r.Err, want)
		}
	}
}

func TestAPullThatOthersOvertakeForLongIsNotTakenForASleepingHolder(t *testing.T) {
	for seed := range uint64(20) {
		s := newScript(rand.New(rand.NewPCG(1, 1)))
		for key := range s.manners {
			s.manners[key] = lacks
		}
		for _, holder := range placement.Holders(s.view, 0, nil) {
			s.manners[holder.Key] = overtaken
		}
		request := block.Read{BlockSize: 100_000, Length: 100_000}
		if r, _, _ := s.play(t, New(s, Default, seed), request, 50*time.Second); r.ended || !r.Queued() {
			t.Fatalf("seed %d: while it waits its turn, the read has ended with %v, or shows no progress", seed, r.Err)
		}
		if r, _, _ := s.play(t, New(s, Default, seed), request, 5*time.Minute); !r.ended || r.Err != nil {
			t.Fatalf("seed %d: ended %v with %v", seed, r.ended, r.Err)
		}
	}
}
