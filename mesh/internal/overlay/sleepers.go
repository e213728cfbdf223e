package overlay

// The layer above knows which hosts sleep. Without that, two attempts at a link in three would be for a sleeper at
// night, and each would set off a search. It also knows when one wakes, mostly with another port and other public relays.

import (
	"time"

	"keyroute.example/keyroute/mesh/identity"
	"keyroute.example/keyroute/mesh/wire"
)

const (
	// A host that has woken has found its public relays after settleAfterWaking.
	settleAfterWaking = 30 * time.Second
	// Those that have are looked up every wokenGap, so that a morning's lookups share their packets.
	wokenGap = 20 * time.Second
)

// sleepers is what the layer above has said of hosts. It is only a hint.
type sleepers struct {
	asleep map[identity.Key]bool
	woken  []wokenHost // oldest first
	next   time.Duration
}

type wokenHost struct {
	key identity.Key
	at  time.Duration
}

// Hint says that a host has fallen asleep, or woken.
func (ov *Overlay) Hint(host identity.Key, asleep bool) {
	s := &ov.sleepers
	if asleep {
		s.asleep[host] = true
		return
	}
	if s.asleep[host] && len(s.woken) < len(ov.View.Hosts()) {
		s.woken = append(s.woken, wokenHost{host, ov.Now})
	}
	delete(s.asleep, host)
}

// lookUpWoken fetches the new locators of a few hosts that have woken, so that the next call need not fail first.
func (ov *Overlay) lookUpWoken() {
	s := &ov.sleepers
	if ov.Now < s.next || len(s.woken) == 0 {
		return
	}
	s.next = ov.Now + wokenGap/2 + time.Duration(ov.Random.Int64N(int64(wokenGap)))
	tree := ov.anyTree()
	for asked := 0; asked < warmBatch && len(s.woken) > 0; s.woken = s.woken[1:] {
		host := s.woken[0]
		if ov.Now-host.at < settleAfterWaking {
			return
		}
		p := ov.Peers[host.key]
		heardSince := p != nil && p.Heard > host.at
		if !s.asleep[host.key] && !heardSince {
			ov.askTrees(wire.IDOf(host.key), 0, tree, 1)
			asked++
		}
	}
}
