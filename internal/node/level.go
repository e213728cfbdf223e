package node

import (
	"errors"
	"sync"
	"sync/atomic"

	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/release"
	"keyroute.example/keyroute/internal/roster"
)

var (
	errLaptopTooOld = errors.New("this laptop's Keyroute is too old for the cooperative, so it counts as asleep. " +
		"Install a newer one and restart it. Nothing that it holds is lost")
	errDeviceTooOld = errors.New("this device's Keyroute is too old for the cooperative, so the laptops refuse it. " +
		"Run `keyroute upgrade install`, or install a newer one by hand. Nothing is lost")
)

// followLevel holds the node's calls to the cooperative's level. It precedes the first call.
func (n *Node) followLevel() {
	bowOut := sync.OnceFunc(func() {
		n.Log.Error(errLaptopTooOld.Error())
		n.RPC.Silence()
	})
	var noted atomic.Uint32 // the coming level of which the shelf knows
	follow := func(view roster.View) {
		if coming := view.ComingLevel(); uint32(coming) > noted.Load() {
			if err := release.ShelfOf(n.Dir).NoteLevel(coming); err != nil {
				n.Log.Warn("could not note that the program before this one may no longer run", "error", err)
			} else {
				noted.Store(uint32(coming))
			}
		}
		n.RPC.SetLevel(min(view.Level(), level.Supported))
		if errors.Is(n.tooOld(view), errLaptopTooOld) {
			bowOut()
		}
	}
	follow(n.Roster.Current())
	n.Roster.Watch(follow)
}

// tooOld fails for a program that lacks the cooperative's level. A laptop could vote on records that it misreads, and a
// member's device could write against the level's rules.
func (n *Node) tooOld(view roster.View) error {
	if view.Level() <= level.Supported {
		return nil
	}
	if _, laptop := roster.Laptop(view, n.Secret.Key()); laptop {
		return errLaptopTooOld
	}
	return errDeviceTooOld
}

// whyRefused says why the cooperative refuses this device, if it does.
func (n *Node) whyRefused() error {
	if err := n.gossip.ShutOut(); err != nil {
		return err
	}
	return n.tooOld(n.Roster.Current())
}
