package api

import (
	"context"
	"fmt"
	"slices"

	"keyroute.example/keyroute/internal/control"
	"keyroute.example/keyroute/internal/roster/ledger"
	"keyroute.example/keyroute/internal/status"
	"keyroute.example/keyroute/mesh/identity"
)

var (
	// ListDevices lists the devices of this device's member.
	ListDevices = question("/v1/devices", control.Everything, admitted((*desk).listDevices))
	// NameDevices names the first few of anybody's devices, and counts the rest.
	NameDevices = question("/v1/devices/names", control.Files, admitted((*desk).nameDevices))
	// AddLaptops takes laptops into this member's home. The text holds their offers, or the codes that unclaimed ones
	// show. It may instead name one that the hand-over of that home lacked.
	AddLaptops = action("/v1/device/add", control.Everything, admitted((*desk).planLaptops), (*desk).addLaptops)
)

// ListedDevice is one line of the list.
type ListedDevice struct {
	Device
	Standing string  `json:"standing"` // such as "admitted", "retiring" or "revoked"
	This     bool    `json:"this"`
	Ordered  bool    `json:"ordered,omitempty"` // to retire, from afar, which can be called off
	Keeper   *Person `json:"keeper,omitempty"`  // of a laptop that this member tends as their deputy
}

func (d *desk) listDevices(context.Context, None) (list []ListedDevice, _ error) {
	me, _ := d.state.Owner(d.self.Key())
	for _, e := range slices.Concat(d.state.DevicesOf(me), d.state.Adoptable(me)) {
		list = append(list, d.listed(e))
	}
	for _, e := range d.state.Tended(me) {
		laptop := d.listed(e)
		laptop.Keeper = new(d.person(e.Member))
		list = append(list, laptop)
	}
	return list, nil
}

func (d *desk) listed(e ledger.Enrolled) ListedDevice {
	return ListedDevice{
		Device: deviceOf(e), Standing: d.deviceStanding(e), This: e.Key == d.self.Key(), Ordered: d.state.HasOrderToRetire(e.Key),
	}
}

func (d *desk) deviceStanding(e ledger.Enrolled) string {
	switch adopter, waits := d.state.Adopter(e.Key); {
	case waits:
		return fmt.Sprintf("added during a hand-over: it waits until %s runs `keyroute device add %s`",
			d.memberName(adopter), e.Key.Short())
	case e.Revoked:
		return "revoked"
	case e.Abandoned:
		return "abandoned, until it runs again"
	case !e.Admitted:
		return "expelled"
	case e.Retiring:
		return "retiring"
	}
	return "admitted"
}

func (d *desk) nameDevices(_ context.Context, keys []identity.Key) (string, error) {
	return status.DeviceNames(d.state, keys), nil
}
