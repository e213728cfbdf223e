// Package locate stores locators, and remembers who is waiting for one.
package locate

import (
	"iter"
	"math/rand/v2"
	"time"

	"keyroute.example/keyroute/mesh/nat"
	"keyroute.example/keyroute/mesh/trust"
	"keyroute.example/keyroute/mesh/wire"
)

// Shelf is a class of locators with room of its own, so that no class can push another out.
type Shelf uint8

// The shelves.
const (
	Hosts         Shelf = iota
	PublicRelays        // members' devices that anyone can reach or punch to, on lines that are free to relay
	PunchedRelays       // those on such lines that a symmetric NAT reaches only by spraying
	Members
	Strangers
	shelves
)

// capacity bounds each shelf. A locator takes about 700 bytes, and only roots come near these.
var capacity = [shelves]int{Hosts: 16384, PublicRelays: 4096, PunchedRelays: 16384, Members: 16384, Strangers: 8192}

// ShelfOf says where a locator belongs.
func ShelfOf(l *wire.Locator, s trust.Standing) Shelf {
	switch {
	case s.Host:
		return Hosts
	case !s.Admitted:
		return Strangers
	case l.Traits&(wire.TraitHostLine|wire.TraitMetered) != 0:
		return Members
	case l.NAT == nat.Open, l.NAT == nat.AddressRestricted:
		return PublicRelays
	case l.NAT == nat.PortRestricted && l.Traits&wire.TraitRemaps == 0:
		return PunchedRelays
	}
	return Members
}

type entry struct {
	locator *wire.Locator
	id      wire.ID
	stored  time.Duration
	shelf   Shelf
	index   int
}

// Directory holds the newest verified locator of each node that it has heard of.
type Directory struct {
	random  *rand.Rand
	entries map[wire.ID]*entry
	shelves [shelves][]*entry
}

// NewDirectory makes an empty directory.
func NewDirectory(random *rand.Rand) *Directory {
	return &Directory{random: random, entries: map[wire.ID]*entry{}}
}

// Len is the number of locators held.
func (d *Directory) Len() int { return len(d.entries) }

// Get returns a node's locator, or nil, and when it was stored.
func (d *Directory) Get(id wire.ID) (*wire.Locator, time.Duration) {
	if e := d.entries[id]; e != nil {
		return e.locator, e.stored
	}
	return nil, 0
}

// Put stores a locator, which the caller has verified and found no older than the one held.
func (d *Directory) Put(now time.Duration, id wire.ID, l *wire.Locator, shelf Shelf) {
	if e := d.entries[id]; e != nil {
		d.remove(e)
	}
	if len(d.shelves[shelf]) >= capacity[shelf] {
		// The older of two at random is nearly the oldest, and needs no ordering.
		a, b := d.pick(shelf), d.pick(shelf)
		if b.stored < a.stored {
			a = b
		}
		d.remove(a)
	}
	e := &entry{locator: l, id: id, stored: now, shelf: shelf, index: len(d.shelves[shelf])}
	d.entries[id], d.shelves[shelf] = e, append(d.shelves[shelf], e)
}

// Sample returns a random locator from a shelf, or nil if it is empty.
func (d *Directory) Sample(shelf Shelf) *wire.Locator {
	if len(d.shelves[shelf]) == 0 {
		return nil
	}
	return d.pick(shelf).locator
}

// All yields the locators on a shelf.
func (d *Directory) All(shelf Shelf) iter.Seq[*wire.Locator] {
	return func(yield func(*wire.Locator) bool) {
		for _, e := range d.shelves[shelf] {
			if !yield(e.locator) {
				return
			}
		}
	}
}

func (d *Directory) pick(shelf Shelf) *entry {
	return d.shelves[shelf][d.random.IntN(len(d.shelves[shelf]))]
}

func (d *Directory) remove(e *entry) {
	s := d.shelves[e.shelf]
	last := s[len(s)-1]
	s[e.index], last.index, s[len(s)-1] = last, e.index, nil
	d.shelves[e.shelf] = s[:len(s)-1]
	delete(d.entries, e.id)
}
