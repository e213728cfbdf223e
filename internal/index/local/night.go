package local

import (
	"sync"
	"time"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/internal/layout"
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/mesh/identity"
)

// census counts the hosts that presence calls asleep.
type census struct {
	mu         sync.Mutex
	homes      int
	hosts      int
	asleep     map[identity.Key]bool
	phase      int
	placement  roster.Hash
	habits     roster.Hash
	generation time.Duration
	strict     bool
}

// WatchScene keeps Scene up to date. It calls changed when the night enters another phase, a generation gets another length or
// epochs may turn strict, and enrolled when the roster's hosts or their habits change.
func (h *Host) WatchScene(changed, enrolled func()) {
	c := &h.census
	recount := func(roster.View) {
		view := h.Roster.Current()
		c.mu.Lock()
		c.homes, c.hosts, c.asleep = layout.Of(view).Homes(), len(view.Hosts()), map[identity.Key]bool{}
		for _, host := range view.Hosts() {
			if h.Jury.Asleep(host.Key) {
				c.asleep[host.Key] = true
			}
		}
		length, moved := c.generation, c.placement != view.Placement() || c.habits != view.Habits()
		c.placement, c.habits, c.generation = view.Placement(), view.Habits(), view.Generation()
		wasStrict := c.strict
		c.strict = view.Level() >= level.Fourth
		rose := c.strict && !wasStrict
		c.mu.Unlock()
		if length != view.Generation() || rose {
			changed()
		}
		if moved {
			enrolled()
		}
	}
	recount(nil)
	h.Roster.Watch(recount)
	if h.Presence == nil {
		return
	}
	h.Presence.Watch(func(key identity.Key, _ bool) {
		c.mu.Lock()
		if h.Jury.Asleep(key) {
			c.asleep[key] = true
		} else {
			delete(c.asleep, key)
		}
		was := c.phase
		c.phase = c.scene().Phase()
		moved := c.phase != was
		c.mu.Unlock()
		if moved {
			changed()
		}
	})
}

// scene needs c.mu.
func (c *census) scene() seat.Scene {
	return seat.Scene{Homes: c.homes, Laptops: c.hosts, Strict: c.strict, Awake: 1 - float64(len(c.asleep))/float64(max(c.hosts, 1))}
}

// Scene is the cooperative as this host sees it.
func (h *Host) Scene() seat.Scene {
	h.census.mu.Lock()
	defer h.census.mu.Unlock()
	return h.census.scene()
}

// Woke notes that the laptop has just come out of a sleep.
func (h *Host) Woke() {
	h.leaveUntil.Store(nil)
	h.Window.restart()
	h.Peers.forgetMissedPings()
	h.noteSleep()
}
