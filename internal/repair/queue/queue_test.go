package queue

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/mesh/identity"
)

var a, b, c = identity.Key{1}, identity.Key{2}, identity.Key{3}

const day = 24 * time.Hour

// script is a queue with a world and a clock that the test sets.
type script struct {
	*Queue
	t      *testing.T
	now    time.Time
	night  bool
	reads  float64
	local  identity.Key
	asleep identity.Key
	lacks  map[Key][]Want
	open   []*Order
	plans  int
}

func newScript(t *testing.T) *script {
	t.Parallel()
	s := &script{t: t, now: time.Unix(1e9, 0), lacks: map[Key][]Want{}}
	s.Queue = New(s, day)
	return s
}

func (s *script) Asleep(host identity.Key) bool { return host == s.asleep }
func (s *script) Local(host identity.Key) bool  { return host == s.local }
func (s *script) Daytime() bool                 { return !s.night }
func (s *script) Reads() float64                { return s.reads }
func (s *script) Capacity() int64               { return 12000 * block.MaxSize }

func (s *script) lack(kind Kind, v block.Volume, rank Rank, blocks int, sources ...identity.Key) Key {
	key := KeyOf(kind, v)
	for range blocks {
		ref := block.Ref{Volume: v, ID: block.ID{Seq: uint32(len(s.lacks[key])), Partition: uint16(rank)}}
		s.lacks[key] = append(s.lacks[key], Want{Ref: ref, Size: block.MaxSize, Rank: rank, Sources: sources})
	}
	slices.SortStableFunc(s.lacks[key], func(x, y Want) int { return int(x.Rank) - int(y.Rank) })
	need := Need{Key: key, Rank: rank, Outdates: true}
	if kind == Copies {
		need.Rank = Last
	}
	s.Add(s.now, need)
	return key
}

// step plans whatever the queue asks for, and returns the new orders.
func (s *script) step() (orders []*Order) {
	for {
		actions := s.Step(s.now)
		orders = append(orders, actions.Orders...)
		s.open = append(s.open, actions.Orders...)
		if len(actions.Plan) == 0 {
			return orders
		}
		for _, key := range actions.Plan {
			var plan Plan
			for _, w := range s.lacks[key] {
				plan.Wants = append(plan.Wants, &w)
			}
			s.plans++
			s.Planned(s.now, key, plan)
		}
	}
}

func (s *script) end(o *Order, outcome Outcome) {
	s.open = slices.DeleteFunc(s.open, func(other *Order) bool { return other == o })
	if outcome == Answered {
		s.lacks[o.Key] = slices.DeleteFunc(s.lacks[o.Key], func(w Want) bool {
			return slices.ContainsFunc(o.Wants, func(sent *Want) bool { return sent.Ref == w.Ref })
		})
	}
	s.Ended(s.now, o, time.Minute, Result{Outcome: outcome, Fates: slices.Repeat([]Fate{Arrived}, len(o.Wants))})
}

// run answers every order after a second, and returns them all.
func (s *script) run(length time.Duration) (orders []*Order) {
	for end := s.now.Add(length); s.now.Before(end); {
		orders = append(orders, s.step()...)
		s.now = s.now.Add(time.Second)
		for len(s.open) > 0 {
			s.end(s.open[0], Answered)
		}
	}
	return orders
}

func (s *script) want(what string, got, least, most int) {
	s.t.Helper()
	if got < least || got > most {
		s.t.Fatalf("%s: %d, want %d to %d", what, got, least, most)
	}
}

func TestJobsOfAllKindsGoInTheOrderOfTheirRanks(t *testing.T) {
	s := newScript(t)
	s.lack(Copies, 1, Move, 3, a)
	s.lack(Spares, 9, Parity, 3, a)
	s.lack(Spares, 3, Spare, 3, a)
	s.lack(Spares, 4, Popular, 3, a)
	s.lack(Copies, 5, Placing, 3, a)
	s.lack(Copies, 6, Short, 3, a)
	s.lack(Copies, 1, Last, 3, a)
	orders := s.run(time.Minute)
	s.want("orders", len(orders), 21, 21)
	if !slices.IsSortedFunc(orders, func(x, y *Order) int { return int(x.Rank) - int(y.Rank) }) || len(s.jobs) > 0 {
		t.Errorf("the orders are out of rank, or some of %d jobs are left", len(s.jobs))
	}
}

func TestALastCopyDoesNotWaitForOrdersThatAreLessNeeded(t *testing.T) {
	s := newScript(t)
	for v := range block.Volume(100) {
		s.lack(Copies, v, Placing, 9, identity.Key{9, byte(v)}, a)
	}
	s.want("orders under way", len(s.step()), maxOrders, maxOrders)
	s.lack(Copies, 100, Last, 1, a)
	s.want("orders for the last copy", len(s.step()), 1, 1)
}

func TestOptionalWorkWaitsForRepairFromAnySource(t *testing.T) {
	s := newScript(t)
	s.lack(Copies, 1, Short, 1, a)
	s.lack(Spares, 2, Spare, 1, b)
	orders := s.step()
	s.want("orders", len(orders), 1, 1)
	s.end(orders[0], Answered)
	s.want("orders once repair has ended", len(s.step()), 1, 1)
}

func TestMovesWaitForTheDayAndKeepToTheirBudget(t *testing.T) {
	s := newScript(t)
	s.night = true
	s.lack(Copies, 1, Move, 1000, a, b)
	s.want("blocks moved by night", len(s.run(8*time.Hour)), 0, 0)
	s.want("plans by night", s.plans, 1, 1)
	s.lack(Copies, 1, Short, 2, a, b)
	s.want("blocks of that volume repaired by night", len(s.run(time.Minute)), 2, 2)
	s.night = false
	s.want("blocks moved in a day", len(s.run(16*time.Hour)), 235, 252)
}

func TestOnlyOptionalWorkRestsForReaders(t *testing.T) {
	s := newScript(t)
	s.reads = 5
	s.lack(Spares, 1, Spare, 100, a)
	s.lack(Spares, 9, Parity, 100, a)
	s.want("blocks in 200 s", len(s.run(200*time.Second)), 9, 11)
	s.lack(Copies, 3, Placing, 10, a)
	s.lack(Spares, 4, Popular, 10, a)
	s.want("blocks in 15 s", len(s.run(15*time.Second)), 20, 21)
	s.reads = 0
	s.want("blocks once the readers have left", len(s.run(200*time.Second)), 188, 191)
}

func TestAJobWaitsForItsSleeper(t *testing.T) {
	s := newScript(t)
	s.asleep = a
	s.Add(s.now, Need{Key: KeyOf(Spares, 1), Rank: Spare, Awaits: a})
	s.run(time.Hour)
	_, workable := s.Jobs(Spares)
	s.want("plans and workable jobs", s.plans+workable, 0, 0)
	s.asleep = b
	s.step()
	s.want("plans", s.plans, 1, 1)
}

func TestASourceInThisHomeSendsAllUntilItFails(t *testing.T) {
	s := newScript(t)
	s.local = b
	s.lack(Copies, 1, Short, 10, a, b)
	for _, o := range s.step() {
		if o.Source != b {
			t.Fatal("an uplink was used")
		}
		s.end(o, Failed)
	}
	s.want("blocks from the other", len(s.run(time.Minute)), 10, 10)
}

func TestASourceThatStalledGetsOnlyWhatNoOtherHas(t *testing.T) {
	s := newScript(t)
	s.lack(Copies, 1, Last, 1, a)
	s.end(s.step()[0], Stalled)
	s.lack(Copies, 2, Short, 10, a, b)
	orders := slices.DeleteFunc(s.run(time.Minute), func(o *Order) bool { return o.Source != a })
	if len(orders) != 1 || orders[0].Rank != Last || orders[0].Patience != 0 {
		t.Errorf("%d orders went to it", len(orders))
	}
}

func TestWhatABusySourceTurnsAwayGoesToAnother(t *testing.T) {
	s := newScript(t)
	s.lack(Copies, 1, Short, 1, a, b)
	s.end(s.step()[0], Busy)
	if orders := s.step(); len(orders) != 1 || orders[0].Source != b {
		t.Errorf("%d orders", len(orders))
	}
}

func TestAChangeOfRosterEndsEveryPlan(t *testing.T) {
	s := newScript(t)
	key := s.lack(Copies, 1, Short, 50, a, b, c)
	s.run(2 * time.Second)
	s.Replan()
	s.lacks[key] = nil
	s.want("orders under the old plan", len(s.run(time.Minute)), 0, 0)

	s.Add(s.now, Need{Key: key, Rank: Last})
	s.Step(s.now)
	s.Replan()
	s.Planned(s.now, key, Plan{Wants: []*Want{{Rank: Last, Sources: []identity.Key{a}}}})
	s.want("orders under one that was being made", len(s.run(time.Minute)), 0, 0)
}

func TestFailuresAreTriedEverMoreSeldom(t *testing.T) {
	s := newScript(t)
	s.lack(Copies, 1, Last, 1, a)
	for range 3600 {
		for _, o := range s.step() {
			s.end(o, Failed)
		}
		s.now = s.now.Add(time.Second)
	}
	s.want("plans in an hour", s.plans, 11, 13)
}

func TestTheGateServesTheFewestCopiesFirst(t *testing.T) {
	var gate Gate
	now := time.Unix(1e9, 0)
	for i, pull := range []struct {
		after, backlog time.Duration
		rank           Rank
		admitted       bool
	}{
		{0, 0, Third, true},
		{0, 0, Spare, true},
		{0, time.Minute, Last, false},
		{busyPause, 0, Short, false},
		{0, 0, Third, true},
		{0, 0, Last, true},
		{gateMemory, 0, Short, true},
		{0, 0, Popular, false},
		{gateMemory, 0, Move, true},
	} {
		now = now.Add(pull.after)
		if gate.Admits(now, pull.rank, shortQueue, pull.backlog) != pull.admitted {
			t.Errorf("pull %d: %+v", i, pull)
		}
	}
}
