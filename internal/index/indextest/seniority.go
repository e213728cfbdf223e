package indextest

import (
	"slices"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/rostertest"
)

// SetSeniority says in which round some hosts' homes were admitted. Otherwise all count as founders.
func (c *Cooperative) SetSeniority(round int, hosts ...*Host) {
	c.devices = slices.Clone(c.devices)
	for _, h := range hosts {
		c.devices[slices.IndexFunc(c.devices, func(d roster.Device) bool { return d.Key == h.Key })].Seniority = round
	}
	c.Roster.Set(c.devices...)
}

// MoveIn has the roster list a host in another's home.
func (c *Cooperative) MoveIn(h, with *Host) {
	c.devices = slices.Clone(c.devices)
	c.devices[slices.IndexFunc(c.devices, func(d roster.Device) bool { return d.Key == h.Key })].Home = rostertest.Home(with.Home)
	c.Roster.Set(c.devices...)
}
