package repair

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// A host that cannot even be reached may only keep other hours than this one, so it gets unreachedWaits times the wait.
	unreachedWaits = 7
	// The time between two missed calls counts for at most one gapShare of the wait, as this host may have been away.
	gapShare = 4
)

// unresponsiveHosts finds the hosts that answer no comparison, and yet give signs of life that keep a verdict off. Their copies do
// not count until they answer. As with a verdict, a mistake costs a needless copy and nothing more.
type unresponsiveHosts struct {
	mu      sync.Mutex
	hosts   map[identity.Key]neglect
	heardAt time.Time // when any host last answered
	unsaved bool
}

// neglect is how long a host has left calls unanswered: any calls, and those that it took.
type neglect struct {
	_          struct{} `cbor:",toarray"`
	Any, Taken span
}

type span struct {
	_      struct{} `cbor:",toarray"`
	Last   int64    // Unix milliseconds
	Length time.Duration
}

func (s *span) extend(most time.Duration) {
	if s.Last != 0 {
		s.Length += min(max(time.Since(time.UnixMilli(s.Last)), 0), most)
	}
	s.Last = time.Now().UnixMilli()
}

func (s *Service) unresponsivePath() string { return filepath.Join(s.cfg.Dir, "unanswered.v1") }

func (s *Service) tooLong(n neglect) bool {
	wait := time.Duration(s.cfg.Timers.RepairWait)
	return n.Taken.Length >= wait || n.Any.Length >= unreachedWaits*wait
}

// noteAnswer takes the outcome of a comparison with a host.
func (s *Service) noteAnswer(host identity.Key, err error) {
	k := &s.unresponsiveHosts
	k.mu.Lock()
	n, known := k.hosts[host]
	before := s.tooLong(n)
	if err == nil {
		delete(k.hosts, host)
		k.heardAt = time.Now()
	} else if time.Since(k.heardAt) < time.Duration(s.cfg.Timers.Reconcile) { // otherwise it may be this host that is cut off
		gap := time.Duration(s.cfg.Timers.RepairWait) / gapShare
		if n.Any.extend(gap); errors.Is(err, rpc.ErrStalled) || !errors.Is(err, rpc.ErrUnreachable) {
			n.Taken.extend(gap)
		}
		k.hosts[host] = n
	}
	k.unsaved = k.unsaved || known && err == nil
	k.mu.Unlock()
	if err != nil && !before && s.tooLong(n) {
		s.cfg.Log.Warn("a host that is not gone has long left comparisons unanswered", "host", host.Short())
		s.compareShared(host)
	}
}

// suspected reports whether a host has taken a comparison and left it unanswered, or has long missed them all. It is then
// called whenever it may be awake, as routine calls come at the same hours every day.
func (s *Service) suspected(host identity.Key) bool {
	s.unresponsiveHosts.mu.Lock()
	defer s.unresponsiveHosts.mu.Unlock()
	n := s.unresponsiveHosts.hosts[host]
	return n.Taken.Last != 0 || n.Any.Length >= time.Duration(s.cfg.Timers.RepairWait)
}

// uncounted lists the hosts whose copies do not count, although they are not gone.
func (s *Service) uncounted() []identity.Key {
	hosts := withSome(s.liars.list(), s.dodgers())
	s.unresponsiveHosts.mu.Lock()
	defer s.unresponsiveHosts.mu.Unlock()
	for host, n := range s.unresponsiveHosts.hosts {
		if s.tooLong(n) && !slices.Contains(hosts, host) && len(hosts) < maxLiars {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// saveUnresponsive forgets those that are gone or removed, and keeps the rest through a restart.
func (s *Service) saveUnresponsive(o outlook) {
	k := &s.unresponsiveHosts
	k.mu.Lock()
	unsaved := k.unsaved || len(k.hosts) > 0
	maps.DeleteFunc(k.hosts, func(host identity.Key, _ neglect) bool { return o.gone[host] || o.removed(host) })
	hosts := maps.Clone(k.hosts)
	k.unsaved = false
	k.mu.Unlock()
	if unsaved {
		statefile.Keep(s.cfg.Log, s.unresponsivePath(), hosts)
	}
}

func (s *Service) loadUnresponsive() {
	if statefile.Recall(s.cfg.Log, s.unresponsivePath(), &s.unresponsiveHosts.hosts); s.unresponsiveHosts.hosts == nil {
		s.unresponsiveHosts.hosts = map[identity.Key]neglect{}
	}
}
