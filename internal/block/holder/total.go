package holder

import (
	"cmp"
	"context"
	"hash/maphash"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// A member may keep its whole quota on the hosts of its own volumes, or spread it over all. So that it cannot do both,
// a host on which it grows asks some hosts of each kind what it has there.
const (
	// The hosts that are asked: of the member's own volumes, and others.
	ownSample, otherSample = 24, 16
	// A host asks whenever the member has taken another pollSteps-th of its allowance there.
	pollSteps = 10
	// pollMargin is how far past the quota an estimate may be, as a sample errs.
	pollMargin = 1.05
	// pollGap is the least time between two polls.
	pollGap = time.Second
	// largePatience is how long an upload of over a step waits for a poll. A smaller one does not wait.
	largePatience = 400 * time.Millisecond
)

// totals has the estimates for the members that have lately grown on this host.
type totals struct {
	seed maphash.Seed // picks the samples, which no member can foresee

	mu      sync.Mutex
	members *simplelru.LRU[identity.Key, *total]
}

type total struct {
	used    [2]float64 // of the allowances on own hosts, and on others
	over    bool       // together they are past the quota
	taken   float64    // here, at the last poll that was not over, or the first that was
	at      time.Time
	running chan struct{} // closed when the poll in progress ends; nil if there is none
}

func newTotals() *totals {
	members, _ := simplelru.NewLRU[identity.Key, *total](watchedMembers, nil) // fails only for a size below one
	return &totals{seed: maphash.MakeSeed(), members: members}
}

// pastTotal reports whether a member's whole quota is used up, and how much it has taken here since that was found.
// It has held bytes here, and wants to add some.
func (s *Server) pastTotal(ctx context.Context, view roster.View, member identity.Key, held, coming, allowance float64) (since float64, over bool) {
	step := allowance / pollSteps
	s.totals.mu.Lock()
	defer s.totals.mu.Unlock()
	t, ok := s.totals.members.Get(member)
	if !ok {
		t = &total{taken: held - math.Mod(held, step)} // a member that was merely forgotten costs no poll
		s.totals.members.Add(member, t)
	}
	if t.over || held+step < t.taken { // blocks may have been collected
		t.taken = min(t.taken, held)
	}
	due, patience := held+coming >= t.taken+step && time.Since(t.at) > pollGap, time.Duration(0)
	if t.over {
		due, patience = time.Since(t.at) > usageLife, usagePatience
	} else if coming >= step {
		patience = largePatience
	}
	if due && t.running == nil {
		t.running = make(chan struct{})
		go s.poll(view, member, t, held+min(coming, step))
	}
	if running := t.running; running != nil && patience > 0 {
		s.totals.mu.Unlock()
		select {
		case <-running:
		case <-ctx.Done():
		case <-time.After(patience):
		}
		s.totals.mu.Lock()
	}
	return max(held-t.taken, 0), t.over
}

// allowed is a host and what a member may upload to it.
type allowed struct {
	host  identity.Key
	bytes float64
}

// kinds lists the hosts of a member's own volumes, and the others. Both are empty if own volumes give no more room.
func (s *Server) kinds(view roster.View, member identity.Key) (kinds [2][]allowed) {
	l, own := s.limits(view), placement.OwnAllowances(view, member)
	for _, host := range view.Hosts() {
		part := l.part(view) * float64(host.Weight) / float64(l.self.Weight)
		if bytes := float64(own[host.Key]); bytes > ownGain*part && part > 0 {
			kinds[0] = append(kinds[0], allowed{host.Key, bytes})
		} else {
			kinds[1] = append(kinds[1], allowed{host.Key, part})
		}
	}
	if len(kinds[0]) == 0 {
		return [2][]allowed{}
	}
	for _, hosts := range kinds {
		slices.SortFunc(hosts, func(a, b allowed) int {
			return cmp.Compare(maphash.Comparable(s.totals.seed, a.host), maphash.Comparable(s.totals.seed, b.host))
		})
	}
	return kinds
}

// poll estimates a member's total. Deleted bytes are left out only if that matters, as counting them takes the index.
func (s *Server) poll(view roster.View, member identity.Key, t *total, taken float64) {
	kinds, used, over := s.kinds(view, member), t.used, t.over // only the one poll writes these
	for _, live := range []bool{false, true}[boolInt(over):] {
		var bytes float64
		for kind, size := range [2]int{ownSample, otherSample} {
			if share, ok := s.sample(view, kinds[kind], size, block.UsageRequest{Member: member, Live: live}); ok {
				if kind == 1 && s.limits(view).night > 0 { // the few that are awake take every block, and are no sample of the rest
					share = min(share, used[kind])
				}
				used[kind] = share
			}
			for _, a := range kinds[kind] {
				bytes += used[kind] * a.bytes
			}
		}
		if over = bytes > pollMargin*placement.Copies*float64(view.Quota()); !over {
			break
		}
	}
	s.totals.mu.Lock()
	defer s.totals.mu.Unlock()
	if !over || !t.over {
		t.taken = taken
	}
	close(t.running)
	t.used, t.over, t.at, t.running = used, over, time.Now(), nil
}

// sample asks the first size hosts that are awake, and returns how much of their allowances is used. No answer
// counts for more than the host's allowance, so a liar changes little.
func (s *Server) sample(view roster.View, hosts []allowed, size int, request block.UsageRequest) (share float64, ok bool) {
	var (
		asking     sync.WaitGroup
		mu         sync.Mutex
		taken, all float64
	)
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(a allowed) bool { return s.contacts.Asleep(a.host) })
	for _, a := range hosts[:min(len(hosts), size)] {
		asking.Go(func() {
			if usage, err := s.askUsage(context.Background(), view, a.host, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				taken, all = taken+min(max(float64(usage.Taken), 0), a.bytes), all+a.bytes
			}
		})
	}
	asking.Wait()
	return taken / all, all > 0
}
