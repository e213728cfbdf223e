package presence

// A summons spreads as a notice does, under a tag that no host has. Its turn is a count, followed by the first bits of the
// summoner's tag. Tables start empty after a general power cut, so the count starts from the time: a device that has kept its
// table then takes the news at once.

import (
	"time"

	"keyroute.example/keyroute/mesh/identity"
)

const (
	// summonsTags is how many of the lowest tags stand for partitions.
	summonsTags = 1024
	// summonerBits of a turn name the host.
	summonerBits = 24
)

func (t tag) isSummons() bool { return t < summonsTags }

func (t tag) prefix() uint64 { return uint64(t) >> (64 - summonerBits) }

// Summon implements Summons.
func (s *Service) Summon(partition uint16) {
	s.mu.RLock()
	count := max(s.turns[tag(partition)]>>summonerBits+1, uint64(max(time.Now().Unix(), 0)))
	s.mu.RUnlock()
	s.learn([]notice{{Host: tag(partition), Turn: count<<summonerBits | s.self.prefix()}})
}

// WatchSummons implements Summons.
func (s *Service) WatchSummons(watch func(uint16, identity.Key)) {
	s.telling.Lock()
	defer s.telling.Unlock()
	s.mu.Lock()
	s.summoned = append(s.summoned, watch)
	known := s.turns.notices()
	s.mu.Unlock()
	s.tellSummons(known, watch)
}

// tellSummons passes on those of the notices that are summonses. It needs s.telling.
func (s *Service) tellSummons(notices []notice, watchers ...func(uint16, identity.Key)) {
	for _, n := range notices {
		if !n.Host.isSummons() {
			continue
		}
		for _, watch := range watchers {
			watch(uint16(n.Host), s.summoner(n)) //nolint:gosec // below summonsTags
		}
	}
}

func (s *Service) summoner(n notice) identity.Key {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for host, key := range s.hosts {
		if host.prefix() == n.Turn%(1<<summonerBits) {
			return key
		}
	}
	return identity.Key{}
}
