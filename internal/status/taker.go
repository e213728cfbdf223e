package status

import (
	"fmt"
	"maps"
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

// noteTakers adds the members whose blocks have taken the room for repair to what there is to say of space.
func noteTakers(space *Answer, homes []Home, heard map[identity.Key]reply, nameOf func(identity.Key) string) *Answer {
	takers := map[identity.Key]bool{}
	for _, r := range heard {
		takers[r.Work.ReserveTaker] = true
	}
	for _, member := range slices.SortedFunc(maps.Keys(takers), identity.Key.Compare) {
		laptops := names(homes, func(l Laptop) bool { return heard[l.Key].Work.ReserveTaker == member })
		if member.IsZero() || laptops == "" {
			continue
		}
		next := Answer{Notice,
			fmt.Sprintf("These laptops say that blocks of %s have taken room that they keep for repair: %s. "+
				"That is expected after a laptop was lost. Otherwise that member may be running an altered program: "+
				"ask, and expel them if it goes on.",
				nameOf(member), laptops)}
		if space != nil {
			next = Answer{space.Level, space.Text + " " + next.Text} // which is a notice at least
		}
		space = &next
	}
	return space
}
