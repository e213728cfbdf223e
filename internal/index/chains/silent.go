package chains

import (
	"context"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/index/jury"
	"keyroute.example/keyroute/mesh/identity"
)

// silentFor is how long one hearing's wait for a silent host serves the others.
const silentFor = 5 * time.Second

// hearAll gives every host its time to speak. A plan needs hundreds of such hearings, in which lost laptops would hold the
// jury's few slots for minutes. So one that has just failed to answer is asked only if it is a seat, or if too few others speak.
func (s *Verifier) hearAll(ctx context.Context, h jury.Hearing) {
	spared := func(key identity.Key) bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		since, silent := s.silent[key]
		if !silent {
			return false
		} else if time.Since(since) < silentFor {
			return true
		}
		s.silent[key] = time.Now() // this hearing asks again
		return false
	}
	brief := h
	brief.Hosts = slices.DeleteFunc(slices.Clone(h.Hosts[:h.Homes]), spared)
	brief.Homes = len(brief.Hosts)
	brief.Hosts = append(brief.Hosts, slices.DeleteFunc(slices.Clone(h.Hosts[h.Homes:]), spared)...)
	s.rescuers.Hear(ctx, brief, func() bool { return false })
	if len(brief.Hosts) < len(h.Hosts) && !h.Most(h.Answered(), h.Homes) {
		s.rescuers.Hear(ctx, h, func() bool { return false })
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range brief.Hosts {
		s.silent[key] = time.Now()
	}
	for key := range h.Said {
		delete(s.silent, key)
	}
}
