package copies

// After a rescue, a host may show an old name that the survivors lack. Either they hide it, or the host missed a deletion whose
// tombstone has since expired. Only the host can know which: it dates each copy by when that was last the same as the seats'.

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/local"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/pace"
)

const (
	datesNote = "dates"
	// redateAfter is how many generations old a standby's date may be, before it compares its copy with the seats'.
	redateAfter = 2
)

// date is the stored form of a wire.Date.
type date struct {
	_        struct{} `cbor:",toarray"`
	Passed   uint64
	Complete bool
	Unix     int64 // zero if unknown
	Sure     bool
}

// dates holds one for each shelf that has records.
type dates struct {
	mu      sync.Mutex
	shelves map[uint16]date
}

// loadDates comes before the host hears of any epoch, so that a copy with no date gets that of the epoch in which it was left.
func (s *Copier) loadDates() {
	s.dates.shelves = map[uint16]date{}
	_ = s.Store.View(0, func(tx *store.Tx) error { return codec.Unmarshal(tx.Note(datesNote), &s.dates.shelves) }) // there is none at first
	s.dateSeats()
}

// dateShelves returns the dates, once every shelf with records has one. What is set aside keeps that of the copy which the first of it came from.
func (s *Copier) dateShelves(now int64) map[uint16]date {
	s.dates.mu.Lock()
	defer s.dates.mu.Unlock()
	stocked := map[uint16]date{}
	for _, shelf := range s.Store.Stocked() {
		p := shelf % record.Partitions
		d, dated := s.dates.shelves[shelf]
		if !dated {
			d, dated = s.dates.shelves[p]
			d.Complete = false
		}
		if !dated {
			d = date{Passed: seat.Passed(s.Store.Status(p).Config.Generation), Unix: now}
		}
		if shelf != sighted {
			stocked[shelf] = d
		}
	}
	s.dates.shelves = stocked
	return maps.Clone(stocked)
}

// redate renews the dates of the copies that have a seat, or that match a seat's. since is when it last ran: the host may have
// slept from then on, and have yet to hear that its epoch has ended.
func (s *Copier) redate(since int64, matches func(store.Status) bool) {
	renewed := map[uint16]date{}
	for p, was := range s.dateShelves(since) {
		st := s.Store.Status(p)
		d := date{Passed: seat.Passed(st.Config.Generation), Complete: !st.Config.Salvaging() || st.Config.Whole(), Unix: max(was.Unix, since), Sure: true}
		switch seated := st.Config.Has(s.Self.Key); {
		case p >= record.Partitions || st.Blank || st.Unsure || st.Config.Parked() || d.Passed == was.Passed && d.Complete == was.Complete && was.Sure:
		case seated && !st.Config.Sleeper(s.Self.Key),
			!seated && s.inUse(p) && (d.Passed >= was.Passed+redateAfter || !was.Complete && d.Complete) && matches(st):
			renewed[p] = d
		}
	}
	s.dateShelves(since) // for what has been set aside meanwhile
	s.dates.mu.Lock()
	defer s.dates.mu.Unlock()
	maps.Copy(s.dates.shelves, renewed)
}

// DateSeat brings the date of a seat's copy up to its epoch, before the host follows a rescue that has given that up.
func (s *Copier) DateSeat(p uint16) {
	st := s.Store.Status(p)
	was := s.dateOf(p)
	if st.Sum.Count > 0 && st.Holds(s.Self) && (!was.Sure || was.Passed != seat.Passed(st.Config.Generation)) {
		s.dateSeats()
	}
}

func (s *Copier) dateSeats() { s.redate(0, func(store.Status) bool { return false }) }

func (s *Copier) storeDates() {
	all := s.dateShelves(time.Now().Unix())
	_ = s.Store.Update(0, func(tx *store.Tx) error { // the next step tries again
		stored := map[uint16]date{}
		if _ = codec.Unmarshal(tx.Note(datesNote), &stored); !maps.Equal(stored, all) {
			tx.SetNote(datesNote, codec.Marshal(all))
		}
		return nil
	})
}

// matches reports whether so many seats have just the records that this host has. counts, unless it is nil, picks among them.
func (s *Copier) matches(ctx context.Context, st store.Status, wanted int, counts func(seat.Seat, seat.Report) bool) bool {
	for _, held := range st.Config.Seats {
		if held.Boot == 0 || st.Config.Sleeper(held.Key) || s.BeliefOf(held.Key).Absent() {
			continue
		}
		report, err := s.ReportOf(ctx, held.Key, st.Config.Partition)
		if err == nil && report.Epoch == st.Config.Epoch && !report.Blank && report.Sum == st.Sum && (counts == nil || counts(held, report)) {
			if wanted--; wanted == 0 {
				return true
			}
		}
	}
	return false
}

func (s *Copier) tellDates(_ context.Context, _ identity.Key, partitions []uint16) (map[uint16]wire.Date, error) {
	told := map[uint16]wire.Date{}
	for shelf, d := range s.dateShelves(time.Now().Unix()) {
		if len(partitions) == 0 || slices.Contains(partitions, shelf%record.Partitions) {
			long := time.Since(time.Unix(d.Unix, 0)).Abs() >= KeptGenerations*s.Generation
			date := wire.Date{Passed: d.Passed, Complete: d.Complete && !s.Store.Status(shelf).Blank, Long: long, Sure: d.Sure}
			if len(partitions) > 0 && shelf < record.Partitions {
				date.Agreed = s.agreedUpTo(shelf)
			}
			told[shelf] = date
		}
	}
	return told, nil
}

// dateOf says which generation this host's copy is of.
func (s *Copier) dateOf(p uint16) wire.Date {
	s.dates.mu.Lock()
	defer s.dates.mu.Unlock()
	d := s.dates.shelves[p]
	return wire.Date{Passed: d.Passed, Sure: d.Sure}
}

// dated is the dates of one host's copy of a partition, and of what it has set aside from that.
type dated map[shelf]wire.Date

// datesOf asks only after a rescue that can tell that some name has been deleted.
func (s *Copier) datesOf(ctx context.Context, key identity.Key, epoch seat.Config) (dated, error) {
	if !epoch.Salvaging() || !epoch.Outlived(0) {
		return dated{}, nil
	}
	return s.askDates(ctx, key, epoch)
}

func (s *Copier) askDates(ctx context.Context, key identity.Key, epoch seat.Config) (dated, error) {
	told, err := local.Call(ctx, s.Host, wire.Dates, rpc.Call{To: key, Class: pace.Index}, []uint16{epoch.Partition})
	d := dated{}
	for _, on := range shelves {
		theirs, stocked := told[on.of(epoch.Partition)]
		if !stocked {
			theirs = told[epoch.Partition] // records may yet move there
		}
		d[on] = theirs
	}
	return d, err
}

// revives reports whether a record that the partition lacks is of a name that has been deleted.
func (d dated) revives(signed record.Signed, on shelf, epoch seat.Config) bool {
	return epoch.Outlived(signed.Generation) && d[on].Lapsed(epoch)
}

// shows reports whether a record has been the partition's.
func (d dated) shows(signed record.Signed, on shelf) bool {
	return on == proven || d[on].Shows(signed.Generation)
}
