// Package outlook says how a host believes each partition to stand: who is awake, which seats should come next, and whether
// that calls for a change. It sends nothing. Its beliefs guide the host's other jobs, and safety never depends on them.
package outlook

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"keyroute.example/keyroute/internal/clock"
	"keyroute.example/keyroute/internal/index/chains"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// SettleShare is the part of a generation, 15 minutes of a day, for which a host must stay awake
	// before it takes back the seat that the ranking gives it.
	SettleShare = 96
	// OverdueGenerations is how long a new generation is put off if it would cost a sleeper one of the last seats.
	OverdueGenerations = 3
	// EmptySlowdown stretches the time between looks at a partition that has no records here, as most have in a small cooperative.
	EmptySlowdown = 8
	// FewSeatsFrom is how many laptops leave each with under thirty seats by day.
	FewSeatsFrom = 256

	// An epoch is ample while at most one seat in ampleShare does not serve.
	ampleShare = 8
	// roomySeats can lose one, and then five more at once.
	roomySeats = 13
)

// Facts is what this run has heard of a partition's latest epoch. Its lists are only appended to.
type Facts struct {
	Epoch           uint64
	Began           clock.Instant  // as far as this run has seen it
	Blank, Diverged []identity.Key // the seats that have said so
	OutsideProposer bool           // a removed laptop has said that the epoch is stranded
	Stocked         bool           // and that it has records
	Refused         time.Time      // see NoteRefused
	// Lacks says of each host that has shown its digest whether it is over seat.QuickCopy behind. It is never changed in place.
	Lacks map[identity.Key]bool

	uptime record.Uptime // that the epoch names
	before time.Duration // awake since then, before Began
}

// Observer is safe for concurrent use.
type Observer struct {
	host     *local.Host
	verifier *chains.Verifier
	spells   map[uint16]spell              // of earlier runs; never changed
	stored   atomic.Pointer[clock.Instant] // when this run's spells last were

	mu    sync.Mutex
	facts map[uint16]*Facts
}

// New makes an Observer.
func New(host *local.Host, verifier *chains.Verifier) *Observer {
	s := &Observer{host: host, verifier: verifier, facts: map[uint16]*Facts{}}
	s.stored.Store(new(clock.Now()))
	if !host.Store.Recall(awakeNote, &s.spells) {
		s.spells = nil
	}
	return s
}

// latest needs s.mu.
func (s *Observer) latest(p uint16) *Facts {
	config := s.host.Store.Status(p).Config
	if last := s.facts[p]; last == nil || last.Epoch != config.Epoch {
		s.facts[p] = &Facts{Epoch: config.Epoch, Began: clock.Now(), uptime: config.Uptime(), before: s.headStart(config, last)}
	}
	return s.facts[p]
}

// Facts returns those of a partition. The first call in an epoch starts its clock.
func (s *Observer) Facts(p uint16) Facts {
	s.mu.Lock()
	defer s.mu.Unlock()
	return *s.latest(p)
}

// note changes an epoch's facts, unless it has ended.
func (s *Observer) note(p uint16, epoch uint64, change func(*Facts)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if facts := s.latest(p); facts.Epoch == epoch {
		change(facts)
	}
}

// NoteBlank remembers that a host has reported a blank disk, as no belief covers that.
func (s *Observer) NoteBlank(p uint16, key identity.Key, r seat.Report) {
	if r.Blank {
		s.note(p, r.Epoch, func(f *Facts) { f.Blank = with(f.Blank, key) })
	}
}

// NoteDiverged remembers that a seat serves nothing, which calls for a change.
func (s *Observer) NoteDiverged(epoch seat.Config, key identity.Key) {
	s.note(epoch.Partition, epoch.Epoch, func(f *Facts) { f.Diverged = with(f.Diverged, key) })
}

// NoteCopy remembers how far a host's copy is behind this one's, and reports whether that is news.
func (s *Observer) NoteCopy(st store.Status, key identity.Key, theirs record.Sum) (news bool) {
	if st.Sum.Count <= seat.QuickCopy {
		return false
	}
	lacks := st.Config.Behind(theirs, st.Sum) > seat.QuickCopy
	s.note(st.Config.Partition, st.Config.Epoch, func(f *Facts) {
		lacked, known := f.Lacks[key]
		news = !known || lacked != lacks
		if news {
			notes := map[identity.Key]bool{}
			maps.Copy(notes, f.Lacks)
			notes[key] = lacks
			f.Lacks = notes
		}
	})
	return news
}

// NoteStranded makes this host an outside proposer of the epoch.
func (s *Observer) NoteStranded(epoch seat.Config, stocked bool) {
	s.note(epoch.Partition, epoch.Epoch, func(f *Facts) { f.OutsideProposer, f.Stocked = true, f.Stocked || stocked })
}

func with(keys []identity.Key, key identity.Key) []identity.Key {
	if slices.Contains(keys, key) {
		return keys
	}
	return append(keys, key)
}

// Tends reports whether this host is a seat or an outside proposer of the partition.
func (s *Observer) Tends(p uint16) bool { return s.host.Holds(p) || s.Facts(p).OutsideProposer }

// Standing is Believed, with the blank disks that this host knows of.
func (s *Observer) Standing(st store.Status) seat.Reports {
	reports, blank := s.Believed(st.Config), s.Facts(st.Config.Partition).Blank
	for key, report := range reports {
		report.Blank = slices.Contains(blank, key) || key == s.host.Self.Key && st.Blank
		reports[key] = report
	}
	return reports
}
