// Package placement says who should hold a volume, in which role, and in which order a reader should ask.
//
// Everything here is a pure function of the roster and of the verdicts on hosts that are gone. Who is
// asleep is never an input, which is why a nap moves no data. A week of the same habit is, through the roster.
package placement

import (
	"slices"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// Copies is how many homes must hold every block.
	Copies = layout.Copies
	// Spares is the most spare copies that a block has.
	Spares = 5
	// Reach is how far down a ranking a copy goes, past hosts that are gone or full. Readers look that far.
	Reach = 24
)

// Role is what a host is to a volume.
type Role uint8

const (
	// Required hosts hold every block of the volume. Only their copies, and those of hosts that stand in
	// for them, count towards a promise.
	Required Role = iota
	// Spare hosts hold some of the blocks in free disk, and may drop them. They also stand in first.
	Spare
	// StandIn hosts hold a block only while a required host cannot take it.
	StandIn
)

// Slot is one place in a volume's plan.
type Slot struct {
	Host roster.Device
	Role Role
}

// Gone is the hosts that have been judged gone for good. A gateway knows of none, and passes nil.
type Gone = map[identity.Key]bool

// Plan lists a volume's hosts, each in a home of its own: Copies required ones, then Spares spare ones, then
// stand-ins. It is shorter when there are few homes.
//
// That is also the order in which a reader asks those that are awake. Spare copies are nested: a block
// that the first spare host lacks is unlikely to be on the second.
func Plan(view roster.View, volume uint16, gone Gone) []Slot {
	hosts := Ranking(view, volume, gone, Reach)
	plan := make([]Slot, len(hosts))
	for place, host := range hosts {
		plan[place] = Slot{Host: host, Role: RoleAt(place)}
	}
	return plan
}

// RoleAt is the role of a place in a plan, counted from zero.
func RoleAt(place int) Role {
	switch {
	case place < Copies:
		return Required
	case place < Copies+Spares:
		return Spare
	}
	return StandIn
}

// Ranking is the hosts of the first n slots of a plan: the first of each home in the Succession.
// It is cheaper than the whole plan.
func Ranking(view roster.View, volume uint16, gone Gone, n int) []roster.Device {
	if !FollowsHabits(view) {
		hosts := layout.Of(view).Volume(volume, min(n+len(gone), Reach))
		wanted := min(n, len(hosts))
		hosts = without(gone, hosts)
		if len(hosts) >= wanted {
			return hosts[:wanted]
		}
	}
	var hosts []roster.Device
	for _, host := range Succession(view, volume, gone) {
		if len(hosts) >= n {
			break
		}
		if !slices.ContainsFunc(hosts, func(other roster.Device) bool { return other.Home == host.Home }) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// Succession lists every laptop that may be given a copy of a volume's blocks, best first. A block belongs on the first
// that have it or have room for it, one in each of Copies homes.
//
// Every home's first laptop comes before any home's second, so that a lost laptop is repaired over many lines and where
// readers look first. Verdicts only leave laptops out, so any two keep their order. A vacant place is left out in the
// same way, so revoking a laptop that has been repaired moves nothing.
func Succession(view roster.View, volume uint16, gone Gone) []roster.Device {
	order := layout.Of(view).Places(volume, Reach)
	steadyTrade(view).edit(order, volume)
	hosts := make([]roster.Device, 0, len(order))
	for _, place := range order {
		if !place.Vacant && !gone[place.Holder] {
			hosts = append(hosts, place.Host)
		}
	}
	return hosts
}

func without(gone Gone, hosts []roster.Device) []roster.Device {
	return slices.DeleteFunc(hosts, func(host roster.Device) bool { return gone[host.Key] })
}

// Holders is the required hosts of a plan.
func Holders(view roster.View, volume uint16, gone Gone) []roster.Device {
	return Ranking(view, volume, gone, Copies)
}

// Search lists every laptop that may have blocks of a volume, the likeliest first, removed ones included. It is
// for a reader whom the plan has failed, as happens while blocks follow a change of the roster.
func Search(view roster.View, volume uint16) []roster.Device {
	holders := Holders(view, volume, nil)
	others := slices.DeleteFunc(layout.Of(view).Search(volume, view.Removed()...), func(host roster.Device) bool {
		return slices.Contains(holders, host)
	})
	return append(holders, others...)
}

// LikelySpares is how many spare hosts a reader may expect to have a block of an object of this size,
// and so may ask by day along with the required ones. It is a guess for the usual store, where spare
// disk goes to small objects first. When no required host is awake, ask the awake spare hosts whatever it says.
func LikelySpares(objectBytes int64) int {
	switch {
	case objectBytes < 1<<20:
		return 3
	case objectBytes < 4<<20:
		return 1
	}
	return 0
}
