package index_test

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// changes lists the values of the versions that a query selects, sorted, and counts its calls.
func (s scene) changes(query index.HistoryQuery, lost func(rpc.Call) bool) (values []string, calls int32) {
	var count atomic.Int32
	s.drop(func(_ identity.Key, call rpc.Call) bool {
		if call.Method == wire.History.Method {
			count.Add(1)
		}
		return lost != nil && lost(call)
	})
	for _, v := range s.versions(s.gw, query) {
		values = append(values, string(v.Record.Entry.Summary))
	}
	slices.Sort(values)
	return values, count.Load()
}

// The bucket's records fill several pages.
func TestAHistoryOfFewChangesTakesFewCalls(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.fill("old", 1500)
		s.put("kept", "first")
		s.put("kept", "second")
		time.Sleep(time.Minute)
		since := time.Now()
		s.put("old7", "changed")
		s.put("new", "added")
		time.Sleep(time.Second)
		got, calls := s.changes(index.HistoryQuery{ChangedAfter: since}, nil)
		if !slices.Equal(got, []string{"added", "changed", "old7"}) || calls > 3 {
			s.t.Errorf("%q in %d calls", got, calls)
		}
		got, calls = s.changes(index.HistoryQuery{ChangedAfter: since, OrKept: true}, nil)
		if !slices.Equal(got, []string{"added", "changed", "first", "old7", "second"}) || calls > 3 {
			s.t.Errorf("with those that have a past, %q in %d calls", got, calls)
		}

		// The seats that answer now differ, and one would leave the name out.
		seats := s.Seats()
		s.only(seats[0], seats[1])
		s.put("old8", "missed")
		got, calls = s.changes(index.HistoryQuery{ChangedAfter: since}, func(call rpc.Call) bool {
			return call.Method == wire.Survey.Method || call.Method == wire.History.Method && call.To == seats[0].Key
		})
		if !slices.Equal(got, []string{"added", "changed", "missed", "old7", "old8"}) || calls > 20 {
			s.t.Errorf("from seats that differ, %q in %d calls", got, calls)
		}
	})
}

func TestAHistoryOfManyChangesIsWholeThoughTheSeatsDiffer(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		const each = wire.MaxNominated + 100
		s.put("old", "old")
		time.Sleep(time.Minute)
		since, seats := time.Now(), s.Seats()
		time.Sleep(time.Second)
		s.fill("all", each)
		noCatchingUp := func(call rpc.Call) bool { return call.Method == wire.Survey.Method }
		s.drop(func(_ identity.Key, call rpc.Call) bool { return noCatchingUp(call) || call.To == seats[0].Key })
		s.fill("two", each)
		time.Sleep(10 * time.Second)
		got, _ := s.changes(index.HistoryQuery{ChangedAfter: since}, func(call rpc.Call) bool {
			return noCatchingUp(call) || call.Method == wire.History.Method && call.To == seats[1].Key
		})
		if got = slices.DeleteFunc(got, func(value string) bool { return value == "old" }); len(got) != 2*each || len(slices.Compact(got)) != 2*each {
			s.t.Errorf("%d of %d versions", len(got), 2*each)
		}
	})
}
