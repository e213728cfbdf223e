package placement

import (
	"math"
	"math/bits"

	"keyroute.example/keyroute/internal/roster"
)

const (
	// ParityHomes is the fewest homes in which hosts make parity. In fewer, a stripe's blocks and rows share so many
	// laptops that it gains too little over spare copies.
	ParityHomes = 20
	// MaxDepth makes 512 groups, of 32 volumes each.
	MaxDepth = 9
	// Groups is how many groups there are at all depths together.
	Groups = 2<<MaxDepth - 1
	// A group should have groupVolumes volumes that hold large uploads, so that even its largest finds partners.
	groupVolumes = 24
	// CircleSize is how many hosts may keep a group's parity. In a full store most of them have no room.
	CircleSize = 16
)

// Depth is how often the volumes have been halved to make groups.
type Depth uint8

// Next is the depth to follow d, for so many hosts and so many volumes that hold large uploads. More groups spread
// the parity over more hosts, and fewer give each block more partners. All parity is made anew when the depth
// changes, so it is d itself while that is nearly right.
func (d Depth) Next(hosts, volumes int) Depth {
	best := math.Log2(max(min(float64(hosts), float64(volumes)/groupVolumes), 1))
	if best > float64(d)-0.5 && best < float64(d)+1.25 {
		return d
	}
	return min(Depth(best), MaxDepth)
}

// Group is some volumes whose blocks share stripes of parity. No host belongs to a group, so its stripes
// outlast any change of its volumes' holders. It is below Groups.
type Group uint16

// Group is a volume's group at this depth. Those of different depths have different numbers.
func (d Depth) Group(volume uint16) Group {
	groups := uint16(1) << min(d, MaxDepth)
	return Group(groups - 1 + volume%groups)
}

// Depth is the depth that a group is at.
func (g Group) Depth() Depth { return min(Depth(bits.Len(uint(g)+1)-1), MaxDepth) }

// Volume is the volume under whose number a group's parity is stored, and whose ranking is its circle.
// It is not in the group, unless that is the only one, or its blocks would share all their hosts with their parity.
func (g Group) Volume() uint16 { return uint16(g) + 2 }

// GroupAt undoes Volume.
func GroupAt(volume uint16) Group { return Group(volume - 2) }

// Circle is the hosts that may keep a group's parity, each in a home of its own. The first makes it, and the
// first that have room keep it. There are none if there is no such group.
func Circle(view roster.View, g Group, gone Gone) []roster.Device {
	if g >= Groups {
		return nil
	}
	return Ranking(view, g.Volume(), gone, CircleSize)
}
