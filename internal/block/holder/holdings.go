package holder

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/quota"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/safefile"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// The holdings are saved at most once in saveGap for each member, so that a large file is seldom written.
const saveGap = 200 * time.Millisecond

// holdings is what each host last said of each member's bytes there, by member and host. It stands in for hosts that
// sleep.
type holdings struct {
	path    string // empty if they are not saved
	changed chan struct{}

	mu    sync.Mutex
	bytes map[identity.Key]map[identity.Key]block.Holding
}

func loadHoldings(path string) *holdings {
	h := &holdings{path: path, changed: make(chan struct{}, 1)}
	if state, _ := statefile.Load(path, &h.bytes); state == statefile.Present && h.bytes != nil {
		return h
	}
	h.bytes = map[identity.Key]map[identity.Key]block.Holding{}
	var live map[identity.Key]map[identity.Key]int64                         // as releases up to 0.4 wrote it
	if state, _ := statefile.Load(path, &live); state == statefile.Present { // or the hosts report again
		for member, hosts := range live {
			for host, bytes := range hosts {
				h.set(member, host, block.Holding{Live: bytes})
			}
		}
	}
	return h
}

func (h *holdings) set(member, host identity.Key, bytes block.Holding) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.bytes[member][host] == bytes {
		return
	}
	if h.bytes[member] == nil {
		h.bytes[member] = map[identity.Key]block.Holding{}
	}
	h.bytes[member][host] = bytes
	wake.Signal(h.changed)
}

// of is a member's bytes on each host.
func (h *holdings) of(member identity.Key) map[identity.Key]block.Holding {
	h.mu.Lock()
	defer h.mu.Unlock()
	return maps.Clone(h.bytes[member])
}

// on is each member's bytes on a host. One that has had some there and has none now is listed too.
func (h *holdings) on(host identity.Key) map[identity.Key]block.Holding {
	h.mu.Lock()
	defer h.mu.Unlock()
	members := map[identity.Key]block.Holding{}
	for member, hosts := range h.bytes {
		if bytes, ok := hosts[host]; ok {
			members[member] = bytes
		}
	}
	return members
}

// onOthers is a member's bytes on each other host. What a gone one had has been copied to the rest.
func (s *Server) onOthers(view roster.View, member identity.Key) map[identity.Key]block.Holding {
	holdings, gone := s.holdings.of(member), s.limits(view).Gone
	maps.DeleteFunc(holdings, func(host identity.Key, _ block.Holding) bool {
		_, admitted := view.Device(host)
		return !admitted || gone[host] || host == s.cfg.Secret.Key()
	})
	return holdings
}

// elsewhere is their sum.
func (s *Server) elsewhere(view roster.View, member identity.Key) (sum quota.Bytes) {
	l := s.limits(view).For(member)
	for _, bytes := range s.onOthers(view, member) {
		sum = sum.Plus(l.Believed(bytes))
	}
	return sum
}

// keep saves the holdings as they change, until ctx ends.
func (h *holdings) keep(ctx context.Context, log *slog.Logger) {
	for h.path != "" {
		select {
		case <-ctx.Done():
			return
		case <-h.changed:
		}
		h.mu.Lock()
		raw, members := codec.Marshal(h.bytes), len(h.bytes)
		h.mu.Unlock()
		if err := safefile.WriteChecked(h.path, raw); err != nil {
			log.Warn("cannot save what other hosts hold", "err", err)
		}
		wake.After(ctx, time.Duration(members)*saveGap)
	}
}
