package repair

import (
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// shortfall is the volumes whose blocks here may lack a copy. A receiver counts only what it has planned, so this is
// what shows a new holder that sleeps, is full, or has not heard. It is only reported, and never acted on.
type shortfall struct {
	mu      sync.Mutex
	file    shortFile
	unsaved bool
	// reviewed is the outlook of the latest census, and salvaged the count of rosters at the latest calls to removed laptops.
	reviewed *outlook
	salvaged uint64
	asked    map[identity.Key]bool // removed laptops that answered the latest call
}

type shortFile struct {
	// Lost is the laptops whose loss Doubts takes into account.
	Lost []identity.Key `cbor:"1,keyasint,omitempty"`
	// Doubts has, for each volume in doubt, the hosts that have had all of this host's blocks since the doubt arose.
	Doubts map[block.Volume][]identity.Key `cbor:"2,keyasint,omitempty"`
}

func (s *Service) shortPath() string { return filepath.Join(s.cfg.Dir, "short.v1") }

// doubt starts a volume's count of copies afresh.
func (f *shortfall) doubt(v block.Volume) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.set(v, nil)
}

// set needs f.mu.
func (f *shortfall) set(v block.Volume, have []identity.Key) {
	if f.file.Doubts == nil {
		f.file.Doubts = map[block.Volume][]identity.Key{}
	}
	if old, was := f.file.Doubts[v]; !was || !slices.Equal(old, have) {
		f.file.Doubts[v], f.unsaved = have, true
	}
}

// review takes a census and the one before it. It doubts the volumes that a newly lost laptop may have held, and
// returns all that have come into doubt.
func (f *shortfall) review(o outlook, last, now map[block.Volume]censusEntry) (doubted []block.Volume) {
	lost := slices.Collect(maps.Keys(o.gone))
	for _, laptop := range o.view.Removed() {
		lost = append(lost, laptop.Key)
	}
	slices.SortFunc(lost, identity.Key.Compare)
	f.mu.Lock()
	defer f.mu.Unlock()
	news := slices.DeleteFunc(slices.Clone(lost), func(key identity.Key) bool { return slices.Contains(f.file.Lost, key) })
	isNew := func(key identity.Key) bool { return slices.Contains(news, key) }
	for v := range now {
		if e, had := last[v]; len(news) > 0 && (!had || slices.ContainsFunc(e.hosts[:], isNew)) {
			f.set(v, nil)
			doubted = append(doubted, v)
		}
	}
	f.unsaved = f.unsaved || !slices.Equal(lost, f.file.Lost)
	f.file.Lost, f.reviewed = lost, &o
	return doubted
}

// compared takes the end of a volume's walk, and reports whether its copies are still in doubt.
func (f *shortfall) compared(v block.Volume, w *walk, o outlook) (inDoubt bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	have, inDoubt := f.file.Doubts[v]
	have = slices.DeleteFunc(slices.Concat(have, w.complete), func(key identity.Key) bool { return o.gone[key] || o.removed(key) })
	slices.SortFunc(have, identity.Key.Compare)
	have = slices.Compact(have)
	if w.blocks > 0 && (inDoubt || w.counted < placement.Copies) && homesOf(o.view, have) < placement.Copies {
		f.set(v, have)
		return true
	}
	f.unsaved = f.unsaved || inDoubt
	delete(f.file.Doubts, v)
	return false
}

// called takes a round of calls to removed laptops, and whether each answered.
func (f *shortfall) called(o outlook, answered map[identity.Key]bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.salvaged = o.rosters; f.asked == nil {
		f.asked = map[identity.Key]bool{}
	}
	maps.Copy(f.asked, answered)
}

func (s *Service) saveShortfall() {
	f := &s.short
	f.mu.Lock()
	file, unsaved := shortFile{Lost: f.file.Lost, Doubts: maps.Clone(f.file.Doubts)}, f.unsaved
	f.unsaved = false
	f.mu.Unlock()
	if unsaved {
		s.save(s.shortPath(), file)
	}
}

// Shortfall is what one host cannot yet vouch for.
type Shortfall struct {
	// Blocks are this host's in volumes that have lost a holder or found too few, and are not yet confirmed in three homes.
	Blocks int64 `json:"blocks"`
	// Checking means that it has yet to look at what a lost laptop held.
	Checking bool `json:"checking"`
	// Placement is that of the roster which it has looked at.
	Placement roster.Hash `json:"-"`
	// Unasked is the removed laptops that have not told it what they hold.
	Unasked []identity.Key `json:"unasked"`
	// Volumes is those that it has blocks of, if it is a removed laptop itself.
	Volumes []block.Volume `json:"-"`
}

func (s *Service) shortfall() Shortfall {
	o, f := s.outlook(), &s.short
	report := Shortfall{Placement: o.view.Placement(), Checking: s.fetcher.salvaging(o)}
	if o.removed(s.self) {
		report.Volumes = s.stock.volumes()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for v := range f.file.Doubts {
		report.Blocks += int64(s.stock.blocksOf(v))
	}
	removed := o.view.Removed()
	for _, laptop := range removed {
		if !f.asked[laptop.Key] || f.salvaged != o.rosters {
			report.Unasked = append(report.Unasked, laptop.Key)
		}
	}
	if len(removed)+len(o.gone) > 0 && (f.reviewed == nil || f.reviewed.changes != o.changes) {
		report.Checking = true
	}
	return report
}
