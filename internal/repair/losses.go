package repair

import (
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/mesh/identity"
)

// lossMemory is how long after a loss its repair may still be going on.
const lossMemory = 30 * 24 * time.Hour

// losses dates the loss of each laptop, which neither the roster nor a verdict does.
type losses struct {
	wiped atomic.Bool // this host started blank, and was offered old blocks

	mu      sync.Mutex
	file    lossesFile
	unsaved bool
}

type lossesFile struct {
	// Since has the Unix time at which this host first knew each laptop to be gone or removed, or its own disk to be blank.
	Since map[identity.Key]int64 `cbor:"1,keyasint,omitempty"`
}

func (s *Service) lossesPath() string { return filepath.Join(s.cfg.Dir, "losses.v1") }

// Lost implements holder.Outlook.
func (s *Service) Lost() (lately []roster.Device) {
	o, l := s.outlook(), &s.losses
	l.mu.Lock()
	defer l.mu.Unlock()
	since := map[identity.Key]int64{}
	for _, laptop := range slices.Concat(o.view.Hosts(), o.view.Removed()) {
		at, known := l.file.Since[laptop.Key]
		if !known {
			at = time.Now().Unix()
		}
		blank := laptop.Key == s.self && (known || l.wiped.Load())
		if !blank && !o.gone[laptop.Key] && !o.removed(laptop.Key) {
			continue
		}
		if since[laptop.Key] = at; time.Since(time.Unix(at, 0)) < lossMemory {
			lately = append(lately, laptop)
		}
	}
	if !maps.Equal(since, l.file.Since) {
		l.unsaved = true
	}
	l.file.Since = since
	return lately
}

// lossAges is how long ago each laptop was lost.
func (s *Service) lossAges() map[identity.Key]time.Duration {
	s.Lost()
	s.losses.mu.Lock()
	defer s.losses.mu.Unlock()
	ages := map[identity.Key]time.Duration{}
	for laptop, since := range s.losses.file.Since {
		ages[laptop] = time.Since(time.Unix(since, 0))
	}
	return ages
}

// saveLosses dates any new loss, and keeps the dates. Lost does not wait for the disk.
func (s *Service) saveLosses() {
	s.Lost()
	s.losses.mu.Lock()
	file, unsaved := s.losses.file, s.losses.unsaved
	s.losses.unsaved = false
	s.losses.mu.Unlock()
	if unsaved {
		statefile.Keep(s.cfg.Log, s.lossesPath(), file)
	}
}

// Lacking implements holder.Outlook.
func (s *Service) Lacking() int64 {
	_, bytes := s.fetcher.left()
	return bytes
}

// Gone implements holder.Outlook.
func (s *Service) Gone() map[identity.Key]bool { return s.court.Gone() }
