package repair

// A host that answers comparisons counts as a holder, as it will fetch what it lacks. An altered one may never do so, or
// may dodge the challenges. It cannot be told from a slow one at a glance, so holders note since when it has been in
// arrears. A new laptop takes days to fill, one volume after another, so the wait is the long one that a host gets which
// cannot be reached. Then it stops counting. As with a verdict, a mistake costs a needless copy.

import (
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/mesh/identity"
)

// holding is one host's part in one volume.
type holding struct {
	_      struct{} `cbor:",toarray"`
	Host   identity.Key
	Volume block.Volume
}

// debt is what the audits of a holding have found, since the last that found nothing wrong.
type debt struct {
	_ struct{} `cbor:",toarray"`
	// Unproven is how long the host has not proved blocks that it claims.
	Unproven span
	// Behind is how long it has lacked over half as many blocks as Lacked.
	Behind span
	Lacked int
	// Unaudited counts the comparisons that were made for this debt, and led to no audit.
	Unaudited int
}

// maxUnaudited ends the debt of a host that no longer holds the volume.
const maxUnaudited = 16 * gapShare

// arrears is this host's account of the others.
type arrears struct {
	mu      sync.Mutex
	debts   map[holding]debt
	tried   map[holding]time.Time // when each was last due
	accused map[holding]time.Time // by other holders, until when
	unsaved bool
}

// finding is the outcome of an audit.
type finding struct {
	lacks    int  // blocks that it should have had for a while, by its own list
	unproven bool // it has not proved one that it claims
}

func (s *Service) repairWait() time.Duration { return time.Duration(s.cfg.Timers.RepairWait) }

// noteAudit takes the outcome of an audit.
func (s *Service) noteAudit(h holding, found finding) {
	a, gap := &s.arrears, s.repairWait()/gapShare
	a.mu.Lock()
	before, known := a.debts[h]
	d := before
	d.Unaudited = 0
	if d.Unproven.extend(gap); !found.unproven {
		d.Unproven = span{}
	}
	// A host could lack its blocks and claim them by turns, so only a claim that it has proved shows progress.
	hasHalved := !found.unproven && found.lacks <= d.Lacked/2
	if d.Lacked == 0 || hasHalved {
		d.Behind, d.Lacked = span{}, found.lacks
	}
	if d.Lacked > 0 {
		d.Behind.extend(gap)
	}
	if a.debts[h], a.tried[h] = d, time.Now(); found == (finding{}) {
		delete(a.debts, h)
		delete(a.tried, h)
	}
	a.unsaved = a.unsaved || known || found != finding{}
	a.mu.Unlock()

	if s.overdue(d.Unproven) && !s.overdue(before.Unproven) {
		s.cfg.Log.Warn("a host has long left challenges unmet", "host", h.Host.Short())
		s.compareShared(h.Host)
	}
	if s.overdue(d.Behind) && !s.overdue(before.Behind) {
		s.cfg.Log.Warn("a host has long lacked blocks, and does not fetch them", "host", h.Host.Short(), "volume", h.Volume)
	}
}

func (s *Service) overdue(since span) bool { return since.Length >= unreachedWaits*s.repairWait() }

func (s *Service) debtOf(h holding) debt {
	s.arrears.mu.Lock()
	defer s.arrears.mu.Unlock()
	return s.arrears.debts[h]
}

// isBehind reports whether a host has lacked blocks of a volume for so long that it does not count there.
func (s *Service) isBehind(host identity.Key, v block.Volume) bool {
	return s.overdue(s.debtOf(holding{Host: host, Volume: v}).Behind)
}

// dodgers lists the hosts that have left challenges unmet for so long that they count nowhere.
func (s *Service) dodgers() (hosts []identity.Key) {
	s.arrears.mu.Lock()
	defer s.arrears.mu.Unlock()
	for h, d := range s.arrears.debts {
		if s.overdue(d.Unproven) && !slices.Contains(hosts, h.Host) {
			hosts = append(hosts, h.Host)
		}
	}
	return hosts
}

// dueForAudit returns a few volumes that have debts, and have waited their share of the wait since the last audit.
func (s *Service) dueForAudit() (volumes []block.Volume) {
	a := &s.arrears
	a.mu.Lock()
	defer a.mu.Unlock()
	for h, d := range a.debts {
		if len(volumes) == routinePeers || time.Since(a.tried[h]) < s.repairWait()/gapShare || s.cfg.Presence.Asleep(h.Host) {
			continue
		}
		d.Unaudited++
		a.debts[h], a.tried[h], volumes = d, time.Now(), append(volumes, h.Volume)
	}
	return volumes
}

// noteAccused remembers that a holder does not count some hosts for a volume. This host stands in for them, and must not
// hand its copies on to them meanwhile, or it would be made to fetch those again and again.
func (s *Service) noteAccused(v block.Volume, hosts []identity.Key) {
	s.arrears.mu.Lock()
	defer s.arrears.mu.Unlock()
	for _, host := range hosts {
		if _, admitted := s.cfg.Roster.Current().Device(host); admitted && len(s.arrears.accused) < maxAccused {
			s.arrears.accused[holding{Host: host, Volume: v}] = time.Now().Add(2 * s.repairWait() / gapShare)
		}
	}
}

// maxAccused bounds what other hosts can make this one remember.
const maxAccused = 1 << 14

// unaccused leaves out the hosts that noteAccused has been told of. No other host's word may hold up a retirement.
func (s *Service) unaccused(v block.Volume, hosts []identity.Key) []identity.Key {
	if s.retiring() {
		return hosts
	}
	s.arrears.mu.Lock()
	defer s.arrears.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(hosts), func(host identity.Key) bool {
		return time.Now().Before(s.arrears.accused[holding{Host: host, Volume: v}])
	})
}

func (s *Service) arrearsPath() string { return filepath.Join(s.cfg.Dir, "arrears.v1") }

// saveArrears forgets what no longer matters, and keeps the debts through a restart.
func (s *Service) saveArrears(o outlook) {
	a := &s.arrears
	a.mu.Lock()
	maps.DeleteFunc(a.accused, func(_ holding, until time.Time) bool { return time.Now().After(until) })
	before := len(a.debts)
	maps.DeleteFunc(a.debts, func(h holding, d debt) bool { return o.gone[h.Host] || o.removed(h.Host) || d.Unaudited > maxUnaudited })
	maps.DeleteFunc(a.tried, func(h holding, _ time.Time) bool { return a.debts[h] == debt{} })
	unsaved, debts := a.unsaved || len(a.debts) != before, maps.Clone(a.debts)
	a.unsaved = false
	a.mu.Unlock()
	if unsaved {
		statefile.Keep(s.cfg.Log, s.arrearsPath(), debts)
	}
}

func (s *Service) loadArrears() {
	s.arrears.tried, s.arrears.accused = map[holding]time.Time{}, map[holding]time.Time{}
	if statefile.Recall(s.cfg.Log, s.arrearsPath(), &s.arrears.debts); s.arrears.debts == nil {
		s.arrears.debts = map[holding]debt{}
	}
}
