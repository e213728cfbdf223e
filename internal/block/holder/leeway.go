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
	// leewayHosts is the most hosts that are all asked. Among more, one home's part is a few percent of a quota at most, and only
	// the hosts that have reported some of the member's bytes are asked.
	leewayHosts = 64
	// mostCopies is how many times its quota a member may have on all hosts together, before those refuse too where its part is
	// not used up. That leaves room for blocks on their way to other holders, or for one liar.
	mostCopies = layout.Copies + 1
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
	finding
	at      time.Time
	running chan struct{} // closed when the poll in progress ends; nil if there is none
}

// finding is the result of a poll.
type finding struct {
	bytes float64 // live, that the member would have here if all that is left of its quota came this way
	over  bool    // the hosts that answered have more than mostCopies
	since float64 // what the member had here when that was first found

	littered []identity.Key // the hosts that say so
}

func newLeeways() *leeways {
	members, _ := simplelru.NewLRU[identity.Key, *leeway](watchedMembers, nil) // fails only for a size below one
	return &leeways{members: members}
}

// pastMost is pastTotal for a member whose quota has gone to a few hosts, as it does at night. Reports only raise the question.
func (s *Server) pastMost(ctx context.Context, view roster.View, member identity.Key, live float64) (since float64, over bool) {
	if live+s.elsewhere(view, member) <= mostCopies*float64(view.Quota()) {
		return 0, false
	}
	f := s.leeway(ctx, view, member, live)
	return max(live-f.since, 0), f.over
}

// leeway asks the other hosts about a member that has some live bytes here, unless that was done lately.
func (s *Server) leeway(ctx context.Context, view roster.View, member identity.Key, live float64) finding {
	s.leeways.mu.Lock()
	defer s.leeways.mu.Unlock()
	w, ok := s.leeways.members.Get(member)
	if !ok {
		w = &leeway{}
		s.leeways.members.Add(member, w)
	}
	if w.running == nil && time.Since(w.at) > usageLife {
		if time.Since(w.at) > 2*usageLife {
			w.bytes = 0
		}
		w.running = make(chan struct{})
		go func() {
			quota := float64(view.Quota())
			answered, littered := s.askOthers(view, member)
			left := quota - (live+s.elsewhere(view, member))/layout.Copies
			s.leeways.mu.Lock()
			defer s.leeways.mu.Unlock()
			if !w.over || live < w.since {
				w.since = live
			}
			close(w.running)
			w.littered = littered
			w.bytes, w.over, w.at, w.running = live+left, live+answered > mostCopies*quota, time.Now(), nil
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
	return w.finding
}

// askOthers brings a member's holdings up to date, and returns its live bytes on the hosts that answered, and which of them are littered.
func (s *Server) askOthers(view roster.View, member identity.Key) (bytes float64, littered []identity.Key) {
	ctx, cancel := context.WithTimeout(context.Background(), usagePatience)
	defer cancel()
	var (
		asking sync.WaitGroup
		mu     sync.Mutex
	)
	known := s.holdings.of(member)
	for _, host := range view.Hosts() {
		if host.Key == s.cfg.Secret.Key() || s.contacts.Asleep(host.Key) || len(view.Hosts()) > leewayHosts && known[host.Key] == 0 {
			continue
		}
		asking.Go(func() {
			if usage, err := s.askUsage(ctx, view, host.Key, block.UsageRequest{Member: member, Live: true}); err == nil {
				s.holdings.set(member, host.Key, usage.Taken)
				mu.Lock()
				defer mu.Unlock()
				bytes += believed(view, usage.Taken-usage.Excess)
				if usage.Littered {
					littered = append(littered, host.Key)
				}
			}
		})
	}
	asking.Wait()
	return bytes, littered
}
