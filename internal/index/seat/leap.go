package seat

// Any disk that has been through a reboot may have been put back from an image. If most of a change's seats are such, and
// another seat is away, that one may hold the only copy of a write. It may even have begun later epochs, which the others
// have forgotten. Nothing on the disks that answer can tell this from a power cut.
//
// So such a change is a leap. The partition goes on, but its epochs say that the leap is open, and refuse an owner's
// buckets until one of two things has happened:
//
//   - Every device that may write to them has confirmed that the leap left none of its writes out. See package acks.
//   - The hosts that were away have been heard. The records that they had for the unconfirmed owners are then merged,
//     and the leap is closed.
//
// The epoch's number jumps, so that the hosts of a forgotten branch join this one. No generation begins while a leap is
// open, so the blocks of a forgotten write stay, and no tombstone expires. model/leap.pml checks these rules.

import (
	"bytes"
	"slices"

	"keyroute.example/keyroute/internal/codec"
	"keyroute.example/keyroute/internal/index/record"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// LeapLength is the least by which a leap raises the epoch, and half of the most. A forgotten branch that has had
	// more epochs never joins, so its hosts are never heard.
	LeapLength = 1 << 12
	// maxOpenLeaps, maxWitnesses and maxConfirmed bound the size of an epoch.
	maxOpenLeaps, maxWitnesses, maxConfirmed = 8, 128, 256
	// Whole stands for every commit of a run.
	Whole = ^uint64(0)
)

// Leaps is what an epoch says of the leaps before it. It is never changed in place.
type Leaps struct {
	_          struct{}       `cbor:",toarray"`
	Last       uint64         // the epoch that the latest began, even if that is closed; zero if there was none
	Open       []Leap         // the earliest first
	Confirmed  []Confirmation // while any is open
	Objections []Objection
}

// Objection says that a device has seen a version which the partition lacks, with no host left to wait for. Every disk that
// had it has been put back, or is lost. Seats refuse the buckets to which the device may write, until it takes that back.
type Objection struct {
	_      struct{} `cbor:",toarray"`
	Device identity.Key
	From   uint64 // the earliest epoch that the version can be of
}

// Leap is one change that did without a seat, and without a live majority.
type Leap struct {
	_        struct{} `cbor:",toarray"`
	From, To uint64   // the epoch that it ended, and the one that it began
	Runs     Boot     // the Fingerprint of the first
	// Reached says for each seat of that epoch up to which commit its records were merged. It is empty if no seat was
	// sure of the epoch's start.
	Reached []uint64
	// Bare says that it had no disk to spare, so that a single old one can have lost a write.
	Bare           bool
	Awaited, Heard []identity.Key
}

// Confirmation says that an owner's writers have confirmed every leap up to the one that began an epoch.
type Confirmation struct {
	_       struct{} `cbor:",toarray"`
	Owner   identity.Key
	Through uint64
}

// Testimony is what a host knew when it first heard of a leap that had done without it.
type Testimony struct {
	_          struct{}       `cbor:",toarray"`
	To         uint64         // names the leap
	Records    bool           // it may hold writes that the leap has left out
	Generation uint64         // of its epoch
	Names      []identity.Key // the hosts of a forgotten branch, which must be heard too
}

// Fingerprint tells apart two epochs that have one number.
func (c Config) Fingerprint() (runs Boot) {
	for _, s := range c.Seats {
		runs = 31*runs + s.Boot
	}
	return runs
}

// Previous is the number of the epoch that this one has ended, or zero.
func (c Config) Previous() uint64 {
	if leap, open := c.Leaps.Find(c.Epoch); open {
		return leap.From
	}
	return max(c.Epoch, 1) - 1
}

// HasEveryWrite reports whether the voters have every write of the epoch, however many disks have gone back. Each write is on
// most of the seats, and so on one of any half.
func (c Config) HasEveryWrite(voters []Voter) bool {
	if c.Parked() || c.Start == nil { // it has acknowledged nothing
		return true
	}
	whole := 0
	for _, v := range voters {
		if c.Live(v) || v.Heir && !v.Blank {
			whole++
		}
	}
	return 2*whole >= len(c.Seats)
}

// BareQuorum returns two of three seats whose disks have lost nothing that they know of, or nil. Three seats have no disk
// to spare while one is away, so these may end the epoch only by a leap.
func (c Config) BareQuorum(voters []Voter) []Voter {
	disks := slices.DeleteFunc(slices.Clone(voters), func(v Voter) bool { return v.Blank || !c.Has(v.Seat.Key) })
	if len(c.Seats) != Fewest || c.Start == nil || len(disks) != Fewest-1 {
		return nil
	}
	return disks
}

// Leap describes a change that merges these sources, and does without the absent seats. The draw varies its length, so
// that two leaps from one epoch can be told apart.
func (c Config) Leap(sources []Seat, reports Reports, absent []identity.Key, draw uint64) Leap {
	leap := Leap{From: c.Epoch, To: c.Epoch + LeapLength + draw%LeapLength, Runs: c.Fingerprint(), Awaited: absent}
	if !slices.ContainsFunc(sources, func(s Seat) bool { return !reports[s.Key].Unsure }) {
		return leap
	}
	for _, named := range c.Seats {
		reached := uint64(0)
		if (Config{Seats: sources}).Has(named.Key) {
			reached = reports[named.Key].Reached
		}
		leap.Reached = append(leap.Reached, reached)
	}
	return leap
}

// Leaping makes this the first epoch after a leap, in the place of the one that would have followed old.
func (c Config) Leaping(old Config, leap Leap) Config {
	c.Epoch, c.Generation = leap.To, old.Generation
	c.Leaps.Last, c.Leaps.Open = leap.To, append(slices.Clone(c.Leaps.Open), leap)
	return c
}

// followsOn reports whether the next epoch's number and leaps may follow this one's.
func (c Config) followsOn(next Config) bool {
	if next.Previous() != c.Epoch || c.Leaps.AnyOpen() && next.Generation != c.Generation {
		return false
	}
	kept := next.Leaps.Open
	if next.Epoch == c.Epoch+1 {
		if next.Leaps.Last != c.Leaps.Last {
			return false
		}
	} else if length := next.Epoch - c.Epoch; length < LeapLength || length >= 2*LeapLength || next.Leaps.Last != next.Epoch {
		return false
	} else {
		kept = kept[:len(kept)-1]
	}
	return !slices.ContainsFunc(kept, func(leap Leap) bool {
		_, open := c.Leaps.Find(leap.To)
		return !open
	})
}

// AnyOpen reports whether some hosts have yet to be heard.
func (l Leaps) AnyOpen() bool { return len(l.Open) > 0 }

// Pending reports whether any bucket may have to wait.
func (l Leaps) Pending() bool { return l.AnyOpen() || len(l.Objections) > 0 }

// Object adds an objection, unless its device has one or there is no room.
func (l Leaps) Object(objection Objection) Leaps {
	if len(l.Objections) < maxConfirmed && !slices.ContainsFunc(l.Objections, func(o Objection) bool { return o.Device == objection.Device }) {
		l.Objections = append(slices.Clone(l.Objections), objection)
	}
	return l
}

// Withdraw removes the objections of some devices.
func (l Leaps) Withdraw(devices []identity.Key) Leaps {
	l.Objections = slices.DeleteFunc(slices.Clone(l.Objections), func(o Objection) bool { return slices.Contains(devices, o.Device) })
	if len(l.Objections) == 0 {
		l.Objections = nil
	}
	return l
}

// Full reports whether a further leap must wait until one is closed.
func (l Leaps) Full() bool { return len(l.Open) >= maxOpenLeaps }

// Find returns the open leap that began an epoch.
func (l Leaps) Find(to uint64) (Leap, bool) {
	i := slices.IndexFunc(l.Open, func(leap Leap) bool { return leap.To == to })
	if i < 0 {
		return Leap{}, false
	}
	return l.Open[i], true
}

// Through is the epoch up to which an owner's writers have confirmed the leaps.
func (l Leaps) Through(owner identity.Key) uint64 {
	for _, c := range l.Confirmed {
		if c.Owner == owner {
			return c.Through
		}
	}
	return 0
}

// Serves reports whether an owner's buckets may answer.
func (l Leaps) Serves(owner identity.Key) bool {
	return !l.AnyOpen() || l.Through(owner) >= l.Open[len(l.Open)-1].To
}

// Confirm notes that an owner's writers have confirmed every leap, if there is room for that.
func (l Leaps) Confirm(owner identity.Key) Leaps {
	others := slices.DeleteFunc(slices.Clone(l.Confirmed), func(c Confirmation) bool { return c.Owner == owner })
	if l.AnyOpen() && len(others) < maxConfirmed {
		l.Confirmed = append(others, Confirmation{Owner: owner, Through: l.Last})
	}
	return l
}

// Hear notes that hosts have been heard on an open leap, or given up. Those that they have named are awaited in their place.
// A leap that awaits nobody is closed.
func (l Leaps) Hear(to uint64, hosts, names []identity.Key) Leaps {
	i := slices.IndexFunc(l.Open, func(leap Leap) bool { return leap.To == to })
	if i < 0 {
		return l
	}
	leap := l.Open[i]
	leap.Heard = distinct(leap.Heard, hosts)
	leap.Awaited = slices.DeleteFunc(distinct(leap.Awaited, names), func(key identity.Key) bool {
		return slices.Contains(leap.Heard, key)
	})
	if len(leap.Awaited)+len(leap.Heard) > maxWitnesses {
		return l
	}
	l.Open = slices.Clone(l.Open)
	l.Open[i] = leap
	if len(leap.Awaited) == 0 {
		l.Open = slices.Delete(l.Open, i, i+1)
	}
	if !l.AnyOpen() {
		l.Open, l.Confirmed = nil, nil
	}
	return l
}

// Awaited lists the hosts that any leap waits for.
func (l Leaps) Awaited() (hosts []identity.Key) {
	for _, leap := range l.Open {
		hosts = append(hosts, leap.Awaited...)
	}
	return distinct(hosts)
}

// Equal reports whether the two say the same.
func (l Leaps) Equal(other Leaps) bool {
	if !l.Pending() && !other.Pending() {
		return l.Last == other.Last
	}
	return bytes.Equal(codec.Marshal(l), codec.Marshal(other))
}

func (l Leaps) wellFormed(epoch uint64) bool {
	before := uint64(0)
	for _, leap := range l.Open {
		isSmall := len(leap.Reached) <= maxWitnesses && len(leap.Awaited)+len(leap.Heard) <= maxWitnesses
		if leap.From < before || leap.To <= leap.From || leap.To > l.Last || len(leap.Awaited) == 0 || !isSmall {
			return false
		}
		before = leap.To
	}
	isSmall := len(l.Open) <= maxOpenLeaps && max(len(l.Confirmed), len(l.Objections)) <= maxConfirmed
	return l.Last <= epoch && isSmall && (l.AnyOpen() || len(l.Confirmed) == 0)
}

// testify returns what a host must keep ready once it has moved on to the head. sum is the digest of its records.
func (s State) testify(self identity.Key, sum record.Sum, head Config) (all []Testimony) {
	for _, leap := range head.Leaps.Open {
		if slices.Contains(leap.Heard, self) {
			continue
		}
		if _, knew := s.Config.Leaps.Find(leap.To); knew {
			if earlier, has := TestimonyOn(leap, s.Testimonies); has {
				all = append(all, earlier)
			}
			continue
		}
		wasAway := s.Config.Epoch == leap.From && slices.Contains(leap.Awaited, self)
		if !wasAway && s.Config.Epoch <= leap.From {
			continue
		}
		served := s.Config.Has(self) && !s.Unsure && !s.Config.Parked() || s.Config.Carries(sum)
		t := Testimony{To: leap.To, Records: served && sum.Count > 0, Generation: s.Config.Generation, Names: s.branch(leap)}
		if t.Records || len(t.Names) > 0 {
			all = append(all, t)
		}
	}
	return all
}

// branch lists the hosts that may have gone on from the epoch that a leap has ended, as far as this one knows.
func (s State) branch(leap Leap) (hosts []identity.Key) {
	if s.Config.Epoch > leap.From {
		hosts = s.Config.Keys()
		for _, vote := range s.Chain[len(s.Chain)-1].Votes { // the carriers of a parked epoch are among them
			hosts = append(hosts, vote.Key)
		}
	}
	if s.Accepted != nil && s.Accepted.Link.Config.Epoch != leap.To {
		hosts = append(hosts, s.Accepted.Link.Config.Keys()...)
	}
	return distinct(hosts)
}

// TestimonyOn picks the one on a leap.
func TestimonyOn(leap Leap, all []Testimony) (Testimony, bool) {
	i := slices.IndexFunc(all, func(t Testimony) bool { return t.To == leap.To })
	if i < 0 {
		return Testimony{}, false
	}
	return all[i], true
}

// Testifies reports whether a host holds records that have yet to be heard. It must not be given a seat, as its copy
// would then be made equal to the others'.
func Testifies(all []Testimony) bool {
	return slices.ContainsFunc(all, func(t Testimony) bool { return t.Records })
}

// distinct joins lists of hosts, in order and without repeats.
func distinct(lists ...[]identity.Key) []identity.Key {
	all := slices.Concat(lists...)
	slices.SortFunc(all, identity.Key.Compare)
	return slices.Compact(all)
}
