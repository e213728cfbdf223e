package node

import (
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"keyroute.example/keyroute/internal/config"
	"keyroute.example/keyroute/internal/lid"
	"keyroute.example/keyroute/internal/wake"
	"keyroute.example/keyroute/mesh"
)

// routePoll is how often a hand-over checks that the network is still up.
const routePoll = 100 * time.Millisecond

var errNetworkDown = errors.New("the network was taken down first")

// KeepAwake is a service that keeps a host from sleeping while it is on mains, as far as its settings ask.
func KeepAwake(ctx context.Context, n *Node) error {
	sleep := n.Config.Sleep
	wanted := func() lid.Hold {
		if now, err := config.Load(n.Dir); err == nil { // `keyroute host` changes it while the node runs
			sleep = now.Sleep
		}
		switch {
		case n.Host() == nil || sleep == config.SleepIdle:
			return lid.None
		case sleep == config.SleepNever:
			return lid.Always
		}
		return lid.Idle
	}
	lid.KeepAwake(ctx, wanted, func(got lid.Hold, err error) {
		n.habits.Tell(got == lid.Always)
		if err != nil {
			n.Log.Info("the system does not let the node keep this laptop awake",
				"when_idle", got >= lid.Idle, "error", err)
		} else {
			n.Log.Info("keeping this laptop awake", "when_idle", got >= lid.Idle, "with_lid_shut", got == lid.Always)
		}
	})
	return nil
}

// whileRouted ends the context once the system has no route to any of the links. NetworkManager takes the network
// down as soon as a sleep is announced, and a hand-over would then only keep the laptop waiting.
func whileRouted(parent context.Context, links []mesh.Link) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	routed := func(link mesh.Link) bool {
		socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(link.Endpoint)) // this sends nothing
		return err == nil && socket.Close() == nil
	}
	go func() {
		for slices.ContainsFunc(links, routed) && wake.After(ctx, routePoll) {
			continue
		}
		cancel(errNetworkDown)
	}()
	return ctx, func() { cancel(nil) }
}
