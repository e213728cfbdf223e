package local

import (
	"slices"
	"sync"

	"keyroute.example/keyroute/internal/index/seat"
	"keyroute.example/keyroute/mesh/identity"
)

// shutting is the revoked devices that members have asked a host's seats to shut out. A member asks again if they are lost.
type shutting struct {
	mu    sync.Mutex
	asked map[uint16][]identity.Key
}

// IsRevoked reports whether the roster has had the device, and still has its member.
func (h *Host) IsRevoked(device identity.Key) bool {
	view := h.Roster.Current()
	_, admitted := view.Device(device)
	member, known := view.Owner(device)
	return known && !admitted && view.IsMember(member)
}

// ToShutOut notes more such devices, and returns all that the epoch does not list yet.
func (h *Host) ToShutOut(epoch seat.Config, more ...identity.Key) []identity.Key {
	s := &h.shutting
	s.mu.Lock()
	defer s.mu.Unlock()
	asked := slices.DeleteFunc(slices.Concat(s.asked[epoch.Partition], more), epoch.ShutsOut)
	slices.SortFunc(asked, identity.Key.Compare)
	if asked = slices.Compact(asked); len(asked) == 0 {
		delete(s.asked, epoch.Partition)
		return nil
	}
	if s.asked == nil {
		s.asked = map[uint16][]identity.Key{}
	}
	s.asked[epoch.Partition] = asked
	return asked
}
