package ledger

import (
	"keyroute.example/keyroute/internal/level"
	"keyroute.example/keyroute/internal/roster"
	"keyroute.example/keyroute/internal/roster/statement"
	"keyroute.example/keyroute/mesh/identity"
)

// foundingPlaces is fixed only in a charter whose level has places. An older cooperative gets them from its first
// weekly settlement at that level, just as its volumes then lie.
func foundingPlaces(c *statement.Charter) roster.Places {
	if c.Level() < level.Fourth {
		return roster.Places{}
	}
	var hosts []roster.Device
	for _, f := range c.Devices {
		if f.Home != (roster.HomeID{}) {
			hosts = append(hosts, roster.Device{Key: f.Key, Home: f.Home, Capacity: f.Capacity})
		}
	}
	roster.Weigh(hosts)
	places := roster.FirstPlaces(hosts)
	places.Fixed = true
	return places
}

// followPlaces needs the hosts and their announcements.
func (s *State) followPlaces() {
	s.placed = s.settled.places.Follow(s.hosts, s.removed, func(host identity.Key) bool { return s.Announcement(host).OwnPlace })
}

// Places implements View.
func (s *State) Places() roster.Places { return s.placed }

// MayInherit reports whether a laptop has a new place that no settlement has recorded. It would give that up for one
// that fell vacant in its home.
func (s *State) MayInherit(laptop identity.Key) bool {
	_, recorded := s.settled.places.HeldBy(laptop)
	place, placed := s.placed.HeldBy(laptop)
	return s.placed.Fixed && !recorded && placed && place.Former.IsZero()
}

// recordPlaces notes in a weekly settlement how the places have changed. The second has no room for them.
func (s *State) recordPlaces(w *statement.Week) {
	if s.Level() < level.Fourth || s.settled.week+1 == doubtWeek {
		return
	}
	recorded := s.settled.places
	changes := s.placed.Changes(recorded, func(host identity.Key) bool { return s.Habit(host) < roster.UpEveryNight })
	var steady *roster.Share
	if !recorded.Fixed || recorded.Steady != s.placed.Steady {
		steady = &s.placed.Steady
	}
	w.SetPlaces(changes, steady)
}
