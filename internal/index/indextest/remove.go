package indextest

import (
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// Dismiss takes laptops off the roster all at once. They go on running, and are listed as removed.
func (c *Cooperative) Dismiss(hosts ...*Host) {
	var keys []identity.Key
	for _, h := range hosts {
		keys = append(keys, h.Key)
	}
	c.devices = slices.DeleteFunc(slices.Clone(c.devices), func(d roster.Device) bool { return slices.Contains(keys, d.Key) })
	c.Roster.Remove(keys...)
}
