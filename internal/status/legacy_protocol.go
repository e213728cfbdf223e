package status

// Releases up to 0.4 exchange no calls with this one. An upgrade from them waits for every laptop, so its members must
// be told which are still old, and must not take those for lost.

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/rpc"
	"keyroute.example/keyroute/mesh/identity"
)

// pingPatience is as long as a call waits for a silent laptop.
const pingPatience = 4 * time.Second

// OtherProtocols gives the protocols of the laptops that calls have found to speak another one, and that are still
// there. Calls cannot tell that, as they go by the last handshake. The mesh's ping is the same in every protocol.
func (s *Service) OtherProtocols(ctx context.Context, laptops []roster.Device) map[identity.Key]uint8 {
	ctx, cancel := context.WithTimeout(ctx, pingPatience)
	defer cancel()
	var (
		pings sync.WaitGroup
		mu    sync.Mutex
	)
	found := map[identity.Key]uint8{}
	for _, laptop := range laptops {
		if protocol := s.cfg.Endpoint.Health().Of(laptop.Key).Protocol; protocol != 0 {
			pings.Go(func() {
				if _, err := s.cfg.Mesh.Ping(ctx, laptop.Key); err == nil {
					mu.Lock()
					defer mu.Unlock()
					found[laptop.Key] = protocol
				}
			})
		}
	}
	pings.Wait()
	return found
}

func noteProtocols(homes []Home, protocols map[identity.Key]uint8) {
	for _, home := range homes {
		for i := range home.Laptops {
			home.Laptops[i].Protocol = protocols[home.Laptops[i].Key]
		}
	}
}

// removedOnOtherProtocols names the removed laptops that were found to run, but can be asked nothing.
func (s *Service) removedOnOtherProtocols(view roster.View, name func(identity.Key) string) (laptops []string) {
	for _, laptop := range view.Removed() {
		if s.cfg.Endpoint.Health().Of(laptop.Key).Protocol != 0 && len(laptops) < maxNamed {
			laptops = append(laptops, name(laptop.Key))
		}
	}
	return laptops
}

// noteUnaskable keeps the answer from being the signal to wipe such laptops.
func (r *Repair) noteUnaskable(laptops []string) {
	if len(laptops) == 0 {
		return
	}
	if r.Level == Good {
		r.Text = "Unknown."
	}
	r.Level = Trouble
	r.Text = r.Text + " Nothing can be copied from removed laptops that run another version: " + strings.Join(laptops,
		", ") + ". Do not wipe them."
}

// nodeVersion is Versions for a program that may not be the one that the node runs.
func (r Report) nodeVersion() Answer {
	if r.Self.Protocol != rpc.Protocol {
		return Answer{Trouble, "The running node is another version of Keyroute than this program. Restart the node."}
	}
	return r.Versions()
}

// Versions names the laptops that speak another protocol than this device, and says who must upgrade.
func (r Report) Versions() Answer {
	var advice []string
	if older := names(r.Homes,
		func(l Laptop) bool { return l.Protocol != 0 && l.Protocol < rpc.Protocol }); older != "" {
		advice = append(advice, "These laptops run an older Keyroute, and exchange no data with this device: "+older+
			". Upgrade them.")
	}
	if newer := names(r.Homes, func(l Laptop) bool { return l.Protocol > rpc.Protocol }); newer != "" {
		advice = append(advice, "These laptops run a newer Keyroute, and exchange no data with this device: "+newer+
			". Upgrade this device.")
	}
	if len(r.RemovedOnOtherProtocols) > 0 {
		advice = append(advice,
			"These removed laptops run another version of Keyroute, and may have the only copies of some data: "+
				strings.Join(r.RemovedOnOtherProtocols,
					", ")+". Upgrade them. If they have been switched off for good, restart this node.")
	}
	// A newcomer has no roster, and so knows no laptop's name.
	if len(advice) == 0 && !r.Self.Admitted && slices.ContainsFunc(r.Self.Peers,
		func(p Peer) bool { return p.Protocol != rpc.Protocol }) {
		advice = append(advice, "Some neighbours run another version of Keyroute, and exchange no data with this "+
			"device. Upgrade the older ones.")
	}
	if len(advice) == 0 {
		return r.levels()
	}
	return Answer{Trouble, strings.Join(advice, " ") + " Nothing is lost meanwhile."}
}
