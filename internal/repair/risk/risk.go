// Package risk says which copies may wait for a laptop that has been judged gone. It has no I/O and no clock.
//
// Most such laptops are on holiday, and copying all that they hold costs ten times what real losses do. A block that
// two homes have, and that rows or a spare copy would bring back, is safer than one with three copies and nothing else.
// So it waits. Any other block is copied at once.
package risk

import (
	"slices"
	"time"

	"keyroute.example/keyroute/internal/placement"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// leastRows must be seen for a slice to wait. One would rebuild it, and the other allows for a loss.
	leastRows = 2
	// strays is how many of a group's steady laptops may sleep on a night, beside those that are away.
	strays = 1
)

// Patience is how long copies wait after a verdict, for a wait before the verdict. With 48 hours for that, they are made
// within 14 days of the laptop's going.
func Patience(verdictWait time.Duration) time.Duration { return verdictWait * 23 / 4 }

// Announced is the patience for a laptop whose keeper has said that it will be back so long after the verdict. It ends
// within five weeks, before the roster gives the laptop up.
func Announced(verdictWait, untilBack time.Duration) time.Duration {
	return min(max(Patience(verdictWait), untilBack+verdictWait), verdictWait*65/4)
}

// Applies reports whether anything waits in a cooperative. Small ones have no rows.
func Applies(view roster.View) bool { return placement.Stripes(view) }

// Absences is the verdicts at one moment.
type Absences struct {
	View roster.View
	Gone placement.Gone
	// Overdue is those of the gone whose patience has run out, or whose disks do not work.
	Overdue placement.Gone
}

// Wait is a volume's wait for its absent holders.
type Wait struct {
	Absent []identity.Key
	// NightRows is how many rows a slice needs on steady laptops, to be read at night without them. It is zero if
	// a copy on the stand-in would make no difference at night.
	NightRows int
	// lostNight is how many it needs even with every holder.
	lostNight int
}

// Awaited lists the holders for which a volume may wait. One that is overdue has been replaced, and its stand-in is a
// holder.
func (a Absences) Awaited(volume uint16) (absent []identity.Key) {
	if len(a.Gone) == len(a.Overdue) || !Applies(a.View) {
		return nil
	}
	for _, host := range placement.Holders(a.View, volume, a.Overdue) {
		if a.Gone[host.Key] {
			absent = append(absent, host.Key)
		}
	}
	return absent
}

// Wait says on what terms a host may leave a volume's blocks unfetched. Only a stand-in for an absent holder may.
func (a Absences) Wait(volume uint16, standIn roster.Device) (w Wait, waits bool) {
	w.Absent = a.Awaited(volume)
	if len(w.Absent) == 0 || slices.Contains(placement.Holders(a.View, volume, a.Overdue), standIn) {
		return w, false
	}
	// Of two stand-ins, the first fetches everything.
	earlier := placement.Ranking(a.View, volume, a.Gone, placement.Copies-1)
	if !standIn.Steady || slices.ContainsFunc(earlier, func(host roster.Device) bool { return host.Steady }) || a.darkness(volume) != darkened {
		return w, true
	}
	// Each dark volume of a group needs a row of its own. Where those are too few, the later volumes are copied.
	first := volume - volume%placement.GroupSize
	for v := first; v < first+placement.GroupSize; v++ {
		switch dark := a.darkness(v); {
		case dark == alwaysDark:
			w.lostNight++
		case dark == darkened && v <= volume:
			w.NightRows++
		}
	}
	w.NightRows += w.lostNight + strays
	return w, true
}

type darkness uint8

const (
	lit        darkness = iota // a steady holder has it
	darkened                   // but for an absence
	alwaysDark                 // it has no steady holder
)

func (a Absences) darkness(volume uint16) darkness {
	dark := alwaysDark
	for _, host := range placement.Holders(a.View, volume, a.Overdue) {
		if host.Steady && !a.Gone[host.Key] {
			return lit
		}
		if host.Steady {
			dark = darkened
		}
	}
	return dark
}

// Protection is what a block has without the absent holders.
type Protection struct {
	Homes      int  // with a required copy, or that come before the stand-in and are fetching one
	Spare      bool // on the stand-in
	Rows       int  // of its stripe
	SteadyRows int  // those of them on steady laptops
}

// Allows reports whether a block may wait.
func (w Wait) Allows(p Protection) bool {
	if p.Homes < placement.Copies-1 {
		return false
	}
	if p.Spare {
		return true
	}
	unreadableAnyway := p.SteadyRows < w.lostNight
	return p.Rows >= leastRows && (p.SteadyRows >= w.NightRows || unreadableAnyway)
}
