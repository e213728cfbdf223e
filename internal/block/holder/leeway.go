package holder

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// A write needs two homes, so a member whose data has missed one home would be refused with that home's part of the quota
// unused, and at night with the parts of all that sleep. A host therefore lets a member go past its part there, for as much as all hosts together say is left.

const (
	// leewayHosts is the most hosts that are all asked. Among more, one home's part is a few percent of a quota at most.
	leewayHosts = 64
	// For nightMemory after a member has needed leeway at night, the others are asked every reviewEvery by day.
	nightMemory, reviewEvery = 30 * 24 * time.Hour, 4 * time.Hour
)

// stretch is how many times their parts the other homes must take, if a member's data misses the heaviest.
func stretch(view roster.View) float64 {
	homes := roster.HomeWeights(view.Hosts())
	if len(homes) <= layout.Copies || len(view.Hosts()) > leewayHosts {
		return 1
	}
	return layout.Copies / (layout.Copies - layout.Of(view).Share(homes[len(homes)-1]))
}

// nightShare is this host's share of new blocks while half the homes or more sleep, and otherwise zero.
func (s *Server) nightShare(view roster.View, self roster.Device) float64 {
	if len(view.Hosts()) > leewayHosts {
		return 0
	}
	awake := layout.New(slices.DeleteFunc(slices.Clone(view.Hosts()), func(host roster.Device) bool {
		return host.Key != self.Key && s.contacts.Asleep(host.Key)
	}))
	if 2*awake.Homes() > layout.Of(view).Homes() {
		return 0
	}
	return awake.Share(self.Weight)
}

// leeways has what the members that have lately reached their parts may have on this host.
type leeways struct {
	mu      sync.Mutex
	members *simplelru.LRU[identity.Key, *leeway]
}

type leeway struct {
	bytes      float64
	at         time.Time
	nightAt    time.Time // when it was last needed at night
	reviewedAt time.Time
	others     map[identity.Key]float64 // each host's last answer
	running    chan struct{}            // closed when the poll in progress ends; nil if there is none
}

func newLeeways() *leeways {
	members, _ := simplelru.NewLRU[identity.Key, *leeway](watchedMembers, nil) // fails only for a size below one
	return &leeways{members: members}
}

// leeway is the live bytes that a member would have here if all that is left of its quota came this way.
func (s *Server) leeway(ctx context.Context, view roster.View, member identity.Key, live float64) float64 {
	night := s.limits(view).night > 0
	s.leeways.mu.Lock()
	defer s.leeways.mu.Unlock()
	w, ok := s.leeways.members.Get(member)
	if !ok {
		w = &leeway{others: map[identity.Key]float64{}}
		s.leeways.members.Add(member, w)
	}
	if night {
		w.nightAt = time.Now()
	}
	if w.running == nil && time.Since(w.at) > usageLife {
		if time.Since(w.at) > 2*usageLife {
			w.bytes = 0
		}
		w.running = make(chan struct{})
		go func() {
			left := float64(view.Quota()) - (live+s.takenElsewhere(view, member, w))/layout.Copies
			s.leeways.mu.Lock()
			defer s.leeways.mu.Unlock()
			close(w.running)
			w.bytes, w.at, w.running = live+left, time.Now(), nil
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

// ReviewNights finds out, by day, what the members who write at night have on the hosts that sleep then. It is called now and then.
func (s *Server) ReviewNights(ctx context.Context) {
	view := s.cfg.Roster.Current()
	if s.limits(view).night > 0 || len(view.Hosts()) > leewayHosts {
		return
	}
	s.leeways.mu.Lock()
	due := map[identity.Key]*leeway{}
	for _, member := range s.leeways.members.Keys() {
		if w, _ := s.leeways.members.Peek(member); time.Since(w.nightAt) < nightMemory && time.Since(w.reviewedAt) > reviewEvery {
			due[member], w.reviewedAt = w, time.Now()
		}
	}
	s.leeways.mu.Unlock()
	for member, w := range due {
		if ctx.Err() == nil {
			s.takenElsewhere(view, member, w)
		}
	}
}

// takenElsewhere is a member's live bytes on the other hosts. A silent one counts as it last answered, or else as having none.
func (s *Server) takenElsewhere(view roster.View, member identity.Key, w *leeway) (bytes float64) {
	ctx, cancel := context.WithTimeout(context.Background(), usagePatience)
	defer cancel()
	var asking sync.WaitGroup
	for _, host := range view.Hosts() {
		if host.Key == s.cfg.Secret.Key() || s.contacts.Asleep(host.Key) {
			continue
		}
		asking.Go(func() {
			if usage, err := s.askUsage(ctx, view, host.Key, block.UsageRequest{Member: member, Live: true}); err == nil {
				s.leeways.mu.Lock()
				defer s.leeways.mu.Unlock()
				w.others[host.Key] = max(float64(usage.Taken), 0)
			}
		})
	}
	asking.Wait()
	s.leeways.mu.Lock()
	defer s.leeways.mu.Unlock()
	for _, host := range view.Hosts() {
		bytes += w.others[host.Key]
	}
	return bytes
}
