package indextest

import (
	"maps"
	"sync"
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

// summonses reach every node after a delay.
type summonses struct {
	delay time.Duration

	mu       sync.Mutex
	last     map[uint16]identity.Key
	watchers []func(uint16, identity.Key)
}

// summoner is one node's presence.Summons.
type summoner struct {
	*summonses
	self identity.Key
}

func (s summoner) Summon(partition uint16) {
	time.AfterFunc(s.delay, func() {
		s.mu.Lock()
		s.last[partition] = s.self
		watchers := s.watchers
		s.mu.Unlock()
		for _, watch := range watchers {
			watch(partition, s.self)
		}
	})
}

func (s summoner) WatchSummons(watch func(uint16, identity.Key)) {
	s.mu.Lock()
	s.watchers = append(s.watchers, watch)
	known := maps.Clone(s.last)
	s.mu.Unlock()
	for partition, by := range known {
		time.AfterFunc(s.delay, func() { watch(partition, by) })
	}
}
