package node

import (
	"errors"
	"sync"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
)

var errTooOld = errors.New("this laptop's Keyroute is too old for the cooperative, so it counts as asleep. " +
	"Install a newer one and restart it. Nothing that it holds is lost")

// followLevel holds the node's calls to the cooperative's level. It precedes the first call.
func (n *Node) followLevel() {
	bowOut := sync.OnceFunc(func() {
		n.Log.Error(errTooOld.Error())
		n.RPC.Silence()
	})
	follow := func(view roster.View) {
		n.RPC.SetLevel(view.Level())
		if n.tooOld(view) != nil {
			bowOut()
		}
	}
	follow(n.Roster.Current())
	n.Roster.Watch(follow)
}

// tooOld fails for a laptop that lacks the cooperative's level, as it could vote on records that it misreads.
// A member's own device votes on nothing, so it goes on, and refuses only the records that it does not understand.
func (n *Node) tooOld(view roster.View) error {
	if _, laptop := roster.Laptop(view, n.Secret.Key()); laptop && view.Level() > level.Supported {
		return errTooOld
	}
	return nil
}
