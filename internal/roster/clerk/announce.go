package clerk

import (
	"keyroute.example/keyroute/internal/roster/statement"
)

// announcementsPerRun keeps two copies of one directory from using up the laptop's announcements against each other.
// More than one is needed if the roster is from a backup, and an announcement that it had forgotten turns up.
const announcementsPerRun = 3

// announcer keeps the roster told of this laptop's program.
type announcer struct{ signed int }

func (a *announcer) check(c Config) error {
	s := c.Store.State()
	self, _ := s.Enrolled(c.Secret.Key())
	last := s.Announcement(self.Key)
	if !self.IsHost() || c.Program == last.Program || c.Program == (statement.Program{}) {
		return nil
	}
	if a.signed == announcementsPerRun || last.Sequence == statement.MaxAnnouncements {
		return nil
	}
	next := statement.Announcement{Sequence: last.Sequence + 1, Program: c.Program}
	if err := c.Store.Add(statement.NewAnnouncement(s.Cooperative(), c.Secret, next)); err != nil {
		return err
	}
	a.signed++
	return nil
}
