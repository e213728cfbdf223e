package rescue

// Laptops drop a tombstone after 30 generations, and an old copy may still have the record that it deleted. The only sign
// is then that other copies lack the name. So a file notes which of the copies that it has read had each name.

import (
	"go.etcd.io/bbolt"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index"
	"keyroute.example/keyroute/internal/index/found"
	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/roster"
)

// tombstonesLast is for how many generations after a deletion its tombstone is sure to be there. The tombstone may name
// the generation before the one in which it was stored.
const tombstonesLast = seat.TombstoneGenerations - 1

// sightingsTable has a sighting for each name. A file of release 0.5 lacks it.
var sightingsTable = []byte("sightings")

// readings is what a file knows of the laptops' copies that it has read. What they had set aside does not count.
type readings struct {
	Begun    uint64 `cbor:"1,keyasint,omitempty"` // the number of the last reading
	Finished uint64 `cbor:"2,keyasint,omitempty"` // and of the last that went to the end
	Passed   uint64 `cbor:"3,keyasint,omitempty"` // the most generations that a laptop has counted
	// Whole has those of each home's latest whole copy that was read to the end.
	Whole map[roster.HomeID]uint64 `cbor:"4,keyasint,omitempty"`
}

// sighting is which readings have met a name.
type sighting struct {
	_      struct{} `cbor:",toarray"`
	Last   uint64   // the number of the last
	Missed bool     // an earlier one went to the end without it
	Passed uint64   // the generations of the latest whole copy that had it
}

// isLongAgo reports whether a deletion since then may have been forgotten.
func (r readings) isLongAgo(passed uint64) bool { return passed+tombstonesLast <= r.Passed }

// mayHaveForgotten reports whether a name may have been deleted since its latest record, which is of that generation.
func (r readings) mayHaveForgotten(s sighting, generation uint64) bool {
	lacked := s.Missed || s.Last < r.Finished
	return lacked && r.isLongAgo(max(s.Passed, seat.Passed(generation)))
}

// areSure reports whether so many homes have lately shown a whole copy that a name which they lack is gone.
func (r readings) areSure() bool {
	homes := 0
	for _, passed := range r.Whole {
		if !r.isLongAgo(passed) {
			homes++
		}
	}
	return homes >= witnesses
}

// reading is one pass over a laptop's copy. Its number is zero if it shows nothing of what the copy lacks.
type reading struct {
	found.Copy
	number uint64
}

// readAll has read pass all of a copy's pages to add.
func (f *file) readAll(c found.Copy, read func(reading) error) error {
	r := reading{Copy: c}
	if c.Aside() {
		return read(r)
	}
	err := f.change(func(a *about) {
		a.Readings.Begun++
		r.number = a.Readings.Begun
	})
	if err != nil {
		return fileError(err)
	}
	if err := read(r); err != nil {
		return err
	}
	return fileError(f.change(func(a *about) { a.Readings.finish(r) }))
}

func (r *readings) finish(done reading) {
	r.Finished, r.Passed = max(r.Finished, done.number), max(r.Passed, done.Passed)
	if !done.Whole {
		return
	}
	if r.Whole == nil {
		r.Whole = map[roster.HomeID]uint64{}
	}
	r.Whole[done.Laptop.Home] = max(r.Whole[done.Laptop.Home], done.Passed)
}

// note says that the reading has met a name.
func (r reading) note(tx *bbolt.Tx, all readings, name index.Name) error {
	if r.number == 0 {
		return nil
	}
	s, err := sightingIn(tx, name)
	if err != nil || s.Passed >= r.Passed && r.Passed > 0 { // most copies add nothing to a seat's
		return err
	}
	s.Missed = s.Missed || s.Last < all.Finished
	s.Last = max(s.Last, r.number)
	if r.Whole {
		s.Passed = max(s.Passed, r.Passed)
	}
	table, err := tx.CreateBucketIfNotExists(sightingsTable)
	if err != nil {
		return err
	}
	return table.Put(name[:], codec.Marshal(s))
}

func sightingIn(tx *bbolt.Tx, name index.Name) (s sighting, err error) {
	table := tx.Bucket(sightingsTable)
	if table == nil {
		return s, nil
	}
	if stored := table.Get(name[:]); stored != nil {
		err = codec.Unmarshal(stored, &s)
	}
	return s, err
}
