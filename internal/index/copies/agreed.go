package copies

// A copy's date says nothing of its last two generations, in which a failed write looks like any other. But records that
// most seats held at once have taken effect, as much as any that a reader has seen. So whenever a copy comes to rest, its
// host asks the seats, and notes the digest on which they agree. If that is still the copy's when a rescue gives it up,
// it holds no failed write.

import (
	"context"
	"maps"
	"math/bits"
	"time"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/index/store"
	"keyroute.example/keyroute/internal/index/wire"
	"keyroute.example/keyroute/internal/wake"
)

const (
	agreedNote = "agreed"
	// restFor is how long a copy must stay the same before the seats are asked about it.
	restFor = 5 * time.Second
)

// agreement is the last digest of a copy that most seats had too.
type agreement struct {
	_          struct{} `cbor:",toarray"`
	Digest     [2]uint64
	Generation uint64 // then
	Sealed     uint64 // the number of the rescue that the host followed with just those records, or zero
}

// holds reports whether only the seats of a rescue have added to the agreed records. It does not if that rescue was abandoned.
func (a agreement) holds(epoch seat.Config) bool { return a.Sealed != 0 && a.Sealed <= epoch.Rescues() }

// digest leaves out the release notes, which expire when a host merely hears of a later generation.
func digest(tx *store.Tx) [2]uint64 {
	sum := tx.Sum().Sub(tx.RangeSum(record.Range{Bucket: record.Releases}))
	return [2]uint64{sum.Hi, sum.Lo}
}

func agreements(tx *store.Tx) map[uint16]agreement {
	all := map[uint16]agreement{}
	_ = codec.Unmarshal(tx.Note(agreedNote), &all) // there is none at first
	return all
}

// rest is for how many rounds a copy has been the same, in one epoch.
type rest struct {
	sum    record.Sum
	epoch  uint64
	rounds uint
}

// keepAgreeing asks about each copy that a seat or standby has at rest, and ever more rarely while the seats differ.
func (s *Copier) keepAgreeing(ctx context.Context) {
	for rests := map[uint16]rest{}; wake.After(ctx, restFor); {
		s.Paused(ctx)
		before := rests
		rests = map[uint16]rest{}
		var due []store.Status
		for _, p := range s.Store.Stocked() {
			st := s.Store.Status(p)
			if p >= record.Partitions || st.Config.Parked() || !st.Config.Has(s.Self.Key) && !s.inUse(p) && before[p].sum != st.Sum {
				continue
			}
			r := rest{sum: st.Sum, epoch: st.Config.Epoch}
			if was := before[p]; was.sum == r.sum && was.epoch == r.epoch {
				r.rounds = was.rounds + 1
			}
			if rests[p] = r; bits.OnesCount(r.rounds) == 1 {
				due = append(due, st)
			}
		}
		if len(due) > 0 && !s.Ailing() && !s.Removed() {
			s.agree(ctx, due)
		}
	}
}

// agree notes those of the copies that most seats have too. If that cannot be stored, they only show less.
func (s *Copier) agree(ctx context.Context, copies []store.Status) {
	var noted map[uint16]agreement
	s.Store.Recall(agreedNote, &noted)
	found := map[uint16]agreement{}
	for _, st := range copies {
		p, now, news := st.Config.Partition, agreement{Generation: st.Config.Generation}, false
		err := s.Store.View(p, func(tx *store.Tx) error {
			now.Digest = digest(tx)
			news = tx.Sum() == st.Sum && now.Digest != noted[p].Digest
			return nil
		})
		// What a seat has gained since it froze may be missing from the next epoch.
		serves := func(held seat.Seat, r seat.Report) bool { return r.Boot == held.Boot && r.Promised == seat.Ballot{} }
		if err == nil && news && s.matches(ctx, st, st.Config.Majority(), serves) {
			found[p] = now
		}
	}
	if len(found) == 0 {
		return
	}
	_ = s.Store.Update(0, func(tx *store.Tx) error {
		all := agreements(tx)
		maps.Copy(all, found)
		tx.SetNote(agreedNote, codec.Marshal(all))
		return nil
	})
}

// Seal belongs in the transaction in which the host follows a rescue, as its copy then takes the new seats' records.
func Seal(tx *store.Tx, rescued seat.Config) {
	all := agreements(tx)
	a, noted := all[rescued.Partition]
	if !noted || a.holds(tx.State().Config) {
		return
	}
	a.Sealed = rescued.Rescues()
	if all[rescued.Partition] = a; a.Digest != digest(tx) {
		delete(all, rescued.Partition)
	}
	tx.SetNote(agreedNote, codec.Marshal(all))
}

// agreedUpTo is the generation up to which the copy holds no failed write, or zero. A removed laptop follows no rescue, but
// it copies from nobody either.
func (s *Copier) agreedUpTo(p uint16) (generation uint64) {
	_ = s.Store.View(p, func(tx *store.Tx) error { // what cannot be read shows nothing
		if a := agreements(tx)[p]; a.holds(tx.State().Config) || s.Removed() && a.Digest == digest(tx) {
			generation = a.Generation
		}
		return nil
	})
	return generation
}

// vouches is the date of the copy as it is at this moment, for a host that has yet to follow the rescue and to seal its agreement.
func (s *Copier) vouches(p uint16) wire.Date {
	date := s.dateOf(p)
	_ = s.Store.View(p, func(tx *store.Tx) error { // what cannot be read shows nothing
		if a := agreements(tx)[p]; a.holds(tx.State().Config) || a.Digest == digest(tx) {
			date.Agreed = a.Generation
		}
		return nil
	})
	return date
}
