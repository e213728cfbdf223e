package holder

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// A write needs two homes, so a member whose data has missed one home would be refused with that home's part of the quota
// unused. A host therefore lets a member go past its part there, for as much as all hosts together say is left.

// leewayHosts is the most hosts that are all asked. Among more, one home's part is a few percent of a quota at most.
const leewayHosts = 64

// stretch is how many times their parts the other homes must take, if a member's data misses the heaviest.
func stretch(view roster.View) float64 {
	homes := roster.HomeWeights(view.Hosts())
	if len(homes) <= layout.Copies || len(view.Hosts()) > leewayHosts {
		return 1
	}
	return layout.Copies / (layout.Copies - layout.Of(view).Share(homes[len(homes)-1]))
}

// leeways has what the members that have lately reached their parts may have on this host.
type leeways struct {
	mu      sync.Mutex
	members *simplelru.LRU[identity.Key, *leeway]
}

type leeway struct {
	bytes   float64
	at      time.Time
	running chan struct{} // closed when the poll in progress ends; nil if there is none
}

func newLeeways() *leeways {
	members, _ := simplelru.NewLRU[identity.Key, *leeway](watchedMembers, nil) // fails only for a size below one
	return &leeways{members: members}
}

// leeway is the live bytes that a member would have here if all that is left of its quota came this way.
func (s *Server) leeway(ctx context.Context, view roster.View, member identity.Key, live float64) float64 {
	s.leeways.mu.Lock()
	defer s.leeways.mu.Unlock()
	w, ok := s.leeways.members.Get(member)
	if !ok || w.running == nil && time.Since(w.at) > 2*usageLife {
		w = &leeway{}
		s.leeways.members.Add(member, w)
	}
	if w.running == nil && time.Since(w.at) > usageLife {
		w.running = make(chan struct{})
		go func() {
			left := float64(view.Quota()) - (live+s.takenElsewhere(view, member))/layout.Copies
			s.leeways.mu.Lock()
			defer s.leeways.mu.Unlock()
			close(w.running)
			*w = leeway{bytes: live + left, at: time.Now()}
		}()
	}
	if running := w.running; running != nil && w.bytes <= live {
		s.leeways.mu.Unlock()
		select {
		case <-running:
		case <-ctx.Done():
		}
		s.leeways.mu.Lock()
	}
	return w.bytes
}

// takenElsewhere is a member's live bytes on the other hosts. A silent one counts as having none, as it may be the home that was missed.
func (s *Server) takenElsewhere(view roster.View, member identity.Key) (bytes float64) {
	ctx, cancel := context.WithTimeout(context.Background(), usagePatience)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	for _, host := range view.Hosts() {
		if host.Key == s.cfg.Secret.Key() || s.contacts.Asleep(host.Key) {
			continue
		}
		asking.Go(func() {
			if usage, err := s.askUsage(ctx, view, host.Key, block.UsageRequest{Member: member, Live: true}); err == nil {
				mu.Lock()
				defer mu.Unlock()
				bytes += max(float64(usage.Taken), 0)
			}
		})
	}
	asking.Wait()
	return bytes
}
