// Package presence spreads hints about which hosts are asleep.
package presence

import "keyroute.example/keyroute/mesh/identity"

// View says which hosts seem asleep. It is a hint, about a second late and possibly wrong either way:
// use it to choose whom to ask first and whom to check on, never for safety, and never to give up
// on a host without asking.
type View interface {
	Asleep(host identity.Key) bool
	// Watch adds a function to call, without blocking, when a hint changes. It is told of changes one at a time, in their order.
	Watch(func(host identity.Key, asleep bool))
}

// Summons lets a host reach every member's device with a few bytes, which it could not do by calling them.
type Summons interface {
	// Summon tells all nodes that this host wants to hear from the users of a partition. It replaces the last such word.
	Summon(partition uint16)
	// WatchSummons adds a function to call, without blocking, for each summons that is known and each that comes. A node that
	// was away is told of the last one that it missed. The host is zero if it is no longer on the roster.
	WatchSummons(func(partition uint16, by identity.Key))
}
