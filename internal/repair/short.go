package repair

import (
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/store"
	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/statefile"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh/identity"
)

// shortfall is the volumes whose blocks here may lack a copy. A receiver counts only what it has planned, so this is
// what shows a new holder that sleeps, is full, or has not heard. It is reported, and newholders.go acts on it.
type shortfall struct {
	mu      sync.Mutex
	file    shortFile
	unsaved bool
	// reviewed is the outlook of the latest census, and salvaged the count of rosters at the latest calls to removed laptops.
	reviewed *outlook
	salvaged uint64
	asked    map[identity.Key]sight // removed laptops that answered the latest call
	whole    map[block.Volume]wholeness
	taking   int // answers that are being made into jobs
}

type shortFile struct {
	// Lost is the laptops whose loss Doubts takes into account.
	Lost []identity.Key `cbor:"1,keyasint,omitempty"`
	// Doubts has, for each volume in doubt, the hosts that have had all of this host's blocks since the doubt arose.
	Doubts map[block.Volume][]identity.Key `cbor:"2,keyasint,omitempty"`
	// Only has, for each volume, up to maxOnly blocks that were last seen on no laptop but removed ones.
	Only map[block.Volume][]sighting `cbor:"3,keyasint,omitempty"`
	// Overlooked means that this host was blind while it had a doubt to raise or to end, or has lost its doubts.
	Overlooked bool `cbor:"4,keyasint,omitempty"`
	// Waiters has, for each volume in doubt that waits for an absent holder, the stand-in that has said so.
	Waiters map[block.Volume]identity.Key `cbor:"5,keyasint,omitempty"`
}

// maxOnly bounds what a removed laptop's lists can make a host remember.
const maxOnly = 64

type sighting struct {
	_      struct{} `cbor:",toarray"`
	ID     block.ID
	Laptop identity.Key
}

func (s *Service) shortPath() string { return filepath.Join(s.cfg.Dir, "short.v1") }

// loadShortfall cannot know which doubts a damaged file held, so the first census then doubts every volume.
func (s *Service) loadShortfall() {
	if statefile.Recall(s.cfg.Log, s.shortPath(), &s.short.file) == statefile.Damaged {
		s.short.overlook()
	}
}

// doubt starts a volume's count of copies afresh.
func (f *shortfall) doubt(v block.Volume) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reset(v)
}

// reset needs f.mu.
func (f *shortfall) reset(v block.Volume) {
	f.set(v, nil)
	f.setWaiter(v, identity.Key{})
}

// setWaiter needs f.mu.
func (f *shortfall) setWaiter(v block.Volume, host identity.Key) {
	f.unsaved = f.unsaved || f.file.Waiters[v] != host
	if f.file.Waiters == nil {
		f.file.Waiters = map[block.Volume]identity.Key{}
	}
	if f.file.Waiters[v] = host; host.IsZero() {
		delete(f.file.Waiters, v)
	}
}

func (f *shortfall) waiterOf(v block.Volume) identity.Key {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.file.Waiters[v]
}

func (f *shortfall) waitingVolumes() []block.Volume {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Collect(maps.Keys(f.file.Waiters))
}

func (f *shortfall) endWait(v block.Volume) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.setWaiter(v, identity.Key{})
}

// onlyWaits reports whether a volume in doubt lacks only the copy that waits for an absent holder. It needs f.mu.
func (f *shortfall) onlyWaits(o outlook, v block.Volume) bool {
	waiter, waits := f.file.Waiters[v]
	return waits && o.homes(append(slices.Clone(f.file.Doubts[v]), waiter)) >= placement.Copies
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

// review takes a census. It doubts the volumes that a newly lost laptop may have held, and returns them. If the census
// was blind, the next that is not doubts them all.
func (f *shortfall) review(o outlook, held map[block.Volume]censusEntry, sees bool) (doubted []block.Volume) {
	lost := slices.Collect(maps.Keys(o.gone))
	for _, laptop := range o.view.Removed() {
		lost = append(lost, laptop.Key)
	}
	slices.SortFunc(lost, identity.Key.Compare)
	f.mu.Lock()
	defer f.mu.Unlock()
	newly := slices.DeleteFunc(slices.Clone(lost), func(key identity.Key) bool { return slices.Contains(f.file.Lost, key) })
	if all := sees && f.file.Overlooked; all || len(newly) > 0 {
		f.file.Overlooked, f.unsaved = !sees, true
		for v, e := range held {
			if all || slices.ContainsFunc(newly, func(laptop identity.Key) bool { return f.mayMiss(o, v, e.sum, laptop) }) {
				f.reset(v)
				doubted = append(doubted, v)
			}
		}
	}
	f.unsaved = f.unsaved || !slices.Equal(lost, f.file.Lost)
	f.file.Lost, f.reviewed = lost, &o
	return doubted
}

// seenWhole lists the hosts that have had all of a volume since the doubt about it arose, if there is one.
func (f *shortfall) seenWhole(v block.Volume) (hosts []identity.Key, inDoubt bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	hosts, inDoubt = f.file.Doubts[v]
	return hosts, inDoubt
}

func (f *shortfall) doubting() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.file.Doubts) > 0
}

// overlook takes a comparison that may end doubts about blocks which it cannot see.
func (f *shortfall) overlook() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.file.Overlooked, f.unsaved = true, f.unsaved || !f.file.Overlooked
}

func (f *shortfall) overlooked() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.file.Overlooked
}

// compared takes the end of a volume's walk, and reports whether its copies are still in doubt, beyond one that
// may wait.
func (f *shortfall) compared(v block.Volume, w *walk, o outlook, patient bool) (inDoubt bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.noteWhole(v, w, o)
	if waiter := f.file.Waiters[v]; !patient || !w.waiter.IsZero() || slices.Contains(w.answered, waiter) {
		f.setWaiter(v, w.waiter)
	}
	have, inDoubt := f.file.Doubts[v]
	have = slices.DeleteFunc(slices.Concat(have, w.complete), func(key identity.Key) bool { return o.gone[key] || o.removed(key) })
	slices.SortFunc(have, identity.Key.Compare)
	have = slices.Compact(have)
	if w.blocks > 0 && (inDoubt || len(w.counted) < placement.Copies || !w.waiter.IsZero()) && o.homes(have) < placement.Copies {
		f.set(v, have)
		return !f.onlyWaits(o, v)
	}
	f.setWaiter(v, identity.Key{})
	f.unsaved = f.unsaved || inDoubt
	delete(f.file.Doubts, v)
	return false
}

// confirm ends the doubt about a volume.
func (f *shortfall) confirm(v block.Volume) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.file.Doubts, v)
	delete(f.file.Waiters, v)
	f.unsaved = true
}

// planned takes what a volume's plan was made from, and the blocks that this host is to fetch.
func (f *shortfall) planned(v block.Volume, o outlook, held []store.Info, lists map[identity.Key]listing, wants []*want) {
	f.mu.Lock()
	defer f.mu.Unlock()
	only := slices.DeleteFunc(slices.Clone(f.file.Only[v]), func(seen sighting) bool {
		for host, l := range lists {
			if _, has := l.entries[seen.ID]; host == seen.Laptop && (has || l.sight < blind) || has && !o.removed(host) {
				return true
			}
		}
		return !o.removed(seen.Laptop) || slices.ContainsFunc(held, func(info store.Info) bool { return info.ID == seen.ID })
	})
	for _, w := range wants {
		if len(only) < maxOnly && !slices.ContainsFunc(w.sources, func(source identity.Key) bool { return !o.removed(source) }) {
			only = append(only, sighting{ID: w.ID, Laptop: w.sources[0]})
		}
	}
	f.setOnly(v, only)
}

// setOnly needs f.mu.
func (f *shortfall) setOnly(v block.Volume, only []sighting) {
	f.unsaved = f.unsaved || !slices.Equal(f.file.Only[v], only)
	if f.file.Only == nil {
		f.file.Only = map[block.Volume][]sighting{}
	}
	if f.file.Only[v] = only; len(only) == 0 {
		delete(f.file.Only, v)
	}
}

// settled takes a removed laptop's word that it has nothing more of some volumes for this host.
func (f *shortfall) settled(laptop identity.Key, of func(block.Volume) bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for v, only := range f.file.Only {
		if of(v) {
			f.setOnly(v, slices.DeleteFunc(slices.Clone(only), func(seen sighting) bool { return seen.Laptop == laptop }))
		}
	}
}

// askAgain takes a removed laptop that fell silent before a job was done with it.
func (s *Service) askAgain(laptop identity.Key) {
	s.short.mu.Lock()
	defer s.short.mu.Unlock()
	delete(s.short.asked, laptop)
	wake.Signal(s.removals)
}

// askForTheRest takes a removed laptop that could not show a job all its blocks.
func (s *Service) askForTheRest(laptop identity.Key, shown sight) {
	s.short.mu.Lock()
	defer s.short.mu.Unlock()
	if was, asked := s.short.asked[laptop]; asked && was == whole {
		s.short.asked[laptop] = shown
		wake.Signal(s.removals)
	}
}

func (f *shortfall) wasAsked(laptop identity.Key) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	shown, asked := f.asked[laptop]
	return asked && shown == whole
}

func (f *shortfall) wasAskedInPart(laptop identity.Key) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.asked[laptop] != whole
}

// missed takes a call that a removed laptop did not answer.
func (f *shortfall) missed(laptop identity.Key) {
	f.mu.Lock()
	defer f.mu.Unlock()
	delete(f.asked, laptop)
}

// answered takes one that it did, before any job can take that back. The host is checking until the jobs are made.
func (f *shortfall) answered(laptop identity.Key, shown sight) (made func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.asked == nil {
		f.asked = map[identity.Key]sight{}
	}
	f.asked[laptop] = shown
	f.taking++
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.taking--
	}
}

// calledAll ends a round of such calls.
func (f *shortfall) calledAll(o outlook) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.salvaged = o.rosters
}

func (s *Service) saveShortfall() {
	f := &s.short
	f.mu.Lock()
	file, unsaved := f.file, f.unsaved
	file.Doubts, file.Only, file.Waiters = maps.Clone(file.Doubts), maps.Clone(file.Only), maps.Clone(file.Waiters)
	f.unsaved = false
	f.mu.Unlock()
	if unsaved {
		statefile.Keep(s.cfg.Log, s.shortPath(), file)
	}
}

// Shortfall is what one host cannot yet vouch for.
type Shortfall struct {
	// Blocks are this host's in volumes that have lost a holder or found too few, and are not yet confirmed in three homes.
	Blocks int64 `json:"blocks"`
	// Waiting are its blocks in volumes that wait for an absent holder. Each has two copies, and rows or a spare copy.
	Waiting int64 `json:"waiting"`
	// OnRemoved counts the volumes in which it has seen a block that only removed laptops have, and has yet to get it.
	OnRemoved int `json:"volumes_on_removed"`
	// Checking means that it has yet to look at what a lost laptop held.
	Checking bool `json:"checking"`
	// Placement is that of the roster which it has looked at.
	Placement roster.Hash `json:"-"`
	// Unasked is the removed laptops that have not told it what they hold.
	Unasked []identity.Key `json:"unasked"`
	// AskedInPart is those that have told it only what they could see.
	AskedInPart []identity.Key `json:"asked_in_part"`
	// Overlooked means that it will check again, once it can see all its own blocks.
	Overlooked bool `json:"overlooked"`
	// Volumes is those that it has blocks of, if it is a removed laptop itself.
	Volumes []block.Volume `json:"-"`
}

func (s *Service) shortfall() Shortfall {
	o := s.outlook()
	// A job may end just before the rest is read, or begin just after.
	salvaging := s.fetcher.salvaging(o)
	report := s.knownShortfall(o)
	report.Checking = report.Checking || salvaging || s.fetcher.salvaging(o)
	return report
}

func (s *Service) knownShortfall(o outlook) Shortfall {
	f, report := &s.short, Shortfall{Placement: o.view.Placement()}
	if o.removed(s.self) {
		report.Volumes = s.stock.volumes()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for v := range f.file.Doubts {
		if f.onlyWaits(o, v) {
			report.Waiting += int64(s.stock.blocksOf(v))
		} else {
			report.Blocks += int64(s.stock.blocksOf(v))
		}
	}
	report.OnRemoved, report.Checking, report.Overlooked = len(f.file.Only), f.taking > 0, f.file.Overlooked
	removed := o.view.Removed()
	for _, laptop := range removed {
		if shown, asked := f.asked[laptop.Key]; !asked || f.salvaged != o.rosters {
			report.Unasked = append(report.Unasked, laptop.Key)
		} else if shown != whole {
			report.AskedInPart = append(report.AskedInPart, laptop.Key)
		}
	}
	if len(removed)+len(o.gone) > 0 && (f.reviewed == nil || f.reviewed.changes != o.changes) {
		report.Checking = true
	}
	return report
}
