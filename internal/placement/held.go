package placement

import (
	"slices"

	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// WouldHold reports whether a lost laptop's place would hold a volume but for its loss. It is not known for a laptop
// whose place no settlement has recorded.
func WouldHold(view roster.View, volume uint16, gone Gone, laptop identity.Key) (holds, known bool) {
	if !slices.ContainsFunc(view.Places().List, func(place roster.Place) bool { return place.Holder == laptop || place.Former == laptop }) {
		return false, false
	}
	order := layout.Of(view).Places(volume, Reach)
	steadyTrade(view).edit(order, volume)
	var homes []roster.HomeID
	for _, place := range order {
		if len(homes) == Copies {
			break
		}
		if place.Holder == laptop || place.Former == laptop {
			return true, true
		}
		if !place.Vacant && !gone[place.Holder] && !slices.Contains(homes, place.Home) {
			homes = append(homes, place.Home)
		}
	}
	return false, true
}

// MayHave reports whether a laptop is in one of the homes to which writers and repair can have sent blocks of a volume.
func MayHave(view roster.View, volume uint16, laptop identity.Key) bool {
	lost, known := roster.Laptop(view, laptop)
	if !known || layout.Of(view).Homes() <= Reach {
		return true
	}
	inHome := func(host roster.Device) bool { return host.Home == lost.Home }
	homes := map[roster.HomeID]bool{}
	for _, host := range Search(view, volume) {
		if inHome(host) {
			return true
		}
		if host.Weight > 0 {
			homes[host.Home] = true
		}
		if len(homes) > Reach {
			break
		}
	}
	return slices.ContainsFunc(Succession(view, volume, nil), inHome) || slices.ContainsFunc(Former(view, volume), inHome)
}
