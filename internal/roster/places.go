package roster

// Data belongs to places, and a laptop holds one. A place outlasts its laptop, so that the laptop's going moves only
// what it held, and the home's next laptop takes over just that. Weekly settlements record the places. Between two of
// them, every node works out the same changes from the laptops that have come and gone.

import (
	"crypto/sha256"
	"math/bits"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

// MaxWeight bounds one laptop's weight, so that sums over a cooperative cannot overflow.
const MaxWeight = 1 << 48

// Place is one entrant in the ranking of every volume.
type Place struct {
	Name identity.Key `cbor:"1,keyasint"` // decides its draws, and never changes
	Home HomeID       `cbor:"2,keyasint,omitzero"`
	// Shared is its weight in a draw that it shares with the other first places of its home. Later places have none.
	Shared int64 `cbor:"3,keyasint,omitempty"`
	// Holder is its latest laptop, and Former the one before. A place with no Holder is closed, and is kept only for
	// the shared draw.
	Holder identity.Key `cbor:"4,keyasint,omitzero"`
	Former identity.Key `cbor:"5,keyasint,omitzero"`
	Weight int64        `cbor:"6,keyasint,omitempty"`
	Steady bool         `cbor:"7,keyasint,omitempty"`
	// Presumed means that Steady is inherited, and the holder has yet to show its own habit.
	Presumed bool `cbor:"8,keyasint,omitempty"`
	// Vacant means that the holder is retiring or has been removed. The place keeps its rank, and counts as gone.
	Vacant bool `cbor:"9,keyasint,omitempty"`
}

// Share is a fraction, in units of which there are Whole.
type Share uint32

const (
	// Whole is all of something.
	Whole Share = 1 << 16
	// shareSlack is how far the steady share may drift before placement follows it.
	shareSlack = Whole / 64
)

// ShareOf is part divided by all, which is no smaller.
func ShareOf(part, all uint64) Share {
	if all == 0 {
		return 0
	}
	high, low := bits.Mul64(part, uint64(Whole))
	quotient, _ := bits.Div64(high, low, all)
	return Share(quotient)
}

// Places is all that the roster says about where volumes belong.
type Places struct {
	List   []Place // in the order of their names
	Steady Share   // of the weight, as placement takes it
	// Fixed is false until a settlement has recorded the places. Until then they are simply the hosts.
	Fixed bool
}

// FirstPlaces gives each host that has a weight a place in its home's shared draw.
func FirstPlaces(hosts []Device) (p Places) {
	for _, host := range hosts {
		if weight := min(host.Weight, MaxWeight); host.IsHost() && weight > 0 {
			p.List = append(p.List, Place{
				Name: host.Key, Home: host.Home, Shared: weight, Holder: host.Key, Weight: weight, Steady: host.Steady,
			})
		}
	}
	slices.SortFunc(p.List, byName)
	p.Steady = p.steadyShare()
	return p
}

func byName(a, b Place) int { return a.Name.Compare(b.Name) }

// Follow is what recorded places become under the present hosts. A host that has none inherits a vacant place of its
// home, unless keepsOwn says that it has begun to fill a new one.
func (p Places) Follow(hosts, removed []Device, keepsOwn func(identity.Key) bool) Places {
	if !p.Fixed {
		return FirstPlaces(hosts)
	}
	laptops := make(map[identity.Key]Device, len(hosts)+len(removed))
	for _, laptop := range slices.Concat(removed, hosts) {
		laptops[laptop.Key] = laptop
	}
	next := Places{Fixed: true, List: make([]Place, 0, len(p.List))}
	placed, named := map[identity.Key]bool{}, map[identity.Key]bool{}
	for _, place := range p.List {
		named[place.Name] = true
		holder, known := laptops[place.Holder]
		switch {
		case known && holder.Home == place.Home && holder.Weight > 0:
			place.follow(holder)
			placed[holder.Key] = true
		case known:
			place.Vacant = true
		case place.Shared > 0:
			place = Place{Name: place.Name, Home: place.Home, Shared: place.Shared}
		default:
			continue
		}
		next.List = append(next.List, place)
	}
	for _, host := range hosts {
		if placed[host.Key] || host.Weight <= 0 {
			continue
		}
		vacant := slices.IndexFunc(next.List, func(place Place) bool { return place.Vacant && place.Home == host.Home })
		if vacant >= 0 && !keepsOwn(host.Key) {
			next.List[vacant].passTo(host)
			continue
		}
		place := Place{Name: host.Key, Home: host.Home, Holder: host.Key}
		for named[place.Name] { // it is back, and its first place has passed on
			place.Name = sha256.Sum256(place.Name[:])
		}
		place.follow(host)
		next.List, named[place.Name] = append(next.List, place), true
	}
	slices.SortFunc(next.List, byName)
	next.Steady = p.Steady.toward(next.steadyShare())
	return next
}

func (p *Place) follow(holder Device) {
	p.Weight, p.Vacant = min(holder.Weight, MaxWeight), false
	p.Presumed = p.Presumed && !holder.Steady
	p.Steady = p.Presumed || holder.Steady
}

// passTo presumes that a new laptop will keep its predecessor's hours. It takes a week to become steady, and the
// place's data would otherwise move away and back in that time.
func (p *Place) passTo(heir Device) {
	p.Former, p.Holder, p.Presumed = p.Holder, heir.Key, p.Steady
	p.follow(heir)
}

func (p Places) steadyShare() Share {
	var steady, all uint64
	for _, place := range p.List {
		all += uint64(place.Weight)
		if place.Steady {
			steady += uint64(place.Weight)
		}
	}
	return ShareOf(steady, all)
}

// toward is s while that is near enough to the true share. Every change of it moves volumes between laptops whose
// habits have not changed.
func (s Share) toward(truth Share) Share {
	slack := min(shareSlack, truth/8, (Whole-truth)/8)
	if max(s, truth)-min(s, truth) <= slack {
		return s
	}
	return truth
}

// Changes lists what a settlement must record for recorded places to become p. A place with no home is to be
// forgotten. An heir that has had its place since the last settlement, and sleeps, is presumed steady no longer.
func (p Places) Changes(recorded Places, sleeps func(identity.Key) bool) (changes []Place) {
	for _, place := range p.List {
		old, was := recorded.find(place.Name)
		if place.Presumed && old.Holder == place.Holder && !place.Vacant && sleeps(place.Holder) {
			place.Presumed, place.Steady = false, false
		}
		if !was || old != place {
			changes = append(changes, place)
		}
	}
	for _, old := range recorded.List {
		if _, is := p.find(old.Name); !is {
			changes = append(changes, Place{Name: old.Name})
		}
	}
	return changes
}

func (p Places) find(name identity.Key) (Place, bool) {
	if at, found := slices.BinarySearchFunc(p.List, Place{Name: name}, byName); found {
		return p.List[at], true
	}
	return Place{}, false
}

// Record applies a settlement's changes. The steady share is nil if they did not all fit into it.
func (p Places) Record(changes []Place, steady *Share) Places {
	if steady != nil {
		p.Steady, p.Fixed = *steady, true
	}
	if len(changes) == 0 {
		return p
	}
	list := slices.Concat(changes, p.List)
	slices.SortStableFunc(list, byName)
	list = slices.CompactFunc(list, func(a, b Place) bool { return a.Name == b.Name })
	p.List = slices.DeleteFunc(list, func(place Place) bool { return place.Home == HomeID{} })
	return p
}

// Valid reports whether a place's numbers are in range.
func (p Place) Valid() bool {
	return min(p.Shared, p.Weight) >= 0 && max(p.Shared, p.Weight) <= MaxWeight && p.Holder.IsZero() == (p.Weight == 0)
}

// HeldBy finds a laptop's place.
func (p Places) HeldBy(laptop identity.Key) (Place, bool) {
	if at := slices.IndexFunc(p.List, func(place Place) bool { return place.Holder == laptop }); at >= 0 {
		return p.List[at], true
	}
	return Place{}, false
}
