package seat

// A seat refuses a revoked device once its roster has the revocation. But laptops that slept through that may get the next
// seats, and a liar may only say that it has heard. So the epoch itself lists the device, and every later one must too. That
// lasts for as long as a tombstone, by when a laptop that has heard nothing has no records left to serve from.

import (
	"slices"

	"keyroute.example/keyroute/mesh/identity"
)

// maxShut bounds the size of an epoch, and ShutEach one member's share of that.
const maxShut, ShutEach = 256, 16

// Shut is a revoked device that a strict epoch's seats refuse, and the generation since which they have.
type Shut struct {
	_          struct{} `cbor:",toarray"`
	Device     identity.Key
	Generation uint64
}

// ShutsOut reports whether the epoch lists a device.
func (c Config) ShutsOut(device identity.Key) bool {
	return slices.ContainsFunc(c.Shut, func(s Shut) bool { return s.Device == device })
}

// CanShutOut reports whether the next epoch has room for another device.
func (c Config) CanShutOut() bool { return c.Strict && len(c.stillShut()) < maxShut }

// WithinShares returns those of the devices that the next epoch can add, without listing over ShutEach of any member. owner gives
// a device's member.
func (c Config) WithinShares(devices []identity.Key, owner func(identity.Key) (identity.Key, bool)) (within []identity.Key) {
	listed := map[identity.Key]int{}
	for _, s := range c.stillShut() {
		member, _ := owner(s.Device)
		listed[member]++
	}
	for _, device := range devices {
		if member, _ := owner(device); listed[member] < ShutEach && !slices.Contains(within, device) {
			listed[member]++
			within = append(within, device)
		}
	}
	return within
}

// ShuttingOut is the list of the next epoch, with as many of these devices as fit.
func (c Config) ShuttingOut(devices []identity.Key) []Shut {
	next := Config{Shut: c.stillShut()}
	for _, device := range devices {
		if c.Strict && len(next.Shut) < maxShut && !next.ShutsOut(device) {
			next.Shut = append(next.Shut, Shut{Device: device, Generation: c.Generation})
		}
	}
	return next.Shut
}

func (c Config) stillShut() (still []Shut) {
	for _, s := range c.Shut {
		if !c.Forgets(s.Generation) {
			still = append(still, s)
		}
	}
	return still
}

// NewlyShut lists the devices that the next epoch adds.
func (c Config) NewlyShut(next Config) (devices []identity.Key) {
	for _, s := range next.Shut[min(len(c.stillShut()), len(next.Shut)):] {
		devices = append(devices, s.Device)
	}
	return devices
}

// keepsShut reports whether the next epoch's list may follow this one's.
func (c Config) keepsShut(next Config) bool {
	return slices.Equal(next.Shut, c.ShuttingOut(c.NewlyShut(next)))
}
