package host

import (
	"context"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// bareWait is how long a seat looks into a report of a bare majority. It covers the pings and a change.
	bareWait = local.StepTimeout
	barePoll = 50 * time.Millisecond
)

// bareMajority ends an epoch that is left with too few seats for a write. Any member can say that it is, so this seat
// goes by its own pings.
func (s *Server) bareMajority(ctx context.Context, _ identity.Key, news wire.News) (seat.Chain, error) {
	p := news.Partition
	if p >= record.Partitions {
		return nil, local.ErrNotSeat
	}
	st := s.Store.Status(p)
	if st.Config.Epoch == news.Epoch && st.Writable(s.Self) {
		for _, key := range st.Config.Keys() {
			if key != s.Self.Key {
				s.Peers.Ping(key)
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, bareWait)
	defer cancel()
	for ; st.Config.Epoch == news.Epoch && st.Config.Has(s.Self.Key); st = s.Store.Status(p) {
		if s.hasBareMajority(st.Config) {
			_ = s.endEpoch(p, news.Epoch) // if the disk fails, the other seat that was told ends it
		}
		if !wake.AfterOr(ctx, barePoll, st.Changed) {
			break
		}
	}
	return local.Newer(st.State, news.Epoch), nil
}

// hasBareMajority reports whether the seats that have missed no ping are enough for a change, and too few for a write.
func (s *Server) hasBareMajority(epoch seat.Config) bool {
	answering := 0
	for _, key := range epoch.Keys() {
		if !s.BeliefOf(key).Silent {
			answering++
		}
	}
	return answering >= epoch.Majority() && answering < s.Ranking.WriteQuorum(epoch)
}
