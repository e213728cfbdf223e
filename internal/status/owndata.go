package status

// The needs that concern a member's buckets take many calls to find. So the latest finding of each kind is kept, by
// whatever has made it, and a device looks by itself only once a day.

import (
	"context"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/object/usage"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/ledger"
)

const (
	glanceEvery, glanceRetry = 24 * time.Hour, 2 * time.Hour
	// storeAsked laptops stand for all in a glance.
	storeAsked = 12
)

var dataKinds = []Kind{FullQuota, LargeChange, FullStore}

// findings is safe for concurrent use.
type findings struct {
	mu     sync.Mutex
	byKind map[Kind]finding
	tried  time.Time // the last glance
}

type finding struct {
	Needs
	made time.Time
}

// note records that a kind has been looked for. An answer that is good needs nobody.
func (s *Service) note(kind Kind, title string, answer Answer, subjects ...string) {
	f := finding{made: s.wallClock()}
	if answer.Level != Good {
		f.add(kind, title, answer, subjects...)
	}
	s.found.mu.Lock()
	defer s.found.mu.Unlock()
	if s.found.byKind == nil {
		s.found.byKind = map[Kind]finding{}
	}
	s.found.byKind[kind] = f
}

// hasFound reports whether the last look for a kind found a need.
func (s *Service) hasFound(kind Kind) bool {
	s.found.mu.Lock()
	defer s.found.mu.Unlock()
	return len(s.found.byKind[kind].List) > 0
}

// wallClock goes on through this device's own sleep.
func (s *Service) wallClock() time.Time { return s.cfg.Now().Round(0) }

func (s *Service) addDataNeeds(needs *Needs) {
	if s.cfg.Measure == nil {
		return
	}
	s.found.mu.Lock()
	defer s.found.mu.Unlock()
	for _, kind := range dataKinds {
		f, known := s.found.byKind[kind]
		needs.List = append(needs.List, f.List...)
		if !known {
			needs.Unknown = append(needs.Unknown, kind)
		}
	}
}

// dataIsDue reports whether the caller should glance at the data now.
func (s *Service) dataIsDue() bool {
	s.found.mu.Lock()
	defer s.found.mu.Unlock()
	now := s.wallClock()
	if s.cfg.Measure == nil || now.Sub(s.found.tried).Abs() < glanceRetry {
		return false
	}
	for _, kind := range dataKinds {
		f := s.found.byKind[kind]
		grave := len(f.List) > 0 && f.List[0].Level == Trouble // so that it soon goes once it has been dealt with
		if grave || now.Sub(f.made).Abs() >= glanceEvery {
			s.found.tried = now
			return true
		}
	}
	return false
}

func (s *Service) glanceAtData(ctx context.Context, state *ledger.State) {
	heard, _ := s.survey(ctx, s.drawAwake(state.Hosts(), storeAsked))
	s.checkStore(state, heard)
	s.glanceAtBuckets(ctx, state)
}

// glanceAtBuckets measures with care only if the quota may be an issue.
func (s *Service) glanceAtBuckets(ctx context.Context, view roster.View) {
	if s.cfg.Measure == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	var checks sync.WaitGroup
	defer checks.Wait()
	checks.Go(func() { s.checkChanges(ctx) })
	m, err := s.cfg.Measure(ctx, usage.Glance)
	inDoubt := m.Total.Charged+m.Total.Kept > view.Quota()/4 || s.hasFound(FullQuota)
	if err == nil && inDoubt {
		m, err = s.cfg.Measure(ctx, usage.Sample)
	}
	if err == nil {
		s.judgeUse(m, view)
	}
}

// judgeUse compares what has been measured with the quota.
func (s *Service) judgeUse(m usage.Member, view roster.View) Answer {
	d := Data{Used: m.Total.Charged, Kept: m.Total.Kept, Quota: view.Quota(), Estimated: m.Total.Estimated}
	answer := d.room()
	if m.Unread == 0 || answer.Level != Good {
		s.noteQuota(answer)
	}
	return answer
}

func (s *Service) noteQuota(answer Answer) {
	title := "Your space is nearly full"
	if answer.Level == Trouble {
		title = "Your space is full"
	}
	s.note(FullQuota, title, answer)
}
