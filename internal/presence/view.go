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
