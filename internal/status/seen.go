package status

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

// seenAsked hosts are asked when the sleepers were last seen. One that was away itself heard the news
// late, or not at all, so the middle answer counts.
const seenAsked = 5

// seenMethod gives the seconds since each sleeper fell silent, by its tag.
var seenMethod = rpc.Typed[struct{}, map[uint32]int64]{
	Method: rpc.Method{ID: 146, Name: "status.seen", Access: rpc.Members, ReadOnly: true, AnyProgram: true, MaxRequest: 16},
}

// sleepers notes when presence first called each sleeping host asleep.
type sleepers struct {
	mu    sync.Mutex
	since map[uint32]time.Time // by the wall clock, which goes on through this device's own sleep
}

// NoteSleep is a watcher of presence.
func (s *Service) NoteSleep(host identity.Key, asleep bool) {
	s.sleepers.mu.Lock()
	defer s.sleepers.mu.Unlock()
	if _, known := s.sleepers.since[tag(host)]; !asleep {
		delete(s.sleepers.since, tag(host))
	} else if !known {
		s.sleepers.since[tag(host)] = s.wallClock()
	}
}

func (s *Service) silences(context.Context, identity.Key, struct{}) (map[uint32]int64, error) {
	s.sleepers.mu.Lock()
	defer s.sleepers.mu.Unlock()
	seconds := map[uint32]int64{}
	for host, since := range s.sleepers.since {
		seconds[host] = int64(s.cfg.Now().Sub(since) / time.Second)
	}
	return seconds, nil
}

// noteLastSeen dates the laptops that did not answer.
func (s *Service) noteLastSeen(ctx context.Context, homes []Home, heard map[identity.Key]reply) {
	ctx, cancel := context.WithTimeout(ctx, vitalsWait)
	defer cancel()
	asked := slices.Collect(maps.Keys(heard)) // in a random order
	answers := make([]map[uint32]int64, min(len(asked), seenAsked))
	var asks sync.WaitGroup
	for i := range answers {
		asks.Go(func() {
			answers[i], _ = seenMethod.Call(ctx, s.cfg.Endpoint, rpc.Call{To: asked[i], Class: pace.Index}, struct{}{})
		})
	}
	asks.Wait()
	own, _ := s.silences(ctx, identity.Key{}, struct{}{})
	answers = append(answers, own)
	for _, home := range homes {
		for i, laptop := range home.Laptops {
			if silence, known := middle(answers, tag(laptop.Key)); known && !laptop.Awake {
				home.Laptops[i].LastSeen = s.cfg.Now().Add(-silence).Truncate(time.Second)
			}
		}
	}
}

func middle(answers []map[uint32]int64, host uint32) (time.Duration, bool) {
	const longest = 10 * 365 * 86400
	var claims []int64
	for _, answer := range answers {
		if seconds, ok := answer[host]; ok {
			claims = append(claims, min(max(seconds, 0), longest))
		}
	}
	if len(claims) == 0 {
		return 0, false
	}
	slices.Sort(claims)
	return time.Duration(claims[len(claims)/2]) * time.Second, true
}

// seen names a silent laptop, with when it was last seen if that is known.
func (l Laptop) seen(now time.Time) string {
	if l.LastSeen.IsZero() {
		return l.Name
	}
	// now is when the report began, and the laptop may have been seen since.
	return fmt.Sprintf("%s (last seen %s ago)", l.Name, roughly(int64(max(now.Sub(l.LastSeen), 0)/time.Second)))
}
