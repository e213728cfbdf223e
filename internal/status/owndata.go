package status

// The needs that concern a member's buckets take many calls to find. So the latest finding of each kind is kept, by
// whatever has made it, and a device looks by itself only once a day.

import (
	"context"
	"slices"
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

var dataKinds = []Kind{FullQuota, LargeChange, FullStore, AbsentOwner, StoppedBackup}

// looks is safe for concurrent use.
type looks struct {
	mu     sync.Mutex
	byKind map[Kind]look
	tried  time.Time // the last glance
}

// look is the latest search for one kind of need.
type look struct {
	state outcome
	needs []Need    // if the state is unknown, there may be more
	made  time.Time // when those were found
}

// note records that a kind has been looked for. An answer that is good needs nobody.
func (s *Service) note(kind Kind, title string, answer Answer, subjects ...string) {
	var needs Needs
	if answer.Level != Good {
		needs.add(kind, title, answer, subjects...)
	}
	s.noteAll(kind, needs)
}

// noteAll is note for a kind of which there may be several needs.
func (s *Service) noteAll(kind Kind, needs Needs) {
	f := look{state: good, needs: needs.List, made: s.wallClock()}
	if len(needs.Unknown) > 0 {
		f.state = unknown
	} else if len(needs.List) > 0 {
		f.state = bad
	}
	s.found.change(kind, func(old *look) { *old = f })
}

// noteUnknown records that a look has failed. What an earlier one found still needs the member, but its all-clear no
// longer counts.
func (s *Service) noteUnknown(kind Kind) {
	s.found.change(kind, func(f *look) { f.state = unknown })
}

func (all *looks) change(kind Kind, edit func(*look)) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byKind == nil {
		all.byKind = map[Kind]look{}
	}
	f := all.byKind[kind]
	edit(&f)
	all.byKind[kind] = f
}

// hasFound reports whether the last look for a kind found a need.
func (s *Service) hasFound(kind Kind) bool {
	s.found.mu.Lock()
	defer s.found.mu.Unlock()
	return len(s.found.byKind[kind].needs) > 0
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
		f := s.found.byKind[kind]
		needs.List = append(needs.List, f.needs...)
		if f.state == unknown {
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
		grave := slices.ContainsFunc(f.needs, func(n Need) bool { return n.Level == Trouble }) // so that it soon goes once dealt with
		if grave || f.state == unknown || now.Sub(f.made).Abs() >= glanceEvery {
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
func (s *Service) glanceAtBuckets(ctx context.Context, view *ledger.State) {
	if s.cfg.Measure == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, sampleWait)
	defer cancel()
	var checks sync.WaitGroup
	defer checks.Wait()
	checks.Go(func() { s.checkChanges(ctx) })
	checks.Go(func() { s.checkOwners(ctx, view) })
	checks.Go(func() { s.checkOtherBackups(ctx, view) })
	m, err := s.cfg.Measure(ctx, usage.Glance)
	inDoubt := m.Total.Charged+m.Total.Kept > view.QuotaOf(s.cfg.Owner)/4 || s.hasFound(FullQuota)
	if err == nil && inDoubt {
		m, err = s.cfg.Measure(ctx, usage.Sample)
	}
	if err != nil {
		s.noteUnknown(FullQuota)
		return
	}
	s.judgeUse(m, view)
}

// judgeUse compares what has been measured with the quota.
func (s *Service) judgeUse(m usage.Member, view roster.View) Answer {
	d := Data{Used: m.Total.Charged, Kept: m.Total.Kept, Quota: view.QuotaOf(s.cfg.Owner), Estimated: m.Total.Estimated}
	answer := d.room()
	if m.Unread == 0 || answer.Level != Good {
		s.noteQuota(answer)
	} else {
		s.noteUnknown(FullQuota)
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
