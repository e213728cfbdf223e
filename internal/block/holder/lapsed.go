package holder

// A vote for a larger quota is in force before it is final, and the roster forgets it if it lapses. What members stored
// meanwhile must still be repaired. So each host remembers the largest quota that it has seen in force, and one that
// slept through it, or joined later, learns it from the others.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// quotaWitnesses is how many homes must have seen a quota, unless fewer are most of the others. It is one more
	// than may collude.
	quotaWitnesses = 4
	// recallGap is the least time between two questions about lapsed quotas.
	recallGap = time.Minute
)

// peak is the largest quota that a host knows to have been in force.
type peak struct {
	asking singleflight.Group
	asked  time.Time // guarded by asking

	mu    sync.Mutex
	bytes int64
}

func (p *peak) get() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.bytes
}

func (p *peak) raise(bytes int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bytes = max(p.bytes, bytes)
}

// loadPeak starts from what earlier runs have seen.
func (s *Server) loadPeak() {
	_, _ = statefile.Load(s.cfg.PeakQuota, &s.peak.bytes) // or the other hosts tell it
}

// seeQuota notes the quota that is in force. Part of a roster can give one that never was.
func (s *Server) seeQuota() {
	if s.cfg.Roster.CaughtUp() {
		s.peak.raise(s.cfg.Roster.Current().Quota())
	}
}

// keepPeak follows the quota and saves its peak, until ctx ends.
func (s *Server) keepPeak(ctx context.Context) {
	for saved := int64(0); wake.After(ctx, usageLife); {
		s.seeQuota()
		peak := s.peak.get()
		if peak != saved && s.cfg.PeakQuota != "" && statefile.Save(s.cfg.PeakQuota, peak) == nil {
			saved = peak
		}
	}
}

// lapsedQuota is the peak if the roster has forgotten it, and otherwise zero. The roster is more exact where it
// remembers, as it knows which members had joined by then.
func (s *Server) lapsedQuota(view roster.View) int64 {
	keeper, _ := view.Owner(s.cfg.Secret.Key())
	if seen := s.peak.get(); seen > view.PeakQuota(keeper) {
		return seen
	}
	return 0
}

// recallQuota asks other hosts for their lapsed quotas, unless that was done lately.
func (s *Server) recallQuota(ctx context.Context, view roster.View) {
	done := s.peak.asking.DoChan("", func() (any, error) {
		if time.Since(s.peak.asked) > recallGap {
			s.peak.raise(s.witnessedQuota(context.WithoutCancel(ctx), view))
			s.peak.asked = time.Now()
		}
		return struct{}{}, nil
	})
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// witnessedQuota is the largest lapsed quota that enough other homes vouch for.
func (s *Server) witnessedQuota(ctx context.Context, view roster.View) int64 {
	ctx, cancel := context.WithTimeout(ctx, usagePatience)
	defer cancel()
	self, _ := view.Device(s.cfg.Secret.Key())
	var awake []identity.Key
	seen := map[roster.HomeID]int64{}
	for _, host := range view.Hosts() {
		if host.Home == self.Home {
			continue
		}
		seen[host.Home] = 0
		if len(awake) < quota.PolledHosts && !s.contacts.Asleep(host.Key) {
			awake = append(awake, host.Key)
		}
	}
	for key, usage := range s.ask(ctx, view, awake, block.UsageRequest{}) {
		host, _ := view.Device(key)
		seen[host.Home] = max(seen[host.Home], usage.LapsedQuota)
	}
	quotas := slices.Sorted(maps.Values(seen))
	if len(quotas) == 0 {
		return 0
	}
	return quotas[len(quotas)-min(quotaWitnesses, len(quotas)/2+1)]
}
