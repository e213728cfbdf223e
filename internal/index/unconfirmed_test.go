package index_test

import (
	"context"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// The seats are on removed laptops, and no ranked host is heard. Their long answers arrive again and again.
func TestALongReadOfAnEpochThatNobodyConfirmsEnds(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.fill("a", 20)
		removed := s.Seats()
		s.drop(func(_ identity.Key, call rpc.Call) bool {
			return call.Method == wire.Probe.Method || call.Method == wire.Exchange.Method
		})
		s.Grow(3)
		s.Dismiss(removed...)
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
		defer cancel()
		err := s.Gateway("owner").History(ctx, s.Bucket, index.HistoryQuery{}, func([]index.Version) error { return nil })
		s.want(err, index.ErrNoQuorum)
	})
}

// A founder holds an old epoch in which it has no seat. Only that epoch's seats can show that it has ended, and all who have
// ever sat are off the roster.
func TestNewHomesTakeOverThoughARemovedFounderHoldsAnOldEpoch(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		s.put("a", "1")
		founders := s.Seats()
		replace := func(homes int, hosts ...*indextest.Host) {
			s.Dismiss(hosts...)
			s.Grow(homes)
			s.replaced(time.Minute, hosts...)
			time.Sleep(time.Minute)
		}
		replace(3, founders[0])
		replace(1, s.Hosts[3:]...)
		for range 2 { // after which no trail reaches back to that epoch
			each(s.Seats(), (*indextest.Host).Start)
			time.Sleep(time.Minute)
		}
		replace(3, s.Seats()...)
		s.expect(s.Gateway("owner"), "a", "1")
	})
}
