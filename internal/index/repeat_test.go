package index_test

import (
	"slices"
	"testing"
	"time"

	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/indextest"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
)

// The winner's first record lies on one seat, so it sends it again. That seat leaves before the others have copied the first.
func TestTheHistoryPassesOverARefusedWriteThoughASeatHasLeft(t *testing.T) {
	play(t, indextest.Options{Homes: 5, Hints: true}, func(s scene) {
		s.put("k", "old")
		seats := s.Seats()
		s.want(s.swap(s.Gateway("owner"), "old", "loser", func() { s.only(seats[0]) }), index.ErrNoQuorum)
		s.only(seats...)
		rivalBarriers := func() {
			body := wire.ReserveRequest{Bucket: s.Bucket, Name: name("k"), Stamp: index.Stamp{Tie: 1}, Barriers: true}
			request := wire.Request[wire.ReserveRequest]{Partition: s.Bucket.Partition(), Body: body}
			for _, h := range seats[2:4] {
				_, err := wire.Reserve.Call(s.t.Context(), s.gw.Endpoint, rpc.Call{To: h.Key}, request)
				s.want(err, nil)
			}
		}
		s.want(s.swap(s.seeing("owner", seats[2:]...), "old", "winner", rivalBarriers), nil)
		seats[4].Kill()
		s.drop(nil)
		time.Sleep(time.Minute)

		s.remembers("k", "winner*", "loser", "old")
		var line index.Line
		for _, v := range s.versions(s.gw, index.HistoryQuery{}) {
			value := string(v.Record.Entry.Summary)
			if line.PassedOver(v.Record) != (value == "loser") {
				s.t.Errorf("the history is wrong about whether %q took effect", value)
			}
		}
	})
}

func TestARepeatHidesNoAcknowledgedWrite(t *testing.T) {
	play(t, indextest.Options{Homes: 3}, func(s scene) {
		attempt := func() wire.Attempt {
			r, _ := s.next(s.gw, "k", "unsent")
			return wire.Attempt{Stamp: r.Entry.Stamp, Cert: s.cert(s.gw, s.Bucket, r.Entry)}
		}
		before := attempt()
		s.put("k", "precious")
		after := attempt()
		for with, earlier := range map[string][]wire.Attempt{
			"an attempt from before the write": {before},
			"one from after it":                {after},
			"both":                             {before, after},
			"another stamp's ticket":           {{Stamp: after.Stamp, Cert: before.Cert}},
			"no ticket":                        {{Stamp: after.Stamp}},
			"too many":                         slices.Repeat([]wire.Attempt{before}, wire.MaxEarlier+1),
		} {
			r, _ := s.next(s.gw, "k", "junk")
			hide := func(r *index.Record) { r.Exact, r.Parent = true, index.Stamp{} }
			if s.putEdited(s.Seats()[0], s.Bucket, r, hide, earlier...) == wire.OK {
				s.t.Errorf("a seat took a repeat with %s", with)
			}
		}
	})
}
