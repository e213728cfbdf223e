package halts

// Laptops that have taken the place of removed ones may know nothing of a partition that is only on those. While they are
// off, no seat is there to say that it has stopped. So the hosts that should hold it look for such partitions.

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/wake"
)

// orphanDraws is how many partitions are drawn at each look. Those with no seat left come by the hundred.
const orphanDraws = 16

// orphans gives the time since which each has been one. It is replaced, and never changed.
type orphans map[uint16]time.Time

// orphaned reports whether the partition is among this host's best, and its latest epoch that is known here rests on removed
// laptops, of which none has said so.
func (s *Reporter) orphaned(p uint16) bool {
	if s.observer.Tends(p) || s.host.Removed() || s.host.Ailing() || s.observer.Succeeded(p) {
		return false
	}
	st := s.host.Store.Status(p)
	if !st.Known() {
		st.Config = s.host.Ranking.Founding(p)
	}
	if !s.host.Ranking.Stranded(st.Config) {
		return false
	}
	list := s.host.Ranking.Of(p)
	return list.Rank(s.host.Self.Key) < min(seat.Founders, list.Depth)
}

// keepSeekingOrphans follows a few, and asks the ranking after them at every look, as this host may only be behind.
func (s *Reporter) keepSeekingOrphans(ctx context.Context) {
	var known orphans
	for pause := local.WakeWait; wake.After(ctx, pause); pause = local.Jitter(local.CheckEvery) {
		s.host.Paused(ctx)
		found, asked := orphans{}, 0
		consider := func(p uint16, since time.Time) {
			if _, again := found[p]; again || asked == askedAtOnce || !s.orphaned(p) {
				return
			}
			asked++
			if s.verifier.Refresh(ctx, p); s.orphaned(p) {
				found[p] = since
			}
		}
		for p, since := range known {
			consider(p, since)
		}
		if len(s.host.Roster.Current().Removed()) > 0 {
			drawn := slices.DeleteFunc(rand.Perm(record.Partitions), func(p int) bool {
				return s.host.Founds != nil && !s.host.Founds(uint16(p))
			})
			for _, p := range drawn[:min(len(drawn), orphanDraws)] {
				consider(uint16(p), time.Now())
			}
		}
		known = found
		s.mu.Lock()
		s.orphans = found
		s.mu.Unlock()
	}
}

// countOrphans adds them to a report.
func (s *Reporter) countOrphans(h *Report) {
	s.mu.Lock()
	known := s.orphans
	s.mu.Unlock()
	for p, since := range known {
		switch {
		case !s.orphaned(p):
		case time.Since(since) < haltAfter || s.host.Scene().Night(): // when no hearing can be had
			h.Checking = true
		default:
			h.Hopeless++
		}
	}
}
