package placement

// A block can be read at night if one of its holders stays awake. A third of the laptops have just the room for one
// copy of everything, provided that they hold no second. So the layout's ranking is edited in two ways:
//
//   - A volume with no steady holder gains one, in place of a holder that sleeps.
//   - A volume with several loses all but the first.
//
// Each edit is made in only so many volumes that the two cancel out. A laptop therefore holds about as much whatever
// it says of its habits, and no claim adds a second steady holder to a volume. Where all laptops are steady, or none,
// the ranking is the layout's own.
//
// Like the layout, this is integer arithmetic and part of the storage format.

import (
	"slices"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// share is a roster.Share with room for products.
type share uint64

const whole = share(roster.Whole)

// shareOf is the part of the hosts' weight that some of them have.
func shareOf(view roster.View, some func(roster.Device) bool) share {
	var part, all uint64
	for _, host := range view.Hosts() {
		weight := uint64(min(max(host.Weight, 0), layout.MaxWeight))
		all += weight
		if some(host) {
			part += weight
		}
	}
	return share(roster.ShareOf(part, all))
}

// has reports whether a volume is among this share of all volumes. A larger share has all that a smaller one has.
func (s share) has(volume uint16) bool {
	const golden = 40503 // 2^16 over the golden ratio, which spreads any run of numbers evenly
	return share(volume*golden) < s
}

// trade says in which volumes each edit is made.
type trade struct {
	gain, lose share
	byGroup    bool
}

// gains treats a group as one, where it can. A stripe can be read only if nearly all of its volumes can.
func (t trade) gains(volume uint16) bool {
	if t.byGroup {
		return t.gain.has(uint16(GroupOf(volume)))
	}
	return t.gain.has(volume)
}

// tradeFor balances the edits, for the share of all weight that stays awake.
func tradeFor(view roster.View, awake share) trade {
	asleep := whole - awake
	none := asleep * asleep * asleep / whole / whole // volumes with no such holder
	if awake == 0 || none == 0 {
		return trade{}
	}
	further := max(Copies*awake+none, whole) - whole // such holders after the first, for each volume
	// Gains may outrun losses by two fifths. Then 30% of the weight covers every volume, and is an eighth fuller.
	return trade{
		gain:    min(whole*further*7/5/none, whole),
		lose:    min(whole*none/max(further, 1), whole),
		byGroup: view.Places().Fixed,
	}
}

// steadyTrade is the trade that stored data follows.
func steadyTrade(view roster.View) trade { return tradeFor(view, share(view.Places().Steady)) }

// FollowsHabits reports whether habits have a say in where stored data is.
func FollowsHabits(view roster.View) bool { return steadyTrade(view) != trade{} }

func isSteady(host roster.Device) bool { return host.Steady }

func isSteadyPlace(place *layout.Place) bool { return place.Steady }

// edit changes the layout's order of a volume's laptops in place.
func (t trade) edit(order []*layout.Place, volume uint16) {
	homes := countHomes(order)
	if t == (trade{}) || homes < Copies {
		return
	}
	first := slices.IndexFunc(order, isSteadyPlace)
	switch {
	case first >= Copies && t.gains(volume):
		place := placeOfHome(order, order[first].Home)
		promote(order, first, min(place, Copies-1))
	case first >= 0 && t.lose.has(volume):
		for place := Copies - 1; place > first; place-- {
			if order[place].Steady {
				replaceBySleeper(order, place)
			}
		}
	}
	// The first spare host stands in first, replaces a holder that is gone, and has the spare copies that save most
	// reads. Each of those is worth most on a laptop that stays awake.
	spares := order[Copies:min(homes, Copies+Spares)]
	if at := slices.IndexFunc(spares, isSteadyPlace); at > 0 {
		moveToFront(spares, at)
	}
}

// countHomes relies on every home's first laptop coming before any home's second.
func countHomes(order []*layout.Place) int {
	for i, host := range order {
		if placeOfHome(order, host.Home) < i {
			return i
		}
	}
	return len(order)
}

func placeOfHome(order []*layout.Place, home roster.HomeID) int {
	return slices.IndexFunc(order, func(host *layout.Place) bool { return host.Home == home })
}

// replaceBySleeper gives a holder's place to the best laptop that is not steady, outside the other holders' homes.
func replaceBySleeper(order []*layout.Place, place int) {
	for at := Copies; at < len(order); at++ {
		home := placeOfHome(order, order[at].Home)
		if !order[at].Steady && (home >= Copies || home == place) {
			promote(order, at, place)
			return
		}
	}
}

// promote makes a laptop the first of its home, and gives that home a holder's place. The home that had it comes
// next after the holders, so readers find its copies while they move.
func promote(order []*layout.Place, at, place int) {
	home := placeOfHome(order, order[at].Home)
	order[home], order[at] = order[at], order[home]
	if home != place {
		order[home], order[place] = order[place], order[home]
		moveToFront(order[Copies:], home-Copies)
	}
}

func moveToFront(hosts []*layout.Place, at int) {
	moved := hosts[at]
	copy(hosts[1:], hosts[:at])
	hosts[0] = moved
}

// Displaced is the hosts that would hold a volume but for habits.
func Displaced(view roster.View, volume uint16) []roster.Device {
	holders := Holders(view, volume, nil)
	return slices.DeleteFunc(layout.Of(view).Volume(volume, Copies), func(host roster.Device) bool {
		return slices.Contains(holders, host)
	})
}

// Daytime reports whether stored data may follow habits now: most of the laptops that are not steady are awake.
func Daytime(view roster.View, asleep func(identity.Key) bool) bool {
	sleepers, sleeping := 0, 0
	for _, host := range view.Hosts() {
		if host.Steady {
			continue
		}
		sleepers++
		if asleep(host.Key) {
			sleeping++
		}
	}
	// A few laptops that are hardly ever on make no night.
	return 2*sleeping < sleepers || 5*sleeping <= len(view.Hosts())
}
