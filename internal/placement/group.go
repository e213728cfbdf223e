package placement

// A job needs all of its objects, so one that is spread over the whole cooperative is never readable while laptops
// sleep. A bucket's large uploads therefore lie on one group of volumes, and the job is one gamble and not thousands.

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

const (
	// GroupSize is how many consecutive volumes make a group.
	GroupSize = 16
	// Groups is how many there are.
	Groups = layout.Volumes / GroupSize
	// StripeHomes is the fewest homes in which uploads are striped. In fewer, slices and rows share so many laptops
	// that they gain too little over spare copies.
	StripeHomes = 20
	// UsualRows is how many rows a stripe has if each of its volumes has a holder that stays awake.
	UsualRows = 8

	// Each volume without such a holder is dark on three nights in ten, and two rows in three sleep too.
	rowsPerUnlit = 2
	// nightRows of the usual rows go to laptops that stay awake. More would overfill those.
	nightRows = 4
	// circleSize bounds the laptops that may keep a group's rows.
	circleSize = 64
	// groupBytes is about how much of a member's data one group takes. More would fill disks too unevenly.
	groupBytes = 48 << 30
	// maxOwnGroups bounds the work of checking an upload.
	maxOwnGroups = 8
)

// Group is the volumes that hold a stripe's slices. It is below Groups.
type Group uint16

// GroupOf is the group that a volume is in.
func GroupOf(volume uint16) Group { return Group(volume / GroupSize) }

// Volume is one of the group's volumes, counted from zero.
func (g Group) Volume(i int) uint16 { return uint16(g)*GroupSize + uint16(i) }

// Stripes reports whether new large uploads are striped.
func Stripes(view roster.View) bool {
	return view.Level() >= level.Fourth && layout.Of(view).Homes() >= StripeHomes
}

// OwnGroups lists the groups that a member's bucket fills, in turn. bucket is any number that stays the same for it.
// Other members' data is in them too.
func OwnGroups(view roster.View, member identity.Key, bucket uint16) []Group {
	groups := make([]Group, min(max(view.QuotaOf(member)/groupBytes, 1), maxOwnGroups))
	// Each bucket starts at a place of its own, which seldom moves when the quota changes.
	first, best := 0, [sha256.Size]byte{}
	for i := range groups {
		sum := sha256.Sum256(slices.Concat([]byte("keyroute own group v1\x00"), member[:], []byte{byte(i)}))
		groups[i] = Group(binary.BigEndian.Uint16(sum[:]) % Groups)
		draw := sha256.Sum256(binary.BigEndian.AppendUint16(sum[:], bucket))
		if slices.Compare(draw[:], best[:]) > 0 {
			first, best = i, draw
		}
	}
	return slices.Concat(groups[first:], groups[:first])
}

// Circle is where a group's rows belong.
type Circle struct {
	// Bearers is the laptops that may keep them, the best first. Any of them may keep any one row of a stripe, so a
	// change of this list moves nothing.
	Bearers []roster.Device
	// Rows is how many a stripe should have, if disks have the room.
	Rows int
}

// CircleOf follows the laptops' habits as soon as they are known. Until a group's volumes have followed them too, it
// has more rows, and more of those are on laptops that stay awake.
func CircleOf(view roster.View, g Group, gone Gone) Circle {
	unlit := g.unlit(view)
	laptops := Succession(view, layout.Volumes+uint16(g), gone)
	var first, rest []roster.Device
	for _, host := range laptops[:min(len(laptops), circleSize)] {
		if staysUp(view, host) && len(first) < nightRows+rowsPerUnlit*unlit {
			first = append(first, host)
		} else {
			rest = append(rest, host)
		}
	}
	bearers := append(first, rest...)
	return Circle{Bearers: bearers, Rows: min(UsualRows+rowsPerUnlit*unlit, len(bearers))}
}

// Young reports whether stored data has yet to follow the laptops' habits, so that any two in three of its holders may
// sleep. Disks are mostly empty then, and hosts use them for more spare copies and rows.
func Young(view roster.View) bool {
	awake := shareOf(view, func(host roster.Device) bool { return staysUp(view, host) })
	return Stripes(view) && !FollowsHabits(view) && awake < whole*2/3
}

func staysUp(view roster.View, host roster.Device) bool {
	return habitOf(view, host) >= roster.UpLastNight
}

// unlit counts the group's volumes that have no holder which stays awake.
func (g Group) unlit(view roster.View) (n int) {
	for i := range GroupSize {
		if !slices.ContainsFunc(Holders(view, g.Volume(i), nil), func(host roster.Device) bool { return staysUp(view, host) }) {
			n++
		}
	}
	return n
}

// SteerGroups is Steer for groups. It matters only until stored data follows habits, and puts first those whose dark
// volumes the rows can easily make up for.
func SteerGroups(view roster.View, groups []Group) {
	if FollowsHabits(view) || forecastOf(view) == (forecast{}) {
		return
	}
	flaws := map[Group]int{}
	for _, g := range groups {
		flaws[g] = max(g.unlit(view), UsualRows/2)
	}
	slices.SortStableFunc(groups, func(a, b Group) int { return flaws[a] - flaws[b] })
}
