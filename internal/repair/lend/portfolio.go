package lend

// Lenders share the volumes out with no plan in common. Each looks at a few sponsors' lots, and takes those that have the
// fewest lenders. This file has the choices alone.

import (
	"cmp"
	"maps"
	"slices"

	"keyroute.example/keyroute/internal/block"
	"keyroute.example/keyroute/internal/block/serve"
	"keyroute.example/keyroute/internal/repair/spare"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// maxLenders is enough for one volume. With a third of them asleep, one volume in 240 has none awake.
	maxLenders = 5
	// maxSponsors bounds the hosts that a lender keeps in touch with.
	maxSponsors = 24
	// New loans leave one growthShare of the room for their volumes to grow into.
	growthShare = 16
)

// loan is a lot that this device keeps.
type loan struct {
	spare.Lot
	hosts []identity.Key // the volume's, in order
	ready bool           // it has been fetched whole, though perhaps not lately
}

// portfolio is all of a lender's loans.
type portfolio map[block.Volume]*loan

func (p portfolio) bytes() (total int64) {
	for _, l := range p {
		total += l.Bytes
	}
	return total
}

// mostLent is the loan that would be missed least. There must be one.
func (p portfolio) mostLent() *loan {
	return slices.MaxFunc(slices.Collect(maps.Values(p)), func(a, b *loan) int {
		return cmp.Or(cmp.Compare(a.Lenders, b.Lenders), spare.Sponsor(a.hosts).Compare(spare.Sponsor(b.hosts)))
	})
}

// shrink gives up loans until the rest fit, and returns their volumes.
func (p portfolio) shrink(room int64) (dropped []block.Volume) {
	for over := p.bytes() - room; len(p) > 0 && (over > 0 || room <= 0); {
		l := p.mostLent()
		over -= l.Bytes
		dropped = append(dropped, l.Volume)
		delete(p, l.Volume)
	}
	return dropped
}

// admits reports whether the lender may take lots of a sponsor.
func (p portfolio) admits(sponsor identity.Key) bool {
	sponsors := map[identity.Key]bool{sponsor: true}
	for _, l := range p {
		sponsors[spare.Sponsor(l.hosts)] = true
	}
	return len(sponsors) <= maxSponsors
}

// choose returns those of a sponsor's lots that have the fewest lenders, as far as they fit. With swaps, they may take
// the room of loans that have more.
func (p portfolio) choose(lots []spare.Lot, room int64, swaps bool) (chosen []spare.Lot) {
	lots = slices.SortedStableFunc(slices.Values(lots), func(a, b spare.Lot) int { return cmp.Compare(a.Lenders, b.Lenders) })
	var left [maxLenders]int64 // for lots with so many lenders
	for lenders := range left {
		left[lenders] = room - room/growthShare
		for _, l := range p {
			if !swaps || l.Lenders <= lenders {
				left[lenders] -= l.Bytes
			}
		}
	}
	for _, one := range lots {
		if one.Lenders >= maxLenders || len(p)+len(chosen) >= serve.MaxLoans {
			break
		}
		if len(chosen) > 0 && one.Lenders > chosen[0].Lenders {
			break
		}
		if p[one.Volume] == nil && one.Bytes <= left[one.Lenders] {
			chosen = append(chosen, one)
			left[one.Lenders] -= one.Bytes
		}
	}
	return chosen
}

// better reports whether one choice is more needed than another.
func better(a, b []spare.Lot) bool {
	if len(a) == 0 || len(b) == 0 {
		return len(a) > 0
	}
	return cmp.Or(cmp.Compare(a[0].Lenders, b[0].Lenders), cmp.Compare(len(b), len(a))) < 0
}
